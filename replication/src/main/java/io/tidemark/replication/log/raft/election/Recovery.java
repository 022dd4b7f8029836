package io.tidemark.replication.log.raft.election;

import io.tidemark.replication.io.ReplicaIds;
import io.tidemark.replication.log.LogConfig;
import io.tidemark.replication.log.raft.state.ExclusionCodec;
import io.tidemark.replication.log.raft.state.RaftContext;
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
 * <p>Between the steps its vote counts in a unanimous election only; see {@link Election}. Neither step needs a replica whose
 * exclusion is active (see {@code Membership}), or that an operator has declared lost.
 *
 * <p>The declaration has no effect while a survivor is excluded. The lost disk would keep that exclusion, and could resume from it
 * together with one old copy of its partner's disk, without the entries that the survivors have committed since.
 */
public final class Recovery {
    private static final long WARNING_INTERVAL_NS = TimeUnit.SECONDS.toNanos(30);

    private final RaftContext context;
    private final long nonce;
    private final boolean[] hasResponded = new boolean[ReplicaIds.REPLICA_COUNT];
    private final TermRequestEncoder requestEncoder = new TermRequestEncoder();
    private final TermResponseEncoder responseEncoder = new TermResponseEncoder();

    /** Saved only at the end of the first step, so that this disk never confirms a record that it has merely copied. */
    private Exclusion latestRecord;

    private int lostReplica;
    private long nextRequestNs;
    private long nextWarningNs;
    private boolean isTermKnown;
    private boolean isComplete;
    private boolean hasReportedRefusal;

    public Recovery(RaftContext context, long nowNs) {
        this.context = context;
        nonce = context.random.nextLong();
        latestRecord = context.terms.getExclusion();
        lostReplica = context.config.lostReplica();
        nextRequestNs = nowNs;
        nextWarningNs = nowNs + WARNING_INTERVAL_NS;
    }

    /** Returns whether the first step is done. */
    public boolean isTermKnown() {
        return isTermKnown;
    }

    public boolean isComplete() {
        return isComplete;
    }

    /** Returns whether the other two replicas can recover without {@code replica}. */
    boolean isLost(int replica) {
        return replica == lostReplica
                || (replica != context.self && context.terms.getExclusion().isActiveFor(replica));
    }

    /** Returns the peer with which this replica forms no majority, if any. */
    public int getExcludedPeer() {
        int replica = context.terms.getExclusion().replica();
        return replica == context.self ? LogConfig.NO_REPLICA : replica;
    }

    /** Ends the second step, once this replica has synced the required prefix of a leader's log. */
    public void markCaughtUp() {
        if (!isComplete && context.terms.isSynced()) {
            isComplete = true;
            context.logger.info("Recovered in term {} at index {}", context.getTerm(), context.log.getSyncedIndex());
        }
    }

    /** Repeats the requests of the first step, and returns the time of the next repetition. */
    public long poll(long nowNs) {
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

    public void requestTerm(int peer) {
        if (!isTermKnown || peer == lostReplica) {
            context.sender.beginMessage(requestEncoder).nonce(nonce);
            context.sender.sendMessage(peer);
        }
    }

    public void onTermRequest(int peer, TermRequestDecoder request) {
        refuteDeclaration(peer);
        context.sender
                .beginMessage(responseEncoder)
                .nonce(request.nonce())
                .term(context.getTerm())
                .lastIndex(context.log.getLastIndex())
                .flags()
                .clear()
                .termKnown(isTermKnown);
        ExclusionCodec.encodeExclusion(context.terms.getExclusion(), responseEncoder.exclusion());
        context.sender.sendMessage(peer);
    }

    /** Records a response whose term the caller has already adopted. */
    public void onTermResponse(int peer, TermResponseDecoder response) {
        refuteDeclaration(peer);
        if (isTermKnown || response.nonce() != nonce) {
            return;
        }
        hasResponded[peer] = true;
        Exclusion peerRecord = ExclusionCodec.decodeExclusion(response.exclusion());
        latestRecord = peerRecord.isLaterThan(latestRecord) ? peerRecord : latestRecord;
        // Up to release 0.3.0 the other two could end an exclusion without its holder, so one stopped disk proves none.
        boolean isConfirmed = response.flags().termKnown() || peerRecord.equals(context.terms.getExclusion());
        int third = context.getThirdReplica(peer);
        if (!isAwaited(third) || (isConfirmed && latestRecord.isActiveFor(third))) {
            isTermKnown = true;
            context.terms.adoptExclusion(latestRecord);
        } else if (third == lostReplica && !hasReportedRefusal) {
            hasReportedRefusal = true;
            context.logger.error(
                    "Cannot recover without replica {}, because its disk may hold the exclusion of replica {}: start it, if necessary on another host and with an empty disk",
                    third,
                    latestRecord.replica());
        }
    }

    private void refuteDeclaration(int runningReplica) {
        if (runningReplica == lostReplica) {
            lostReplica = LogConfig.NO_REPLICA;
        }
    }

    private boolean isAwaited(int peer) {
        return !hasResponded[peer] && (peer != lostReplica || latestRecord.excludesOtherThan(peer));
    }
}
