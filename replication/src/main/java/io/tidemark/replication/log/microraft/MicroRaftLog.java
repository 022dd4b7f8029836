package io.tidemark.replication.log.microraft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.microraft.RaftConfig;
import io.microraft.RaftEndpoint;
import io.microraft.RaftNode;
import io.microraft.exception.IndeterminateStateException;
import io.microraft.exception.NotLeaderException;
import io.microraft.report.RaftNodeReport;
import io.microraft.statemachine.StateMachine;
import io.tidemark.protocol.base.Invariant;
import io.tidemark.replication.NodeEnvironment;
import io.tidemark.replication.NodeIds;
import io.tidemark.replication.log.LogConfig;
import io.tidemark.replication.log.ReplicatedLog;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** A MicroRaft node driven by the event loop. A replica that has lost synced data is not safe to restart. */
public final class MicroRaftLog implements ReplicatedLog {
    private static final byte[] INTERNAL_ENTRY = {};
    /** The idle time after which an internal entry records the commit index on disk, for offline readers. */
    private static final long COMMIT_RECORD_DELAY_NS = MILLISECONDS.toNanos(50);
    /** MicroRaft takes snapshots by entry count, so the configured interval in bytes is divided by this. */
    private static final int ASSUMED_ENTRY_LENGTH = 8192;
    /** All three replicas serialize a snapshot on their event loops at once, which must not start an election. */
    private static final int HEARTBEAT_TIMEOUT_FACTOR = 3;

    private final int localReplica;
    private final Host host;
    private final NodeEnvironment environment;
    private final BackgroundStore store;
    private final GatedTransport transport;
    private final EventLoopExecutor executor;
    private final RaftNode raftNode;
    private int leaderReplica = NO_LEADER;
    private int term;
    private byte @Nullable [] uncommittedEntry;
    private boolean isHandingOver;
    private long commitRecordDeadlineNs = Long.MAX_VALUE;
    private @Nullable Throwable failure;

    public MicroRaftLog(int node, LogConfig config, Host host, NodeEnvironment environment) {
        this.host = host;
        this.environment = environment;
        localReplica = NodeIds.getReplica(node);
        store = new BackgroundStore(environment.disk(), config);
        transport = new GatedTransport(NodeIds.getGroup(node), environment.network(), store);
        executor = new EventLoopExecutor(environment.clock());
        raftNode = RaftNode.newBuilder()
                .setGroupId(GroupModel.GROUP_ID)
                .setRestoredState(store.restoreState(GroupModel.ENDPOINTS.get(localReplica)))
                .setConfig(createRaftConfig(config))
                .setExecutor(executor)
                .setClock(executor.createScaledClock())
                .setRandom(new Random(environment.random().nextLong()))
                .setTransport(transport)
                .setStore(store)
                .setStateMachine(new HostAdapter())
                .build();
        var unused = raftNode.start().whenComplete((result, error) -> recordFailure(error));
    }

    /** MicroRaft keeps one request in flight per follower, so a second entry would wait anyway. */
    @Override
    public boolean canAppend() {
        return leaderReplica == localReplica && uncommittedEntry == null && !isHandingOver;
    }

    @Override
    public long getNextAppendTimeNs() {
        return Long.MAX_VALUE;
    }

    @Override
    public void append(DirectBuffer buffer, int offset, int length) {
        byte[] entry = new byte[length];
        buffer.getBytes(offset, entry);
        replicateEntry(entry);
        commitRecordDeadlineNs = environment.clock().nanoTime() + COMMIT_RECORD_DELAY_NS;
    }

    @Override
    public long poll() {
        environment.disk().pollCompletions();
        if (canAppend() && environment.clock().nanoTime() >= commitRecordDeadlineNs) {
            commitRecordDeadlineNs = Long.MAX_VALUE;
            replicateEntry(INTERNAL_ENTRY);
        }
        while (store.pollFlush()) {
            transport.sendDeferredMessages();
            if (!executor.runNextTask()) {
                return Math.min(executor.getNextDeadlineNs(), canAppend() ? commitRecordDeadlineNs : Long.MAX_VALUE);
            }
            if (failure != null) {
                throw new IllegalStateException("replica " + localReplica + " failed: " + failure, failure);
            }
            reportLeaderChange();
        }
        return Long.MAX_VALUE;
    }

    @Override
    public int getLeaderReplica() {
        return leaderReplica;
    }

    /** MicroRaft has no recovery phase: a restarted replica votes at once. */
    @Override
    public boolean isRecovering() {
        return false;
    }

    @Override
    public long getCommitIndex() {
        return store.getCommitIndex();
    }

