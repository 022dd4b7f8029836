package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.Prices;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Closes whose funds are in transit, stale or partly missing. */
class CloseFundingTest {
    @Nested
    class OffsettingLots extends HedgedAccountTest {
        OffsettingLots() {
            super(positions -> positions.add(0, X1, 1_000, 1_000));
        }

        @Test
        void reserveOfAFilledCloseIsNotLentBeforeTheShardHasTheFill() {
            assertSucceeds(createCounterOrder(X1, Side.BUY, 1_000, "100"));
            exchange.getCluster().blockGroupLink(getEngineGroup(0), getMemberShardGroup());

            for (int attempt = 0; attempt < 5; attempt++) {
                exchange.executeRequest(createClose(X1, Side.SELL, 30, "100"));
                runForMs(50);
            }
            healFaults();

            assertThat(countFilledLots(0)).isEqualTo(30);
            assertWithdrawable("2000");
        }

        @Test
        void newCloseDoesNotRelyOnAReserveThatAMarginRateHasOutgrown() {
            var restingClose = createClose(X1, Side.SELL, 50, "110");
            assertSucceeds(restingClose);
            exchange.getCluster().blockGroupLink(0, getEngineGroup(0));

            Call change = exchange.sendRequest(createCommand(new Command.SetMarginRate("P", 3_000)));
            runForMs(300);

            assertResponse(createClose(X1, Side.BUY, 50, "100"), Reason.INSUFFICIENT_FUNDS);
            assertThat(change.isAnswered())
                    .as("complete while the close can trade")
                    .isFalse();
            healFaults();
            assertThat(describeEvents(restingClose)).containsExactly("accepted 50", "cancelled 50 insufficient_funds");
        }

        @Test
        void marginRateCompletesWhileTheGatewayCannotReachTheEngineOfAnUnfundedClose() {
            exchange.enableSnapshotChecks();
            var restingClose = createClose(X1, Side.SELL, 25, "110");
            var closeInTransit = createClose(X1, Side.SELL, 25, "110");
            var counterOrder = createCounterOrder(X1, Side.BUY, 50, "110");
            assertSucceeds(restingClose);
            exchange.getCluster().blockGroupLink(0, getEngineGroup(0));
            assertResponse(closeInTransit, Reason.NONE);

            Call change = exchange.sendRequest(createCommand(new Command.SetMarginRate("P", 3_000)));
            runForMs(2_000);

            assertThat(change.isAnswered()).isTrue();
            assertResponse(counterOrder, Reason.NONE);
            healFaults();
            assertThat(describeEvents(counterOrder)).containsExactly("accepted 50");
            assertThat(describeEvents(restingClose)).containsExactly("accepted 25", "cancelled 25 insufficient_funds");
            assertThat(describeEvents(closeInTransit))
                    .containsExactly("accepted 25", "cancelled 25 insufficient_funds");
        }

        @Test
        void higherMarginRateRaisesTheReserveBeforeItCompletes() {
            assertSucceeds(createClose(X1, Side.SELL, 15, "110"));

            assertResponse(createCommand(new Command.SetMarginRate("P", 3_000)), Reason.NONE);

            assertFunds("4500", "0");
        }

        @Test
        void earlierFenceWithholdsNoMoreThanAFillCanFree() {
            exchange.getCluster().blockGroupLink(0, getMemberShardGroup());
            runForMs(12_000);
            healFaults();
            runForMs(3_000);
            assertSucceeds(createBuy(0, 1, "100"));
            exchange.getCluster().blockGroupLink(getEngineGroup(0), 0);
            assertResponse(createCounterOrder(X1, Side.SELL, 1, "100"), Reason.NONE);
            runForMs(100);

            assertResponse(createBuy(1, 40, "100"), Reason.NONE);
        }

        @Test
        void fillThatTheGatewayLacksCausesNoShortfall() {
            var order = createOrder(0, X2, Side.BUY, Effect.OPEN, 10, "100");
            assertSucceeds(order, createClose(X1, Side.SELL, 40, "100"));
            exchange.getCluster().blockGroupLink(getEngineGroup(0), 0);

            exchange.executeRequest(createCounterOrder(X1, Side.BUY, 40, "100"));
            runForMs(500);
            healFaults();

            assertThat(describeEvents(order)).containsExactly("accepted 10");
        }

        @Test
        void fillThatTheGatewayLacksHidesNoRealShortfall() {
            var olderOrder = createOrder(1, X2, Side.BUY, Effect.OPEN, 5, "100");
            var newerOrder = createOrder(1, X2, Side.BUY, Effect.OPEN, 5, "100");
            assertSucceeds(olderOrder, newerOrder, createClose(X1, Side.SELL, 40, "100"));
            exchange.getCluster().blockGroupLink(getEngineGroup(0), 0);
            exchange.executeRequest(createCounterOrder(X1, Side.BUY, 40, "100"));
            runForMs(500);
            assertThat(describeEvents(newerOrder)).containsExactly("accepted 5");

            exchange.sendRequest(createMark("120"));
            runForMs(500);

            assertThat(describeEvents(newerOrder)).containsExactly("accepted 5", "cancelled 5 shortfall");
        }

