package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.CarriedPositions;
import io.tidemark.reference.exchange.Exchange;
import org.junit.jupiter.api.Test;

/**
 * Account 0 is long 100 X (lot margin $100) and short 100 Y ($500), with a credit of 80%: a requirement of $12,000. Selling one X
 * raises that by $380, whether it opens or closes. Until a denial, an opening lot freezes its margin and the spread's credit, $580.
 * The member has $10,000 available.
 */
class OpeningReserveTest extends ScriptedTest {
    private static final int Y = 1;
    private static final int SMALL = 2;
    private static final int UNRELATED = 4;
    private static final int DEAR = 5;

    OpeningReserveTest() {
        super(createSpread());
    }

    @Test
    void openingOrderThatUndoesASpreadFreezesItsWholeIncrease() {
        assertResponse(createSell(0, 27, "100"), Reason.INSUFFICIENT_FUNDS);
        var order = createSell(0, 20, "100");
        assertSucceeds(order);
        assertFunds("7600", "12000");

        assertResponse(createReplace(order, 27, "100"), Reason.INSUFFICIENT_FUNDS);
        assertSucceeds(createReplace(order, 26, "100"), createBuy(COUNTERPARTY, 10, "100"));
        assertFunds("6080", "15800");
        assertSucceeds(createCancel(order));
        assertWithdrawable("6200");
    }

    @Test
    void openingOrderThatAddsToAPositionFreezesOnlyItsMargin() {
        assertSucceeds(createBuy(0, 100, "100"));

        assertFunds("10000", "12000");
    }

    @Test
    void spreadThatOpensBehindARestingOrderFreesNothingThatTheOrderCanUndo() {
        var order = createSell(1, 5, "110");
        assertSucceeds(order, createSell(COUNTERPARTY, 5, "100"), createBuy(1, 5, "100"));
        assertSucceeds(createOrder(COUNTERPARTY, Y, Side.BUY, Effect.OPEN, 5, "100"));

        assertSucceeds(createOrder(1, Y, Side.SELL, Effect.OPEN, 5, "100"));

        assertFunds("2950", "12600");
        assertThat(describeEvents(order)).containsExactly("accepted 5");
    }

    @Test
    void openingOrderIsFundedWhileFencedOrdersHaveNotEnded() {
        fenceOrderOnUnreachableEngine();
        var order = createBuy(0, 10, "100");

        assertResponse(order, Reason.NONE);
        assertResponse(createSell(0, 27, "101"), Reason.INSUFFICIENT_FUNDS);
        // The fenced order has frozen 100.
        assertThat(exchange.getFrozenFunds(MEMBER)).isEqualTo(1_100_00);
        healFaults();
        runForMs(1_000);

        assertFunds("1000", "12000");
        assertWithdrawable("9000");
    }

    @Test
    void openingOrderNeedsNoReserveForAnUnconfirmedSpreadOfAFencedOrder() {
        assertSucceeds(createOrder(COUNTERPARTY, SMALL, Side.SELL, Effect.OPEN, 5, "100"));
        assertSucceeds(createOrder(0, SMALL, Side.BUY, Effect.OPEN, 5, "100"));
        assertSucceeds(createOrder(0, DEAR, Side.SELL, Effect.OPEN, 5, "100"));
        fenceOrderOnUnreachableEngine();
        long frozenCents = exchange.getFrozenFunds(MEMBER);

        assertResponse(createOrder(0, SMALL, Side.SELL, Effect.OPEN, 5, "100"), Reason.NONE);

        assertThat(exchange.getFrozenFunds(MEMBER) - frozenCents).isEqualTo(5 * 100_00);
        healFaults();
        runForMs(1_000);
        assertFunds("500", "12500");
    }

    @Test
    void laterMarginRateAddsARestingOrderToTheReserve() {
        assertSucceeds(createCommand(new Command.SetMarginRate("Q", 200)), createSell(0, 20, "100"));
        assertFunds("5200", "4000");

        assertResponse(createCommand(new Command.SetMarginRate("Q", 1_000)), Reason.NONE);

        assertFunds("7600", "12000");
    }

    @Test
    void upperBoundEndsWithItsOrder() {
        fenceOrderOnUnreachableEngine();
        var order = createSell(0, 10, "100");

        assertResponse(order, Reason.NONE);
        assertResponse(createCancel(order), Reason.NONE);

        assertWithdrawable("10000");
    }

    @Test
    void autoCloseThatOpensKeepsTheIncreaseFrozen() {
        var order = createOrder(0, 0, Side.SELL, Effect.AUTO, 10, "100");
        assertSucceeds(createDeposit("100000"), order, createReplace(order, 101, "100"));

        assertFunds("58100", "12000");
    }

    @Test
    void openingLotThatBreaksAWholeCountIsFunded() {
        assertSucceeds(createOrder(2, SMALL, Side.SELL, Effect.OPEN, 1, "100"));

        // The lot's margin is 100, and the credit of 480 ends.
        assertThat(exchange.getFrozenFunds(2)).isEqualTo(580_00);
    }

    private void fenceOrderOnUnreachableEngine() {
        assertSucceeds(createOrder(0, UNRELATED, Side.BUY, Effect.OPEN, 1, "100"));
        exchange.getCluster().blockGroupLink(0, getMemberShardGroup());
        exchange.getCluster().blockGroupLink(getEngineGroup(1), 0);
        runForMs(12_000);
        exchange.getCluster().healFaults();
        exchange.getCluster().blockGroupLink(getEngineGroup(1), 0);
        runForMs(3_000);
    }

    private static Exchange createSpread() {
        ReferenceData referenceData = ReferenceData.builder()
                .addProduct("P", "0.1", "0", 5_000, 5_000)
                .addProduct("Q", "0.1", "0", 5_000, 5_000)
                .addContract("X", "P", 0, "10", "0.01", "100", "50", "150", "0", 1)
                .addContract("Y", "Q", 0, "50", "0.01", "100", "50", "150", "0", 1)
                .addProduct("R", "0.1", "0", 5_000, 5_000)
                .addProduct("S", "0.1", "0", 5_000, 5_000)
                .addContract("SMALL", "R", 0, "10", "0.01", "100", "50", "150", "0", 1)
                .addContract("LARGE", "S", 0, "30", "0.01", "100", "50", "150", "0", 1)
                .addProduct("T", "0.1", "0", 5_000, 5_000)
                .addContract("UNRELATED", "T", 1, "10", "0.01", "100", "50", "150", "0", 1)
                .addProduct("U", "0.1", "0", 5_000, 5_000)
                .addContract("DEAR", "U", 1, "50", "0.01", "100", "50", "150", "0", 1)
                .addSpread("P", 1, "Q", 1, "0.8")
                .addSpread("R", 1, "U", 1, "0.8")
                .addSpread("R", 3, "S", 1, "0.8")
                .addMember("M0", "22000")
                .addMember("M1", "1000000")
                .addMember("M2", "1000")
                .addAccount("A0", "M0", 0, "")
                .addAccount("A1", "M0", 1, "")
                .addAccount("A2", "M2", 1, "")
                .addAccount("A3", "M1", 1, "")
                .build();
        return new Exchange(
                referenceData,
                CarriedPositions.builder(referenceData)
                        .add(0, 0, 100, 0)
                        .add(0, Y, 0, 100)
                        .add(2, SMALL, 3, 0)
                        .add(2, SMALL + 1, 0, 1)
                        .build());
    }
}
