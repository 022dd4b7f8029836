package io.tidemark.ledger;

import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.FeedProbeEncoder;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.concurrent.TimeUnit;

/**
 * Tracks how current the fills and marks of each engine are. The response to a probe follows everything that the engine
 * had committed when the probe was sent, so it also exposes a backlog, which a heartbeat would not. At most one probe
 * per engine is outstanding.
 */
final class FeedMonitor {
    static final long PROBE_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

    /** A feed is stale after this much silence, or once a probe has been outstanding for this long. */
    static final long STALE_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(2);

    private static final long NO_TIME = Long.MIN_VALUE;

    private final Shard shard;
    private final FeedProbeEncoder probeEncoder = new FeedProbeEncoder();

    // By engine.
    private final long[] outstandingProbeTimesNs;
    private final long[] confirmedProbeTimesNs;
    private final long[] staleDeadlinesNs;

    private final BitSet staleEngines = new BitSet();
    private long nextProbeNs = NO_TIME;

    /** Whether {@link #staleEngines} changed in this entry. */
    private boolean hasChanged;

    /** The real time that the log time omits at a change of leader in this entry, as far as it matters. */
    private long omittedNs = STALE_TIMEOUT_NS;

    FeedMonitor(Shard shard) {
        this.shard = shard;
        outstandingProbeTimesNs = new long[shard.layout.engineCount()];
        Arrays.fill(outstandingProbeTimesNs, NO_TIME);
        confirmedProbeTimesNs = outstandingProbeTimesNs.clone();
        staleDeadlinesNs = outstandingProbeTimesNs.clone();
    }

    void limitOmittedTime(long maxOmittedNs) {
        omittedNs = Math.min(STALE_TIMEOUT_NS, maxOmittedNs);
    }

    /** Log time stops while the shard has no leader, and prices do not. So feeds and probes age by the omitted time. */
    void onLeaderChange() {
        for (int engine = 0; nextProbeNs != NO_TIME && engine < staleDeadlinesNs.length; engine++) {
            staleDeadlinesNs[engine] -= omittedNs;
            if (outstandingProbeTimesNs[engine] != NO_TIME) {
                outstandingProbeTimesNs[engine] -= omittedNs;
            }
            if (shard.getNowNs() >= staleDeadlinesNs[engine]) {
                setStale(engine, true);
            }
            sendProbe(engine);
        }
        omittedNs = STALE_TIMEOUT_NS;
    }

    void onProgress(int engine, boolean isProbeResponse) {
        long nowNs = shard.getNowNs();
        if (isProbeResponse) {
            confirmedProbeTimesNs[engine] = outstandingProbeTimesNs[engine];
            outstandingProbeTimesNs[engine] = NO_TIME;
            if (nowNs - confirmedProbeTimesNs[engine] < STALE_TIMEOUT_NS) {
                setStale(engine, false);
            } else {
                sendProbe(engine);
            }
        }
        long probeNs = outstandingProbeTimesNs[engine];
        staleDeadlinesNs[engine] = (probeNs == NO_TIME ? nowNs : probeNs) + STALE_TIMEOUT_NS;
    }

    /** Returns whether the shard has all that {@code engine} had committed at {@code timeNs}. If not, it probes it. */
    boolean requireCurrent(int engine, long timeNs) {
        if (confirmedProbeTimesNs[engine] >= timeNs) {
            return true;
        }
        sendProbe(engine);
        return false;
    }

    /** Returns the log time up to which the shard has all that the engines had committed. */
    long computeConfirmedTimeNs() {
        return Arrays.stream(confirmedProbeTimesNs).min().orElseThrow();
    }

    /** Returns a log time that precedes all further events from {@code engine}. */
    long getConfirmedTimeNs(int engine) {
        return confirmedProbeTimesNs[engine];
    }

    boolean hasOutstandingProbe(int engine) {
        return outstandingProbeTimesNs[engine] != NO_TIME;
    }

    boolean isStale(int engine) {
        return staleEngines.get(engine);
    }

    /** For reads only. */
    BitSet getStaleEngines() {
        return staleEngines;
    }

    int getStaleCount() {
        return staleEngines.cardinality();
    }

    /** Sends the periodic probes, and returns whether an engine became stale or current, or stays stale for another interval. */
    boolean reviewFeeds() {
        long nowNs = shard.getNowNs();
        if (nextProbeNs == NO_TIME) {
            Arrays.fill(staleDeadlinesNs, nowNs + STALE_TIMEOUT_NS);
        }
        boolean isProbeDue = nowNs >= nextProbeNs;
        for (int engine = 0; engine < staleDeadlinesNs.length; engine++) {
            if (isProbeDue) {
                sendProbe(engine);
            }
            if (nowNs >= staleDeadlinesNs[engine]) {
                setStale(engine, true);
            }
        }
        if (isProbeDue) {
            nextProbeNs = nowNs + PROBE_INTERVAL_NS;
        }
        boolean isChanged = hasChanged || (isProbeDue && !staleEngines.isEmpty());
        hasChanged = false;
        return isChanged;
    }

    long getNextDeadlineNs() {
        long deadlineNs = nextProbeNs;
        for (int engine = 0; engine < staleDeadlinesNs.length; engine++) {
            deadlineNs = isStale(engine) ? deadlineNs : Math.min(deadlineNs, staleDeadlinesNs[engine]);
        }
        return Math.max(0, deadlineNs);
    }

    void writeSnapshot(DataOutput output) throws IOException {
        Snapshots.writeLongs(output, outstandingProbeTimesNs);
        Snapshots.writeLongs(output, confirmedProbeTimesNs);
        Snapshots.writeLongs(output, staleDeadlinesNs);
        Snapshots.writeBits(output, staleEngines);
        output.writeLong(nextProbeNs);
    }

    void readSnapshot(DataInput input) throws IOException {
        Snapshots.readLongs(input, outstandingProbeTimesNs);
        Snapshots.readLongs(input, confirmedProbeTimesNs);
        Snapshots.readLongs(input, staleDeadlinesNs);
        Snapshots.readBits(input, staleEngines);
        nextProbeNs = input.readLong();
    }

    /** Has no effect while a probe is outstanding. */
    void sendProbe(int engine) {
        if (outstandingProbeTimesNs[engine] == NO_TIME) {
            outstandingProbeTimesNs[engine] = shard.getNowNs();
            shard.writer.send(shard.layout.getEngineGroup(engine), shard.writer.begin(probeEncoder));
        }
    }

    private void setStale(int engine, boolean isStale) {
        hasChanged |= staleEngines.get(engine) != isStale;
        staleEngines.set(engine, isStale);
    }
}