        @Test
        void reserveOfAnEarlierMarkCausesNoShortfall() {
            assertSucceeds(createCounterOrder(X1, Side.SELL, 1, "100"), createBuy(0, 1, "100"));
            assertSucceeds(createClose(X1, Side.SELL, 40, "150"));
            var order = createBuy(0, 11, "80");
            assertSucceeds(order);

            // The equity falls by 100, and the reserve by 380.
            assertSucceeds(createMark("90"));
            runForMs(1_000);

            assertThat(describeEvents(order)).containsExactly("accepted 11");
        }

        @Test
        void higherMarkRaisesTheReserve() {
            assertSucceeds(createClose(X1, Side.SELL, 20, "150"), createMark("140"));
            runForMs(1_000);

            // The fills remove a credit of 5,600, and the shard retains their margin at the entry.
            assertFunds("3600", "0");
        }

        @Test
        void fillsDoNotPostponeTheCancelOfAnUnfundedClose() {
            exchange.enableSnapshotChecks();
            var close = createClose(X1, Side.SELL, 45, "150");
            assertSucceeds(close);
            exchange.getCluster().blockGroupLink(0, getMemberShardGroup());
            exchange.sendRequest(createMark("140"));

            for (int fill = 0; fill < 5; fill++) {
                runForMs(220);
                assertResponse(createCounterOrder(X1, Side.BUY, 1, "150"), Reason.NONE);
            }

            assertThat(describeEvents(close)).endsWith("cancelled 42 credit_unavailable");
        }

        @Test
        void deferredDenialsDoNotPostponeTheCancelOfAnUnfundedClose() {
            var close = createClose(X1, Side.SELL, 45, "150");
            assertSucceeds(close);
            exchange.getCluster().blockGroupLink(getEngineGroup(1), getMemberShardGroup());

            for (int mark = 140; mark > 133; mark--) {
                exchange.sendRequest(createMark(String.valueOf(mark)));
                runForMs(150);
            }

            assertThat(describeEvents(close)).last().asString().startsWith("cancelled 45");
        }

        @Test
        void fillThatUsesUpTheDeficitDoesNotKeepTheClose() {
            var close = createClose(X1, Side.SELL, 45, "150");
            assertSucceeds(close);
            exchange.getCluster().blockGroupLink(0, getMemberShardGroup());
            exchange.getCluster().blockGroupLink(getMemberShardGroup(), 0);
            exchange.sendRequest(createMark("140"));
            runForMs(300);

            exchange.executeRequest(createCounterOrder(X1, Side.BUY, 15, "150"));
            runForMs(2_000);

            assertThat(describeEvents(close)).endsWith("filled 15", "cancelled 30 credit_unavailable");
        }

        @Test
        void revocationOfAnExemptionEndsTheUnfundedClosesBeforeItCompletes() {
            var fundedClose = createClose(X1, Side.SELL, 40, "110");
            var exemptClose = createClose(X1, Side.SELL, 500, "110");
            assertSucceeds(fundedClose, createCommand(new Command.SetCloseExemption("M0", true)), exemptClose);

            assertResponse(createCommand(new Command.SetCloseExemption("M0", false)), Reason.NONE);
            assertSucceeds(createCounterOrder(X1, Side.BUY, 540, "110"));

            assertThat(describeEvents(fundedClose)).containsExactly("accepted 40", "filled 40");
            assertThat(describeEvents(exemptClose)).containsExactly("accepted 500", "cancelled 500 insufficient_funds");
        }

        @Test
        void closeWithAFundedReserveAndAnUnfundedLossGetsPriceProtection() {
            var close = createClose(X1, Side.SELL, 40, "90");

            assertSucceeds(createCounterOrder(X1, Side.BUY, 30, "100"), close);

            assertThat(describeEvents(close))
                    .containsExactly("accepted 40", "filled 30", "cancelled 10 insufficient_funds");
        }

        @Test
        void idleSliceFundsACloseWhileTheShardIsStopped() {
            exchange.getCluster().getGroupNodes(getMemberShardGroup()).forEach(node -> node.crashProcess());
            runForMs(8_000);

            assertResponse(createClose(X1, Side.SELL, 1, "100"), Reason.NONE);
            assertResponse(createBuy(0, 1, "100"), Reason.CREDIT_UNAVAILABLE);
        }

        @Test
        void shortfallCancelsOnlyTheNewestClosesThatRaiseTheReserve() {
            List<SimulatedRequest.NewOrder> sells = Stream.generate(() -> createClose(X1, Side.SELL, 5, "110"))
                    .limit(8)
                    .toList();
            var coveredBuy = createClose(X1, Side.BUY, 10, "90");
            assertSucceeds(sells.toArray(SimulatedRequest[]::new));
            assertSucceeds(coveredBuy, createCounterOrder(X2, Side.SELL, 10, "100"));
            assertSucceeds(createOrder(1, X2, Side.BUY, Effect.OPEN, 10, "100"));

            assertSucceeds(new SimulatedRequest.SetMark(X2, Prices.parse("99")));
            runForMs(1_000);

            assertThat(describeEvents(sells.get(7))).containsExactly("accepted 5", "cancelled 5 shortfall");
            assertThat(describeEvents(sells.get(6))).containsExactly("accepted 5");
            assertThat(describeEvents(coveredBuy)).containsExactly("accepted 10");
        }
    }

