package io.tidemark.replication.simulated;

/** The kinds of fault that a {@link FaultInjector} draws from. */
public enum SimulatedFault {
    CRASH,
    POWER_LOSS,
    PAUSE,
    ISOLATION,
    /** Random links of one node are blocked, each in one direction. */
    ONE_WAY_PARTITION,
    BROKEN_CONNECTIONS,
    CLOCK_JUMP,
    HANDOVER,
    SLOW_DISK,
    FAILED_SYNC,
    FULL_DISK,
    GROUP_POWER_LOSS,
    GROUP_PAUSE,
    /** A whole group is cut off from some or all other groups, in one direction or both. */
    GROUP_PARTITION,
    WIPED_DISK,
    ROLLED_BACK_DISK,
    FLIPPED_BIT,
    TRUNCATED_FILE
}
