package io.tidemark.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.SendWindow.Decision;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Side;
import org.junit.jupiter.api.Test;

class SendWindowTest {
    private static final Order CLOSE = Order.createMarket("A1", 1, "ESZ", Side.BUY, 1);
    private static final Order OPEN = CLOSE.withEffect(Effect.OPEN);
    private static final long SLOW_NS = MILLISECONDS.toNanos(500);

    private final SendWindow window = new SendWindow(0);

    /** The gateway rejects 10 orders a millisecond, and the application places 100. */
    @Test
    void ordersInTransitTake400MsAtMostAndKeepTheGatewayBusy() {
        long nextId = 0;
        long appliedId = 0;
        for (int timeMs = 0; timeMs < 10_000; timeMs++) {
            long nowNs = MILLISECONDS.toNanos(timeMs);
            for (int count = 0; count < 100; count++) {
                nextId += window.decideOrder(OPEN, nextId, appliedId, nowNs) == Decision.SEND ? 1 : 0;
            }
            assertThat(nextId - appliedId).isBetween(100L, 4_001L);
            for (int count = 0; count < 10; count++) {
                window.recordResponse(nowNs);
                window.recordRejection(MILLISECONDS.toNanos((nextId - appliedId++) / 10), nowNs);
            }
        }
    }

    @Test
    void fullWindowWithoutASlowRejectionDelaysOrdersAndProbes() {
        window.recordRejection(MILLISECONDS.toNanos(5), 0);

        assertThat(window.decideOrder(OPEN, 1_023, 0, 0)).isEqualTo(Decision.SEND);
        assertThat(window.decideOrder(OPEN, 1_024, 0, MILLISECONDS.toNanos(19))).isEqualTo(Decision.WAIT);
        assertThat(window.decideOrder(OPEN, 1_024, 0, MILLISECONDS.toNanos(20))).isEqualTo(Decision.SEND);
    }

    @Test
    void orderWaitsUpToItsTimeoutOnlyWhileTheGatewayDrainsTheWindow() {
        long timeoutNs = MILLISECONDS.toNanos(10_000);
        for (int count = 0; count < SendWindow.MIN_SIZE; count++) {
            window.recordResponse(0);
        }
        assertThat(window.getMaxWaitNs(timeoutNs)).isEqualTo(timeoutNs);

        window.recordResponse(MILLISECONDS.toNanos(800));

        assertThat(window.getMaxWaitNs(timeoutNs)).isEqualTo(MILLISECONDS.toNanos(3_000));
    }

    @Test
    void queueThatStillOverflowsAfterALongWaitStartsTheRefusals() {
        window.recordOverflow(MILLISECONDS.toNanos(2_499), -1);
        assertThat(window.decideOrder(OPEN, 60_000, 0, 0)).isNotEqualTo(Decision.REFUSE);

        window.recordOverflow(MILLISECONDS.toNanos(2_500), 0);

        assertThat(window.decideOrder(OPEN, 60_000, 0, 0)).isEqualTo(Decision.REFUSE);
    }

    @Test
    void refusalsEndTwoSecondsAfterTheLastRejection() {
        window.recordRejection(SLOW_NS, 0);

        assertThat(window.decideOrder(OPEN, 60_000, 0, MILLISECONDS.toNanos(1_999)))
                .isEqualTo(Decision.REFUSE);
        assertThat(window.decideOrder(OPEN, 60_000, 0, MILLISECONDS.toNanos(2_000)))
                .isEqualTo(Decision.SEND);
    }

    /** The position covers only the second order, so the first one opens. */
    @Test
    void closePassesBehindALargerAutomaticOrder() {
        window.recordRejection(SLOW_NS, 0);
        Order large = Order.createMarket("A1", 2, "ESZ", Side.BUY, 100).withEffect(Effect.AUTO);

        assertThat(window.decideOrder(large, 2_000, 0, 0)).isEqualTo(Decision.SEND);
        assertThat(window.decideOrder(CLOSE, 2_001, 0, 0)).isEqualTo(Decision.SEND);
        assertThat(window.decideOrder(large, 2_002, 0, 0)).isEqualTo(Decision.REFUSE);
        assertThat(window.decideOrder(CLOSE, 2_002, 0, 0)).isEqualTo(Decision.REFUSE);
    }

    @Test
    void nextCloseOfAPositionPassesOnceThePreviousIsApplied() {
        window.recordRejection(SLOW_NS, 0);

        assertThat(window.decideOrder(CLOSE, 2_000, 0, 0)).isEqualTo(Decision.SEND);
        assertThat(window.decideOrder(CLOSE, 4_000, 2_000, 0)).isEqualTo(Decision.REFUSE);
        assertThat(window.decideOrder(CLOSE, 4_000, 2_001, 0)).isEqualTo(Decision.SEND);
    }
}
