package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.Prices;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.CarriedPositions;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.replication.simulated.SimulatedNode;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

    /** Long 200 X and short 200 Y, with lot margins of 100 and a credit of 70%. The member has 2,400 available. */
    @Nested
    class Spread extends ScriptedTest {
        Spread() {
            super(createSpread());
        }

        /** The opening order reserves 1,400, and the close needs 1,440. The audit once took it for more than a step. */
        @Test
        void reserveOfAnEarlierOrderPartlyFundsAStep() {
            assertSucceeds(createOrder(0, 1, Side.BUY, Effect.OPEN, 10, "100"));
            assertFunds("2400", "12000");

            assertSucceeds(createClosingSell(0, 36, "100"));
            assertFunds("2400", "12000");
        }

        private static Exchange createSpread() {
            ReferenceData referenceData = ReferenceData.builder()
                    .addProduct("P", "0.1", "0", 1_000, 1_000)
                    .addProduct("Q", "0.1", "0", 1_000, 1_000)
                    .addSpread("P", 1, "Q", 1, "0.7")
                    .addContract("X", "P", 0, "10", "0.01", "100", "50", "150", "0", 1)
                    .addContract("Y", "Q", 0, "10", "0.01", "100", "50", "150", "0", 1)
                    .addMember("M0", "14400")
                    .addAccount("A0", "M0", 0, "")
                    .build();
            return new Exchange(
                    referenceData,
                    CarriedPositions.builder(referenceData)
                            .add(0, 0, 200, 0)
                            .add(0, 1, 0, 200)
                            .build());
        }
    }

    /** Long 50 X1 and short 50 X2, with a calendar charge of 5. */
    @Nested
    class CalendarCharge extends HedgedAccountTest {
        CalendarCharge() {
            super("2300", positions -> positions.add(0, X1, 50, 0).add(0, X2, 0, 50));
        }

        /** Each closed lot raises the requirement by its margin less one charge, and by more at the limits of X2. */
        @Test
        void closeThatIsUnfundedAtTheLimitsIsCancelledOnAnUnreachableEngine() {
            var close = createClose(X2, Side.BUY, 20, "100");
            assertSucceeds(createCommand(new Command.SetCalendarCharge("P", 5_00)), close);
            assertFunds("2000", "250");

            exchange.getCluster().blockGroupLink(getEngineGroup(1), 0);
            runForMs(4_000);
            healFaults();
            runForMs(2_000);

            assertThat(describeEvents(close)).containsExactly("accepted 20", "cancelled 20 insufficient_funds");
            assertFunds("0", "250");
        }
    }

    /** B705. Closing all long lots leaves the requirement of 5,000 unchanged, but needs 5,000 more with X2 at its upper limit. */
    @Nested
    class Restart extends HedgedAccountTest {
        Restart() {
            super(positions -> positions.add(0, X1, 100, 0).add(0, X2, 0, 50));
        }

        /** See {@link #startGroups} for the names. */
        @ParameterizedTest
        @ValueSource(strings = {"G01S", "G0S1", "GS01", "GS10", "0GS1", "S0G1", "01GS"})
        void staggeredRestartChangesNeitherACloseNorItsReserve(String startOrder) {
            exchange.enableSnapshotChecks();
            var close = createClose(X1, Side.SELL, 100, "100");
            assertSucceeds(close);
            exchange.getCluster().getNodes().forEach(SimulatedNode::crashProcess);
            runForMs(3_000);

            for (int index = 0; index < startOrder.length(); index++) {
                startGroups(startOrder.charAt(index));
                runForMs(2_500);
            }
            healFaults();
            runForMs(2_000);

            assertThat(describeEvents(close)).containsExactly("accepted 100");
            assertFunds("0", "5000");
        }

        @Test
        void engineThatDoesNotStartDefersTheReviewOnlyForTwoMinutes() {
            var close = createClose(X1, Side.SELL, 100, "100");
            assertSucceeds(close);
            exchange.getCluster().getNodes().forEach(SimulatedNode::crashProcess);
            runForMs(3_000);

            "GS0".chars().forEach(group -> startGroups((char) group));
            runForMs(110_000);
            assertThat(describeEvents(close)).containsExactly("accepted 100");
            runForMs(15_000);

            assertThat(describeEvents(close)).last().asString().startsWith("cancelled 100");
        }

        /** Starts all gateways for {@code G}, all shards for {@code S}, and otherwise the engine with that digit. */
        private void startGroups(char name) {
            GroupLayout layout = exchange.getLayout();
            for (int group = 0; group < layout.getGroupCount(); group++) {
                char groupName = switch (layout.getRole(group)) {
                    case GATEWAY -> 'G';
                    case ENGINE -> Character.forDigit(layout.getIndexInRole(group), 10);
                    default -> 'S';
                };
                if (groupName == name) {
                    exchange.getCluster().getGroupNodes(group).forEach(SimulatedNode::startProcess);
                }
            }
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
