package io.tidemark.replication.log.raft;

import static io.tidemark.protocol.Messages.wrapDecoder;

import io.tidemark.protocol.Messages;
import io.tidemark.protocol.base.Invariant;
import io.tidemark.replication.io.Disk;
import io.tidemark.replication.io.ReplicaIds;
import io.tidemark.replication.log.CommittedRecords;
import io.tidemark.replication.log.LogConfig;
import io.tidemark.replication.log.NodeEnvironment;
import io.tidemark.replication.log.Outage;
import io.tidemark.replication.log.ReplicatedLog;
import io.tidemark.replication.log.raft.election.Election;
import io.tidemark.replication.log.raft.election.LossDetector;
import io.tidemark.replication.log.raft.election.Recovery;
import io.tidemark.replication.log.raft.history.HistoryRepair;
import io.tidemark.replication.log.raft.history.HistorySource;
import io.tidemark.replication.log.raft.history.LogExport;
import io.tidemark.replication.log.raft.history.SnapshotTransfer;
import io.tidemark.replication.log.raft.leader.Leader;
import io.tidemark.replication.log.raft.leader.ReplicationStream;
import io.tidemark.replication.log.raft.state.Applier;
import io.tidemark.replication.log.raft.state.ExclusionCodec;
import io.tidemark.replication.log.raft.state.LocalDelays;
import io.tidemark.replication.log.raft.state.PeerMonitor;
import io.tidemark.replication.log.raft.state.RaftContext;
import io.tidemark.replication.log.raft.wire.AppendAcceptedDecoder;
import io.tidemark.replication.log.raft.wire.AppendDecoder;
import io.tidemark.replication.log.raft.wire.AppendRejectedDecoder;
import io.tidemark.replication.log.raft.wire.ExclusionSyncedDecoder;
import io.tidemark.replication.log.raft.wire.ExclusionUpdateDecoder;
import io.tidemark.replication.log.raft.wire.HistoryChunkDecoder;
import io.tidemark.replication.log.raft.wire.HistoryRequestDecoder;
import io.tidemark.replication.log.raft.wire.ProbeDecoder;
import io.tidemark.replication.log.raft.wire.RelayedVoteDecoder;
import io.tidemark.replication.log.raft.wire.ResignationDecoder;
import io.tidemark.replication.log.raft.wire.ResignationEncoder;
import io.tidemark.replication.log.raft.wire.SnapshotChunkDecoder;
import io.tidemark.replication.log.raft.wire.SnapshotRequestDecoder;
import io.tidemark.replication.log.raft.wire.TermRequestDecoder;
import io.tidemark.replication.log.raft.wire.TermResponseDecoder;
import io.tidemark.replication.log.raft.wire.VoteKind;
import io.tidemark.replication.log.raft.wire.VoteRequestDecoder;
import io.tidemark.replication.log.raft.wire.VoteResponseDecoder;
import java.util.function.BooleanSupplier;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.NanoClock;
import org.jspecify.annotations.Nullable;

/**
 * The purpose-built {@link ReplicatedLog}. This class dispatches messages and switches roles. The safety arguments are in
 * {@link Recovery} and {@link Election}, and the commit path is in {@code Pipeline}.
 */
public final class RaftLog implements ReplicatedLog {
    /** A replica's segments are at most this far behind the write-ahead log, and less if it is idle: the audit reads them. */
    private static final long MAX_CHECKPOINT_INTERVAL_NS = 2_000_000_000;

    private final Host host;
    private final NanoClock clock;
    private final Disk disk;
    private final RaftContext context;
    private final Recovery recovery;
    private final Election election;
    private final LossDetector lossDetector;
    private final Applier applier;
    private final SnapshotTransfer snapshotTransfer;
    private final HistorySource historySource;
    private final HistoryRepair historyRepair;
    private final LocalDelays localDelays;
    private final PeerMonitor peerMonitor;
    private final ProbeDecoder probeDecoder = new ProbeDecoder();
    private final AppendDecoder appendDecoder = new AppendDecoder();
    private final AppendAcceptedDecoder acceptedDecoder = new AppendAcceptedDecoder();
    private @Nullable Leader leader;
    private @Nullable Follower follower;
    private int reportedLeader = NO_LEADER;
    private long reportedTerm;
    private int contactedLeader;
    private long leaderContactNs = Long.MAX_VALUE;
    private Outage outage = new Outage(0, 0);
    private boolean isReplaying = true;
    private long nextCheckpointNs = Long.MIN_VALUE;

