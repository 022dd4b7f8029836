package io.tidemark.engine;

import io.tidemark.engine.cancel.BulkCancels;
import io.tidemark.engine.feed.EngineMarks;
import io.tidemark.engine.feed.Reporter;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.SettlementVerdictEncoder;
import io.tidemark.protocol.wire.UnpricedContractsDecoder;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.settings.ExchangeSettings;
import io.tidemark.replication.channel.Outbox;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.BitSet;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The engine's part in the daily settlement. After the close it expires each gateway's orders until that gateway has
 * closed the day too. Gateways do so only when every shard has settled, so no trade falls between two days.
 */
final class DayCloser {
    private final int engine;
    private final ExchangeSettings settings;
    private final BulkCancels cancels;
    private final EngineMarks marks;
    private final Reporter reporter;
    private final int[] closedDaysByGateway;
    private final Outbox outbox;

    /** Those that a settlement in its probe has no price for. They must stay without positions, so they do not trade. */
    private final BitSet unpricedContracts;

    private int closedDay;

    DayCloser(
            int engine,
            int gatewayCount,
            ExchangeSettings settings,
            BulkCancels cancels,
            EngineMarks marks,
            Reporter reporter,
            BitSet unpricedContracts,
            Outbox outbox) {
        this.engine = engine;
        this.settings = settings;
        this.cancels = cancels;
        this.marks = marks;
        this.reporter = reporter;
        this.unpricedContracts = unpricedContracts;
        this.outbox = outbox;
        closedDaysByGateway = new int[gatewayCount];
    }

    /** Objects if one of the contracts has positions, which a shard may not have heard of yet. */
    void onUnpricedContracts(int sourceGroup, UnpricedContractsDecoder message) {
        byte[] bits = new byte[message.contractsLength()];
        message.getContracts(bits, 0, bits.length);
        unpricedContracts.clear();
        unpricedContracts.or(BitSet.valueOf(bits));
        ReferenceData data = settings.getReferenceData();
        String objection = unpricedContracts.stream()
                .filter(contract -> contract < data.getContractCount() && marks.reporter.getOpenInterest(contract) > 0)
                .filter(contract -> data.getContract(contract).engine() == engine)
                .mapToObj(contract -> data.getContract(contract).describeMissingPrice())
                .findFirst()
                .orElse("");
        byte[] verdict = Messages.encode(new SettlementVerdictEncoder(), encoder -> encoder.objection(objection));
        outbox.send(sourceGroup, new UnsafeBuffer(verdict), 0, verdict.length);
    }

    /** Sets the marks to the settlement prices and expires all orders. {@link #completeClose} follows the last cancel. */
    void closeDay(int tradingDay) {
        closedDay = tradingDay;
        marks.beginDay(closedDay);
        cancels.expireOrders(tradingDay);
    }

    void completeClose(int tradingDay) {
        unpricedContracts.clear();
        reporter.sendDayClosed(tradingDay);
    }

    void onGatewayClosed(int gateway, int tradingDay) {
        closedDaysByGateway[gateway] = tradingDay;
    }

    /** Returns whether the orders that now arrive from {@code gateway} were accepted on a day that has ended. */
    boolean isBehind(int gateway) {
        return closedDaysByGateway[gateway] < closedDay;
    }

    void writeSnapshot(DataOutput output) throws IOException {
        output.writeInt(closedDay);
        for (int day : closedDaysByGateway) {
            output.writeInt(day);
        }
        Snapshots.writeBits(output, unpricedContracts);
    }

    void readSnapshot(DataInput input) throws IOException {
        closedDay = input.readInt();
        for (int gateway = 0; gateway < closedDaysByGateway.length; gateway++) {
            closedDaysByGateway[gateway] = input.readInt();
        }
        Snapshots.readBits(input, unpricedContracts);
    }
}
