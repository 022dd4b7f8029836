package io.tidemark.engine.feed;

import static io.tidemark.marks.MarkTable.POLL_INTERVAL_NS;

import io.tidemark.marks.ContractReport;
import io.tidemark.marks.MarkTable;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.MessageWriter;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.ContractReportDecoder;
import io.tidemark.protocol.wire.PollEncoder;
import io.tidemark.protocol.wire.PollResponseDecoder;
import io.tidemark.reference.ReferenceData;
import io.tidemark.replication.entry.StateMachine;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;

/** Polls the engines of the products that this engine owns, itself included, and applies their reports. */
final class MarkPoller {
    /** Limits the rate of price sets while shards keep requesting polls. */
    private static final long EARLY_POLL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(25);

    private static final long NO_POLL = Long.MIN_VALUE;

    private final int engine;
    private final GroupLayout layout;
    private final MarkTable table;
    private final MarkReporter reporter;
    private final MessageWriter writer;
    private final PollEncoder pollEncoder = new PollEncoder();
    private final ContractReportDecoder reportDecoder = new ContractReportDecoder();
    private final PollResponseDecoder responseDecoder = new PollResponseDecoder();

    /** This engine, and those with a contract of an owned product. An expired one counts, because gateways learn of its expiry later. */
    private int[] polledEngines = {};

    // By engine: the log times of its unanswered and its last answered poll, and its event count in that response.
    private final long[] sentPollTimesNs;
    private final long[] answeredPollTimesNs;
    private final long[] eventCounts;

    /** The engines that were still answering a poll when the last periodic one was due. */
    private final BitSet overdueEngines = new BitSet();

    private long nextPollNs;
    private long nextEarlyPollNs;
    private long polledSequenceBound;
    private boolean hasHadLeader;

    MarkPoller(int engine, GroupLayout layout, MarkTable table, MarkReporter reporter, MessageWriter writer) {
        this.engine = engine;
        this.layout = layout;
        this.table = table;
        this.reporter = reporter;
        this.writer = writer;
        sentPollTimesNs = new long[layout.engineCount()];
        Arrays.fill(sentPollTimesNs, NO_POLL);
        answeredPollTimesNs = new long[layout.engineCount()];
        eventCounts = new long[layout.engineCount()];
        polledSequenceBound = reporter.getOrderSequenceBound();
    }

    void selectEngines(ReferenceData data) {
        BitSet engines = IntStream.of(table.getOwnedContracts())
                .map(contract -> data.getContract(contract).engine())
                .collect(BitSet::new, BitSet::set, BitSet::or);
        engines.set(engine);
        polledEngines = engines.stream().toArray();
    }

    /** For reads only. */
    int[] getPolledEngines() {
        return polledEngines;
    }

    /** Returns a log time before which the marks reflect all that {@code polledEngine} had committed. */
    long getPollTimeNs(int polledEngine, long nowNs) {
        return polledEngine == engine && !hasUnpolledEvents() ? nowNs : answeredPollTimesNs[polledEngine];
    }

    long getEventCount(int polledEngine) {
        return eventCounts[polledEngine];
    }

    boolean isPolling(int polledEngine) {
        return sentPollTimesNs[polledEngine] != NO_POLL;
    }

    /** Other engines trade on while this one has no leader, so their polls age by {@code omittedNs}. */
    void onLeaderChange(long omittedNs) {
        for (int other = 0; hasHadLeader && other < eventCounts.length; other++) {
            long ageNs = other == engine ? 0 : omittedNs;
            answeredPollTimesNs[other] -= ageNs;
            sentPollTimesNs[other] -= isPolling(other) ? ageNs : 0;
        }
        hasHadLeader = true;
    }

