package io.tidemark.replication;

import io.tidemark.protocol.base.Invariant;
import io.tidemark.protocol.base.MessageSink;
import io.tidemark.replication.channel.ChannelTransport;
import io.tidemark.replication.channel.Outbox;
import io.tidemark.replication.channel.PeerWatcher;
import io.tidemark.replication.channel.packet.RelayEnvelope;
import io.tidemark.replication.entry.PredecessorFactory;
import io.tidemark.replication.entry.ReplicatedState;
import io.tidemark.replication.entry.StateMachine;
import io.tidemark.replication.io.Network;
import io.tidemark.replication.io.ReplicaIds;
import io.tidemark.replication.log.CommittedRecords;
import io.tidemark.replication.log.NodeEnvironment;
import io.tidemark.replication.log.Outage;
import io.tidemark.replication.log.ReplicatedLog;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.BitSet;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.ObjLongConsumer;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * One node's replication stack: a state machine, the log that feeds it and its channels to other groups. It has no
 * threads or sockets. The event loop, which alone may call, forwards network events and calls {@link #poll} before it
 * waits.
 */
public final class Replica<S extends StateMachine> implements Network.Listener {
    public static final int MAX_COMMAND_LENGTH = 60_000;

    private final ReplicaConfig config;
    private final Function<Outbox, S> stateMachineFactory;
    private final PredecessorFactory predecessorFactory;
    private final NodeEnvironment environment;
    private final ChannelTransport channels;
    private final MessageSink forwardingSink;
    private final ReplicatedLog log;
    private LeadershipListener leadershipListener = isLeader -> {};
    private @Nullable ReplicaExtension extension;
    private ObjLongConsumer<EntryStage> stageRecorder = (stage, durationNs) -> {};
    private ReplicatedState<S> state;
    private @Nullable EntryAppender appender;
    private long term;
    private long appliedIndex;
    private long appliedEntryCount;
    private long appliedByteCount;
    private long leaderChangeCount;
    private long loadedSnapshotCount;

    /**
     * Opens the log on the environment's disk.
     *
     * @param stateMachineFactory creates the state before the first entry. Called here, and again on a background
     * thread for each snapshot that is loaded
     */
    public Replica(ReplicaConfig config, Function<Outbox, S> stateMachineFactory, NodeEnvironment environment) {
        this(config, stateMachineFactory, PredecessorFactory.NONE, environment);
    }

    /** Opens a log that the previous release may have written. */
    public Replica(
            ReplicaConfig config,
            Function<Outbox, S> stateMachineFactory,
            PredecessorFactory predecessorFactory,
            NodeEnvironment environment) {
        this.config = config;
        this.predecessorFactory = predecessorFactory;
        this.stateMachineFactory = stateMachineFactory;
        this.environment = environment;
        state = createState();
        channels = new ChannelTransport(
                config.node(), config.groupCount(), config.channels(), environment.network(), environment.clock());
        forwardingSink = channels::forwardCommand;
        log = config.logFactory().openLog(config.node(), environment, new LogHost());
    }

    public void setLeadershipListener(LeadershipListener listener) {
        leadershipListener = listener;
    }

    /** Has {@code recorder} receive the duration in nanoseconds of each stage of the entries that this replica appends. */
    public void setStageRecorder(ObjLongConsumer<EntryStage> recorder) {
        stageRecorder = recorder;
    }

    public void setExtension(ReplicaExtension extension) {
        this.extension = extension;
    }

    /** Connects to {@code group} whenever this node leads, so that the first message to it does not wait for that. */
    public void openChannel(int group) {
        channels.openChannel(group);
    }

    /** See {@link ChannelTransport#relayCongestion}. */
    public void relayCongestion(int group) {
        channels.relayCongestion(group);
    }

    /** See {@link ChannelTransport#getCongestedGroups}. */
    public BitSet getCongestedGroups() {
        return channels.getCongestedGroups();
    }

    /** Returns the length of the commands that wait for an entry. */
    public int getPendingCommandBytes() {
        return appender == null ? 0 : appender.getRecords().getCommandByteCount();
    }

    /**
     * Copies a command of at most {@link #MAX_COMMAND_LENGTH} bytes into a coming entry. Commands are applied in the
     * order submitted; any suffix of them may be lost with the leadership.
     *
     * @return false, with nothing changed, if this node does not lead or too many commands are pending
     */
    public boolean submit(DirectBuffer buffer, int offset, int length) {
        Invariant.check(length <= MAX_COMMAND_LENGTH, "command length is within its limit", length);
        EntryAppender leader = getEstablishedAppender();
        if (leader == null || leader.getRecords().getCommandByteCount() >= config.maxPendingCommandBytes()) {
            return false;
        }
        leader.getRecords().addCommand(buffer, offset, length);
        if (getStateMachine() instanceof CommandForwarder forwarder) {
            forwarder.forwardCommand(buffer, offset, length, forwardingSink);
        }
        return true;
    }

    /**
     * Completes {@code barrier} once an entry appended after this call has been applied, which proves that this node
     * still led at the time of the call.
     *
     * @return false, with no callback to follow, if this node does not lead or too many barriers are pending
     */
    public boolean addReadBarrier(ReadBarrier barrier) {
        EntryAppender leader = getEstablishedAppender();
        return leader != null && leader.addReadBarrier(barrier);
    }

    /**
     * Does the work that is due. All callbacks are made from here.
     *
     * @return the clock time by which to call again, or {@link Long#MAX_VALUE}
     */
    public long poll() {
        return Math.min(replicateEntries(), applyEntries());
    }

    /** The first step of {@link #poll}, for which commits wait. A loop runs it for all its replicas before any of them applies. */
    public long replicateEntries() {
        long deadlineNs = log.replicateEntries();
        // An engine commits the forwarded commands while this group commits their requests.
        return appender == null
                ? deadlineNs
                : Math.min(deadlineNs, channels.poll(environment.clock().nanoTime()));
    }

    /** The second step of {@link #poll}: applies committed entries, and sends their messages to other groups. */
    public long applyEntries() {
        long deadlineNs = log.deliverEntries();
        if (extension != null && !log.isApplying()) {
            deadlineNs = Math.min(deadlineNs, extension.poll());
        }
        if (appender == null) {
            return deadlineNs;
        }
        appender.getRecords().setAcceptsMessages(extension == null || !isLeader() || !extension.isSaturated());
        deadlineNs = Math.min(deadlineNs, channels.poll(environment.clock().nanoTime()));
        return Math.min(deadlineNs, appender.getDeadlineNs());
    }

    /** Returns whether a background thread owns the state. Meanwhile only {@link #poll} and the network events may be called. */
    public boolean isApplying() {
        return log.isApplying();
    }

    /** Returns the current instance, which a snapshot replaces. Callers must not modify it. */
    public S getStateMachine() {
        return state.getStateMachine();
    }

    /** Returns whether this node leads and has applied its first entry. It may have been deposed without knowing. */
    public boolean isLeader() {
        return getEstablishedAppender() != null;
    }

    /** Returns the replica (0 to 2) that is believed to lead, or {@link ReplicatedLog#NO_LEADER}. */
    public int getLeaderReplica() {
        return log.getLeaderReplica();
    }

    /** See {@link ReplicatedLog#canGroupCommit}. */
    public boolean canGroupCommit() {
        return log.canGroupCommit();
    }

    /** Returns true from a restart until this replica has caught up and counts toward majorities again. */
    public boolean isRecovering() {
        return log.isRecovering();
    }

    /** Returns whether this disk may lack data, of the log or the extension, so that no other disk of the group may fail. */
    public boolean isRebuilding() {
        return log.isRecovering() || (extension != null && extension.isIncomplete());
    }

    /** Returns true from a restart until this replica has recovered and then applied every committed entry once. */
    public boolean isReplaying() {
        return log.isReplaying() || state.isAwaitingUpgrade();
    }

    /** See {@link ReplicatedLog#isLagging}. */
    public boolean isLagging() {
        return log.isLagging();
    }

    /** See {@link ReplicatedLog#getClockSkewUs}. */
    public long getClockSkewUs() {
        return log.getClockSkewUs();
    }

    /** See {@link ReplicatedLog#isHistoryIncomplete}. */
    public boolean isHistoryIncomplete() {
        return log.isHistoryIncomplete();
    }

    /** See {@link ReplicatedLog#requestHistoryRepair}. */
    public BooleanSupplier requestHistoryRepair(long snapshotIndex) {
        return log.requestHistoryRepair(snapshotIndex);
    }

    /** Returns whether this replica leads, and has measured that a hop to its followers outlasts a sync. */
    public boolean isNetworkSlow() {
        return log.isNetworkSlow();
    }

    /** Returns {@link ReplicatedLog#getOutage} in the times of the caller's clock, which reads {@code nowNs}. */
    public Outage getOutage(long nowNs) {
        long offsetNs = nowNs - environment.clock().nanoTime();
        return new Outage(log.getOutage().startNs() + offsetNs, log.getOutage().endNs() + offsetNs);
    }

    /** Starts a planned transfer of leadership. Does nothing unless this node leads. */
    public void startHandover() {
        log.startHandover();
    }

    /** See {@link ReplicatedLog#setDeclinesLeadership}. */
    public void setDeclinesLeadership(boolean declinesLeadership) {
        log.setDeclinesLeadership(declinesLeadership);
    }

    /** Returns the latest term in which this replica has known a leader. */
    public long getTerm() {
        return term;
    }

    /** Returns the length of the messages that other groups have not acknowledged. */
    public long getChannelBacklogBytes() {
        return state.getChannels().getBacklogBytes() - channels.getUnloggedAckBytes();
    }

    /** See {@link ChannelTransport#sampleBacklogAgeNs}. */
    public long sampleChannelBacklogAgeNs() {
        return channels.sampleBacklogAgeNs(
                state.getChannels(), environment.clock().nanoTime());
    }

    /** See {@link ReplicatedLog#openCommittedRecords}. */
    public CommittedRecords openCommittedRecords() {
        return log.openCommittedRecords();
    }

    /** See {@link ReplicatedLog#getCommitLatencyNs}. */
    public long getCommitLatencyNs() {
        return log.getCommitLatencyNs();
    }

    public long getAppliedIndex() {
        return appliedIndex;
    }

    public ReplicaCounters getCounters() {
        return new ReplicaCounters(
                term,
                log.getCommitIndex(),
                appliedIndex,
                appliedEntryCount,
                appliedByteCount,
                leaderChangeCount,
                loadedSnapshotCount,
                appender == null ? 0 : appender.getRecords().getByteCount(),
                channels.getCounters());
    }

    @Override
    public void onMessage(int node, DirectBuffer buffer, int offset, int length) {
        Network.Listener listener = RelayEnvelope.isEnvelope(buffer, offset, length) ? channels : getListener(node);
        if (listener != log || extension == null || !extension.onPeerMessage(node, buffer, offset, length)) {
            listener.onMessage(node, buffer, offset, length);
        }
    }

    @Override
    public void onConnected(int node) {
        getListener(node).onConnected(node);
    }

    @Override
    public void onDisconnected(int node) {
        getListener(node).onDisconnected(node);
    }

    private Network.Listener getListener(int node) {
        return ReplicaIds.getGroup(node) == ReplicaIds.getGroup(config.node()) ? log : channels;
    }

    private @Nullable EntryAppender getEstablishedAppender() {
        return appender != null && appender.isEstablished() ? appender : null;
    }

    private void stopLeading() {
        EntryAppender leader = getEstablishedAppender();
        appender = null;
        if (leader != null) {
            channels.stopLeading();
            leader.failReadBarriers();
            leadershipListener.onLeadershipChange(false);
        }
    }

    private ReplicatedState<S> createState() {
        return new ReplicatedState<>(config.groupCount(), stateMachineFactory, predecessorFactory);
    }

    private void replaceState(ReplicatedState<S> newState) {
        Invariant.check(!isLeader(), "an established leader keeps its state");
        state = newState;
    }

    private void onOwnEntryApplied(EntryAppender leader) {
        boolean isFirst = !leader.isEstablished();
        leader.onEntryApplied(state.getLeaderStartTimeNs(), getStateMachine().getNextDeadlineNs());
        if (isFirst) {
            PeerWatcher watcher = getStateMachine() instanceof PeerWatcher machine ? machine : group -> null;
            channels.startLeading(term, state.getChannels(), leader.getRecords(), watcher);
            leadershipListener.onLeadershipChange(true);
        }
        leader.completeReadBarriers();
    }

    private final class LogHost implements ReplicatedLog.Host {
        @Override
        public boolean tryAppendEntry() {
            return appender != null
                    && appender.tryAppendEntries(environment.clock().nanoTime(), channels);
        }

        @Override
        public void onLeaderChange(int leaderReplica, long newTerm) {
            stopLeading();
            channels.setLeaderReplica(leaderReplica);
            if (leaderReplica != ReplicatedLog.NO_LEADER && newTerm != term) {
                term = newTerm;
                leaderChangeCount++;
            }
            if (leaderReplica == ReplicaIds.getReplica(config.node())) {
                appender = new EntryAppender(log, environment, config, stageRecorder);
            }
        }

        @Override
        public void onCommit(long index, long entryTerm, DirectBuffer buffer, int offset, int length) {
            appliedIndex = index;
            appliedEntryCount++;
            appliedByteCount += length;
            // A background batch holds only entries of other leaders, and must not read what the event loop changes.
            EntryAppender leader = log.isApplying() || entryTerm != term ? null : appender;
            long startNs = leader == null ? 0 : environment.clock().nanoTime();
            state.applyEntry(buffer, offset, length);
            if (leader != null) {
                leader.recordStages(startNs);
                onOwnEntryApplied(leader);
            }
        }

        @Override
        public void saveSnapshot(DataOutput output) throws IOException {
            state.writeSnapshot(output);
        }

        @Override
        public Runnable buildState(DataInput input) throws IOException {
            ReplicatedState<S> newState = createState();
            newState.readSnapshot(input);
            return () -> {
                replaceState(newState);
                loadedSnapshotCount++;
            };
        }
    }
}
