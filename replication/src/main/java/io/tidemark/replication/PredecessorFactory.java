package io.tidemark.replication;

import io.tidemark.protocol.base.Invariant;

/**
 * Creates a group's state machine as the previous release had it. A log holds inputs, so only that code can tell what the
 * entries of that release mean. Today's state machine continues from its snapshot.
 */
@FunctionalInterface
public interface PredecessorFactory {
    /** For a log that no earlier release has written. */
    PredecessorFactory NONE = outbox -> {
        throw Invariant.createViolation("the log holds no entry of an earlier release");
    };

    StateMachine createPredecessor(Outbox outbox);
}