    @Nested
    class LongPosition extends HedgedAccountTest {
        LongPosition() {
            super("10000", positions -> positions.add(0, X1, 50, 0));
        }

        @Test
        void securedLossIsNotLentBeforeTheShardHasTheFill() {
            assertSucceeds(createCounterOrder(X1, Side.BUY, 50, "50"));
            exchange.getCluster().blockGroupLink(getEngineGroup(0), getMemberShardGroup());

            // Each close secures 10 * (500 - 100) of the 5,000 that are available.
            for (int attempt = 0; attempt < 5; attempt++) {
                exchange.executeRequest(createClose(X1, Side.SELL, 10, "50"));
                runForMs(50);
            }
            healFaults();

            assertThat(countFilledLots(0)).isEqualTo(10);
        }

        @Test
        void hedgeBehindAFarCloseFreesNothingThatSecuresItsLoss() {
            assertSucceeds(createClose(X1, Side.SELL, 50, "90"), createCounterOrder(X2, Side.BUY, 50, "100"));

            assertSucceeds(createOrder(0, X2, Side.SELL, Effect.OPEN, 50, "100"));

            assertFunds("10000", "0");
            assertResponse(createWithdrawal("0.01"), Reason.INSUFFICIENT_FUNDS);
        }

        @Test
        void lowerMarkAddsNothingToTheReserveOfAFarClose() {
            exchange.enableSnapshotChecks();
            var close = createClose(X1, Side.SELL, 50, "90");
            assertSucceeds(close, createWithdrawal("5000"), createMark("80"));

            assertSucceeds(
                    createCommand(new Command.SetMarginRate("Q", 500)), createCounterOrder(X1, Side.BUY, 1, "90"));
            runForMs(1_000);

            assertThat(describeEvents(close)).containsExactly("accepted 50", "filled 1");
        }

        @Test
        void lowerMarginRateCountsNoLossThatTheMarkHasReached() {
            var close = createClose(X1, Side.SELL, 50, "90");
            assertSucceeds(close, createWithdrawal("5000"), createMark("80"));

            assertSucceeds(createCommand(new Command.SetMarginRate("P", 500)));

            assertThat(describeEvents(close)).containsExactly("accepted 50");
        }

        @Test
        void lowerMarginRateFreesNothingThatSecuresALoss() {
            assertSucceeds(createClose(X1, Side.SELL, 50, "90"));

            assertResponse(createCommand(new Command.SetMarginRate("P", 200)), Reason.NONE);

            // Each lot loses 100, and releases 20.
            assertThat(exchange.getAvailableFunds(MEMBER)).isEqualTo(5_000_00);
            assertFunds("0", "1000");
            assertSucceeds(createCounterOrder(X1, Side.BUY, 50, "90"));
            runForMs(500);
            assertWithdrawable("5000");
        }

        @Test
        void marginOfAHedgeIsWithheldUntilTheGatewayHasItsFill() {
            completeHedgeUnseenByGateway();

            assertResponse(createBuy(1, 99, "100"), Reason.CREDIT_UNAVAILABLE);
            assertResponse(createClose(X1, Side.SELL, 50, "101"), Reason.NONE);
            Call withdrawal = exchange.sendRequest(createWithdrawal("9999"));
            runForMs(1_000);
            assertThat(exchange.getLedgerFunds(MEMBER).cash()).isEqualTo(10_000_00);
            healFaults();

            assertThat(withdrawal.getReason()).isEqualTo(Reason.INSUFFICIENT_FUNDS);
            // The close was entered without a hedge, so its fill releases its margin at once.
            assertFunds("10000", "0");
        }

        @Test
        void marginOfAnUnconfirmedHedgeFundsItsCloseButNoWithdrawal() {
            completeHedgeUnseenByGateway();
            assertResponse(createBuy(1, 99, "100"), Reason.CREDIT_UNAVAILABLE);
            Call withdrawal = exchange.sendRequest(createWithdrawal("9999"));
            runForMs(1_000);

            assertResponse(createClose(X1, Side.SELL, 50, "101"), Reason.NONE);
            assertThat(exchange.getLedgerFunds(MEMBER).cash()).isEqualTo(10_000_00);
            healFaults();

            assertThat(withdrawal.getReason()).isEqualTo(Reason.INSUFFICIENT_FUNDS);
            assertFunds("10000", "0");
        }

        @Test
        void securedLossOfAFillThatTheGatewayLacksCausesNoShortfall() {
            var order = createOrder(0, X2, Side.BUY, Effect.OPEN, 10, "100");
            assertSucceeds(order, createClose(X1, Side.SELL, 10, "50"));
            exchange.getCluster().blockGroupLink(getEngineGroup(0), 0);

            exchange.executeRequest(createCounterOrder(X1, Side.BUY, 10, "50"));
            runForMs(500);
            healFaults();

            assertThat(describeEvents(order)).containsExactly("accepted 10");
            assertSucceeds(createMark("99"));
            runForMs(500);
            assertThat(describeEvents(order)).containsExactly("accepted 10", "cancelled 10 shortfall");
        }