    /** A report can precede the listing, but then has no trades or quotes, because gateways get a listing after all engines. */
    void onReport(DirectBuffer buffer, int offset, int contractCount) {
        ContractReportDecoder report = Messages.wrapDecoder(reportDecoder, buffer, offset);
        int contract = report.contract();
        if (contract < contractCount) {
            table.updateReport(contract, report.bid(), report.offer(), report.settledOpenInterest());
            ContractReport pending = table.getReport(contract);
            pending.markNumber = report.markNumber();
            pending.tradedLow = report.tradedLow();
            pending.tradedHigh = report.tradedHigh();
            ContractReportDecoder.TradesDecoder row = report.trades();
            while (row.hasNext()) {
                pending.trades.addTrade(row.next().price(), row.quantity());
            }
        }
    }

    void onResponse(int sourceGroup, DirectBuffer buffer, int offset, int closedDay) {
        int source = layout.getIndexInRole(sourceGroup);
        PollResponseDecoder response = Messages.wrapDecoder(responseDecoder, buffer, offset);
        table.applyReports(source, response.closedDay() == closedDay);
        answeredPollTimesNs[source] = sentPollTimesNs[source];
        sentPollTimesNs[source] = NO_POLL;
        eventCounts[source] = response.eventCount();
    }

    /** Returns whether it has polled. With {@code isRequested} it may do so ahead of the periodic poll. */
    boolean pollIfDue(long nowNs, boolean isRequested) {
        boolean isPeriodic = nowNs >= nextPollNs;
        if (!isPeriodic && !(isRequested && nowNs >= nextEarlyPollNs)) {
            return false;
        }
        if (isPeriodic) {
            nextPollNs = nowNs + POLL_INTERVAL_NS;
            polledSequenceBound = reporter.getOrderSequenceBound();
        }
        nextEarlyPollNs = nowNs + EARLY_POLL_INTERVAL_NS;
        table.beginPoll(engine, isPeriodic);
        reporter.reportContracts(engine);
        table.applyReports(engine, /* isCurrentDay= */ true);
        answeredPollTimesNs[engine] = nowNs;
        eventCounts[engine] = reporter.getEventCount();
        for (int other : polledEngines) {
            if (other != engine && !isPolling(other)) {
                // An unanswered early poll may have taken the turn of a periodic one.
                table.beginPoll(other, isPeriodic || overdueEngines.get(other));
                overdueEngines.clear(other);
                sentPollTimesNs[other] = nowNs;
                writer.send(layout.getEngineGroup(other), writer.begin(pollEncoder));
            } else if (other != engine && isPeriodic) {
                overdueEngines.set(other);
            }
        }
        return true;
    }

    /** An engine without news, whose products are on no other engine, needs no entry for a poll. */
    long getNextDeadlineNs(boolean isRequested) {
        if (isRequested) {
            return Math.min(nextPollNs, nextEarlyPollNs);
        }
        boolean isIdle = polledEngines.length == 1
                && !hasUnpolledEvents()
                && polledSequenceBound == reporter.getOrderSequenceBound()
                && table.isSettled();
        return isIdle ? StateMachine.NO_DEADLINE : nextPollNs;
    }

    void writeSnapshot(DataOutput output) throws IOException {
        Snapshots.writeLongs(output, nextPollNs, nextEarlyPollNs, polledSequenceBound);
        output.writeBoolean(hasHadLeader);
        Snapshots.writeBits(output, overdueEngines);
        Snapshots.writeLongs(output, sentPollTimesNs);
        Snapshots.writeLongs(output, answeredPollTimesNs);
        Snapshots.writeLongs(output, eventCounts);
    }

    void readSnapshot(DataInput input) throws IOException {
        nextPollNs = input.readLong();
        nextEarlyPollNs = input.readLong();
        polledSequenceBound = input.readLong();
        hasHadLeader = input.readBoolean();
        Snapshots.readBits(input, overdueEngines);
        Snapshots.readLongs(input, sentPollTimesNs);
        Snapshots.readLongs(input, answeredPollTimesNs);
        Snapshots.readLongs(input, eventCounts);
    }

    private boolean hasUnpolledEvents() {
        return eventCounts[engine] != reporter.getEventCount();
    }
}
