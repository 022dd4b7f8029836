package io.tidemark.model.recovery;

import java.util.List;

/**
 * The content of one replica's disk.
 *
 * @param log the term of each entry
 */
record Storage(int term, List<Integer> log, Exclusion exclusion) {
    static final Storage EMPTY = new Storage(0, List.of(), new Exclusion(0, 0, Phase.NONE, -1, 0));

    enum Phase {
        NONE,
        PENDING,
        ACTIVE
    }

    /** The record that the leader of {@code term} wrote in its {@code step}, when its log had {@code length} entries. */
    record Exclusion(int term, int step, Phase phase, int replica, int length) {
        boolean isLaterThan(Exclusion other) {
            return term != other.term ? term > other.term : step > other.step;
        }

        boolean excludesOtherThan(int otherReplica) {
            return phase != Phase.NONE && replica != otherReplica;
        }

        boolean isActiveFor(int candidate) {
            return phase == Phase.ACTIVE && replica == candidate;
        }
    }

    Storage withTerm(int newTerm) {
        return new Storage(Math.max(term, newTerm), log, exclusion);
    }

    Storage withLog(List<Integer> newLog) {
        return new Storage(term, newLog, exclusion);
    }

    Storage withLaterExclusion(Exclusion other) {
        return other.isLaterThan(exclusion) ? new Storage(term, log, other) : this;
    }

    int getLastTerm() {
        return log.isEmpty() ? 0 : log.get(log.size() - 1);
    }

    boolean isLogAheadOf(int otherTerm, int otherLength) {
        return getLastTerm() != otherTerm ? getLastTerm() > otherTerm : log.size() > otherLength;
    }

    boolean containsLog(List<Integer> prefix) {
        return log.size() >= prefix.size() && log.subList(0, prefix.size()).equals(prefix);
    }
}