        @Test
        void fillThatTheGatewayLacksEnlargesNoShortfall() {
            assertSucceeds(createOrder(0, X2, Side.BUY, Effect.OPEN, 30, "100"));
            var olderOrder = createBuy(0, 10, "100");
            var newerOrder = createBuy(0, 10, "100");
            assertSucceeds(olderOrder, newerOrder);

            causeShortfallBehindMissingFill();

            assertThat(describeEvents(newerOrder)).containsExactly("accepted 10", "cancelled 10 shortfall");
            assertThat(describeEvents(olderOrder)).as("older order").containsExactly("accepted 10");
        }

        @Test
        void cancelOfAnOrderWhoseFillTheGatewayLacksEndsNoShortfall() {
            exchange.enableSnapshotChecks();
            var olderOrder = createBuy(0, 10, "100");
            var newerOrder = createBuy(0, 10, "100");
            assertSucceeds(olderOrder, newerOrder, createOrder(0, X2, Side.BUY, Effect.OPEN, 30, "100"));

            causeShortfallBehindMissingFill();

            assertThat(describeEvents(newerOrder)).containsExactly("accepted 10", "cancelled 10 shortfall");
            assertThat(describeEvents(olderOrder)).as("older order").containsExactly("accepted 10");
        }

        @Test
        @ExpectedToFail(
                value = "B323: a shortfall cancels further orders on the engine whose fill its gateway lacks",
                withExceptions = AssertionError.class)
        void fillThatTheGatewayLacksEnlargesNoShortfallOnItsOwnEngine() {
            assertSucceeds(createOrder(0, X2, Side.BUY, Effect.OPEN, 30, "100"));
            var olderOrder = createOrder(0, X2, Side.BUY, Effect.OPEN, 10, "100");
            assertSucceeds(olderOrder, createOrder(0, X2, Side.BUY, Effect.OPEN, 10, "100"));

            causeShortfallBehindMissingFill();
            healFaults();

            assertThat(describeEvents(olderOrder)).containsExactly("accepted 10");
        }

        @Test
        void uncollectedFreezeOfAFillThatTheGatewayLacksEndsNoShortfall() {
            var olderOrder = createBuy(0, 10, "100");
            var newerOrder = createBuy(0, 10, "100");
            // The last order freezes 3,000, and its fill collects 2,850.
            assertSucceeds(olderOrder, newerOrder, createOrder(0, X2, Side.BUY, Effect.OPEN, 30, "95"));
            exchange.getCluster().blockGroupLink(getEngineGroup(1), 0);
            exchange.executeRequest(createCounterOrder(X2, Side.SELL, 30, "95"));

            exchange.sendRequest(createMark("96.50"));
            runForMs(500);

            assertThat(describeEvents(newerOrder)).containsExactly("accepted 10", "cancelled 10 shortfall");
            assertThat(describeEvents(olderOrder)).as("older order").containsExactly("accepted 10");
        }

        private void causeShortfallBehindMissingFill() {
            exchange.getCluster().blockGroupLink(getEngineGroup(1), 0);
            exchange.executeRequest(createCounterOrder(X2, Side.SELL, 30, "100"));
            exchange.sendRequest(createMark("99.50"));
            runForMs(500);
        }

        @Test
        void requestsAreDecidedWhileAGatewayCannotReachTheEngineOfAHedge() {
            exchange.enableSnapshotChecks();
            completeHedgeUnseenByGateway();
            runForMs(2_000);

            assertResponse(createBuy(1, 1, "100"), Reason.INSUFFICIENT_FUNDS);
            assertResponse(createWithdrawal("0.01"), Reason.INSUFFICIENT_FUNDS);
            assertResponse(createDeposit("100"), Reason.NONE);
            runForMs(100);
            assertResponse(createBuy(1, 1, "100"), Reason.NONE);
            assertResponse(createBuy(1, 99, "100"), Reason.INSUFFICIENT_FUNDS);
            healFaults();

            assertResponse(createBuy(1, 100, "100"), Reason.NONE);
        }

        @Test
        void higherMarginRateRaisesWhatIsWithheldForAHedge() {
            assertSucceeds(createDeposit("10000"));
            completeHedgeUnseenByGateway();

            assertResponse(createCommand(new Command.SetMarginRate("P", 3_000)), Reason.NONE);

            // A close of the long lots would leave a requirement of 15,000.
            assertResponse(createWithdrawal("5000.01"), Reason.INSUFFICIENT_FUNDS);
            healFaults();
            assertWithdrawable("20000");
        }

        @Test
        void newClosesOfAHedgeStopWhileItsGrossMarginIsNotFunded() {
            exchange.enableSnapshotChecks();
            completeHedgeUnseenByGateway();
            runForMs(2_000);

            assertResponse(createCommand(new Command.SetMarginRate("P", 3_000)), Reason.NONE);
            runForMs(100);

            assertResponse(createClose(X1, Side.SELL, 50, "101"), Reason.INSUFFICIENT_FUNDS);
            assertResponse(createDeposit("20000.01"), Reason.NONE);
            runForMs(100);
            assertResponse(createClose(X1, Side.SELL, 50, "101"), Reason.NONE);
        }

