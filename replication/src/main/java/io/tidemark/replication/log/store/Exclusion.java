package io.tidemark.replication.log.store;

import io.tidemark.replication.log.LogConfig;
import java.util.stream.Stream;

/**
 * A leader's record of which replica the other two exclude from elections and commits. Every replica stores the latest record
 * that it has seen.
 *
 * @param term the term of the leader that wrote the record
 * @param step orders the records of one term
 * @param replica {@link LogConfig#NO_REPLICA} in {@link Phase#NONE}
 * @param index the log of {@code replica} does not extend beyond this entry of {@code term} until the exclusion ends
 */
public record Exclusion(long term, long step, Phase phase, int replica, long index) {
    public static final Exclusion INITIAL = new Exclusion(0, 0, Phase.NONE, LogConfig.NO_REPLICA, 0);

    public enum Phase {
        NONE(0),
        /** The holder forms no majority with the replica, but a restart still waits for it. Precedes and follows ACTIVE. */
        PENDING(1),
        /** Both other replicas have synced a pending record and the whole log, so a restart needs only those two. */
        ACTIVE(2);

        /** The stored and sent form. */
        public final int code;

        Phase(int code) {
            this.code = code;
        }

        public static Phase fromCode(long code) {
            return Stream.of(values())
                    .filter(phase -> phase.code == code)
                    .findFirst()
                    .orElseThrow();
        }
    }

    public boolean isActiveFor(int excludedReplica) {
        return phase == Phase.ACTIVE && replica == excludedReplica;
    }

    public boolean excludesOtherThan(int otherReplica) {
        return phase != Phase.NONE && replica != otherReplica;
    }

    public boolean isLaterThan(Exclusion other) {
        return term != other.term ? term > other.term : step > other.step;
    }
}
