package io.tidemark.server.session.admission;

import io.tidemark.protocol.wire.NewOrderDecoder;
import io.tidemark.protocol.wire.ReplaceOrderDecoder;
import org.agrona.DirectBuffer;

/** The path of one connection's commands into the log. They keep their order. */
public interface CommandGate {
    /** A longer batch is split, so that a window can take a part of it. */
    int MAX_BATCH_REQUEST_COUNT = 16;

    /** A flag of a command: it has a new order or a replace. */
    int ADDS_RISK = 1;

    /** A flag of a command: it has a cancel, a mass cancel or a replace. */
    int REMOVES_RISK = 2;

    /** A flag of a command: it is a session's own message or a resend, so its arrival shows no continuing load. */
    int ADDS_NO_LOAD = 4;

    /** Returns the flags of a command that has a binary request with {@code templateId}. */
    static int getFlags(int templateId) {
        return switch (templateId) {
            case NewOrderDecoder.TEMPLATE_ID -> ADDS_RISK;
            case ReplaceOrderDecoder.TEMPLATE_ID -> ADDS_RISK | REMOVES_RISK;
            default -> REMOVES_RISK;
        };
    }

    /** Notes that the connection has a frame, and returns whether its commands may follow. */
    default boolean requestAdmission(long nowNs) {
        return true;
    }

    /** Takes a command of {@code requestCount} requests. Returns false if it must be offered again. */
    boolean offerCommand(DirectBuffer buffer, int offset, int length, int requestCount, int flags, long nowNs);

    /** Notes that the group has applied the next {@code requestCount} requests. */
    default void onApplied(long requestCount, long nowNs) {}

    /** Submits the commands that wait, and returns when to call again. That is {@code nowNs} if it has submitted any. */
    default long poll(long nowNs) {
        return Long.MAX_VALUE;
    }

    /** Returns the heap that the waiting commands take. */
    default long getQueuedByteCount() {
        return 0;
    }

    /** Abandons the requests that are not applied. */
    default void close() {}
}