        @Test
        void restingCloseOfAHedgeEndsIfItsGrossMarginIsNotFunded() {
            var restingClose = createClose(X1, Side.SELL, 40, "101");
            assertSucceeds(restingClose);
            completeHedgeUnseenByGateway();
            runForMs(2_000);

            assertResponse(createCommand(new Command.SetMarginRate("P", 3_000)), Reason.NONE);
            runForMs(1_000);

            assertThat(describeEvents(restingClose)).last().asString().startsWith("cancelled 40");
        }

        @Test
        void higherMarginRateStopsClosesWithinTwoSecondsOfThePartition() {
            exchange.enableSnapshotChecks();
            completeHedgeUnseenByGateway();

            assertResponse(createCommand(new Command.SetMarginRate("P", 3_000)), Reason.NONE);
            runForMs(1_750);

            assertResponse(createClose(X1, Side.SELL, 50, "101"), Reason.INSUFFICIENT_FUNDS);
        }

        @Test
        void missingFillStopsClosesOnlyWhileTheGrossMarginIsNotFunded() {
            exchange.enableSnapshotChecks();
            var restingClose = createClose(X1, Side.SELL, 10, "150");
            assertSucceeds(restingClose);
            completeHedgeUnseenByGateway();
            assertResponse(createClose(X1, Side.SELL, 1, "150"), Reason.NONE);

            exchange.sendRequest(new SimulatedRequest.SetMark(X2, Prices.parse("101")));
            runForMs(1_750);

            assertResponse(createClose(X1, Side.SELL, 1, "150"), Reason.INSUFFICIENT_FUNDS);
            healFaults();
            assertThat(describeEvents(restingClose)).containsExactly("accepted 10", "cancelled 10 insufficient_funds");
            assertResponse(createClose(X1, Side.SELL, 1, "150"), Reason.NONE);
        }

        @Test
        void markThatFollowsTheFillAtOnceStopsClosesWithinTwoSeconds() {
            exchange.enableSnapshotChecks();
            assertSucceeds(createOrder(0, X2, Side.SELL, Effect.OPEN, 50, "100"));
            exchange.getCluster().blockGroupLink(getEngineGroup(1), 0);
            assertResponse(createCounterOrder(X2, Side.BUY, 50, "100"), Reason.NONE);

            exchange.sendRequest(new SimulatedRequest.SetMark(X2, Prices.parse("101")));
            runForMs(1_990);

            assertResponse(createClose(X1, Side.SELL, 50, "150"), Reason.INSUFFICIENT_FUNDS);
        }

        @Test
        void higherMarkStopsClosesAfterTheGatewayHasNoticedThePartition() {
            raiseMarkOfUnseenHedge(/* delayMs= */ 2_000);

            assertResponse(createClose(X1, Side.SELL, 50, "250"), Reason.INSUFFICIENT_FUNDS);
        }

        @Test
        void higherMarkBeforeTheGatewayNoticesThePartitionStopsClosesWithinTwoSeconds() {
            raiseMarkOfUnseenHedge(/* delayMs= */ 0);
            runForMs(1_500);

            assertResponse(createClose(X1, Side.SELL, 50, "250"), Reason.INSUFFICIENT_FUNDS);
        }

        @Test
        void smallSecuredLossOfAFillThatTheGatewayLacksCausesNoShortfall() {
            exchange.enableSnapshotChecks();
            assertOrderSurvivesSmallSecuredLoss(/* blocksLink= */ true);
        }

        @Test
        void smallSecuredLossCausesNoShortfall() {
            assertOrderSurvivesSmallSecuredLoss(/* blocksLink= */ false);
        }

        @Test
        void earlierRiseOfAnotherMarginHidesNothingThatIsWithheld() {
            assertSucceeds(createDeposit("20000"), createCounterOrder(Y, Side.SELL, 1, "100"));
            assertSucceeds(createOrder(0, Y, Side.BUY, Effect.OPEN, 1, "100"));
            assertSucceeds(createCommand(new Command.SetMarginRate("Q", 2_000)));
            completeHedgeUnseenByGateway();
            runForMs(2_000);

            // A close of X1 would leave a requirement of 25,000 on an equity of 30,000.
            assertResponse(createBuy(1, 51, "100"), Reason.INSUFFICIENT_FUNDS);
            healFaults();
            assertWithdrawable("10000");
        }

        @Test
        void topUpOfAFillThatTheGatewayLacksIsWithheld() {
            assertSucceeds(createDeposit("50000"), createOrder(0, X2, Side.SELL, Effect.OPEN, 150, "100"));
            assertSucceeds(createCommand(new Command.SetMarginRate("P", 3_000)));
            exchange.getCluster().blockGroupLink(getEngineGroup(1), 0);
            assertResponse(createCounterOrder(X2, Side.BUY, 150, "100"), Reason.NONE);
            runForMs(100);

            // A close of the 50 long lots would leave 150 short ones, at 300 each.
            assertResponse(createWithdrawal("15000.01"), Reason.INSUFFICIENT_FUNDS);
        }

        @Test
        void lotsThatTheGatewayLacksCountAtTheCurrentMarginRate() {
            assertSucceeds(createDeposit("50000"));
            completeHedgeUnseenByGateway(/* lots= */ 150);
            runForMs(2_000);

            assertResponse(createCommand(new Command.SetMarginRate("P", 3_000)), Reason.NONE);

            // A close of the 50 long lots would leave 150 short ones, at 300 each.
            assertResponse(createWithdrawal("15000.01"), Reason.INSUFFICIENT_FUNDS);
        }

