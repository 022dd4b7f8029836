package io.tidemark.replication.log.raft.election;

import io.tidemark.replication.io.ReplicaIds;
import io.tidemark.replication.log.LogConfig;
import io.tidemark.replication.log.raft.state.ExclusionCodec;
import io.tidemark.replication.log.raft.state.RaftContext;
import io.tidemark.replication.log.raft.wire.VoteKind;
import io.tidemark.replication.log.raft.wire.VoteRequestDecoder;
import io.tidemark.replication.log.raft.wire.VoteRequestEncoder;
import io.tidemark.replication.log.raft.wire.VoteResponseDecoder;
import io.tidemark.replication.log.raft.wire.VoteResponseEncoder;
import io.tidemark.replication.log.raft.wire.VoteResult;
import io.tidemark.replication.log.store.Exclusion;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The candidate and the voter. It differs from Raft in two rules.
 *
 * <p><b>A term belongs to one replica</b>, {@code term % 3}, as a view does in Viewstamped Replication. A term therefore
 * has one leader even if a voter forgets its vote, votes cannot split, and a campaign needs no random delay.
 *
 * <p><b>A candidate needs two recovered votes or all three votes.</b> Two recovered replicas intersect every pair that
 * committed an entry, as in Raft. A recovering replica may have lost the entry, but as long as only one disk has failed the
 * other member of the pair has it, and refuses a candidate without it. The unanimous election starts a new group, restarts a
 * whole group and rebuilds a deleted directory alike. It does not include a replica whose exclusion is active; see {@link
 * Membership}.
 */
public final class Election {
    private final RaftContext context;
    private final Recovery recovery;
    private final VoteRequestEncoder requestEncoder = new VoteRequestEncoder();
    private final VoteResponseEncoder responseEncoder = new VoteResponseEncoder();
    private final VoteResult[] votes = new VoteResult[ReplicaIds.REPLICA_COUNT];
    private @Nullable VoteKind phase;
    private long nonce;
    private long nextRequestNs;
    private @Nullable UnsentVote unsentVote;
    private long votedTerm;
    private int awaitedCandidate = LogConfig.NO_REPLICA;
    private long awaitDeadlineNs;

    public Election(RaftContext context, Recovery recovery) {
        this.context = context;
        this.recovery = recovery;
    }

    /** Abandons any campaign. The next one starts at {@code startNs} if there is no leader by then. */
    public void scheduleCampaign(long startNs) {
        phase = null;
        unsentVote = null;
        awaitedCandidate = LogConfig.NO_REPLICA;
        nextRequestNs = startNs;
    }

    /** Gives {@code candidate} one response timeout to win, during which this replica supports no other campaign. */
    public void awaitCandidate(int candidate, long nowNs) {
        awaitDeadlineNs = nowNs + context.responseTimeoutNs;
        scheduleCampaign(awaitDeadlineNs);
        awaitedCandidate = candidate;
    }

    /** Starts a phase of a campaign. A phase has no timeout: its requests repeat until it succeeds or a term ends it. */
    public void startPhase(VoteKind kind, long nowNs) {
        if (kind == VoteKind.VOTE) {
            context.terms.raiseTerm(computeNextOwnTerm());
            // Two candidates that granted each other's pre-votes would depose each other for ever.
            awaitCandidate(context.self, nowNs);
        }
        phase = kind;
        nonce = context.random.nextLong();
        nextRequestNs = nowNs;
        Arrays.fill(votes, VoteResult.REFUSED);
        votes[context.self] = getGrantingResult();
    }

    /** Runs while there is no live leader. Returns the time of the next request. */
    public long poll(long nowNs) {
        if (unsentVote != null) {
            if (!context.terms.isSynced()) {
                return Long.MAX_VALUE;
            }
            sendVote(unsentVote, nowNs);
        }
        if (lacksCommittedEntries(context.log.getLastIndex())) {
            return Long.MAX_VALUE;
        }
        if (nowNs >= nextRequestNs) {
            if (phase == null) {
                startPhase(VoteKind.PRE_VOTE, nowNs);
            }
            sendRequests();
            nextRequestNs = nowNs + context.heartbeatIntervalNs;
        }
        return nextRequestNs;
    }

    public boolean isWon() {
        return phase == VoteKind.VOTE && context.terms.isSynced() && hasQuorum();
    }

