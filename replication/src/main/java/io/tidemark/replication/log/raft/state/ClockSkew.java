package io.tidemark.replication.log.raft.state;

import io.tidemark.replication.io.ReplicaIds;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.EpochMicroClock;
import org.slf4j.Logger;

/**
 * Compares this replica's wall clock with those of its peers. The leader's clock is in every entry and every FIX message, so a
 * replica whose clock differs from two that agree is not to lead (journal/bugs/b524-clock-skew.md).
 */
public final class ClockSkew {
    private static final long MAX_SKEW_US = TimeUnit.SECONDS.toMicros(5);

    /** The error of a sample is at most half of its round trip. A probe that was queued during a pause is no sample. */
    private static final long MAX_ROUND_TRIP_NS = TimeUnit.SECONDS.toNanos(1);

    private static final long MAX_SAMPLE_AGE_NS = TimeUnit.SECONDS.toNanos(2);

    /** Hosts whose clocks are all set within this many rounds cause no handover. */
    private static final int MIN_SKEWED_ROUND_COUNT = 10;

    private final EpochMicroClock wallClock;
    private final int[] peers;
    private final Logger logger;

    // By replica: how far this clock is ahead of that one, and until when that sample is valid.
    private final long[] offsetsUs = new long[ReplicaIds.REPLICA_COUNT];
    private final long[] expiryTimesNs = {Long.MIN_VALUE, Long.MIN_VALUE, Long.MIN_VALUE};

    private long skewUs;
    private long skewedRoundCount;

    ClockSkew(EpochMicroClock wallClock, int[] peers, Logger logger) {
        this.wallClock = wallClock;
        this.peers = peers;
        this.logger = logger;
    }

    long getWallTimeUs() {
        return wallClock.microTime();
    }

    void addSample(int peer, long peerWallTimeUs, long roundTripNs, long nowNs) {
        if (roundTripNs <= MAX_ROUND_TRIP_NS) {
            offsetsUs[peer] = getWallTimeUs() - peerWallTimeUs - TimeUnit.NANOSECONDS.toMicros(roundTripNs / 2);
            expiryTimesNs[peer] = nowNs + MAX_SAMPLE_AGE_NS;
        }
    }

    void endRound(long nowNs) {
        int sampleCount = 0;
        skewUs = 0;
        for (int peer : peers) {
            if (nowNs < expiryTimesNs[peer] && (++sampleCount == 1 || Math.abs(offsetsUs[peer]) < Math.abs(skewUs))) {
                skewUs = offsetsUs[peer];
            }
        }
        boolean doPeersAgree =
                sampleCount == peers.length && Math.abs(offsetsUs[peers[0]] - offsetsUs[peers[1]]) <= MAX_SKEW_US;
        skewedRoundCount = doPeersAgree && Math.abs(skewUs) > MAX_SKEW_US ? skewedRoundCount + 1 : 0;
        if (skewedRoundCount == MIN_SKEWED_ROUND_COUNT) {
            logger.warn(
                    "This host's clock is {} ms {} those of both peers, so this replica declines the leadership. Synchronize the clock",
                    TimeUnit.MICROSECONDS.toMillis(Math.abs(skewUs)),
                    skewUs > 0 ? "ahead of" : "behind");
        }
    }

    /** Returns how far this clock is ahead of the nearest one of a responsive peer, or 0 without such a peer. */
    public long getSkewUs() {
        return skewUs;
    }

    public boolean isSkewed() {
        return skewedRoundCount >= MIN_SKEWED_ROUND_COUNT;
    }
}
