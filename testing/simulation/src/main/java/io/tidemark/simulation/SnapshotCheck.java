package io.tidemark.simulation;

import io.tidemark.escrow.batch.BatchScheduler;
import io.tidemark.protocol.base.Invariant;
import io.tidemark.replication.entry.ReplicatedState;
import io.tidemark.replication.entry.StateMachine;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.function.Function;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Restores a copy of a group's state from a snapshot while an operation is half done, and compares the output of its next entries.
 * A replica rarely takes a snapshot at such a moment and also loads it.
 */
final class SnapshotCheck {
    private static final int COMPARED_ENTRY_COUNT = 32;

    private final String groupName;
    private final Function<OutputDigest, ReplicatedState<StateMachine>> stateFactory;
    private final OutputDigest output = new OutputDigest(null);
    private @Nullable ReplicatedState<StateMachine> copy;
    private long snapshotIndex;

    SnapshotCheck(String groupName, Function<OutputDigest, ReplicatedState<StateMachine>> stateFactory) {
        this.groupName = groupName;
        this.stateFactory = stateFactory;
    }

    /** Follows each entry that {@code state} has applied with {@code outputHash} as the result. */
    void verifyEntry(
            ReplicatedState<StateMachine> state,
            long index,
            long outputHash,
            DirectBuffer buffer,
            int offset,
            int length) {
        if (copy != null) {
            copy.applyEntry(buffer, offset, length);
            if (output.takeHash() != outputHash) {
                throw Invariant.createViolation(
                        groupName + " emits the same output for entry " + index + " from snapshot " + snapshotIndex);
            }
            copy = index < snapshotIndex + COMPARED_ENTRY_COUNT ? copy : null;
        } else if (state.getStateMachine().getNextDeadlineNs()
                <= state.getLogTimeNs() + BatchScheduler.MIN_INTERVAL_NS) {
            copy = restoreCopy(state);
            snapshotIndex = index;
        }
    }

    private ReplicatedState<StateMachine> restoreCopy(ReplicatedState<StateMachine> state) {
        ReplicatedState<StateMachine> restoredState = stateFactory.apply(output);
        try {
            var bytes = new ByteArrayOutputStream();
            state.writeSnapshot(new DataOutputStream(bytes));
            restoredState.readSnapshot(new DataInputStream(new ByteArrayInputStream(bytes.toByteArray())));
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
        output.takeHash();
        return restoredState;
    }
}
