package io.tidemark.ledger.valuation;

import io.tidemark.escrow.lender.Pool;
import io.tidemark.ledger.state.LedgerMember;
import io.tidemark.ledger.state.Shard;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.ExposureQueryEncoder;
import io.tidemark.protocol.wire.ExposureReportDecoder;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Asks the gateways how much of each loan is frozen on the stale engines, because a shard sees no orders. Without a current report the
 * whole loan counts. At most one query per gateway is outstanding.
 */
public final class ReportedExposures {
    /** Covers {@code engines}. A member without an amount has nothing on them. */
    private record Report(BitSet engines, Map<Integer, Long> amountsByMember) {
        static Report createFor(BitSet engines) {
            return new Report((BitSet) engines.clone(), new TreeMap<>());
        }

        void writeSnapshot(DataOutput output) throws IOException {
            Snapshots.writeBits(output, engines);
            Snapshots.writeEach(output, amountsByMember.entrySet(), entry -> {
                output.writeInt(entry.getKey());
                output.writeLong(entry.getValue());
            });
        }

        void readSnapshot(DataInput input) throws IOException {
            Snapshots.readBits(input, engines);
            Snapshots.readEach(input, () -> amountsByMember.put(input.readInt(), input.readLong()));
        }
    }

    private final Shard shard;

    /** By engine. */
    private final long[] lastTradeIds;

    /** By gateway. A report without engines is none. */
    private final Report[] currentReports;

    private final Report[] awaitedReports;

    public ReportedExposures(Shard shard) {
        this.shard = shard;
        lastTradeIds = new long[shard.layout.engineCount()];
        currentReports = new Report[shard.layout.gatewayCount()];
        Arrays.setAll(currentReports, gateway -> createEmptyReport());
        awaitedReports = new Report[currentReports.length];
        Arrays.setAll(awaitedReports, gateway -> createEmptyReport());
    }

    public void onFill(int engine, long tradeId) {
        // The fill of a bust has the id of an earlier trade.
        lastTradeIds[engine] = Math.max(lastTradeIds[engine], tradeId);
    }

    long getLastTradeId(int engine) {
        return lastTradeIds[engine];
    }

    /** Starts a probe interval. A report expires if it lacks a stale engine, or if the last interval's query is still outstanding. */
    public void sendQueries(BitSet staleEngines) {
        ByteBuffer tradeIds = ByteBuffer.allocate(lastTradeIds.length * Long.BYTES);
        for (int engine = 0; engine < lastTradeIds.length; engine++) {
            tradeIds.putLong(staleEngines.get(engine) ? lastTradeIds[engine] : -1);
        }
        byte[] query = Messages.encode(
                new ExposureQueryEncoder(), encoder -> encoder.putTradeIds(tradeIds.array(), 0, tradeIds.capacity()));
        for (int gateway = 0; gateway < currentReports.length; gateway++) {
            boolean isOutstanding = !awaitedReports[gateway].engines().isEmpty();
            if (isOutstanding || !isCovering(currentReports[gateway], staleEngines)) {
                currentReports[gateway] = createEmptyReport();
            }
            if (!isOutstanding && !staleEngines.isEmpty()) {
                awaitedReports[gateway] = Report.createFor(staleEngines);
                shard.outbox.send(gateway, new UnsafeBuffer(query), 0, query.length);
            }
        }
    }

    /** Returns whether {@code message} completes a report that covers {@code staleEngines}. */
    public boolean onReport(int gateway, ExposureReportDecoder message, BitSet staleEngines) {
        Report report = awaitedReports[gateway];
        if (message.member() >= 0) {
            report.amountsByMember().put(message.member(), message.frozenAmount());
            return false;
        }
        awaitedReports[gateway] = createEmptyReport();
        boolean isCovering = isCovering(report, staleEngines);
        currentReports[gateway] = isCovering ? report : createEmptyReport();
        return isCovering;
    }

    /** Returns the part of the gateways' loans that can have opened lots on a stale engine. An engine's loan only adds to a freeze. */
    public long sumExposedCredit(LedgerMember member) {
        long sum = 0;
        for (Pool.LoanBalance loan : shard.getFundsPool(member).listLoans()) {
            if (loan.holder() < currentReports.length) {
                Report report = currentReports[loan.holder()];
                sum += report.engines().isEmpty()
                        ? loan.outstanding()
                        : Math.min(loan.outstanding(), report.amountsByMember().getOrDefault(member.index, 0L));
            }
        }
        return sum;
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        Snapshots.writeLongs(output, lastTradeIds);
        for (int gateway = 0; gateway < currentReports.length; gateway++) {
            currentReports[gateway].writeSnapshot(output);
            awaitedReports[gateway].writeSnapshot(output);
        }
    }

    public void readSnapshot(DataInput input) throws IOException {
        Snapshots.readLongs(input, lastTradeIds);
        for (int gateway = 0; gateway < currentReports.length; gateway++) {
            currentReports[gateway].readSnapshot(input);
            awaitedReports[gateway].readSnapshot(input);
        }
    }

    private static Report createEmptyReport() {
        return Report.createFor(new BitSet());
    }

    private static boolean isCovering(Report report, BitSet staleEngines) {
        return !staleEngines.isEmpty() && staleEngines.stream().allMatch(report.engines()::get);
    }
}
