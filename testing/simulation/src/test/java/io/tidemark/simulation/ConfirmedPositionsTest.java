package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.Money;
import io.tidemark.protocol.Prices;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.CarriedPositions;
import io.tidemark.reference.exchange.Exchange;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A gateway and its shard know different positions or marks of a hedge. X1 and Y trade on engine 0, and X2 and X3 on engine 1. */
class ConfirmedPositionsTest {
    private static final int X1 = 2;
    private static final int X2 = 0;
    private static final int X3 = 1;
    private static final int Y = 3;

    private abstract static class ThreeMonthsTest extends ScriptedTest {
        ThreeMonthsTest(String equity, Consumer<CarriedPositions.Builder> positions) {
            super(createExchange(equity, positions));
        }

        SimulatedRequest.NewOrder createClose(int contract, Side side, long quantity, String price) {
            return createOrder(0, contract, side, Effect.CLOSE, quantity, price);
        }

        SimulatedRequest.NewOrder createCounterOrder(int contract, Side side, long quantity, String price) {
            return createOrder(COUNTERPARTY, contract, side, Effect.OPEN, quantity, price);
        }

        SimulatedRequest createExpiryOfX1() {
            List<Command.ContractPrices> prices = Stream.of("X2", "X3", "Y")
                    .map(name -> new Command.ContractPrices(
                            name, Prices.parse("100"), Prices.parse("90"), Prices.parse("110")))
                    .toList();
            return createCommand(new Command.Settle(
                    null, prices, null, null, List.of(new Command.Expiry("X1", Prices.parse("100")))));
        }

        void assertNoMarginCall() {
            assertThat(exchange.getLedgerFunds(MEMBER).marginCall())
                    .as("margin call")
                    .isZero();
        }
    }

    /** B500. The requirement is 50,000, and 0 once X1 has expired. */
    @Nested
    class ExpiringLeg extends ThreeMonthsTest {
        ExpiringLeg() {
            super(
                    "50001",
                    positions -> positions.add(0, X1, 500, 0).add(0, X2, 500, 0).add(0, X3, 0, 500));
        }

        @Test
        void closeDoesNotRelyOnAnExpiredLegWhoseMarginIsWithdrawn() {
            exchange.enableSnapshotChecks();
            assertSucceeds(createClose(X1, Side.SELL, 1, "110"));
            cutGatewayFromEngine(0);
            assertResponse(createExpiryOfX1(), Reason.NONE);
            runForMs(3_000);
            assertResponse(createWithdrawal("50000"), Reason.NONE);
            assertResponse(createCounterOrder(X2, Side.BUY, 500, "100"), Reason.NONE);

            assertResponse(createClose(X2, Side.SELL, 500, "100"), Reason.INSUFFICIENT_FUNDS);
            healFaults();
            assertNoMarginCall();
        }

        @Test
        void expiryFreesNothingThatAFillWhichTheGatewayLacksHasUsed() {
            assertSucceeds(createClose(X2, Side.SELL, 500, "100"));
            cutGatewayFromEngine(1);
            assertResponse(createCounterOrder(X2, Side.BUY, 500, "100"), Reason.NONE);
            assertResponse(createExpiryOfX1(), Reason.NONE);
            runForMs(500);

            // Only the short lots are left, and need 50,000.
            assertThat(exchange.executeRequest(createOrder(1, X3, Side.SELL, Effect.OPEN, 1, "100")))
                    .isIn(Reason.INSUFFICIENT_FUNDS, Reason.CREDIT_UNAVAILABLE);
            healFaults();
            assertWithdrawable("1");
        }

        @Test
        void expiryAtALostGatewayFreesTheMargin() {
            exchange.enableSnapshotChecks();
            exchange.getCluster().getGroupNodes(0).forEach(node -> node.crashProcess());
            runForMs(12_000);

            assertResponse(createExpiryOfX1(), Reason.NONE);

            assertWithdrawable("50001");
        }

        private void cutGatewayFromEngine(int engine) {
            exchange.getCluster().blockGroupLink(0, getEngineGroup(engine));
            exchange.getCluster().blockGroupLink(getEngineGroup(engine), 0);
        }
    }

    /** B501. The close of X2 lowers the requirement by 10,000 while Y is at 100, and raises it by 3,500 at 130. */
    @Nested
    class LegWithAStaleMark extends ThreeMonthsTest {
        LegWithAStaleMark() {
            super("126501", positions -> positions.add(0, Y, 1_000, 0).add(0, X2, 0, 1_000));
        }

        @Test
        void closeOfTheOtherLegIsNotFundedByTheOldMark() {
            exchange.getCluster().blockGroupLink(0, getEngineGroup(0));
            exchange.getCluster().blockGroupLink(getEngineGroup(0), 0);
            runForMs(2_000);
            exchange.sendRequest(new SimulatedRequest.SetMark(Y, Prices.parse("130")));
            runForMs(3_000);
            assertThat(exchange.getLedger(0).getMark(Y)).isEqualTo(Prices.parse("130"));

            assertResponse(createClose(X2, Side.BUY, 1_000, "100"), Reason.INSUFFICIENT_FUNDS);
        }

        /** B900. The offset varies the time since the latest probe. */
        @ParameterizedTest
        @ValueSource(ints = {0, 100, 200, 300, 400})
        void restingCloseEndsWithinTwoSecondsOfAMarkThatTheGatewayLacks(int offsetMs) {
            sendRestingClose(offsetMs);
            exchange.getCluster().blockGroupLink(getEngineGroup(0), 0);

            assertCloseDoesNotFillAfterMark();
        }

