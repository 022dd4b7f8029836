package io.tidemark.server.session.admission;

import java.util.BitSet;

/** Tells a client its window. */
@FunctionalInterface
public interface WindowListener {
    /**
     * Permits orders among the connection's first {@code endRequestCount} requests, unless they need one of {@code closedGroups}. Returns
     * false if the client cannot be told now.
     */
    boolean sendWindow(long endRequestCount, BitSet closedGroups);
}