    /** Recovers the log from the environment's disk, which may be empty. Blocks, and does not call {@code host}. */
    public RaftLog(int node, LogConfig config, NodeEnvironment environment, Host host) {
        this.host = host;
        clock = environment.clock();

        disk = environment.disk();
        context = new RaftContext(node, config, environment);
        recovery = new Recovery(context, clock.nanoTime());
        election = new Election(context, recovery);
        lossDetector = new LossDetector(context);
        applier = new Applier(context, disk, host);
        localDelays = new LocalDelays(context.log, environment.threadCpuClock(), clock.nanoTime());
        peerMonitor = new PeerMonitor(context, localDelays, clock.nanoTime());
        historySource = new HistorySource(context);
        historyRepair = new HistoryRepair(context, peerMonitor, clock);
        snapshotTransfer = new SnapshotTransfer(context, peerMonitor, historyRepair, clock);
        if (context.log.getLastIndex() < context.log.getObservedCommitIndex()) {
            context.logger.warn(
                    "The log in {} is damaged after entry {}. The committed entries up to {} must come from a peer",
                    disk,
                    context.log.getLastIndex(),
                    context.log.getObservedCommitIndex());
        }
    }

    @Override
    public boolean canAppend() {
        return getNextAppendTimeNs() <= clock.nanoTime();
    }

    @Override
    public boolean canAppendFullEntry() {
        return leader != null && leader.canAppendFullEntry(clock.nanoTime());
    }

    @Override
    public long getNextAppendTimeNs() {
        return leader == null ? Long.MAX_VALUE : leader.getNextAppendTimeNs(clock.nanoTime());
    }

    @Override
    public void append(DirectBuffer buffer, int offset, int length) {
        Invariant.check(length > 0 && length <= MAX_ENTRY_LENGTH, "the entry length is within its limits", length);
        if (leader == null) {
            throw Invariant.createViolation("only the leader appends");
        }
        leader.appendEntry(buffer, offset, length, clock.nanoTime());
    }

    @Override
    public long replicateEntries() {
        disk.pollCompletions();
        context.log.pollSharedSyncs();
        long nowNs = clock.nanoTime();
        pollMonitor(nowNs);
        long deadlineNs = recovery.isTermKnown() ? pollRole(nowNs) : recovery.poll(nowNs);
        reportLeader();
        if (leader != null && host.tryAppendEntry()) {
            deadlineNs = leader.poll(clock.nanoTime());
        }
        localDelays.recordSyncProgress(nowNs);
        if (recovery.isComplete()) {
            historyRepair.poll(nowNs);
        }
        // The peers and the disk work while this replica applies.
        context.sender.flushMessages();
        scheduleCheckpoint(nowNs);
        context.log.startSync();
        return Math.min(deadlineNs, peerMonitor.getNextRoundNs());
    }

    @Override
    public long deliverEntries() {
        long nowNs = clock.nanoTime();
        long deadlineNs = pollApplier(nowNs) ? nowNs : Long.MAX_VALUE;
        context.applyLag.recordCommit(context.getCommitIndex());
        context.applyLag.recordApply(applier.getAppliedIndex());
        if (isReplaying) {
            isReplaying = !recovery.isComplete() || applier.getAppliedIndex() < context.getCommitIndex();
        }
        if (leader != null && tryResign(leader, nowNs)) {
            reportLeader();
            deadlineNs = nowNs;
        }
        return deadlineNs;
    }

    @Override
    public boolean isApplying() {
        return applier.isApplying();
    }

