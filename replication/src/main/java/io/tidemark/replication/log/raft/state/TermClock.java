package io.tidemark.replication.log.raft.state;

import io.tidemark.replication.log.ReplicatedLog;
import io.tidemark.replication.log.raft.wire.ProbeDecoder;
import io.tidemark.replication.log.raft.wire.ProbeEncoder;

/**
 * Bounds the age of the latest term on this process's own clock, so that a successor can tell how much time its log omits.
 * A leader's probe states the age of its term and echoes a timestamp of this process. The leader read that age after the
 * timestamp was taken, however long either message was delayed. A restart forgets the bound.
 */
public final class TermClock {
    private static final long NO_INDEX = Long.MAX_VALUE;

    private final RaftContext context;
    private long term;

    /** On this process's clock, at or before the start of {@code term}. */
    private long startNs;

    private long firstPayloadIndex = NO_INDEX;
    private boolean isOwnTerm;

    TermClock(RaftContext context) {
        this.context = context;
    }

    /**
     * Starts a term of this replica. Call it before the term's first append.
     *
     * @return a time at or before the start of the term of the log's last payload, or {@link ReplicatedLog#UNKNOWN_TIME}
     */
    public long startOwnTerm(long nowNs) {
        boolean isKnown = term == context.log.getLastTerm() && firstPayloadIndex <= context.log.getLastIndex();
        long previousStartNs = isKnown ? startNs : ReplicatedLog.UNKNOWN_TIME;
        term = context.getTerm();
        startNs = nowNs;
        firstPayloadIndex = NO_INDEX;
        isOwnTerm = true;
        return previousStartNs;
    }

    public void recordOwnPayload(long index) {
        firstPayloadIndex = Math.min(firstPayloadIndex, index);
    }

    void encodeOwnTerm(ProbeEncoder probe, long nowNs) {
        probe.leaderTerm(isOwnTerm ? term : 0).termAgeNs(nowNs - startNs).firstPayloadIndex(firstPayloadIndex);
    }

    /** Requires a probe that echoes a timestamp of this process. */
    void onProbe(ProbeDecoder probe) {
        if (probe.leaderTerm() >= term && probe.leaderTerm() > 0) {
            term = probe.leaderTerm();
            startNs = probe.echoTimeNs() - probe.termAgeNs();
            firstPayloadIndex = probe.firstPayloadIndex();
            isOwnTerm = false;
        }
    }
}
