package io.tidemark.fix.session;

import io.tidemark.fix.store.MessageStore;

/** Tells the node that holds a FIX connection what the acceptor has decided. No method may change the gateway. */
public interface ConnectionListener {
    /** Stands for a connection that has closed or is on another node. */
    ConnectionListener ABSENT = new ConnectionListener() {};

    /** The connection sends the messages of {@code store} from {@code firstSeqNum} on, as they are appended. */
    default void onAttached(MessageStore store, long firstSeqNum) {}

    /** The attached store has a new message. */
    default void onMessageStored() {}

    /** The connection sends this inclusive range of the store again, with a gap fill up to {@code firstResentSeqNum}. */
    default void onResendRequested(long firstSeqNum, long firstResentSeqNum, long lastSeqNum) {}

    /** One {@code FixInput} of the connection is being applied. */
    default void onInputApplied() {}

    /** The connection closes without a further message. */
    default void onRefused(String cause) {}

    /** The Logon is refused. The connection sends a Logout with {@code seqNum} and {@code cause}, and closes. */
    default void onRefusedWithLogout(long seqNum, String cause) {}

    /**
     * The Logon is refused. The connection sends {@code cause} in a Reject that is marked as a duplicate of message 1, and closes. No
     * engine counts that in place of a report.
     */
    default void onRefusedWithReject(String cause) {}

    /** The session has ended. The connection takes the rest of the store during the call, and closes. */
    default void onDetached() {}
}