        @Test
        void marginOfAHedgeGoesToARestingCloseAheadOfAWaitingWithdrawal() {
            var close = createClose(X1, Side.SELL, 50, "101");
            assertSucceeds(close);
            completeHedgeUnseenByGateway();

            Call withdrawal = exchange.sendRequest(createWithdrawal("9999"));
            runForMs(1_000);
            healFaults();

            assertThat(withdrawal.getReason()).isEqualTo(Reason.INSUFFICIENT_FUNDS);
            assertThat(describeEvents(close)).containsExactly("accepted 50");
        }

        @Test
        void requestedReserveIsSettledAfterTheAccountHasLostItsHedge() {
            assertSucceeds(createClose(X1, Side.SELL, 50, "99"), createOrder(0, X2, Side.SELL, Effect.OPEN, 50, "100"));
            exchange.getCluster().blockGroupLink(getEngineGroup(0), getMemberShardGroup());
            exchange.getCluster().blockGroupLink(getEngineGroup(1), getMemberShardGroup());
            for (var order : List.of(
                    createCounterOrder(X2, Side.BUY, 50, "100"),
                    createCounterOrder(X1, Side.BUY, 50, "99"),
                    createCounterOrder(X2, Side.SELL, 1, "100"),
                    createClose(X2, Side.BUY, 1, "100"))) {
                assertResponse(order, Reason.NONE);
                runForMs(20);
            }

            healFaults();

            assertWithdrawable("4600");
        }

        @Test
        void fencedGatewayTakesNoCloseOfAHedgeBeforeItHasTheLastFills() {
            completeHedgeUnseenByGateway();
            exchange.getCluster().blockGroupLink(0, getMemberShardGroup());
            runForMs(12_000);
            assertResponse(createWithdrawal("9999"), Reason.NONE);
            exchange.getCluster().healFaults();
            exchange.getCluster().blockGroupLink(getEngineGroup(1), 0);
            runForMs(3_000);

            assertResponse(createClose(X1, Side.SELL, 50, "101"), Reason.INSUFFICIENT_FUNDS);
            healFaults();
            assertResponse(createClose(X1, Side.SELL, 50, "101"), Reason.INSUFFICIENT_FUNDS);
        }

        @Test
        void fencedOrderOnTheSameSideBlocksNoClose() {
            assertSucceeds(createOrder(0, X2, Side.BUY, Effect.OPEN, 1, "99"));
            exchange.getCluster().blockGroupLink(0, getMemberShardGroup());
            exchange.getCluster().blockGroupLink(getEngineGroup(1), 0);
            runForMs(12_000);
            exchange.getCluster().healFaults();
            exchange.getCluster().blockGroupLink(getEngineGroup(1), 0);
            runForMs(3_000);

            assertResponse(createClose(X1, Side.SELL, 50, "101"), Reason.NONE);
        }

        @Test
        void revocationEndsACloseWhoseLossIsNotFunded() {
            var close = createClose(X1, Side.SELL, 50, "50");
            assertSucceeds(createCommand(new Command.SetCloseExemption("M0", true)), close);

            assertSucceeds(createCommand(new Command.SetCloseExemption("M0", false)));

            assertThat(describeEvents(close)).containsExactly("accepted 50", "cancelled 50 insufficient_funds");
        }

        @Test
        void revocationKeepsTheClosesThatNeededNoExemption() {
            var earlierClose = createClose(X1, Side.SELL, 10, "105");
            var replacedClose = createClose(X1, Side.SELL, 10, "120");
            var nearClose = createClose(X1, Side.SELL, 10, "120");
            assertSucceeds(earlierClose, replacedClose, createMark("125"));
            assertSucceeds(createCommand(new Command.SetCloseExemption("M0", true)), nearClose);
            assertSucceeds(createReplace(replacedClose, 10, "50"));

            assertSucceeds(createCommand(new Command.SetCloseExemption("M0", false)));

            assertThat(describeEvents(earlierClose)).containsExactly("accepted 10");
            assertThat(describeEvents(nearClose)).containsExactly("accepted 10");
            assertThat(describeEvents(replacedClose)).endsWith("cancelled 10 insufficient_funds");
        }

        @Test
        void revocationAwaitsTheEndOfAnUnfundedCloseAcrossAFailover() {
            exchange.enableSnapshotChecks();
            var close = createClose(X1, Side.SELL, 50, "50");
            assertSucceeds(createCommand(new Command.SetCloseExemption("M0", true)), close);
            exchange.getCluster().blockGroupLink(0, getEngineGroup(0));

            Call revocation = exchange.sendRequest(createCommand(new Command.SetCloseExemption("M0", false)));
            runForMs(100);
            exchange.getCluster().findLeader(0).orElseThrow().crashProcess();
            runForMs(2_000);

            assertThat(revocation.isAnswered()).isFalse();
            healFaults();
            assertThat(revocation.getReason()).isEqualTo(Reason.NONE);
            assertThat(describeEvents(close)).containsExactly("accepted 50", "cancelled 50 insufficient_funds");
        }

