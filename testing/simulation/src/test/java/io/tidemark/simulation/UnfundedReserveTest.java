package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.Prices;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;

/** A close must not rely on a reserve that the member cannot fund at the current marks and rates. */
class UnfundedReserveTest {
    /**
     * The requirement is 2,500. Closing the 75 short lots or all 100 long lots raises it, and closing 50 long lots does not. So
     * the second close of 50 needs nothing by itself, and stays below the need of the short lots.
     */
    @Nested
    class ReserveWithDeficit extends HedgedAccountTest {
        ReserveWithDeficit() {
            super("10000", positions -> positions.add(0, X1, 100, 0).add(0, X2, 0, 75));
        }

        /** B700. */
        @Test
        void closesThatNeedNothingSeparatelyDoNotShareADueDeficit() {
            assertSucceeds(createClose(X2, Side.BUY, 75, "99"));
            exchange.getCluster().blockGroupLink(getEngineGroup(1), 0);
            exchange.getCluster().blockGroupLink(0, getEngineGroup(1));
            exchange.sendRequest(createCommand(new Command.SetMarginRate("P", 3_000)));
            runForMs(20);

            exchange.executeRequest(createClose(X1, Side.SELL, 50, "101"));

            // Both closes would leave a requirement of 22,500.
            assertResponse(createClose(X1, Side.SELL, 50, "101"), Reason.INSUFFICIENT_FUNDS);
        }
    }

    /** Closing either leg needs all of the equity of 5,000, and the two closes share one reserve. */
    @Nested
    class SharedReserve extends HedgedAccountTest {
        SharedReserve() {
            super(positions -> positions.add(0, X1, 50, 0).add(0, X2, 0, 50));
        }

        @Test
        void closeSharesAFundedReserveWithoutAFreeCent() {
            assertSucceeds(createClose(X2, Side.BUY, 50, "100"));

            assertResponse(createClose(X1, Side.SELL, 50, "100"), Reason.NONE);
        }

        /** B622. The member's loss is 4,500. */
        @Test
        void closeSharesNoReserveWhileTheShardLacksTheMarks() {
            exchange.enableSnapshotChecks();
            assertSucceeds(createClose(X2, Side.BUY, 50, "100"));
            exchange.getCluster().blockGroupLink(getEngineGroup(0), getMemberShardGroup());
            markLongLegDown();
            runForMs(2_100);

            assertThat(exchange.executeRequest(createClose(X1, Side.SELL, 40, "91")))
                    .isIn(Reason.INSUFFICIENT_FUNDS, Reason.CREDIT_UNAVAILABLE);
        }

        /** B701. */
        @Test
        void closeSharesNoReserveWithoutALeaseAfterAMarkHasChanged() {
            assertSucceeds(createClose(X2, Side.BUY, 50, "100"));
            exchange.getCluster().blockGroupLink(getMemberShardGroup(), 0);
            markLongLegDown();
            runForMs(8_100);

            assertResponse(createClose(X1, Side.SELL, 40, "91"), Reason.CREDIT_UNAVAILABLE);
        }

        /** B703. At the upper limit of X2, the close needs 7,500. */
        @Test
        void unfundedCloseOnAnUnreachableEngineIsCancelledThroughTheShard() {
            var close = createClose(X2, Side.BUY, 50, "100");
            assertSucceeds(close);
            exchange.getCluster().blockGroupLink(0, getEngineGroup(1));
            exchange.getCluster().blockGroupLink(getEngineGroup(1), 0);

            runForMs(2_500);

            assertThat(exchange.getEngine(1).getLiveOrderCount()).isZero();
            healFaults();
            assertThat(describeEvents(close)).containsExactly("accepted 50", "cancelled 50 insufficient_funds");
        }

        private void markLongLegDown() {
            exchange.sendRequest(new SimulatedRequest.SetMark(X1, Prices.parse("91")));
        }
    }

    /** At the lower limit, the long lots lose 25,000. */
    @Nested
    class MarkBeyondTheLimits extends HedgedAccountTest {
        MarkBeyondTheLimits() {
            super("40000", positions -> positions.add(0, X1, 50, 0));
        }

        /** B623. The member would lose all of its equity at that mark. */
        @Test
        void markThatTheHoldOfACutOffShardOmitsWaitsForThatShard() {
            exchange.getCluster().blockGroupLink(getEngineGroup(0), getMemberShardGroup());
            exchange.getCluster().blockGroupLink(getMemberShardGroup(), getEngineGroup(0));
            exchange.sendRequest(createMark("20"));
            runForMs(4_000);

            assertThat(exchange.getGateway(0).getReserveMargins().getMaxMargin(X1))
                    .as("lot margin at the mark")
                    .isEqualTo(100_00);
            healFaults();
            assertResponse(createBuy(0, 1, "50"), Reason.MARGIN_CALL);
        }
    }

    @Nested
    class RetainedClose extends HedgedAccountTest {
        RetainedClose() {
            super(positions -> positions.add(0, X1, 50, 0).add(0, X2, 0, 50));
        }

        /** B702. The close retains 100 a lot, and the 50 short lots need 2,500 at the lower rate. */
        @Test
        void confirmationThatOvertakesAFillFreesNoMoreThanTheMarginOfItsLots() {
            exchange.enableSnapshotChecks();
            assertSucceeds(createClose(X2, Side.BUY, 50, "100"));
            assertSucceeds(createCommand(new Command.SetMarginRate("P", 500)));
            exchange.getCluster().blockGroupLink(getEngineGroup(1), getMemberShardGroup());
            assertResponse(createCounterOrder(X2, Side.SELL, 50, "100"), Reason.NONE);
            runForMs(20);

            assertThat(exchange.executeRequest(createOrder(1, X1, Side.BUY, Effect.OPEN, 51, "100")))
                    .isIn(Reason.INSUFFICIENT_FUNDS, Reason.CREDIT_UNAVAILABLE);
            healFaults();
            assertResponse(createOrder(1, X1, Side.BUY, Effect.OPEN, 50, "100"), Reason.NONE);
        }
    }
}
