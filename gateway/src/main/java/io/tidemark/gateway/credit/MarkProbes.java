package io.tidemark.gateway.credit;

import io.tidemark.gateway.state.Contracts;
import io.tidemark.marks.PriceProbes;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.MessageWriter;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.EngineStatusEncoder;
import io.tidemark.reference.ReferenceData;
import io.tidemark.replication.channel.Outbox;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.BitSet;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether a contract's mark is current and its engine reachable. A channel turns unresponsive only if it has a message, which the
 * periodic probes supply.
 */
public final class MarkProbes {
    /** An order does not wait for a new probe if one that is this much older than it has shown a stale mark. This limits the probes' rate. */
    private static final long RECENT_PROBE_AGE_NS = TimeUnit.MILLISECONDS.toNanos(20);

    private final PriceProbes probes;

    private final GroupLayout layout;
    private final Contracts contracts;
    private final Outbox outbox;
    private final MessageWriter writer;

    /** The engine groups that have been unresponsive, and whose reports the gateway may still lack. */
    private final BitSet unreachableGroups = new BitSet();

    private long nowNs;

    // No contract of these terms is stale before that time. They only save the lookups of a contract's poll time, and
    // are not replicated.
    private @Nullable ReferenceData freshTerms;
    private long freshUntilNs;

    public MarkProbes(GroupLayout layout, Contracts contracts, Outbox outbox, MessageWriter writer) {
        this.layout = layout;
        this.contracts = contracts;
        this.outbox = outbox;
        this.writer = writer;
        probes = new PriceProbes(layout, contracts.getPriceSets(), writer);
    }

    public void beginEntry(long logTimeNs) {
        nowNs = logTimeNs;
        probes.beginEntry(logTimeNs);
    }

    public void limitOmittedTime(long maxOmittedNs) {
        probes.limitOmittedTime(maxOmittedNs);
    }

    public void onLeaderChange() {
        probes.onLeaderChange();
        freshTerms = null;
    }

    public long getNextDeadlineNs() {
        return probes.getNextDeadlineNs();
    }

    boolean isCurrent(int contract) {
        int group = contracts.getEngineGroup(contract);
        return outbox.isResponsive(group)
                && !unreachableGroups.get(group)
                && (areAllFreshAt(nowNs) || !probes.isStale(contract));
    }

    /** Returns a log time before which the mark of {@code contract} reflects all trades. */
    long getPollTimeNs(int contract) {
        return probes.getPollTimeNs(contract);
    }

    /** Returns whether a contract that is not current can become so for a request of {@code arrivalNs}, and then sends the probe for that. */
    boolean requestMarks(int contract, long arrivalNs) {
        int group = contracts.getEngineGroup(contract);
        int engine = unreachableGroups.get(group) ? layout.getIndexInRole(group) : contracts.getOwnerEngine(contract);
        boolean isExpected = nowNs < arrivalNs + CreditCheck.LEASE_WAIT_TIMEOUT_NS
                && probes.getAnsweredProbeTimeNs(engine) < arrivalNs - RECENT_PROBE_AGE_NS
                && outbox.isResponsive(group)
                && outbox.isResponsive(layout.getEngineGroup(engine));
        if (isExpected) {
            probes.sendProbe(engine);
        }
        return isExpected;
    }

    /** Applies a {@code PollAges}. */
    public void onResponse(int engineGroup, DirectBuffer buffer, int offset) {
        probes.onResponse(engineGroup, buffer, offset);
        if (!areAllFreshAt(nowNs + PriceProbes.PROBE_INTERVAL_NS)) {
            updateFreshness();
        }
        long ageNs = nowNs - probes.getAnsweredProbeTimeNs(layout.getIndexInRole(engineGroup));
        if (unreachableGroups.get(engineGroup) && ageNs < PriceProbes.MAX_AGE_NS) {
            sendStatus(engineGroup, /* isReachable= */ true);
        }
    }

    public void sendProbes() {
        probes.endEntry();
        for (int engine = 0; engine < layout.engineCount(); engine++) {
            int group = layout.getEngineGroup(engine);
            if (!outbox.isResponsive(group) && !unreachableGroups.get(group)) {
                sendStatus(group, /* isReachable= */ false);
                probes.sendProbe(engine);
            }
        }
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        Snapshots.writeBits(output, unreachableGroups);
        probes.writeSnapshot(output);
    }

    public void readSnapshot(DataInput input) throws IOException {
        Snapshots.readBits(input, unreachableGroups);
        probes.readSnapshot(input);
    }

    private boolean areAllFreshAt(long timeNs) {
        return timeNs < freshUntilNs && freshTerms == contracts.getTerms();
    }

    /** The oldest poll time does not depend on the leads, because each lead is one of the contracts. Only a leader change lowers it. */
    private void updateFreshness() {
        freshTerms = contracts.getTerms();
        long oldestPollNs = nowNs;
        for (int contract = 0; contract < freshTerms.getContractCount(); contract++) {
            oldestPollNs = Math.min(oldestPollNs, probes.getPollTimeNs(contract));
        }
        freshUntilNs = oldestPollNs + PriceProbes.MAX_AGE_NS;
    }

    /** Tells the shards whether acknowledgements of the engine's fills can be expected. */
    private void sendStatus(int engineGroup, boolean isReachable) {
        unreachableGroups.set(engineGroup, !isReachable);
        EngineStatusEncoder status = writer.begin(new EngineStatusEncoder())
                .engine(layout.getIndexInRole(engineGroup))
                .reachable(Messages.toFlag(isReachable));
        for (int shard = 0; shard < layout.shardCount(); shard++) {
            writer.send(layout.getShardGroup(shard), status);
        }
    }
}
