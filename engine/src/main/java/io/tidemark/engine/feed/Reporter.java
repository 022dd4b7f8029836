package io.tidemark.engine.feed;

import io.tidemark.engine.book.BookOrder;
import io.tidemark.protocol.FixedMessage;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.MessageWriter;
import io.tidemark.protocol.Role;
import io.tidemark.protocol.base.MessageSink;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.warning.LimitExcess;
import io.tidemark.protocol.wire.BarrierEncoder;
import io.tidemark.protocol.wire.DayClosedEncoder;
import io.tidemark.protocol.wire.DenialDecoder;
import io.tidemark.protocol.wire.DeniedLotsEncoder;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.EpochFencedEncoder;
import io.tidemark.protocol.wire.FillReportEncoder;
import io.tidemark.protocol.wire.OrderAdmittedEncoder;
import io.tidemark.protocol.wire.OrderAmendedEncoder;
import io.tidemark.protocol.wire.OrderFilledEncoder;
import io.tidemark.protocol.wire.OrderRemovedEncoder;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.model.MarginMath;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import org.agrona.sbe.MessageEncoderFlyweight;

/** Tells gateways and ledger shards what happened to orders. */
public final class Reporter {
    private final GroupLayout layout;
    private final MessageSink sink;
    private final MessageWriter writer;
    private final long[] fillCountsByShard;
    private final FixedMessage<OrderFilledEncoder> filled;
    private final FixedMessage<OrderAdmittedEncoder> admitted;
    private final FixedMessage<OrderRemovedEncoder> removed;
    private final FixedMessage<OrderAmendedEncoder> amended;
    private final FixedMessage<FillReportEncoder> fillReport;
    private final EpochFencedEncoder epochFenced = new EpochFencedEncoder();
    private final BarrierEncoder barrier = new BarrierEncoder();

    /** By position limit, the use that a denial of the current entry has stated. */
    private final Map<Long, Long> deniedUses = new HashMap<>();

    private long wallTimeUs;

    public Reporter(GroupLayout layout, MessageSink sink) {
        this.layout = layout;
        this.sink = sink;
        writer = new MessageWriter(sink);
        filled = new FixedMessage<>(new OrderFilledEncoder(), sink);
        admitted = new FixedMessage<>(new OrderAdmittedEncoder(), sink);
        removed = new FixedMessage<>(new OrderRemovedEncoder(), sink);
        amended = new FixedMessage<>(new OrderAmendedEncoder(), sink);
        fillReport = new FixedMessage<>(new FillReportEncoder(), sink);
        fillCountsByShard = new long[layout.shardCount()];
    }

    /** Returns whether every channel that carries the fills of {@code order} has room for one more. */
    public boolean canReportFill(ReferenceData referenceData, BookOrder order) {
        int accountGroup = referenceData.getAccountGroup(order.getAccount());
        return !sink.isFull(order.getGateway())
                && !isShardFull(referenceData.getAccountMember(order.getAccount()))
                && (accountGroup == ReferenceData.NO_GROUP || !isShardFull(accountGroup));
    }

    public void beginEntry(long entryWallTimeUs) {
        wallTimeUs = entryWallTimeUs;
        deniedUses.clear();
    }

    /** Reports one side of a trade. {@code lotMargin} is the margin of one lot at {@code price}. */
    public void reportFill(
            ReferenceData referenceData,
            BookOrder order,
            long tradeId,
            long price,
            int quantity,
            long lotMargin,
            Reason kind) {
        long collected = order.isOpening() ? Math.multiplyExact(lotMargin, quantity) : 0;
        // The freeze of a close is negative if the shard retains the margin that it releases. No funds bound that
        // margin.
        long freeze = order.getLotMargin() < 0
                ? -MarginMath.capCents(MarginMath.multiplySaturated(-order.getLotMargin(), quantity))
                : Math.multiplyExact(order.getLotMargin(), quantity);
        long frozenAmount = Math.min(collected, Math.max(0, freeze));
        filled.getEncoder()
                .orderKey(order.getKey())
                .tradeId(tradeId)
                .price(price)
                .frozenAmount(frozenAmount)
                .topUpAmount(collected - frozenAmount)
                .uncollectedFreeze(freeze - frozenAmount)
                .quantity(quantity);
        filled.sendTo(order.getGateway());

        fillReport
                .getEncoder()
                .tradeId(tradeId)
                .price(price)
                .frozenAmount(frozenAmount)
                .topUpAmount(collected - frozenAmount)
                .account(order.getAccount())
                .contract(order.getContract())
                .quantity(quantity)
                .engineQuantity(order.countFilledEngineLots(quantity))
                .uncollectedFreeze(freeze - frozenAmount)
                .epoch(order.getEpoch())
                .side(order.isBuy() ? Side.BUY : Side.SELL)
                .effect(order.isOpening() ? Effect.OPEN : Effect.CLOSE)
                .wallTimeUs(wallTimeUs)
                .reason(kind);
        int memberShard = layout.getOwnerShard(referenceData.getAccountMember(order.getAccount()));
        sendFillReport(memberShard);
        int accountGroup = referenceData.getAccountGroup(order.getAccount());
        if (accountGroup != ReferenceData.NO_GROUP && layout.getOwnerShard(accountGroup) != memberShard) {
            sendFillReport(layout.getOwnerShard(accountGroup));
        }
    }

    public void onDenial(DenialDecoder denial) {
        deniedUses.put(denial.resource(), denial.used());
    }

    /** Precedes the refusal of {@code order} for the position limit {@code resource}. */
    public void reportDeniedLots(BookOrder order, long resource) {
        writer.send(
                order.getGateway(),
                writer.begin(new DeniedLotsEncoder())
                        .resource(resource)
                        .used(deniedUses.getOrDefault(resource, LimitExcess.UNKNOWN_USE)));
    }

    public void reportAdmission(BookOrder order) {
        admitted.getEncoder().orderKey(order.getKey());
        admitted.sendTo(order.getGateway());
    }

    public void reportRemoval(BookOrder order, Reason reason) {
        removed.getEncoder().orderKey(order.getKey()).reason(reason);
        removed.sendTo(order.getGateway());
    }

    public void reportAmendment(BookOrder order, Reason reason) {
        amended.getEncoder().orderKey(order.getKey()).reason(reason);
        amended.sendTo(order.getGateway());
    }

    public void reportFence(int gateway, int epoch) {
        writer.send(gateway, writer.begin(epochFenced).epoch(epoch));
    }

    public void sendBarriers(int gateway, int epoch) {
        sendToShards(writer.begin(barrier).gateway(gateway).epoch(epoch));
    }

    public void sendDayClosed(int tradingDay) {
        sendToShards(writer.begin(new DayClosedEncoder()).tradingDay(tradingDay));
    }

    public long getFillCount(int shard) {
        return fillCountsByShard[shard];
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        Snapshots.writeLongs(output, fillCountsByShard);
    }

    public void readSnapshot(DataInput input) throws IOException {
        Snapshots.readLongs(input, fillCountsByShard);
    }

    public boolean isShardResponsive(int owner) {
        return sink.isResponsive(layout.getShardGroup(layout.getOwnerShard(owner)));
    }

    private boolean isShardFull(int owner) {
        return sink.isFull(layout.getShardGroup(layout.getOwnerShard(owner)));
    }

    private void sendFillReport(int shard) {
        fillCountsByShard[shard]++;
        fillReport.sendTo(layout.getShardGroup(shard));
    }

    private void sendToShards(MessageEncoderFlyweight message) {
        layout.listGroups(Role.LEDGER).forEach(group -> writer.send(group, message));
    }
}