    @Override
    public int getLeaderReplica() {
        if (leader != null) {
            return context.self;
        }
        return follower == null ? NO_LEADER : follower.getLiveLeader();
    }

    @Override
    public boolean canGroupCommit() {
        return leader != null
                ? !leader.isCommitStalled()
                : getLeaderReplica() != NO_LEADER && !peerMonitor.isCommitStalled(getLeaderReplica());
    }

    @Override
    public boolean isRecovering() {
        return !recovery.isComplete();
    }

    @Override
    public boolean isReplaying() {
        return isReplaying;
    }

    @Override
    public boolean isLagging() {
        return context.applyLag.isLagging();
    }

    @Override
    public long getClockSkewUs() {
        return context.clockSkew.getSkewUs();
    }

    @Override
    public boolean isHistoryIncomplete() {
        return historyRepair.isIncomplete();
    }

    @Override
    public BooleanSupplier requestHistoryRepair(long snapshotIndex) {
        long passNumber = historyRepair.requestPass(snapshotIndex);
        return () -> historyRepair.getFinishedPassCount() >= passNumber;
    }

    @Override
    public boolean isNetworkSlow() {
        return leader != null && leader.isNetworkSlow();
    }

    @Override
    public long getCommitLatencyNs() {
        return leader == null ? 0 : leader.getCommitLatencyNs();
    }

    @Override
    public long getCommitIndex() {
        return context.getCommitIndex();
    }

    @Override
    public CommittedRecords openCommittedRecords() {
        return new LogExport(context);
    }

    @Override
    public long getPreviousTermStartNs() {
        return leader == null ? UNKNOWN_TIME : leader.getPreviousTermStartNs();
    }

    @Override
    public Outage getOutage() {
        return outage;
    }

    @Override
    public void setDeclinesLeadership(boolean declinesLeadership) {
        context.history.setBusy(declinesLeadership);
    }

    @Override
    public void startHandover() {
        if (leader != null) {
            context.history.recordRequestedHandover(clock.nanoTime());
            leader.startHandover(clock.nanoTime());
        }
    }

    @Override
    public void onConnected(int node) {
        int peer = ReplicaIds.getReplica(node);
        recovery.requestTerm(peer);
        if (leader != null) {
            leader.onConnected(peer);
        }
    }

    @Override
    public void onDisconnected(int node) {
        int peer = ReplicaIds.getReplica(node);
        if (leader != null) {
            leader.onDisconnected(peer);
        } else if (follower != null && follower.getLiveLeader() == peer) {
            // If only this connection has failed, the other follower refuses the pre-vote and the leader stays.
            follower.suspectLeader();
            scheduleCampaign(clock.nanoTime());
        } else {
            election.onDisconnected(peer, clock.nanoTime());
        }
    }

    @Override
    public void onMessage(int node, DirectBuffer buffer, int offset, int length) {
        int peer = ReplicaIds.getReplica(node);
        int templateId = Messages.getTemplateId(buffer, offset);
        if (templateId == TermRequestDecoder.TEMPLATE_ID) {
            recovery.onTermRequest(peer, wrapDecoder(new TermRequestDecoder(), buffer, offset));
        } else if (templateId == TermResponseDecoder.TEMPLATE_ID) {
            onTermResponse(peer, wrapDecoder(new TermResponseDecoder(), buffer, offset), clock.nanoTime());
        } else if (recovery.isTermKnown()) {
            dispatchMessage(peer, templateId, buffer, offset, length - Messages.getFixedLength(buffer, offset));
        }
    }

