package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.Money;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.TransferType;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.ReferenceDataBuilder;
import io.tidemark.reference.exchange.CarriedPositions;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.reference.model.Bounds;
import io.tidemark.reference.model.Product;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A change of a close reserve has not reached the member's shard, which is shard 1. All marks stay at 100, where a lot's margin is $100.
 * Each parameterized test also runs without the fault that delays the change.
 */
class ReserveInTransitTest {
    private static final int HEDGED_MEMBER = 1;

    // X1 and X2 are months of one product. X2 trades on engine 1, and the others on engine 0.
    private static final int X1 = 0;
    private static final int X2 = 1;
    private static final int Y = 2;
    private static final int Z = 3;

    /** Equal long and short lots in each of these further contracts make an account large, and need no margin. */
    private static final int PADDING_CONTRACT_COUNT = 16;

    private abstract static class SecondShardTest extends ScriptedTest {
        private long lastTransferId = 1_000_000;

        SecondShardTest(String equity, Consumer<CarriedPositions.Builder> positions) {
            super(createExchange(equity, positions));
        }

        void blockLinkToShard() {
            exchange.getCluster().blockGroupLink(0, exchange.getLayout().getShardGroup(1));
        }

        void withdrawFunds(String amount) {
            assertSucceeds(new SimulatedRequest.Transfer(
                    TransferType.WITHDRAW, HEDGED_MEMBER, ++lastTransferId, Money.parse(amount)));
        }

        void fillOrder(SimulatedRequest.NewOrder order, long lots, String price) {
            Side side = order.side() == Side.BUY ? Side.SELL : Side.BUY;
            var counterOrder = createOrder(COUNTERPARTY, order.contract(), side, Effect.OPEN, lots, price);
            assertResponse(counterOrder, Reason.NONE);
            runForMs(20);
            assertThat(describeEvents(counterOrder)).endsWith("filled " + lots);
        }

        /** Buys Z in {@code account}, ten lots at a time, until an order is rejected. */
        void spendFunds(int account) {
            for (int count = 0; count < 200; count++) {
                var buy = createOrder(account, Z, Side.BUY, Effect.OPEN, 10, "100");
                if (exchange.executeRequest(buy) != Reason.NONE) {
                    return;
                }
                exchange.executeRequest(createOrder(COUNTERPARTY, Z, Side.SELL, Effect.OPEN, 10, "100"));
            }
        }

        void assertNoMarginCall() {
            healFaults();
            assertThat(exchange.getLedgerFunds(HEDGED_MEMBER).marginCall())
                    .as("margin call")
                    .isZero();
        }
    }

    /** B670. The new spread lowers the requirement from 20,000 to 4,000, and the close raises it to 10,000. */
    @Nested
    class NewSpread extends SecondShardTest {
        NewSpread() {
            super("20000", positions -> positions.add(0, X1, 100, 0).add(0, Y, 0, 100));
        }

        @ParameterizedTest
        @ValueSource(booleans = {false, true})
        void completeCommandFreesNoCreditThatARestingCloseCanRemove(boolean isLinkBlocked) {
            exchange.enableSnapshotChecks();
            var close = createOrder(0, X1, Side.SELL, Effect.CLOSE, 100, "100");
            assertSucceeds(close);
            if (isLinkBlocked) {
                blockLinkToShard();
            }
            exchange.sendRequest(createCommand(new Command.AddListings(
                    List.of(), List.of(), List.of(new Command.NewSpread("X", 1, "Y", 1, 8_000)))));
            runForMs(1_000);

            spendFunds(1);
            fillOrder(close, 100, "100");

            assertNoMarginCall();
        }
    }

    /** B670. The close loses 10,000, which is its margin until the rate is halved. */
    @Nested
    class LowerMarginRate extends SecondShardTest {
        LowerMarginRate() {
            super("10000", positions -> positions.add(0, X1, 100, 0));
        }

        @ParameterizedTest
        @ValueSource(booleans = {false, true})
        void completeCommandFreesNoMarginThatSecuresALoss(boolean isLinkBlocked) {
            exchange.enableSnapshotChecks();
            var close = createOrder(0, X1, Side.SELL, Effect.CLOSE, 100, "90");
            assertSucceeds(close);
            if (isLinkBlocked) {
                blockLinkToShard();
            }
            exchange.sendRequest(createCommand(new Command.SetMarginRate("X", 500)));
            runForMs(1_000);

            spendFunds(1);
            fillOrder(close, 100, "90");

            assertNoMarginCall();
        }