        @Test
        void protectedCloseNamesAnUnreachableShardAsTheCause() {
            var close = createClose(X1, Side.SELL, 12, "50");
            exchange.getCluster().blockGroupLink(0, getMemberShardGroup());

            assertResponse(close, Reason.NONE);
            healFaults();

            assertThat(describeEvents(close)).containsExactly("accepted 12", "cancelled 12 credit_unavailable");
        }

        /** The fill loses 550, just over its tolerance, and leaves an equity of 7,000 for a requirement of 6,000 and an order that freezes 1,000. */
        private void assertOrderSurvivesSmallSecuredLoss(boolean blocksLink) {
            var filledOrder = createBuy(0, 10, "105.50");
            var order = createOrder(0, X2, Side.BUY, Effect.OPEN, 10, "100");
            assertSucceeds(filledOrder, order, createWithdrawal("2450"));
            if (blocksLink) {
                exchange.getCluster().blockGroupLink(getEngineGroup(0), 0);
            }

            exchange.executeRequest(createCounterOrder(X1, Side.SELL, 10, "105.50"));
            runForMs(500);
            healFaults();

            assertThat(describeEvents(order)).containsExactly("accepted 10");
        }

        /** A close of the long lots would then leave a requirement of 12,500 on an equity of 10,000. */
        private void raiseMarkOfUnseenHedge(long delayMs) {
            for (String contract : List.of("X1", "X2")) {
                assertSucceeds(createCommand(new Command.SetPriceLimits(
                        List.of(new Command.PriceLimits(contract, Prices.parse("50"), Prices.parse("300"))))));
            }
            completeHedgeUnseenByGateway();
            runForMs(delayMs);
            exchange.sendRequest(createMark("250"));
            runForMs(300);
        }

        private void completeHedgeUnseenByGateway() {
            completeHedgeUnseenByGateway(/* lots= */ 50);
        }

        private void completeHedgeUnseenByGateway(int lots) {
            assertSucceeds(createOrder(0, X2, Side.SELL, Effect.OPEN, lots, "100"));
            exchange.getCluster().blockGroupLink(getEngineGroup(1), 0);
            assertResponse(createCounterOrder(X2, Side.BUY, lots, "100"), Reason.NONE);
            runForMs(200);
        }
    }

    @Nested
    class PartlyOffsetLots extends HedgedAccountTest {
        PartlyOffsetLots() {
            super(positions -> positions.add(0, X1, 100, 50));
        }

        @Test
        void releasedMarginThatSecuresALossFundsNoLaterClose() {
            assertSucceeds(createClose(X1, Side.SELL, 50, "90"));

            assertResponse(createClose(X1, Side.SELL, 50, "100"), Reason.INSUFFICIENT_FUNDS);
        }

        @Test
        void laterCloseFreezesTheLossThatItUncovers() {
            exchange.enableSnapshotChecks();
            var farClose = createClose(X1, Side.SELL, 50, "90");
            assertSucceeds(farClose, createDeposit("4500"), createClose(X1, Side.SELL, 50, "100"));
            assertFunds("4500", "5000");

            assertSucceeds(createReplace(farClose, 40, "90"));
            assertFunds("2600", "5000");
            assertSucceeds(createCancel(farClose));
            assertFunds("0", "5000");
        }

        @Test
        void replaceCannotLeaveALossToMarginThatAnotherCloseUses() {
            var close = createClose(X1, Side.SELL, 50, "101");
            assertSucceeds(close, createClose(X1, Side.SELL, 50, "101"));

            assertResponse(createReplace(close, 50, "90"), Reason.INSUFFICIENT_FUNDS);
        }
    }

    @Nested
    class PartlyOffsetMonths extends HedgedAccountTest {
        PartlyOffsetMonths() {
            super(positions -> positions.add(0, X1, 100, 0).add(0, X2, 0, 50));
        }

        @Test
        void lossThatTheMarkHasReachedGraduallyCausesNoShortfall() {
            var close = createClose(X1, Side.SELL, 50, "90");
            assertSucceeds(createDeposit("10500"), close, new SimulatedRequest.SetMark(X2, Prices.parse("100")));

            for (int mark = 98; mark >= 88; mark -= 2) {
                assertSucceeds(createMark(String.valueOf(mark)));
                runForMs(1_500);
            }

            assertThat(describeEvents(close)).containsExactly("accepted 50");
        }

        @Test
        void lossThatTheMarkHasReachedCancelsNoOrderAtAnotherGateway() {
            assertSucceeds(createDeposit("16000"), createClose(X1, Side.SELL, 50, "90"));
            var order = createOrder(1, X2, Side.BUY, Effect.OPEN, 50, "100");
            assertSucceeds(order, new SimulatedRequest.SetMark(X2, Prices.parse("100")));

            for (int mark = 98; mark >= 88; mark -= 2) {
                assertSucceeds(createMark(String.valueOf(mark)));
                runForMs(1_500);
            }

            assertThat(describeEvents(order)).as("order at gateway 1").containsExactly("accepted 50");
        }