    private void dispatchMessage(int peer, int templateId, DirectBuffer buffer, int offset, int bodyLength) {
        long nowNs = clock.nanoTime();
        switch (templateId) {
            case AppendDecoder.TEMPLATE_ID ->
                onAppend(peer, wrapDecoder(appendDecoder, buffer, offset), bodyLength, nowNs);
            case AppendAcceptedDecoder.TEMPLATE_ID ->
                onAccepted(peer, wrapDecoder(acceptedDecoder, buffer, offset), nowNs);
            case ProbeDecoder.TEMPLATE_ID ->
                peerMonitor.onProbe(peer, wrapDecoder(probeDecoder, buffer, offset), nowNs);
            case ExclusionUpdateDecoder.TEMPLATE_ID ->
                onExclusionUpdate(wrapDecoder(new ExclusionUpdateDecoder(), buffer, offset));
            case ExclusionSyncedDecoder.TEMPLATE_ID ->
                onExclusionSynced(peer, wrapDecoder(new ExclusionSyncedDecoder(), buffer, offset));
            case AppendRejectedDecoder.TEMPLATE_ID ->
                onRejected(peer, wrapDecoder(new AppendRejectedDecoder(), buffer, offset), nowNs);
            case VoteRequestDecoder.TEMPLATE_ID ->
                onVoteRequest(peer, wrapDecoder(new VoteRequestDecoder(), buffer, offset), nowNs);
            case VoteResponseDecoder.TEMPLATE_ID ->
                onVoteResponse(peer, wrapDecoder(new VoteResponseDecoder(), buffer, offset), nowNs);
            case RelayedVoteDecoder.TEMPLATE_ID ->
                onRelayedVote(peer, wrapDecoder(new RelayedVoteDecoder(), buffer, offset), bodyLength);
            case ResignationDecoder.TEMPLATE_ID ->
                onResignation(wrapDecoder(new ResignationDecoder(), buffer, offset), nowNs);
            case SnapshotRequestDecoder.TEMPLATE_ID ->
                snapshotTransfer.onSnapshotRequest(peer, wrapDecoder(new SnapshotRequestDecoder(), buffer, offset));
            case SnapshotChunkDecoder.TEMPLATE_ID ->
                snapshotTransfer.onSnapshotChunk(
                        peer, wrapDecoder(new SnapshotChunkDecoder(), buffer, offset), bodyLength);
            case HistoryRequestDecoder.TEMPLATE_ID ->
                historySource.onRequest(peer, wrapDecoder(new HistoryRequestDecoder(), buffer, offset));
            case HistoryChunkDecoder.TEMPLATE_ID ->
                historyRepair.onChunk(wrapDecoder(new HistoryChunkDecoder(), buffer, offset), bodyLength);
            default ->
                throw Invariant.createViolation("replica " + peer + " sent the unknown message type " + templateId);
        }
    }

    private void pollMonitor(long nowNs) {
        localDelays.recordSyncProgress(nowNs);
        if (nowNs >= peerMonitor.getNextRoundNs()) {
            lossDetector.poll(nowNs);
            context.applyLag.endRound();
            context.snapshotDeadline.endRound();
            peerMonitor.runRound(leader != null && leader.isCommitStalled(), nowNs);
            if (leader != null) {
                leader.reviewPlacement(nowNs);
            }
        }
    }

    /** An empty entry ends each period of activity. The interval is random, so that replicas do not write together. */
    private void scheduleCheckpoint(long nowNs) {
        if (nowNs >= nextCheckpointNs || context.log.endsWithEmptyEntry()) {
            nextCheckpointNs =
                    nowNs + context.random.nextLong(MAX_CHECKPOINT_INTERVAL_NS / 2, MAX_CHECKPOINT_INTERVAL_NS);
            context.log.requestCheckpoint();
        }
    }

    private long pollRole(long nowNs) {
        if (follower != null) {
            boolean hadLiveLeader = follower.getLiveLeader() != NO_LEADER;
            long deadlineNs = follower.poll(nowNs);
            if (follower.getLiveLeader() != NO_LEADER) {
                return deadlineNs;
            }
            if (hadLiveLeader) {
                context.logger.info(
                        "The leader of term {} has been silent for the election timeout", context.getTerm());
                scheduleCampaign(nowNs);
            }
        }
        if (leader == null) {
            long deadlineNs = election.poll(nowNs);
            if (!election.isWon()) {
                return deadlineNs;
            }
            context.logger.info("Elected in term {} at index {}", context.getTerm(), context.log.getLastIndex());
            boolean isFailover = recordOutage(nowNs) && contactedLeader != context.self;
            int survivor = isFailover ? context.getThirdReplica(contactedLeader) : LogConfig.NO_REPLICA;
            leader = new Leader(context, recovery, applier, snapshotTransfer, peerMonitor, survivor, nowNs);
        }
        return leader.poll(nowNs);
    }