        /** B676. Shard 1 has fenced the gateway, and only shard 0 knows its next epoch. */
        @Test
        void closeLeavesNoLossToItsMarginUntilTheShardKnowsTheEpoch() {
            exchange.enableSnapshotChecks();
            blockLinkToShard();
            runForMs(20_000);

            assertResponse(createOrder(0, X1, Side.SELL, Effect.CLOSE, 100, "90"), Reason.CREDIT_UNAVAILABLE);
            var close = createOrder(0, X1, Side.SELL, Effect.CLOSE, 100, "100");
            assertResponse(close, Reason.NONE);
            assertResponse(createReplace(close, 100, "90"), Reason.CREDIT_UNAVAILABLE);
            healFaults();
            runForMs(3_000);

            assertResponse(createReplace(close, 100, "90"), Reason.NONE);
        }
    }

    /** B671. The close raises the requirement from 0 to 10,000. */
    @Nested
    class FillAtAStaleMark extends SecondShardTest {
        FillAtAStaleMark() {
            super("10000", positions -> positions.add(0, X1, 1_000, 0).add(0, X2, 0, 1_000));
        }

        @ParameterizedTest
        @ValueSource(booleans = {false, true})
        void confirmationReleasesNoReserveThatTheFillHasUsed(boolean isLinkBlocked) {
            exchange.enableSnapshotChecks();
            var close = createOrder(0, X2, Side.BUY, Effect.CLOSE, 100, "100");
            assertSucceeds(close);
            runForMs(3_000);
            if (isLinkBlocked) {
                exchange.getCluster().blockGroupLink(0, getEngineGroup(1));
                blockLinkToShard();
            }
            runForMs(2_000);

            fillOrder(close, 100, "100");
            spendFunds(0);

            assertNoMarginCall();
        }
    }

    /** B704. The higher rate raises the requirement from 90,000 to 270,000. */
    @Nested
    class HigherRateWithoutALease extends SecondShardTest {
        HigherRateWithoutALease() {
            super(
                    "200000",
                    positions ->
                            positions.add(0, X1, 1_000, 0).add(0, X2, 0, 1_000).add(0, Z, 900, 0));
        }

        @Test
        void sliceFundsNoClose() {
            exchange.getCluster().blockGroupLink(exchange.getLayout().getShardGroup(1), 0);
            exchange.sendRequest(createCommand(new Command.SetMarginRate("Z", 3_000)));
            runForMs(8_100);

            assertResponse(createOrder(0, X1, Side.SELL, Effect.CLOSE, 20, "100"), Reason.CREDIT_UNAVAILABLE);
        }
    }

    /** B675. The close reserves 50,000. A fill of 200 lots removes a credit of 40,000, or 44,000 at the upper limit of X2. */
    @Nested
    class PartialFillAtAStaleMark extends SecondShardTest {
        PartialFillAtAStaleMark() {
            super("90000", positions -> positions.add(0, X1, 1_200, 0).add(0, X2, 0, 1_000));
        }

        @ParameterizedTest
        @ValueSource(booleans = {false, true})
        void confirmationFreesNoReserveThatTheOpenLotsNeed(boolean isLinkBlocked) {
            exchange.enableSnapshotChecks();
            var close = createOrder(0, X2, Side.BUY, Effect.CLOSE, 500, "100");
            assertSucceeds(close);
            if (isLinkBlocked) {
                exchange.getCluster().blockGroupLink(0, getEngineGroup(1));
            }
            runForMs(3_000);

            fillOrder(close, 200, "100");
            spendFunds(1);
            fillOrder(close, 300, "100");

            assertNoMarginCall();
        }
    }

    /** B675. The close reserves 20,000. A fill of 100 lots removes that much credit, or 2,000 at the upper limit of X2. */
    @Nested
    class PartialFillOfABalancedHedge extends SecondShardTest {
        PartialFillOfABalancedHedge() {
            super("26000", positions -> positions.add(0, X1, 1_000, 0).add(0, X2, 0, 1_000));
        }

        @ParameterizedTest
        @ValueSource(booleans = {false, true})
        void confirmationCausesNoShortfall(boolean isLinkBlocked) {
            var close = createOrder(0, X2, Side.BUY, Effect.CLOSE, 200, "100");
            assertSucceeds(close);
            if (isLinkBlocked) {
                exchange.getCluster().blockGroupLink(0, getEngineGroup(1));
            }
            runForMs(3_000);

            fillOrder(close, 100, "100");
            runForMs(1_000);
            healFaults();

            assertThat(describeEvents(close)).containsExactly("accepted 200", "filled 100");
        }
    }

