package io.tidemark.replication.entry;

import io.tidemark.protocol.base.Invariant;
import io.tidemark.replication.channel.Outbox;
import java.io.DataOutput;
import java.io.IOException;

/**
 * Creates a group's state machine as an earlier release had it. A log holds inputs, so only that code can tell what the
 * entries of that release mean. The next release's state machine continues from its snapshot.
 */
public interface PredecessorFactory {
    /** For a log that no earlier release has written. */
    PredecessorFactory NONE = new PredecessorFactory() {
        @Override
        public StateMachine createPredecessor(int version, Outbox outbox) {
            throw Invariant.createViolation("the log holds no entry of an earlier release");
        }

        @Override
        public void writeCurrentSnapshot(StateMachine predecessor, DataOutput output) {
            throw Invariant.createViolation("this factory has created the predecessor");
        }
    };

    /** {@code version} is that of the release's log entries. */
    StateMachine createPredecessor(int version, Outbox outbox);

    /**
     * Writes the state of {@code predecessor} in the snapshot format of this release. This factory has created it, for the latest
     * earlier release. It does not change.
     */
    void writeCurrentSnapshot(StateMachine predecessor, DataOutput output) throws IOException;
}
