package io.tidemark.server.session;

import io.tidemark.protocol.Messages;
import io.tidemark.protocol.wire.AccountEventDecoder;
import io.tidemark.protocol.wire.EventType;
import io.tidemark.server.events.EventStream;
import io.tidemark.server.loop.LatencyHistogram;
import org.agrona.DirectBuffer;

/**
 * Measures, for one session, the time from submitting an order's batch to sending its {@code accepted} event. An order
 * older than the remembered batches is timed from the oldest of them.
 */
final class AcceptLatencyRecorder implements EventStream.EventObserver {
    private static final int BATCH_CAPACITY = 512;

    private final LatencyHistogram histogram;
    private final AccountEventDecoder event = new AccountEventDecoder();
    private final long[] firstRequestIds = new long[BATCH_CAPACITY];
    private final long[] submitTimesNs = new long[BATCH_CAPACITY];
    private final long startRequestId;
    private long endRequestId;
    private long batchCount;

    /** The batch of the previous event. Events come nearly in request order, so the search starts here. */
    private long currentBatch;

    AcceptLatencyRecorder(LatencyHistogram histogram, long startRequestId) {
        this.histogram = histogram;
        this.startRequestId = startRequestId;
        this.endRequestId = startRequestId;
    }

    /** Notes that the requests below {@code newEndRequestId} are submitted. */
    void onSubmitted(long newEndRequestId, long nowNs) {
        if (newEndRequestId > endRequestId) {
            firstRequestIds[getSlot(batchCount)] = endRequestId;
            submitTimesNs[getSlot(batchCount)] = nowNs;
            endRequestId = newEndRequestId;
            batchCount++;
        }
    }

    @Override
    public void onEventSent(DirectBuffer buffer, int offset, long nowNs) {
        if (Messages.wrapDecoder(event, buffer, offset).eventTypeRaw() != EventType.ACCEPTED.value()) {
            return;
        }
        long requestId = event.requestId();
        if (requestId < startRequestId
                || requestId >= endRequestId
                || Messages.getTemplateId(buffer, offset) != AccountEventDecoder.TEMPLATE_ID) {
            return;
        }
        long oldestBatch = Math.max(0, batchCount - BATCH_CAPACITY);
        currentBatch = Math.max(currentBatch, oldestBatch);
        while (currentBatch + 1 < batchCount && firstRequestIds[getSlot(currentBatch + 1)] <= requestId) {
            currentBatch++;
        }
        while (currentBatch > oldestBatch && firstRequestIds[getSlot(currentBatch)] > requestId) {
            currentBatch--;
        }
        histogram.recordLatency(nowNs - submitTimesNs[getSlot(currentBatch)]);
    }

    private static int getSlot(long batch) {
        return (int) batch & (BATCH_CAPACITY - 1);
    }
}
