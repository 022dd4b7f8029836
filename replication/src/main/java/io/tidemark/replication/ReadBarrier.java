package io.tidemark.replication;

/** The continuation of a linearizable read. See {@link Replica#addReadBarrier}. */
@FunctionalInterface
public interface ReadBarrier {
    /**
     * Called exactly once, between entries, from {@link Replica#poll}.
     *
     * @param isCurrent true if the state machine includes everything committed before the barrier was added, false if
     *     leadership was lost first
     */
    void onComplete(boolean isCurrent);
}
