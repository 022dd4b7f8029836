package io.tidemark.client.queue;

import io.tidemark.protocol.Messages;
import io.tidemark.protocol.wire.MassCancelDecoder;
import io.tidemark.protocol.wire.MassCancelEncoder;
import io.tidemark.protocol.wire.NewOrderDecoder;
import io.tidemark.protocol.wire.NewOrderEncoder;
import io.tidemark.protocol.wire.RequestBatchEncoder;
import io.tidemark.protocol.wire.SetMarkDecoder;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;

/**
 * The requests of one client to one group, numbered consecutively from {@code clientId} and kept for retransmission.
 *
 * <pre>
 *   headId          appliedId          sendId          tailId
 *     | applied, unanswered | sent          | unsent      |
 * </pre>
 *
 * A full queue drops its applied requests, whose events arrive without a retransmission. So a cancel that waits for
 * an unavailable engine does not block the orders behind it. A mass cancel or a mark is kept aside, because a new session gets its
 * result only for a retransmission.
 */
public final class RequestQueue {
    public static final long QUEUE_FULL = -1;

    /** A slot holds one request, and in its last byte whether that is answered. */
    private static final int SLOT_LENGTH = Messages.HEADER_LENGTH + NewOrderEncoder.BLOCK_LENGTH + 1;

    private static final int NO_CONTRACT = Integer.MAX_VALUE;
    private static final int INITIAL_CAPACITY = 1_024;

    /** Bounds the memory if results never arrive, because the group has evicted them. */
    private static final int MAX_OVERFLOW_COUNT = 1 << 16;

    /** The applied requests below {@link #headId} that still wait for a {@code RequestResult}. */
    private final NavigableMap<Long, byte[]> overflowById = new TreeMap<>();

    private final RequestBatchEncoder batch = new RequestBatchEncoder();
    private final UnsafeBuffer slots = new UnsafeBuffer(new byte[0]);
    private final long clientId;
    private final int maxCapacity;
    private int capacity;
    private long headId;
    private long appliedId;
    private long sendId;
    private long tailId;

    /** The requests below it have been written to some connection. */
    private long writtenEndId;

    /** Of the session to which the first request was written. */
    private long initialEvictionCount;

    /**
     * The next id that the session's leader accepts without a gap. A request from here on is sent even if it is already
     * answered, which happens when the previous connection delivers it after this session has opened.
     */
    private long expectedId = Long.MAX_VALUE;

    public RequestQueue(long clientId, int maxCapacity) {
        this.clientId = clientId;
        this.maxCapacity = maxCapacity;
        headId = clientId;
        appliedId = clientId;
        sendId = clientId;
        tailId = clientId;
    }

    public long getClientId() {
        return clientId;
    }

    public long getAppliedId() {
        return appliedId;
    }

    public long getTailId() {
        return tailId;
    }

    public long getSendId() {
        return sendId;
    }

    public long getWrittenEndId() {
        return writtenEndId;
    }

    public boolean hasUnsentRequests() {
        return sendId < tailId;
    }

    /** Returns the id of the next request, or {@link #QUEUE_FULL}. {@link #append} must follow an id. */
    public long reserveId() {
        if (tailId - Math.min(headId, expectedId) == capacity) {
            if (capacity < maxCapacity) {
                growSlots();
            } else if (headId < Math.min(appliedId, expectedId)) {
                dropHead();
            } else {
                return QUEUE_FULL;
            }
        }
        return tailId;
    }

    /** Adds the reserved request. The caller sets every field. */
    public <E extends MessageEncoderFlyweight> E append(E encoder) {
        slots.putByte(getFlagOffset(tailId), (byte) 0);
        return Messages.wrapEncoder(encoder, slots, getSlotOffset(tailId++));
    }

    /**
     * Overwrites each unanswered new order of the selected accounts of {@code member} with a mass cancel that selects
     * nothing, and gets the result {@code UNKNOWN_CONTRACT}. Request ids have no gaps, so it cannot just be dropped. A group that has applied the order ignores the substitute.
     *
     * @return whether such an order has been written to a connection
     */
    public boolean retractOrders(int member, IntPredicate isAccountSelected) {
        var order = new NewOrderDecoder();
        var massCancel = new MassCancelDecoder();
        boolean isInTransit = false;
        for (long requestId = headId; requestId < tailId; requestId++) {
            if (isAnswered(requestId)) {
                continue;
            }
            int offset = getSlotOffset(requestId);
            if (Messages.getTemplateId(slots, offset) == NewOrderDecoder.TEMPLATE_ID
                    && isAccountSelected.test(
                            Messages.wrapDecoder(order, slots, offset).account())) {
                slots.putBytes(
                        offset,
                        Messages.encode(
                                new MassCancelEncoder(),
                                cancel -> cancel.member(member)
                                        .account(order.account())
                                        .contract(NO_CONTRACT)
                                        .side(order.side())));
            }
            // The substitute may be that of an earlier call, whose cancel-all has failed.
            isInTransit |= requestId < writtenEndId
                    && Messages.getTemplateId(slots, offset) == MassCancelDecoder.TEMPLATE_ID
                    && Messages.wrapDecoder(massCancel, slots, offset).contract() == NO_CONTRACT
                    && isAccountSelected.test(massCancel.account());
        }
        return isInTransit;
    }

