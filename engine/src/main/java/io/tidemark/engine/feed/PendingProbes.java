package io.tidemark.engine.feed;

import io.tidemark.marks.PriceProbes;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.MessageWriter;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.PollAgesEncoder;
import io.tidemark.replication.channel.Outbox;
import io.tidemark.replication.entry.StateMachine;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.BitSet;
import java.util.concurrent.TimeUnit;

/**
 * Responds to each {@code PriceProbe} with the ages of the polls. The response waits for polls that follow the probe if it requires them, and
 * otherwise only for overdue ones, as after a restart.
 */
final class PendingProbes {
    /** Two polls and a round trip. A silent engine delays the prices of the others no longer. */
    private static final long TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(250);

    private final GroupLayout layout;
    private final MarkPoller poller;
    private final PricePublisher publisher;
    private final OutsideFeeds feeds;
    private final Outbox outbox;
    private final MessageWriter writer;
    private final PollAgesEncoder encoder = new PollAgesEncoder();
    private final BitSet probingGroups = new BitSet();

    /** Those of them that require polls. */
    private final BitSet requestingGroups = new BitSet();

    /** By group. */
    private final long[] arrivalTimesNs;

    PendingProbes(
            GroupLayout layout,
            MarkPoller poller,
            PricePublisher publisher,
            OutsideFeeds feeds,
            Outbox outbox,
            MessageWriter writer) {
        this.feeds = feeds;
        this.layout = layout;
        this.poller = poller;
        this.publisher = publisher;
        this.outbox = outbox;
        this.writer = writer;
        arrivalTimesNs = new long[layout.getGroupCount()];
    }

    void addProbe(int group, boolean requiresPolls, long nowNs) {
        requestingGroups.set(group, requiresPolls);
        probingGroups.set(group);
        arrivalTimesNs[group] = nowNs;
    }

    /** Must follow the publication of the entry's changes. */
    void sendResponses(long nowNs, int closedDay) {
        for (int group = probingGroups.nextSetBit(0); group >= 0; group = probingGroups.nextSetBit(group + 1)) {
            long arrivalNs = arrivalTimesNs[group];
            if (nowNs - arrivalNs >= TIMEOUT_NS || !isPollAwaited(group, nowNs)) {
                probingGroups.clear(group);
                requestingGroups.clear(group);
                publisher.resumeGroup(group, closedDay);
                sendAges(group, arrivalNs, nowNs);
            }
        }
    }

    /** Returns whether a probe requires a poll that can be sent now. */
    boolean isPollRequested() {
        for (int group = requestingGroups.nextSetBit(0); group >= 0; group = requestingGroups.nextSetBit(group + 1)) {
            for (int engine : poller.getPolledEngines()) {
                if (poller.getPollTimeNs(engine, arrivalTimesNs[group]) < arrivalTimesNs[group]
                        && !poller.isPolling(engine)) {
                    return true;
                }
            }
        }
        return false;
    }

    long getNextDeadlineNs() {
        long deadlineNs = StateMachine.NO_DEADLINE;
        for (int group = probingGroups.nextSetBit(0); group >= 0; group = probingGroups.nextSetBit(group + 1)) {
            deadlineNs = Math.min(deadlineNs, arrivalTimesNs[group] + TIMEOUT_NS);
        }
        return deadlineNs;
    }

    void writeSnapshot(DataOutput output) throws IOException {
        Snapshots.writeBits(output, probingGroups);
        Snapshots.writeBits(output, requestingGroups);
        Snapshots.writeLongs(output, arrivalTimesNs);
    }

    void readSnapshot(DataInput input) throws IOException {
        Snapshots.readBits(input, probingGroups);
        Snapshots.readBits(input, requestingGroups);
        Snapshots.readLongs(input, arrivalTimesNs);
    }

    /** A request also waits for an unresponsive engine, because it would otherwise be repeated without a pause. */
    private boolean isPollAwaited(int group, long nowNs) {
        for (int engine : poller.getPolledEngines()) {
            long ageNs = arrivalTimesNs[group] - poller.getPollTimeNs(engine, nowNs);
            if (requestingGroups.get(group)
                    ? ageNs > 0
                    : ageNs > PriceProbes.MAX_AGE_NS / 2 && outbox.isResponsive(layout.getEngineGroup(engine))) {
                return true;
            }
        }
        return false;
    }

    private void sendAges(int group, long arrivalNs, long nowNs) {
        PollAgesEncoder.EnginesEncoder rows = writer.begin(encoder).enginesCount(poller.getPolledEngines().length);
        for (int engine : poller.getPolledEngines()) {
            rows.next()
                    .ageNs(Math.max(0, arrivalNs - poller.getPollTimeNs(engine, nowNs)))
                    .engine(engine);
        }
        feeds.encodeAges(encoder, arrivalNs);
        writer.send(group, encoder);
    }
}
