package io.tidemark.replication;

/** Observes {@link Replica#isLeader}. Called between entries, from {@link Replica#poll}. */
@FunctionalInterface
public interface LeadershipListener {
    /** Calls alternate, starting with true. After false, any suffix of the submitted commands may be lost. */
    void onLeadershipChange(boolean isLeader);
}