    /** Returns whether {@code requestId} is one of this client's, and if so releases the request. */
    public boolean markAnswered(long requestId) {
        if (requestId < clientId || requestId >= tailId) {
            return false;
        }
        appliedId = Math.max(appliedId, requestId + 1);
        if (requestId >= headId) {
            slots.putByte(getFlagOffset(requestId), (byte) 1);
        } else {
            overflowById.remove(requestId);
        }
        while (headId < tailId && isAnswered(headId)) {
            headId++;
        }
        return true;
    }

    /** Refuses a new session that expects the first request, if the group may have applied that request and then evicted this client. */
    public void checkEvictionCount(long nextRequestId, long evictionCount) {
        if (writtenEndId <= clientId) {
            initialEvictionCount = evictionCount;
        } else if (nextRequestId == clientId && evictionCount > initialEvictionCount) {
            throw new IllegalStateException("the group may have evicted client " + clientId
                    + " after applying its first requests, so they are not sent again; connect a new client");
        }
    }

    /** Schedules every unanswered request for a new session, whose leader expects {@code nextRequestId}. */
    public void rewindTo(long nextRequestId) {
        if (nextRequestId < appliedId || nextRequestId > tailId) {
            throw new IllegalStateException("the group no longer knows client " + clientId + ": it expects request "
                    + nextRequestId + ", but has applied those below " + appliedId + "; connect a new client");
        }
        appliedId = nextRequestId;
        expectedId = nextRequestId;
        sendId = overflowById.isEmpty() ? headId : overflowById.firstKey();
    }

    /** Encodes the next run of requests to send and returns its length, or 0 if there is none. */
    public int encodeBatch(UnsafeBuffer frame) {
        Map.Entry<Long, byte[]> overflow = overflowById.isEmpty() ? null : overflowById.ceilingEntry(sendId);
        if (overflow != null) {
            Messages.wrapEncoder(batch, frame, 0).clientId(clientId).firstRequestId(overflow.getKey());
            int headerLength = Messages.getFixedLength(frame, 0);
            frame.putBytes(headerLength, overflow.getValue());
            sendId = overflow.getKey() + 1;
            return headerLength + overflow.getValue().length;
        }
        sendId = Math.max(sendId, Math.min(headId, expectedId));
        while (canSkip(sendId)) {
            sendId++;
        }
        if (sendId == tailId) {
            return 0;
        }
        Messages.wrapEncoder(batch, frame, 0).clientId(clientId).firstRequestId(sendId);
        int length = Messages.getFixedLength(frame, 0);
        for (; sendId < tailId && !canSkip(sendId) && length + SLOT_LENGTH <= frame.capacity(); sendId++) {
            int requestLength = Messages.getFixedLength(slots, getSlotOffset(sendId));
            System.arraycopy(slots.byteArray(), getSlotOffset(sendId), frame.byteArray(), length, requestLength);
            length += requestLength;
        }
        expectedId = Math.max(expectedId, sendId);
        writtenEndId = Math.max(writtenEndId, sendId);
        return length;
    }

    private void dropHead() {
        int offset = getSlotOffset(headId);
        int templateId = Messages.getTemplateId(slots, offset);
        if (!isAnswered(headId)
                && (templateId == MassCancelDecoder.TEMPLATE_ID || templateId == SetMarkDecoder.TEMPLATE_ID)) {
            int endOffset = offset + Messages.getFixedLength(slots, offset);
            overflowById.put(headId, Arrays.copyOfRange(slots.byteArray(), offset, endOffset));
            if (overflowById.size() > MAX_OVERFLOW_COUNT) {
                overflowById.pollFirstEntry();
            }
        }
        headId++;
    }

    private boolean canSkip(long requestId) {
        return requestId < expectedId && isAnswered(requestId);
    }

    /** Two copies of the ring put every request at its index under the doubled capacity. */
    private void growSlots() {
        capacity = Math.min(maxCapacity, Math.max(INITIAL_CAPACITY, 2 * capacity));
        byte[] grown = Arrays.copyOf(slots.byteArray(), capacity * SLOT_LENGTH);
        System.arraycopy(grown, 0, grown, slots.capacity(), slots.capacity());
        slots.wrap(grown);
    }

    private boolean isAnswered(long requestId) {
        return slots.getByte(getFlagOffset(requestId)) != 0;
    }

    private int getSlotOffset(long requestId) {
        return (int) (requestId & (capacity - 1)) * SLOT_LENGTH;
    }

    private int getFlagOffset(long requestId) {
        return getSlotOffset(requestId) + SLOT_LENGTH - 1;
    }
}