    /** Notes a new leader, and returns whether it ends an outage. */
    private boolean recordOutage(long nowNs) {
        boolean isOutage = leaderContactNs < nowNs - Outage.MIN_DURATION_NS;
        outage = isOutage ? new Outage(leaderContactNs, nowNs) : outage;
        return isOutage;
    }

    /** Returns whether more entries are due. */
    private boolean pollApplier(long nowNs) {
        if (follower != null && follower.isApplyDeferred(nowNs)) {
            return false;
        }
        boolean wasRestoring = applier.isRestoring();
        boolean hasBacklog = applier.poll(
                follower != null && !isReplaying && context.config.batchesFollowerApplies(), leader != null);
        if (applier.isRestoring() && !wasRestoring && !isReplaying) {
            context.logger.info(
                    "Replacing the state after entry {} with the latest snapshot and the log",
                    applier.getAppliedIndex());
            isReplaying = true;
        }
        if (follower != null && applier.isCaughtUp()) {
            follower.onAllApplied(nowNs);
        }
        return hasBacklog;
    }

    private void reportLeader() {
        int currentLeader = getLeaderReplica();
        if (currentLeader != reportedLeader || context.getTerm() != reportedTerm) {
            reportedLeader = currentLeader;
            reportedTerm = context.getTerm();
            host.onLeaderChange(reportedLeader, reportedTerm);
        }
    }

    private boolean tryResign(Leader currentLeader, long nowNs) {
        int successor = currentLeader.findSuccessor(nowNs);
        if (successor != LogConfig.NO_REPLICA) {
            context.logger.info("Handing over to replica {} after term {}", successor, context.getTerm());
        } else if (currentLeader.hasLostQuorum()) {
            context.logger.info("Resigning from term {} because no follower answers", context.getTerm());
        } else if (currentLeader.isResignationDue(nowNs)) {
            context.logger.info("Resigning from term {} because the handover has timed out", context.getTerm());
            leaveRole(LogConfig.NO_REPLICA, nowNs);
            // This replica has the longest log, and would win again if it campaigned at once.
            election.awaitCandidate(context.self, nowNs);
            return true;
        } else if (currentLeader.needsOwnSnapshot(nowNs)) {
            context.logger.warn(
                    "Ending term {} to save a snapshot, because no follower has delivered one", context.getTerm());
            successor = context.self;
        } else {
            return false;
        }
        leaveRole(successor, nowNs);
        return true;
    }

    /** Stops leading or following, and prepares the election of {@code successor} or else of any replica. */
    private void leaveRole(int successor, long nowNs) {
        if (leader != null) {
            leaderContactNs = nowNs;
            contactedLeader = context.self;
            // Followers that still hear this replica, as in a one-way partition, would otherwise wait another timeout.
            context.sender
                    .beginMessage(new ResignationEncoder())
                    .term(context.getTerm())
                    .successor(successor);
            for (int peer : context.peers) {
                context.sender.sendMessage(peer);
            }
        }
        leader = null;
        follower = null;
        scheduleCampaign(nowNs);
        if (successor == context.self) {
            election.startPhase(VoteKind.VOTE, nowNs);
        } else if (successor != LogConfig.NO_REPLICA) {
            election.awaitCandidate(successor, nowNs);
        }
    }

    /** Campaigns at once, unless the other follower may be able to serve sooner. */
    private void scheduleCampaign(long nowNs) {
        applier.setSnapshotDue(false);
        election.scheduleCampaign(applier.isDelayed() ? nowNs + context.heartbeatIntervalNs : nowNs);
    }