        @Test
        void lossThatTheMarkHasReachedCancelsNoCloseOfAHedge() {
            exchange.enableSnapshotChecks();
            var close = createClose(X1, Side.SELL, 50, "90");

            // The close then lowers the requirement from 4,000 to 500, and loses nothing.
            assertSucceeds(close, new SimulatedRequest.SetMark(X2, Prices.parse("100")), createMark("90"));
            assertSucceeds(new SimulatedRequest.SetMark(X2, Prices.parse("100")));
            runForMs(2_000);

            assertThat(describeEvents(close)).containsExactly("accepted 50");
        }
    }

    @Nested
    class UnrelatedShortPosition extends HedgedAccountTest {
        UnrelatedShortPosition() {
            super("20000", positions -> positions.add(0, X1, 50, 0).add(0, Y, 0, 1));
        }

        @Test
        void releasedMarginThatPaysALossIsNotLentBeforeTheShardHasTheFill() {
            assertSucceeds(createCounterOrder(X1, Side.BUY, 50, "90"), createCounterOrder(X2, Side.BUY, 200, "100"));
            exchange.getCluster().blockGroupLink(getEngineGroup(0), getMemberShardGroup());
            assertResponse(createClose(X1, Side.SELL, 50, "90"), Reason.NONE);
            runForMs(20);

            for (int attempt = 0; attempt < 5; attempt++) {
                exchange.executeRequest(createOrder(0, X2, Side.SELL, Effect.OPEN, 20, "100"));
                runForMs(20);
            }
            healFaults();

            assertThat(exchange.getLedgerFunds(MEMBER).requirement()).isLessThanOrEqualTo(15_000_00);
        }
    }

    @Nested
    class HedgeAndUnrelatedLots extends HedgedAccountTest {
        HedgeAndUnrelatedLots() {
            super("1000000", positions -> positions.add(0, X1, 100, 100).add(0, Y, 100, 0));
        }

        @Test
        void marginThatTheMemberHasWithdrawnFundsNoFurtherStep() {
            // A lot of Y then needs 100.
            assertSucceeds(createCommand(new Command.SetMarginRate("Q", 10)));
            assertWithdrawable("990000");
            assertSucceeds(createClose(X1, Side.SELL, 10, "101"));
            assertSucceeds(createCounterOrder(Y, Side.BUY, 9, "100"), createClose(Y, Side.SELL, 9, "100"));
            assertSucceeds(createWithdrawal("900"));

            assertResponse(createClose(X1, Side.BUY, 19, "99"), Reason.INSUFFICIENT_FUNDS);
        }
    }

    @Nested
    class TwoAccounts extends HedgedAccountTest {
        TwoAccounts() {
            super("0", positions -> positions.add(0, X1, 1, 1).add(1, X1, 100, 100));
        }

        @Test
        void lossOfAFinishedStepCountsAgainstStepsOfOtherAccountsUntilASettlement() {
            assertSucceeds(createCounterOrder(X1, Side.BUY, 1, "100"), createClose(X1, Side.SELL, 1, "100"));
            assertSucceeds(createCounterOrder(X1, Side.SELL, 1, "101.25"), createClose(X1, Side.BUY, 1, "101.25"));
            assertSucceeds(createDeposit("12.50"));
            var step = createOrder(1, X1, Side.SELL, Effect.CLOSE, 9, "100");

            assertResponse(createOrder(1, X1, Side.SELL, Effect.CLOSE, 10, "100"), Reason.INSUFFICIENT_FUNDS);
            assertSucceeds(step, createCancel(step), createCommand(Command.Settle.createAtMarks()));
            assertResponse(createOrder(1, X1, Side.SELL, Effect.CLOSE, 10, "100"), Reason.NONE);
        }
    }

    @Nested
    class NoAvailableFunds extends HedgedAccountTest {
        NoAvailableFunds() {
            super("15000", positions -> positions.add(0, X1, 51, 50).add(0, Y, 1, 0));
        }

        @Test
        void pipelinedReplacesFreezeTheLossOfTheLastQuantity() {
            var close = createClose(X1, Side.SELL, 51, "110");
            // Until it is confirmed, the reduction freezes its loss of 90 beside the reserve of 51 lots.
            assertSucceeds(close, createDeposit("90"));

            Call reduction = exchange.sendRequest(createReplace(close, 1, "90"));
            Call enlargement = exchange.sendRequest(createReplace(close, 51, "90"));
            exchange.waitUntilQuiescent();

            assertThat(reduction.getReason()).isEqualTo(Reason.NONE);
            assertThat(enlargement.getReason()).isEqualTo(Reason.INSUFFICIENT_FUNDS);
        }

        @Test
        void timeoutOfAPermitStartsAtItsRequest() {
            assertWithdrawable("4900");
            exchange.getCluster().blockGroupLink(0, getMemberShardGroup());

            Call step = exchange.sendRequest(createClose(X1, Side.BUY, 5, "100"));
            runForMs(270);
            healFaults();

            assertThat(step.getReason()).isEqualTo(Reason.NONE);
        }

        @Test
        void closeInAnUnrelatedProductDoesNotEnlargeAStep() {
            assertWithdrawable("4900");
            assertSucceeds(createClose(Y, Side.SELL, 1, "110"));

            assertResponse(createClose(X1, Side.BUY, 6, "100"), Reason.INSUFFICIENT_FUNDS);
            assertResponse(createClose(X1, Side.BUY, 5, "100"), Reason.NONE);
        }
    }
}
