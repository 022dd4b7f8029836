package io.tidemark.ledger.funds;

import io.tidemark.escrow.policy.ResourceIds;
import io.tidemark.ledger.state.LedgerMember;
import io.tidemark.ledger.state.Members;
import io.tidemark.ledger.state.Shard;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.ExpiredLotsDecoder;
import io.tidemark.protocol.wire.ExpiredLotsEncoder;
import io.tidemark.protocol.wire.FillReportDecoder;
import io.tidemark.protocol.wire.FillReportEncoder;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.model.Bounds;
import io.tidemark.reference.model.Contract;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Closes the positions in expired contracts at a settlement, and frees their lots. Each becomes a closing fill at the final
 * price, so a statement follows from the archived fills as on any other day.
 */
public final class ExpiredPositions {
    /** No trade has this id. */
    private static final long TRADE_ID = 0;

    private final Shard shard;
    private final Members members;
    private final Confirmations confirmations;
    private final UnsafeBuffer fillBuffer =
            new UnsafeBuffer(new byte[Messages.HEADER_LENGTH + FillReportEncoder.BLOCK_LENGTH]);
    private final FillReportEncoder fillEncoder = Messages.wrapEncoder(new FillReportEncoder(), fillBuffer, 0);
    private final FillReportDecoder fillDecoder = new FillReportDecoder();

    /** By limit, what other shards have closed before this one settles. The fills that opened those lots may still be in transit. */
    private final Map<Long, Long> earlyLots = new TreeMap<>();

    private Consumer<FillReportDecoder> fillListener = fill -> {};

    public ExpiredPositions(Shard shard, Members members, Confirmations confirmations) {
        this.confirmations = confirmations;
        this.shard = shard;
        this.members = members;
    }

    public void setFillListener(Consumer<FillReportDecoder> fillListener) {
        this.fillListener = fillListener;
    }

    public void onExpiredLots(ExpiredLotsDecoder message, boolean isSettling) {
        if (isSettling) {
            earlyLots.merge(message.resource(), message.weightedLots(), Long::sum);
        } else {
            shard.lender.releaseHeldLots(message.resource(), message.weightedLots());
        }
    }

    public Map<Long, Long> getEarlyLots() {
        return Collections.unmodifiableMap(earlyLots);
    }

    /** The shard must have all fills of the day. */
    public void closePositions() {
        earlyLots.forEach(shard.lender::releaseHeldLots);
        earlyLots.clear();
        Map<Long, Long> lotsByLimit = new TreeMap<>();
        for (LedgerMember member : members.listMembers()) {
            member.accounts.forEachInt(account -> members.getAccountPositions()
                    .visitExpiredSides(shard.getReferenceData(), account, (contract, isLong, lots) -> {
                        applyClosingFills(member, account, contract, isLong, lots);
                        addLots(lotsByLimit, account, shard.getReferenceData().getContract(contract), isLong, lots);
                    }));
            member.accounts.forEachInt(account -> confirmations.onExpiry(member, account));
        }
        lotsByLimit.forEach(this::releaseLots);
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        Snapshots.writeEach(
                output, earlyLots.entrySet(), entry -> Snapshots.writeLongs(output, entry.getKey(), entry.getValue()));
    }

    public void readSnapshot(DataInput input) throws IOException {
        Snapshots.readEach(input, () -> earlyLots.put(input.readLong(), input.readLong()));
    }

    /** A position can exceed the quantity of one fill. */
    private void applyClosingFills(LedgerMember member, int account, int contract, boolean isLong, long lots) {
        for (long remaining = lots; remaining > 0; remaining -= Bounds.MAX_ORDER_QUANTITY) {
            fillEncoder
                    .tradeId(TRADE_ID)
                    .price(shard.getReferenceData().getContract(contract).settlementPrice())
                    .account(account)
                    .contract(contract)
                    .quantity((int) Math.min(remaining, Bounds.MAX_ORDER_QUANTITY))
                    .side(isLong ? Side.SELL : Side.BUY)
                    .effect(Effect.CLOSE)
                    .reason(Reason.NONE)
                    .wallTimeUs(shard.getWallTimeUs());
            members.applyFill(member, Messages.wrapDecoder(fillDecoder, fillBuffer, 0));
            fillListener.accept(fillDecoder);
        }
    }

    private void addLots(Map<Long, Long> lotsByLimit, int account, Contract contract, boolean isLong, long lots) {
        int member = shard.getReferenceData().getAccountMember(account);
        int group = shard.getReferenceData().getAccountGroup(account);
        lotsByLimit.merge(
                ResourceIds.getMemberLimit(member, contract.product(), isLong), lots * contract.weight(), Long::sum);
        if (group != ReferenceData.NO_GROUP) {
            lotsByLimit.merge(
                    ResourceIds.getGroupLimit(group, contract.product(), isLong), lots * contract.weight(), Long::sum);
        }
    }

    /** A group's lots use the channel even within this shard, so that they follow the {@code HeldLotsChange} that has added them. */
    private void releaseLots(long resource, long weightedLots) {
        int owner = ResourceIds.getOwner(resource);
        if (!ResourceIds.isGroupLimit(resource)) {
            shard.lender.releaseHeldLots(resource, weightedLots);
        } else {
            shard.writer.send(
                    shard.layout.getShardGroup(shard.layout.getOwnerShard(owner)),
                    shard.writer
                            .begin(new ExpiredLotsEncoder())
                            .resource(resource)
                            .weightedLots(weightedLots));
        }
    }
}
