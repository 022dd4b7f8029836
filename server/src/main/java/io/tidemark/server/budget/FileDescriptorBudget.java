package io.tidemark.server.budget;

import com.sun.management.UnixOperatingSystemMXBean;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.server.config.ProcessConfig;
import io.tidemark.server.config.Topology;
import java.lang.management.ManagementFactory;

/** Divides a process's limit on open files: one third is for its files, listeners and peers, and the rest for clients. */
public final class FileDescriptorBudget {
    private static final int INTERNAL_SHARE_DIVISOR = 3;

    /** The JVM, the write-ahead log and configuration files. */
    private static final int PROCESS_DESCRIPTOR_COUNT = 96;

    /** A lock, three listeners, the term, two or three segments, a read and a snapshot. A written file takes two descriptors. */
    private static final int REPLICA_DESCRIPTOR_COUNT = 16;

    /** A selector, and the connections to the loops that run the same groups. */
    private static final int LOOP_DESCRIPTOR_COUNT = 8;

    /** A connection, and its replacement after a failure. */
    private static final int PEER_DESCRIPTOR_COUNT = 2;

    private FileDescriptorBudget() {}

    /** Returns the limit of this process. The JVM has raised the soft limit to the hard one. */
    public static long readLimit() {
        return ((UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean()).getMaxFileDescriptorCount();
    }

    /** Refuses a {@code limit} at which a replica of {@code process} could fail to open a file. */
    public static void checkLimit(Topology topology, ProcessConfig process, long limit) {
        long internalCount = PROCESS_DESCRIPTOR_COUNT
                + (long) REPLICA_DESCRIPTOR_COUNT * process.listReplicaIds().size()
                + (long) LOOP_DESCRIPTOR_COUNT * process.loops().size()
                + (long) PEER_DESCRIPTOR_COUNT * topology.processes().size();
        long minLimit = INTERNAL_SHARE_DIVISOR * internalCount;
        if (limit < minLimit) {
            throw new InvalidInputException(
                    "%s needs a limit of at least %d open files, but has %d; raise it with 'ulimit -n' or LimitNOFILE"
                            .formatted(process.name(), minLimit, limit));
        }
    }

    static long getMaxConnectionCount(long limit) {
        return limit - limit / INTERNAL_SHARE_DIVISOR;
    }
}