        /** B900. The claim for the larger reserve times out. */
        @ParameterizedTest
        @ValueSource(ints = {0, 100, 200, 300, 400})
        void restingCloseEndsWithinTwoSecondsWithoutAResponseOfTheShard(int offsetMs) {
            sendRestingClose(offsetMs);
            exchange.getCluster().blockGroupLink(getEngineGroup(0), 0);
            exchange.getCluster().blockGroupLink(getMemberShardGroup(), 0);

            assertCloseDoesNotFillAfterMark();
        }

        /** B901. */
        @ParameterizedTest
        @ValueSource(ints = {0, 700, 1_400, 2_100})
        void restingCloseEndsWithinTwoSecondsOnAnUnreachableEngine(int markDelayMs) {
            sendRestingClose(/* offsetMs= */ 0);
            exchange.getCluster().blockGroupLink(0, getEngineGroup(1));
            exchange.getCluster().blockGroupLink(getEngineGroup(1), 0);
            runForMs(markDelayMs);

            assertCloseDoesNotFillAfterMark();
        }

        @ParameterizedTest
        @ValueSource(ints = {0, 100, 200, 300, 400})
        void failoverOfTheOtherLegsEngineCancelsNoClose(int offsetMs) {
            var close = sendRestingClose(offsetMs);

            exchange.getCluster().findLeader(getEngineGroup(0)).orElseThrow().crashProcess();
            runForMs(3_000);

            assertThat(describeEvents(close)).containsExactly("accepted 1000");
        }

        private SimulatedRequest.NewOrder sendRestingClose(int offsetMs) {
            exchange.enableSnapshotChecks();
            var close = createClose(X2, Side.BUY, 1_000, "100");
            assertSucceeds(close);
            runForMs(2_000 + offsetMs);
            return close;
        }

        private void assertCloseDoesNotFillAfterMark() {
            exchange.sendRequest(new SimulatedRequest.SetMark(Y, Prices.parse("130")));
            runForMs(2_000);

            var sell = createCounterOrder(X2, Side.SELL, 1_000, "100");
            assertResponse(sell, Reason.NONE);
            runForMs(20);
            assertThat(describeEvents(sell)).containsExactly("accepted 1000");
        }
    }

    /** B510. The requirement is 5,000 before and after the close, and 0 between its two fills. */
    @Nested
    class CloseWithTwoFills extends ThreeMonthsTest {
        CloseWithTwoFills() {
            super("25000", positions -> positions.add(0, X2, 100, 0).add(0, X3, 0, 50));
        }

        @Test
        void gatewayThatLacksTheSecondFillCausesNoShortfall() {
            exchange.enableSnapshotChecks();
            List<SimulatedRequest.NewOrder> orders = Stream.generate(
                            () -> createOrder(1, X1, Side.BUY, Effect.OPEN, 10, "95"))
                    .limit(20)
                    .toList();
            assertSucceeds(orders.toArray(SimulatedRequest[]::new));
            assertSucceeds(createClose(X2, Side.SELL, 100, "100"));
            assertResponse(createOrder(0, X1, Side.BUY, Effect.OPEN, 1, "95"), Reason.INSUFFICIENT_FUNDS);
            exchange.getCluster().blockGroupLink(0, getMemberShardGroup());
            assertResponse(createCounterOrder(X2, Side.BUY, 50, "100"), Reason.NONE);
            runForMs(20);
            exchange.getCluster().blockGroupLink(getEngineGroup(1), 0);
            assertResponse(createCounterOrder(X2, Side.BUY, 50, "100"), Reason.NONE);
            runForMs(20);

            // The shard now gets what the gateway has sent after the first fill, and the gateway only the second fill.
            exchange.getCluster().healFaults();
            exchange.getCluster().blockGroupLink(getMemberShardGroup(), 0);
            runForMs(3_000);
            healFaults();

            assertThat(orders.stream().map(this::describeEvents)).containsOnly(List.of("accepted 10"));
            assertThat(exchange.getLedgerFunds(MEMBER).requirement()).isEqualTo(Money.parse("5000"));
        }
    }

    private static Exchange createExchange(String equity, Consumer<CarriedPositions.Builder> positions) {
        ReferenceData referenceData = ReferenceData.builder()
                .addProduct("P", "0.1", "0", 1_000_000, 1_000_000)
                .addProduct("Q", "0.1", "0", 1_000_000, 1_000_000)
                .addContract("X2", "P", 1, "10", "1", "100", "90", "110", "0", 1)
                .addContract("X3", "P", 1, "10", "1", "100", "90", "110", "0", 1)
                .addContract("X1", "P", 0, "10", "1", "100", "90", "110", "0", 1)
                .addContract("Y", "Q", 0, "10", "1", "100", "70", "130", "0", 1)
                .addSpread("P", 1, "Q", 1, "0.45")
                .addMember("M0", equity)
                .addMember("M1", "100000000")
                .addAccount("A0", "M0", 0, "")
                .addAccount("A1", "M0", 1, "")
                .addAccount("A2", "M0", 2, "")
                .addAccount("A3", "M1", 2, "")
                .build();
        CarriedPositions.Builder builder = CarriedPositions.builder(referenceData);
        positions.accept(builder);
        return new Exchange(referenceData, builder.build());
    }
}