    /**
     * The close is accepted with a linear reserve, so the shard retains nothing. It raises the requirement from 10,000 to 40,000 and
     * reserves 80,000. A stale mark of X2 raises that need to 100,000, of which the relaxed need is 50,000.
     */
    @Nested
    class RelaxedReserve extends SecondShardTest {
        private final SimulatedRequest.NewOrder close = createOrder(0, X1, Side.SELL, Effect.CLOSE, 500, "100");

        RelaxedReserve() {
            super("2000000", positions -> {
                positions.add(0, X1, 1_100, 0).add(0, X2, 0, 1_000);
                for (int index = 1; index <= PADDING_CONTRACT_COUNT; index++) {
                    positions.add(0, Z + index, 1, 1);
                }
            });
        }

        @BeforeEach
        void restClose() {
            exchange.enableSnapshotChecks();
            assertSucceeds(close);
            withdrawFunds("1909000");
            exchange.getCluster().blockGroupLink(getEngineGroup(1), 0);
        }

        /** B672. */
        @ParameterizedTest
        @ValueSource(booleans = {false, true})
        void releasedMarginIsNotSpentAtTwoGateways(boolean isLinkBlocked) {
            runForMs(1_000);
            if (isLinkBlocked) {
                blockLinkToShard();
            }

            // A parked order takes what the gateway releases.
            for (int count = 0; count < 200; count++) {
                exchange.sendRequest(createOrder(0, Z, Side.BUY, Effect.OPEN, 100, "100"));
                runForMs(10);
            }
            runForMs(500);
            assertResponse(createOrder(COUNTERPARTY, Z, Side.SELL, Effect.OPEN, 300, "100"), Reason.NONE);
            fillOrder(close, 500, "100");
            spendFunds(1);

            assertNoMarginCall();
        }

        /** B673. The gateway cancels the close, but cannot know whether it has filled. */
        @ParameterizedTest
        @ValueSource(booleans = {false, true})
        void holdOutlastsAFurtherDeficit(boolean isLinkBlocked) {
            runForMs(3_500);
            long holdCents = exchange.getLedgerFunds(HEDGED_MEMBER).blocked();
            if (isLinkBlocked) {
                exchange.getCluster().blockGroupLink(getEngineGroup(0), 0);
            }
            runForMs(3_500);

            assertThat(exchange.getLedgerFunds(HEDGED_MEMBER).blocked())
                    .isPositive()
                    .isGreaterThanOrEqualTo(holdCents);
            if (!isLinkBlocked) {
                fillOrder(close, 500, "100");
            }
            spendFunds(1);

            assertNoMarginCall();
        }

        /** B673. The close fills before its cancel, and the gateway receives neither report. */
        @Test
        void holdCoversAFillThatTheGatewayLacks() {
            runForMs(3_500);
            exchange.getCluster().blockGroupLink(getEngineGroup(0), 0);
            fillOrder(close, 500, "100");
            runForMs(3_500);

            spendFunds(1);

            assertNoMarginCall();
        }
    }

    private static Exchange createExchange(String equity, Consumer<CarriedPositions.Builder> positions) {
        ReferenceDataBuilder builder = ReferenceData.builder();
        for (String product : List.of("X", "Y", "Z", "PADDING")) {
            // No order or trade has the mark volume, so the marks stay constant.
            builder.addProduct(new Product(
                    product,
                    1_000,
                    0,
                    1_000_000,
                    1_000_000,
                    Bounds.MAX_ORDER_QUANTITY,
                    Product.NO_LEAD,
                    Bounds.MAX_MARK_VOLUME));
        }
        builder.addContract("X1", "X", 0, "10", "1", "100", "90", "110", "0", 1)
                .addContract("X2", "X", 1, "10", "1", "100", "90", "110", "0", 1)
                .addContract("Y", "Y", 0, "10", "1", "100", "90", "110", "0", 1)
                .addContract("Z", "Z", 0, "10", "1", "100", "90", "110", "0", 1);
        for (int index = 0; index < PADDING_CONTRACT_COUNT; index++) {
            builder.addContract("PADDING" + index, "PADDING", 0, "10", "1", "100", "90", "110", "0", 1);
        }
        ReferenceData referenceData = builder.addMember("M0", "100000000")
                .addMember("M1", equity)
                .addAccount("A0", "M1", 0, "")
                .addAccount("A1", "M1", 1, "")
                .addAccount("A2", "M1", 2, "")
                .addAccount("A3", "M0", 2, "")
                .build();
        CarriedPositions.Builder carried = CarriedPositions.builder(referenceData);
        positions.accept(carried);
        return new Exchange(referenceData, carried.build());
    }
}
