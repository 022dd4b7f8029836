package io.tidemark.benchmarks.reference;

import io.tidemark.protocol.wire.Reason;
import io.tidemark.workload.replay.driver.ReplayTarget;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * The request and the response of both reference systems, as 64-bit fields in native byte order.
 *
 * <pre>
 * request: requestId | member | account | amount
 * answer:  requestId | 1 if accepted, else 0
 * </pre>
 */
public final class Reservation {
    public static final int REQUEST_LENGTH = 32;
    public static final int RESPONSE_LENGTH = 16;

    private static final int MEMBER_OFFSET = 8;
    private static final int ACCOUNT_OFFSET = 16;
    private static final int AMOUNT_OFFSET = 24;
    private static final int ACCEPTED_OFFSET = 8;

    private Reservation() {}

    public static void writeRequest(
            MutableDirectBuffer buffer, int offset, long requestId, int member, int account, long amount) {
        buffer.putLong(offset, requestId);
        buffer.putLong(offset + MEMBER_OFFSET, member);
        buffer.putLong(offset + ACCOUNT_OFFSET, account);
        buffer.putLong(offset + AMOUNT_OFFSET, amount);
    }

    public static void writeResponse(MutableDirectBuffer buffer, int offset, long requestId, boolean isAccepted) {
        buffer.putLong(offset, requestId);
        buffer.putLong(offset + ACCEPTED_OFFSET, isAccepted ? 1 : 0);
    }

    /** Reads the id of a request or of a response. */
    public static long getRequestId(DirectBuffer buffer, int offset) {
        return buffer.getLong(offset);
    }

    public static long getMember(DirectBuffer request, int offset) {
        return request.getLong(offset + MEMBER_OFFSET);
    }

    public static long getAmount(DirectBuffer request, int offset) {
        return request.getLong(offset + AMOUNT_OFFSET);
    }

    /** Passes a response to the replay, whose row is the request's id. */
    public static void reportResponse(DirectBuffer response, int offset, ReplayTarget.Listener listener) {
        boolean isAccepted = response.getLong(offset + ACCEPTED_OFFSET) != 0;
        listener.onResult((int) getRequestId(response, offset), isAccepted ? Reason.NONE : Reason.INSUFFICIENT_FUNDS);
    }
}
