package io.tidemark.client.core;

import io.tidemark.client.decode.WarningMerger;
import io.tidemark.protocol.warning.WarningUpdate;
import io.tidemark.protocol.wire.AccountEventDecoder;
import io.tidemark.protocol.wire.AccountSnapshotDecoder;
import io.tidemark.protocol.wire.AdminStatus;
import io.tidemark.protocol.wire.MoveNoticeDecoder;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.UserNameDecoder;

/**
 * Receives what arrives during {@link ClientCore#poll}. A decoder is valid only during the call. A method may queue
 * further requests. If one throws, the core must be closed.
 */
public interface CoreListener {
    /** The {@code requestId} of an event that answers none of this client's requests. */
    long NO_REQUEST = 0;

    /** Each account's events arrive once and in sequence from each gateway, across failovers. */
    void onEvent(int gateway, long requestId, AccountEventDecoder event);

    /**
     * An account has come to {@code gateway}, or left it. The core passes on each gateway's events as they arrive, so the caller orders those of
     * an account that moves, and routes its requests. docs/protocol.md has the rules.
     */
    default void onMoveNotice(int gateway, MoveNoticeDecoder notice) {}

    /** Precedes the first event of that user. {@link io.tidemark.protocol.user.UserNames} stores it. */
    default void onUserName(UserNameDecoder message) {}

    /** Answers a mark, a mass cancel, or an order request for an account that the client may not use. May repeat after a failover. */
    void onRequestResult(int group, long requestId, Reason reason);

    /** {@code reason} is {@code NONE} if the money moved. */
    void onTransferResult(long requestId, Reason reason);

    /** {@code status} is never {@code RETRY}, which the core handles. */
    default void onAdminReply(long requestId, AdminStatus status, byte[] body) {}

    /** The gateway no longer retains some undelivered events. {@code accountCount} snapshots follow. */
    void onResumeGap(int gateway, int accountCount);

    default void onAccountSnapshot(int gateway, AccountSnapshotDecoder snapshot) {}

    /** Returns whether sessions with gateways ask for {@link #onWarnings}. */
    default boolean receivesWarnings() {
        return false;
    }

    /** Follows the opening of each session, and each change. {@link WarningMerger} joins the updates of several gateways. */
    default void onWarnings(int gateway, WarningUpdate update) {}

    /** Returns whether the listener can resolve an index of a gateway's message. Otherwise that message waits for {@link #onDirectory}. */
    default boolean isAccountKnown(int account) {
        return true;
    }

    /** Like {@link #isAccountKnown}. */
    default boolean isContractKnown(int contract) {
        return true;
    }

    /** A node has sent its directory, which may lack the accounts. */
    default void onDirectory(Directory directory) {}

    /** The leader of {@code gateway} has reported that it has no undelivered event. Only a user of the exchange learns that. */
    default void onCaughtUp(int gateway) {}

    /** Every event of {@code gateway} before {@code position} is delivered. Also called when a session opens. */
    default void onEventPosition(int gateway, long position) {}
}
