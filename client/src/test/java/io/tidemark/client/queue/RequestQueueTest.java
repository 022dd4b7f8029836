package io.tidemark.client.queue;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.client.core.ClientCore;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.request.RequestDeduplicator;
import io.tidemark.protocol.wire.CancelOrderDecoder;
import io.tidemark.protocol.wire.CancelOrderEncoder;
import io.tidemark.protocol.wire.MassCancelDecoder;
import io.tidemark.protocol.wire.MassCancelEncoder;
import io.tidemark.protocol.wire.RequestBatchDecoder;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RequestQueueTest {
    private static final long CLIENT_ID = 1_000_003;

    @Property(tries = 30, seed = "11")
    void everyRequestIsAppliedOnceAndInOrderDespiteLostBatchesAndAnswers(@ForAll long seed) {
        var random = new SplittableRandom(seed);
        var queue = new RequestQueue(CLIENT_ID, 4_096);
        var frame = new UnsafeBuffer(new byte[2_000]);
        var deduplicator = new RequestDeduplicator();
        List<Long> appliedOrderIds = new ArrayList<>();
        RequestDeduplicator.RequestHandler handler = (requestId, buffer, offset) -> {
            appliedOrderIds.add(Messages.wrapDecoder(new CancelOrderDecoder(), buffer, offset)
                    .orderId());
            if (random.nextInt(10) > 0) {
                queue.markAnswered(requestId);
            }
        };
        long orderCount = 0;
        for (int session = 0; session < 20; session++) {
            for (int remaining = random.nextInt(1_500); remaining > 0 && tryAppend(queue, orderCount); remaining--) {
                orderCount++;
            }
            queue.rewindTo(deduplicator.getNextRequestId(CLIENT_ID));
            int deliveredBatchCount = session == 19 ? Integer.MAX_VALUE : random.nextInt(200);
            for (int length; (length = queue.encodeBatch(frame)) > 0; deliveredBatchCount--) {
                if (deliveredBatchCount > 0) {
                    deduplicator.applyBatch(frame, 0, length, handler);
                }
            }
        }
        assertThat(appliedOrderIds)
                .isEqualTo(LongStream.range(0, orderCount).boxed().toList());
    }

    @Test
    void appliedButUnansweredRequestDoesNotBlockAFullQueue() {
        var queue = new RequestQueue(CLIENT_ID, 2);
        assertThat(List.of(tryAppend(queue, 1), tryAppend(queue, 2), tryAppend(queue, 3)))
                .containsExactly(true, true, false);

        queue.markAnswered(CLIENT_ID + 1);

        assertThat(List.of(tryAppend(queue, 3), tryAppend(queue, 4), tryAppend(queue, 5)))
                .containsExactly(true, true, false);
    }

    @ParameterizedTest(name = "the queue fills after the new session has opened: {0}")
    @ValueSource(booleans = {false, true})
    void massCancelWhoseResultIsLostIsRepeatedFromAFullQueue(boolean fillsAfterRewind) {
        var queue = new RequestQueue(CLIENT_ID, 2);
        queue.reserveId();
        queue.append(new MassCancelEncoder()).account(7);
        tryAppend(queue, 1);
        assertThat(listSentRequests(queue)).containsExactly("0: mass cancel of 7", "1: cancel");
        queue.markAnswered(CLIENT_ID + 1);

        if (fillsAfterRewind) {
            queue.rewindTo(CLIENT_ID + 2);
        }
        assertThat(tryAppend(queue, 2)).isTrue();
        if (!fillsAfterRewind) {
            queue.rewindTo(CLIENT_ID + 2);
        }

        assertThat(listSentRequests(queue)).containsExactly("0: mass cancel of 7", "2: cancel");
        queue.markAnswered(CLIENT_ID);
        queue.rewindTo(CLIENT_ID + 2);
        assertThat(listSentRequests(queue)).containsExactly("2: cancel");
    }

    @Test
    void requestAnsweredAfterItsSessionOpenedLeavesNoGap() {
        var queue = new RequestQueue(CLIENT_ID, 2);
        var frame = new UnsafeBuffer(new byte[2_000]);
        tryAppend(queue, 1);
        tryAppend(queue, 2);
        queue.rewindTo(CLIENT_ID);

        queue.markAnswered(CLIENT_ID);

        assertThat(tryAppend(queue, 3)).as("its slot is still needed").isFalse();
        List<Long> sentIds = new ArrayList<>();
        new RequestDeduplicator()
                .applyBatch(frame, 0, queue.encodeBatch(frame), (requestId, buffer, offset) -> sentIds.add(requestId));
        assertThat(sentIds).containsExactly(CLIENT_ID, CLIENT_ID + 1);
        assertThat(tryAppend(queue, 3)).isTrue();
    }

    @Test
    void groupThatHasEvictedTheClientIsDetected() {
        var queue = new RequestQueue(CLIENT_ID, 2);
        tryAppend(queue, 1);
        queue.markAnswered(CLIENT_ID);

        assertThatThrownBy(() -> queue.rewindTo(CLIENT_ID)).hasMessageContaining("no longer knows client");
    }

    private static List<String> listSentRequests(RequestQueue queue) {
        List<String> requests = new ArrayList<>();
        var frame = new UnsafeBuffer(new byte[2_000]);
        for (int length; (length = queue.encodeBatch(frame)) > 0; ) {
            long number =
                    Messages.wrapDecoder(new RequestBatchDecoder(), frame, 0).firstRequestId() - CLIENT_ID;
            int offset = Messages.getFixedLength(frame, 0);
            for (; offset < length; offset += Messages.getFixedLength(frame, offset)) {
                String request = Messages.getTemplateId(frame, offset) == MassCancelDecoder.TEMPLATE_ID
                        ? "mass cancel of "
                                + Messages.wrapDecoder(new MassCancelDecoder(), frame, offset)
                                        .account()
                        : "cancel";
                requests.add(number++ + ": " + request);
            }
        }
        return requests;
    }

    private static boolean tryAppend(RequestQueue queue, long orderId) {
        if (queue.reserveId() == ClientCore.QUEUE_FULL) {
            return false;
        }
        queue.append(new CancelOrderEncoder()).orderId(orderId);
        return true;
    }
}