    /** Adopts {@code term} if it is higher, and returns whether it is the current term. */
    private boolean observeTerm(long term, long nowNs) {
        if (term > context.getTerm()) {
            leaveRole(LogConfig.NO_REPLICA, nowNs);
            context.terms.raiseTerm(term);
        }
        return term == context.getTerm();
    }

    private void onTermResponse(int peer, TermResponseDecoder response, long nowNs) {
        observeTerm(response.term(), nowNs);
        if (!recovery.isTermKnown()) {
            boolean isPreferred = context.self == context.config.preferredLeader();
            election.scheduleCampaign(isPreferred ? nowNs : nowNs + context.responseTimeoutNs);
        }
        recovery.onTermResponse(peer, response);
        lossDetector.onTermResponse(peer, response);
    }

    private void onAppend(int peer, AppendDecoder append, int recordsLength, long nowNs) {
        if (!observeTerm(append.term(), nowNs)) {
            context.sender.sendRejection(peer, context.getTerm(), 0, ReplicationStream.NO_STREAM_ID);
            return;
        }
        Invariant.check(leader == null, "a term has one leader", append.term());
        if (getLeaderReplica() == NO_LEADER) {
            // Abandons a pre-vote, whose late answers would depose this live leader.
            election.scheduleCampaign(nowNs);
        }
        if (follower == null) {
            recordOutage(nowNs);
            follower = new Follower(context, recovery, applier, snapshotTransfer, peer, append.lastIndex(), nowNs);
        }
        leaderContactNs = nowNs;
        contactedLeader = peer;
        follower.onAppend(append, recordsLength, nowNs);
    }

    private void onExclusionUpdate(ExclusionUpdateDecoder update) {
        if (follower != null && update.term() == context.getTerm()) {
            follower.onExclusionUpdate(update);
        }
    }

    private void onExclusionSynced(int peer, ExclusionSyncedDecoder response) {
        if (leader != null && response.term() == context.getTerm()) {
            leader.onExclusionSynced(peer, ExclusionCodec.decodeExclusion(response.exclusion()));
        }
    }

    private void onAccepted(int peer, AppendAcceptedDecoder response, long nowNs) {
        if (observeTerm(response.term(), nowNs) && leader != null) {
            leader.onAccepted(peer, response, nowNs);
        }
    }

    private void onRejected(int peer, AppendRejectedDecoder response, long nowNs) {
        if (observeTerm(response.term(), nowNs) && leader != null) {
            leader.onRejected(peer, response, nowNs);
        }
    }

    private void onVoteRequest(int peer, VoteRequestDecoder request, long nowNs) {
        if (request.kind() == VoteKind.VOTE) {
            observeTerm(request.term(), nowNs);
        }
        if (leader == null) {
            // Replicas with different records could otherwise refuse each other for ever.
            context.terms.adoptExclusion(ExclusionCodec.decodeExclusion(request.exclusion()));
        }
        election.onVoteRequest(peer, request, getLeaderReplica() != NO_LEADER, nowNs);
    }

    private void onVoteResponse(int peer, VoteResponseDecoder response, long nowNs) {
        observeTerm(response.term(), nowNs);
        if (election.recordVote(peer, response)) {
            leaveRole(context.self, nowNs);
        }
    }

    /** Only a recovering replica relays, because only its vote makes a candidate need the third. */
    private void onRelayedVote(int peer, RelayedVoteDecoder vote, int length) {
        int third = context.getThirdReplica(peer);
        if (vote.destination() == context.self) {
            dispatchMessage(third, Messages.getTemplateId(vote.buffer(), vote.limit()), vote.buffer(), vote.limit(), 0);
        } else if (!recovery.isComplete()) {
            context.sender.sendRelayed(third, third, vote.buffer(), vote.limit(), length);
        }
    }

    private void onResignation(ResignationDecoder resignation, long nowNs) {
        if (observeTerm(resignation.term(), nowNs)) {
            leaveRole(resignation.successor(), nowNs);
        }
    }
}
