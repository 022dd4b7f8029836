package io.tidemark.replication;

import io.tidemark.protocol.base.Invariant;

/**
 * Creates a group's state machine as an earlier release had it. A log holds inputs, so only that code can tell what the
 * entries of that release mean. The next release's state machine continues from its snapshot.
 */
@FunctionalInterface
public interface PredecessorFactory {
    /** For a log that no earlier release has written. */
    PredecessorFactory NONE = (version, outbox) -> {
        throw Invariant.createViolation("the log holds no entry of an earlier release");
    };

    /** {@code version} is that of the release's log entries. */
    StateMachine createPredecessor(int version, Outbox outbox);
}
