package io.tidemark.replication;

/** Withholds the output of an entry that a leader applies before its commit. See {@link Replica#applySpeculatively}. */
public interface SpeculationListener {
    /** For an owner that takes no output from the state machine. */
    SpeculationListener NONE = new SpeculationListener() {};

    /** The state machine's output from here on must not leave the process. */
    default void onSpeculationStarted() {}

    /** The entry has committed, so its output may be sent. */
    default void onSpeculationCommitted() {}

    /** The state is replaced with a committed one, so the entry's output must be dropped. */
    default void onSpeculationDiscarded() {}
}
