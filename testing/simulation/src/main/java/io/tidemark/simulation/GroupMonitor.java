package io.tidemark.simulation;

import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.base.Invariant;
import io.tidemark.replication.entry.ReplicatedState;
import io.tidemark.replication.entry.StateMachine;
import io.tidemark.replication.log.ReplicatedLog;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import org.agrona.DirectBuffer;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A fourth copy of a group's state that never crashes and never loads a snapshot. It applies each entry when the first
 * replica commits it, and requires every replica to apply the same bytes at that index and to emit the same output. A lost
 * commit and an incomplete snapshot both fail here.
 */
final class GroupMonitor {
    private record Commit(long entryHash, long outputHash) {}

    private final int group;
    private final String groupName;
    private final OutputDigest output;
    private final ReplicatedState<StateMachine> state;
    private final CommitListener listener;
    private final Long2ObjectHashMap<Commit> commitByIndex = new Long2ObjectHashMap<>();
    private @Nullable SnapshotCheck snapshotCheck;
    private long lastIndex;

    /** {@code output} must receive the output of {@code state}. */
    GroupMonitor(
            int group,
            GroupLayout layout,
            ReplicatedState<StateMachine> state,
            OutputDigest output,
            CommitListener listener) {
        this.group = group;
        this.state = state;
        this.output = output;
        this.listener = listener;
        groupName = layout.getGroupName(group);
    }

    ReplicatedState<StateMachine> getState() {
        return state;
    }

    void setSnapshotCheck(SnapshotCheck snapshotCheck) {
        this.snapshotCheck = snapshotCheck;
    }

    long getLastIndex() {
        return lastIndex;
    }

    /** Returns a host that checks each entry that it passes on to {@code host}. */
    ReplicatedLog.Host monitorHost(ReplicatedLog.Host host, OutputDigest hostOutput) {
        return new ReplicatedLog.Host() {
            @Override
            public void onCommit(long index, long term, DirectBuffer buffer, int offset, int length) {
                Commit commit = verifyEntry(index, buffer, offset, length);
                host.onCommit(index, term, buffer, offset, length);
                if (hostOutput.takeHash() != commit.outputHash()) {
                    throw Invariant.createViolation(
                            "replicas of " + groupName + " emit the same output for entry " + index);
                }
            }

            @Override
            public boolean tryAppendEntry() {
                return host.tryAppendEntry();
            }

            @Override
            public void onLeaderChange(int leaderReplica, long term) {
                host.onLeaderChange(leaderReplica, term);
            }

            @Override
            public void saveSnapshot(DataOutput snapshot) throws IOException {
                host.saveSnapshot(snapshot);
            }

            @Override
            public Runnable buildState(DataInput snapshot) throws IOException {
                return host.buildState(snapshot);
            }
        };
    }

    private Commit verifyEntry(long index, DirectBuffer buffer, int offset, int length) {
        long entryHash = OutputDigest.computeHash(0, buffer, offset, length);
        if (index > lastIndex) {
            lastIndex = index;
            state.applyEntry(buffer, offset, length);
            long outputHash = output.takeHash();
            commitByIndex.put(index, new Commit(entryHash, outputHash));
            if (snapshotCheck != null) {
                snapshotCheck.verifyEntry(state, index, outputHash, buffer, offset, length);
            }
            listener.onCommit(group, buffer, offset, length);
        }
        Commit commit = commitByIndex.get(index);
        if (commit == null || commit.entryHash() != entryHash) {
            throw Invariant.createViolation("committed entry " + index + " of " + groupName + " is never replaced");
        }
        return commit;
    }
}