    /** Answers a request. The caller has already adopted the term of a request that is not a pre-vote. */
    public void onVoteRequest(int candidate, VoteRequestDecoder request, boolean hasLiveLeader, long nowNs) {
        int logOrder = compareLog(request, context.log.getLastTerm(), context.log.getLastIndex());
        boolean isEligible = !hasLiveLeader
                && request.term() >= context.getTerm()
                && logOrder >= 0
                && !isExcluded(candidate, request)
                && !lacksCommittedEntries(request.lastIndex());
        boolean isAwaitingOther =
                awaitedCandidate != LogConfig.NO_REPLICA && awaitedCandidate != candidate && nowNs < awaitDeadlineNs;
        if (isEligible && request.kind() == VoteKind.VOTE) {
            unsentVote = new UnsentVote(candidate, request.nonce());
        } else {
            boolean isGranted = isEligible && !isAwaitingOther && unsentVote == null;
            sendResponse(candidate, request.nonce(), isGranted ? getGrantingResult() : VoteResult.REFUSED);
        }
        if (logOrder < 0 && !isAwaitingOther) {
            // The candidate has no leader either, and would vote for this longer log.
            nextRequestNs = nowNs;
        }
    }

    /** Counts a response, and returns whether it completes a successful pre-vote. */
    public boolean recordVote(int voter, VoteResponseDecoder response) {
        if (response.nonce() == nonce) {
            votes[voter] = response.result();
        }
        return phase == VoteKind.PRE_VOTE && hasQuorum();
    }

    public void onDisconnected(int peer, long nowNs) {
        if (peer == awaitedCandidate || (unsentVote != null && peer == unsentVote.candidate())) {
            scheduleCampaign(nowNs);
        }
    }

    private boolean hasQuorum() {
        int recoveredVoteCount = 0;
        boolean isUnanimous = true;
        for (int replica = 0; replica < votes.length; replica++) {
            if (votes[replica] == VoteResult.GRANTED && replica != recovery.getExcludedPeer()) {
                recoveredVoteCount++;
            }
            isUnanimous &= votes[replica] != VoteResult.REFUSED || recovery.isLost(replica);
        }
        return recoveredVoteCount > ReplicaIds.REPLICA_COUNT / 2 || isUnanimous;
    }

    /** A candidate whose log is ahead of a pending record has received entries after the end of that exclusion. */
    private boolean isExcluded(int candidate, VoteRequestDecoder request) {
        Exclusion exclusion = context.terms.getExclusion();
        boolean isObsolete = exclusion.phase() == Exclusion.Phase.PENDING
                && compareLog(request, exclusion.term(), exclusion.index()) > 0;
        return candidate == recovery.getExcludedPeer() && !isObsolete;
    }

    /** Keeps a group from continuing silently on a shortened log when several disks are damaged at once. */
    private boolean lacksCommittedEntries(long lastIndex) {
        return lastIndex < context.log.getObservedCommitIndex();
    }

    private static int compareLog(VoteRequestDecoder request, long lastTerm, long lastIndex) {
        int termOrder = Long.compare(request.lastTerm(), lastTerm);
        return termOrder != 0 ? termOrder : Long.compare(request.lastIndex(), lastIndex);
    }

    private long computeNextOwnTerm() {
        long nextTerm = context.getTerm() + 1;
        return nextTerm + Math.floorMod(context.self - nextTerm, ReplicaIds.REPLICA_COUNT);
    }

    private VoteResult getGrantingResult() {
        return recovery.isComplete() ? VoteResult.GRANTED : VoteResult.GRANTED_WHILE_RECOVERING;
    }

    private void sendRequests() {
        boolean isVote = phase == VoteKind.VOTE;
        context.sender
                .beginMessage(requestEncoder)
                .nonce(nonce)
                .term(isVote ? context.getTerm() : computeNextOwnTerm())
                .lastIndex(context.log.getLastIndex())
                .lastTerm(context.log.getLastTerm())
                .kind(isVote ? VoteKind.VOTE : VoteKind.PRE_VOTE);
        ExclusionCodec.encodeExclusion(context.terms.getExclusion(), requestEncoder.exclusion());
        for (int peer : context.peers) {
            context.sender.sendOnBothRoutes(peer, context.getThirdReplica(peer));
        }
    }

    private void sendVote(UnsentVote vote, long nowNs) {
        unsentVote = null;
        sendResponse(vote.candidate(), vote.nonce(), getGrantingResult());
        // Only once per term: a candidate that can send but not receive repeats its request for ever.
        if (votedTerm != context.getTerm()) {
            votedTerm = context.getTerm();
            awaitCandidate(vote.candidate(), nowNs);
        }
    }

    private void sendResponse(int candidate, long requestNonce, VoteResult result) {
        context.sender
                .beginMessage(responseEncoder)
                .nonce(requestNonce)
                .term(context.getTerm())
                .result(result);
        context.sender.sendOnBothRoutes(candidate, context.getThirdReplica(candidate));
    }

    /** A granted vote that waits until its term is synced. */
    private record UnsentVote(int candidate, long nonce) {}
}