    @Override
    public void startHandover() {
        if (leaderReplica == localReplica && !isHandingOver) {
            isHandingOver = true;
            var unused = raftNode.getReport()
                    .thenCompose(report -> raftNode.transferLeadership(selectSuccessor(report.getResult())))
                    .whenComplete((result, error) -> isHandingOver = false);
        }
    }

    @Override
    public void onMessage(int node, DirectBuffer buffer, int offset, int length) {
        byte[] message = new byte[length];
        buffer.getBytes(offset, message);
        RaftEndpoint sender = GroupModel.ENDPOINTS.get(NodeIds.getReplica(node));
        raftNode.handle(new MessageDecoder(sender, ByteBuffer.wrap(message)).decodeMessage());
    }

    @Override
    public void onConnected(int node) {}

    @Override
    public void onDisconnected(int node) {}

    private static RaftConfig createRaftConfig(LogConfig config) {
        long scaledTimeoutNs = config.electionTimeoutNs() * EventLoopExecutor.TIME_SCALE;
        long snapshotEntryCount = config.getSnapshotIntervalBytes() / ASSUMED_ENTRY_LENGTH;
        return RaftConfig.newBuilder()
                .setLeaderHeartbeatPeriodSecs(1)
                .setLeaderHeartbeatTimeoutSecs(
                        Math.max(3, NANOSECONDS.toSeconds(HEARTBEAT_TIMEOUT_FACTOR * scaledTimeoutNs)))
                .setLeaderElectionTimeoutMillis(NANOSECONDS.toMillis(scaledTimeoutNs / 2))
                .setCommitCountToTakeSnapshot((int) Math.min(Math.max(snapshotEntryCount, 100), 50_000))
                .setTransferSnapshotsFromFollowersEnabled(false)
                .setRaftNodeReportPublishPeriodSecs(3600)
                .build();
    }

    private static RaftEndpoint selectSuccessor(RaftNodeReport report) {
        return Collections.max(report.getLog().getFollowerMatchIndices().entrySet(), Map.Entry.comparingByValue())
                .getKey();
    }

    private void replicateEntry(byte[] entry) {
        Invariant.check(canAppend(), "the log can append");
        uncommittedEntry = entry;
        var unused = raftNode.replicate(entry).whenComplete((result, error) -> {
            if (!(error instanceof NotLeaderException || error instanceof IndeterminateStateException)) {
                recordFailure(error);
            }
        });
    }

    private void reportLeaderChange() {
        RaftEndpoint leader = raftNode.getTerm().getLeaderEndpoint();
        int newLeaderReplica = leader == null ? NO_LEADER : GroupModel.getReplica(leader);
        if (newLeaderReplica != leaderReplica || raftNode.getTerm().getTerm() != term) {
            leaderReplica = newLeaderReplica;
            term = raftNode.getTerm().getTerm();
            uncommittedEntry = null;
            host.onLeaderChange(leaderReplica, term);
        }
    }

    private void recordFailure(@Nullable Throwable error) {
        if (failure == null) {
            failure = error;
        }
    }

    private interface HostCall {
        void run() throws IOException;
    }

    private final class HostAdapter implements StateMachine {
        /** MicroRaft does not pass an entry's term. The host needs it only to recognize its own entries. */
        @Override
        public Object runOperation(long index, Object operation) {
            callHost(() -> {
                store.setCommitIndex(index);
                byte[] entry = (byte[]) operation;
                boolean isOwn = entry == uncommittedEntry;
                if (isOwn) {
                    uncommittedEntry = null;
                }
                if (entry.length > 0) {
                    host.onCommit(index, isOwn ? term : 0, new UnsafeBuffer(entry), 0, entry.length);
                }
            });
            return operation;
        }

        @Override
        public void takeSnapshot(long index, Consumer<Object> chunks) {
            callHost(() -> {
                var state = new ByteArrayOutputStream();
                host.saveSnapshot(new DataOutputStream(state));
                SnapshotChunks.splitState(new ByteArrayInputStream(state.toByteArray()), chunks);
            });
        }

        @Override
        public void installSnapshot(long index, List<Object> chunks) {
            callHost(() -> host.loadSnapshot(SnapshotChunks.joinChunks(chunks)));
        }

        @Override
        public Object getNewTermOperation() {
            return INTERNAL_ENTRY;
        }

        /** MicroRaft logs a failure of the state machine and carries on, so {@link #poll} has to throw it. */
        private void callHost(HostCall call) {
            if (failure != null) {
                return;
            }
            try {
                reportLeaderChange();
                call.run();
            } catch (IOException | RuntimeException | Error e) {
                failure = e;
            }
        }
    }
}
