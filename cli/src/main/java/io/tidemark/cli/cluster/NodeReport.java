package io.tidemark.cli.cluster;

import io.tidemark.protocol.Role;
import org.jspecify.annotations.Nullable;

/**
 * One row of {@code cluster status}.
 *
 * @param node the replica
 * @param process its process, which has the same name unless it is shared
 * @param pid null if the node is not running
 * @param version the release that the node runs, or null if it does not respond
 */
public record NodeReport(
        String node,
        String process,
        String group,
        Role role,
        boolean leader,
        State state,
        @Nullable Long pid,
        @Nullable String version,
        String address,
        String httpAddress,
        @Nullable String fixAddress,
        String dataDirectory) {
    public enum State {
        READY,
        /** Answers, but has no leader, has not caught up or lacks a lease. */
        NOT_READY,
        /** Answers, and knows that a group has lost committed entries. */
        RESTORE_REQUIRED,
        /** Does not answer, although its process exists or is on another host. */
        UNREACHABLE,
        /** Has stopped after an error, in a shared process that still runs. */
        FAILED,
        STOPPED
    }
}
