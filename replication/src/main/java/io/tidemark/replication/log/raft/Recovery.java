package io.tidemark.replication.log.raft;

import io.tidemark.replication.ReplicaIds;
import io.tidemark.replication.log.LogConfig;
import io.tidemark.replication.log.raft.wire.TermRequestDecoder;
import io.tidemark.replication.log.raft.wire.TermRequestEncoder;
import io.tidemark.replication.log.raft.wire.TermResponseDecoder;
import io.tidemark.replication.log.raft.wire.TermResponseEncoder;
import io.tidemark.replication.log.store.Exclusion;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/**
 * Makes a restart safe without trusting the disk. A replica cannot tell an intact disk from an old copy, so after every
 * start it may have forgotten two kinds of promise, and it restores them in two steps.
 *
 * <ol>
 *   <li><b>Terms.</b> It takes no part in the protocol until both peers have reported their terms, and adopts the highest.
 *       Two replicas sync a term before anyone leads it, so at least one peer knows every term for which this replica has
 *       voted successfully. One answer is not enough: it could come from a deposed leader.
 *   <li><b>Entries.</b> It counts toward no majority until it has synced a leader's log up to where that log ended after
 *       the restart. That prefix holds every entry that its earlier acknowledgements have committed or can still commit.
 * </ol>
 *
 * <p>Between the steps its vote counts in a unanimous election only; see {@link Election}. Neither step needs a
 * replica whose exclusion is active in the later of the records of the other two; see {@link Membership}.
 */
final class Recovery {
    private static final long WARNING_INTERVAL_NS = TimeUnit.SECONDS.toNanos(30);

    private final RaftContext context;
    private final long nonce;
    private final boolean[] hasResponded = new boolean[ReplicaIds.REPLICA_COUNT];
    private final TermRequestEncoder requestEncoder = new TermRequestEncoder();
    private final TermResponseEncoder responseEncoder = new TermResponseEncoder();
    private long nextRequestNs;
    private long nextWarningNs;
    private boolean isTermKnown;
    private boolean isComplete;

    Recovery(RaftContext context, long nowNs) {
        this.context = context;
        nonce = context.random.nextLong();
        nextRequestNs = nowNs;
        nextWarningNs = nowNs + WARNING_INTERVAL_NS;
    }

    /** Returns whether the first step is done. */
    boolean isTermKnown() {
        return isTermKnown;
    }

    boolean isComplete() {
        return isComplete;
    }

    /** Returns whether the other two replicas can recover without {@code replica}. */
    boolean isLost(int replica) {
        return isDeclaredLost(replica)
                || (replica == getExcludedPeer() && context.terms.getExclusion().phase() == Exclusion.Phase.ACTIVE);
    }

    /** Returns the peer with which this replica forms no majority, if any. An operator's declaration about the other peer overrides it. */
    int getExcludedPeer() {
        int replica = context.terms.getExclusion().replica();
        boolean isValid = replica != LogConfig.NO_REPLICA
                && replica != context.self
                && !isDeclaredLost(context.getThirdReplica(replica));
        return isValid ? replica : LogConfig.NO_REPLICA;
    }

    /** Ends the second step, once this replica has synced the required prefix of a leader's log. */
    void markCaughtUp() {
        if (!isComplete && context.terms.isSynced()) {
            isComplete = true;
            context.logger.info("Recovered in term {} at index {}", context.getTerm(), context.log.getSyncedIndex());
        }
    }

    /** Repeats the requests of the first step, and returns the time of the next repetition. */
    long poll(long nowNs) {
        if (nowNs >= nextRequestNs) {
            nextRequestNs = nowNs + context.heartbeatIntervalNs;
            for (int peer : context.peers) {
                requestTerm(peer);
            }
        }
        if (nowNs >= nextWarningNs) {
            nextWarningNs = nowNs + WARNING_INTERVAL_NS;
            context.logger.warn(
                    "Recovery is waiting for replicas {} of this group: start them, or declare one replica lost",
                    Arrays.stream(context.peers).filter(this::isAwaited).boxed().toList());
        }
        return nextRequestNs;
    }

    void requestTerm(int peer) {
        if (!hasResponded[peer]) {
            context.sender.beginMessage(requestEncoder).nonce(nonce);
            context.sender.sendMessage(peer);
        }
    }

    void onTermRequest(int peer, TermRequestDecoder request) {
        context.sender.beginMessage(responseEncoder).nonce(request.nonce()).term(context.getTerm());
        ExclusionCodec.encodeExclusion(context.terms.getExclusion(), responseEncoder.exclusion());
        context.sender.sendMessage(peer);
    }

    /** Records a response whose term the caller has already adopted. */
    void onTermResponse(int peer, TermResponseDecoder response) {
        hasResponded[peer] |= response.nonce() == nonce;
        if (!isTermKnown) {
            context.terms.adoptExclusion(ExclusionCodec.decodeExclusion(response.exclusion()));
            isTermKnown = !isAwaited(context.peers[0]) && !isAwaited(context.peers[1]);
        }
    }

    /** A response from {@code replica} refutes an operator's declaration. */
    private boolean isDeclaredLost(int replica) {
        return replica == context.config.lostReplica() && !hasResponded[replica];
    }

    private boolean isAwaited(int peer) {
        return !hasResponded[peer] && !isLost(peer);
    }
}
