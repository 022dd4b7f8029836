package io.tidemark.client.flow;

import java.util.BitSet;
import java.util.function.LongSupplier;

/** The latest {@code OrderWindow} of one gateway. It stays valid across a failover, until the next leader sends its own. */
public final class GrantedWindow {
    /** The unapplied requests that are permitted until the gateway has sent a window. One of release 0.4.0 sends none. */
    public static final int INITIAL_SIZE = 1_024;

    /** The engine of a replace whose order the client does not know. It counts as closed while any group is. */
    public static final int UNKNOWN_GROUP = -1;

    private final LongSupplier nextRequestId;
    private final LongSupplier appliedRequestId;
    private final BitSet closedGroups = new BitSet();
    private boolean isGranted;
    private long endRequestId;

    /** The suppliers return the id of the client's next request, and the first id that is not known to be applied. */
    public GrantedWindow(LongSupplier nextRequestId, LongSupplier appliedRequestId) {
        this.nextRequestId = nextRequestId;
        this.appliedRequestId = appliedRequestId;
    }

    /** Starts a new window, in which all groups are open. */
    public void setEndRequestId(long requestId) {
        isGranted = true;
        endRequestId = requestId;
        closedGroups.clear();
    }

    public void closeGroup(int group) {
        closedGroups.set(group);
    }

    public long getEndRequestId() {
        return isGranted ? endRequestId : appliedRequestId.getAsLong() + INITIAL_SIZE;
    }

    /** Returns whether the next request may be a new order or a replace, if its groups are open. */
    public boolean hasRoom() {
        return nextRequestId.getAsLong() < getEndRequestId();
    }

    public boolean areGroupsOpen(int engineGroup, int shardGroup) {
        return closedGroups.isEmpty()
                || (engineGroup != UNKNOWN_GROUP && !closedGroups.get(engineGroup) && !closedGroups.get(shardGroup));
    }
}
