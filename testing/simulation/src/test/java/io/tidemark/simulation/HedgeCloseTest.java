package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import org.junit.jupiter.api.Test;

/** Closes that raise the requirement, because they remove one leg of a hedge. */
class HedgeCloseTest extends ScriptedTest {
    @Test
    void legOfAHedgeCannotBeClosedAfterAllFundsAreWithdrawn() {
        openHedge(0, 20);
        assertWithdrawable("1000");

        assertResponse(createClosingBuy(0, 20), Reason.INSUFFICIENT_FUNDS);
    }

    @Test
    void closeFreezesTheIncreaseUntilItFills() {
        openHedge(0, 20);
        assertSucceeds(createClosingBuy(0, 8));
        assertFunds("800", "0");
        assertWithdrawable("200");

        assertSucceeds(createSell(COUNTERPARTY, 5, "100"));
        assertFunds("300", "500");
        assertSucceeds(createSell(COUNTERPARTY, 3, "100"));
        assertFunds("0", "800");
    }

    @Test
    void otherLiveClosesCount() {
        openHedge(1, 20);
        var first = createClosingBuy(1, 7);
        var otherLeg = createClosingSell(0, 7, "101");
        assertSucceeds(first, otherLeg);
        assertFunds("700", "0");
        assertResponse(createClosingBuy(1, 7), Reason.INSUFFICIENT_FUNDS);
        assertResponse(createReplace(first, 14, "100"), Reason.INSUFFICIENT_FUNDS);

        assertSucceeds(createCancel(first));
        assertFunds("700", "0");
        assertSucceeds(createReplace(otherLeg, 2, "101"));
        assertFunds("200", "0");
        assertSucceeds(createCancel(otherLeg));
        assertWithdrawable("1000");
    }

    @Test
    void hedgeThatOpensBehindARestingCloseFreesNoFunds() {
        assertSucceeds(createSell(COUNTERPARTY, 5, "100"), createBuy(0, 5, "100"), createClosingSell(0, 5, "110"));
        assertFunds("0", "500");

        assertSucceeds(createBuy(COUNTERPARTY, 5, "100"), createSell(0, 5, "100"));

        // The close was entered without a hedge, so its fill releases its margin at once.
        assertFunds("1000", "0");
        assertResponse(createWithdrawal("0.01"), Reason.INSUFFICIENT_FUNDS);
    }

    @Test
    void restingCloseKeepsTheMarginThatAFillFreesWhileTheShardIsUnreachable() {
        openHedge(0, 10);
        assertSucceeds(createSell(COUNTERPARTY, 5, "100"), createBuy(0, 5, "100"));
        var close = createClosingSell(0, 10, "110");
        var hedge = createSell(0, 5, "100");
        assertSucceeds(close, hedge);
        assertFunds("500", "500");
        exchange.getCluster().blockGroupLink(getMemberShardGroup(), 0);

        assertResponse(createBuy(COUNTERPARTY, 5, "100"), Reason.NONE);
        runForMs(1_000);
        healFaults();

        assertThat(describeEvents(close)).containsExactly("accepted 10");
        assertFunds("1000", "0");
        assertResponse(createWithdrawal("0.01"), Reason.INSUFFICIENT_FUNDS);
    }

    @Test
    void restingCloseIsCancelledIfItsIncreaseCannotBeFunded() {
        openHedge(0, 10);
        var close = createClosingSell(0, 9, "130");
        assertSucceeds(close);
        exchange.getCluster().blockGroupLink(getMemberShardGroup(), 0);

        assertResponse(createMark("120"), Reason.NONE);
        runForMs(2_000);
        healFaults();

        assertThat(describeEvents(close)).containsExactly("accepted 9", "cancelled 9 credit_unavailable");
        assertWithdrawable("1000");
    }

    @Test
    void closeThatLowersTheRequirementNeedsNothing() {
        openHedge(0, 20);
        assertSucceeds(createSell(COUNTERPARTY, 10, "100"), createBuy(0, 10, "100"));

        assertSucceeds(createBuy(COUNTERPARTY, 10, "100"), createClosingSell(0, 10, "100"));

        assertWithdrawable("1000");
    }

    @Test
    void memberWithoutFundsLeavesASpreadInSmallSteps() {
        openHedge(1, 15);
        assertWithdrawable("1000");

        for (int remainingLots = 15; remainingLots > 0; ) {
            int stepLots = (remainingLots + 9) / 10;
            if (stepLots < remainingLots) {
                assertResponse(createClosingBuy(1, stepLots + 1), Reason.INSUFFICIENT_FUNDS);
            }
            assertSucceeds(
                    createOrder(COUNTERPARTY, 1, Side.SELL, Effect.CLOSE, stepLots, "100"),
                    createClosingBuy(1, stepLots));
            remainingLots -= stepLots;
            if (remainingLots > 0) {
                assertResponse(createClosingBuy(1, 1), Reason.MARGIN_CALL);
            }
            assertSucceeds(
                    createOrder(COUNTERPARTY, 0, Side.BUY, Effect.CLOSE, stepLots, "100"),
                    createClosingSell(0, stepLots, "100"));
        }

        assertThat(exchange.getLedger(0).getLots(0, 0, true)).isZero();
        assertThat(exchange.getLedger(0).getLots(0, 1, false)).isZero();
        assertFunds("0", "0");
    }

    @Test
    void cancelledStepCanBeEnteredAgain() {
        openHedge(0, 20);
        assertWithdrawable("1000");
        var step = createClosingBuy(0, 2);
        assertSucceeds(step);
        assertResponse(createClosingBuy(0, 1), Reason.INSUFFICIENT_FUNDS);

        assertSucceeds(createCancel(step), createClosingBuy(0, 2));
    }

    @Test
    void stepsCannotPassTheMarginOfTheOtherLegToACounterparty() {
        openHedge(0, 20);
        assertWithdrawable("1000");
        assertSucceeds(createSell(COUNTERPARTY, 2, "100"), createClosingBuy(0, 2));
        assertSucceeds(createBuy(COUNTERPARTY, 2, "90"), createClosingSell(0, 2, "90"), createMark("100"));

        assertResponse(createClosingBuy(0, 1), Reason.MARGIN_CALL);
    }

    @Test
    void deskExemptsAMemberUntilItRevokesThatOrSettles() {
        openHedge(0, 20);
        assertWithdrawable("1000");
        var close = createClosingBuy(0, 20);

        assertSucceeds(createCommand(new Command.SetCloseExemption("M0", true)), close, createCancel(close));
        assertResponse(createBuy(0, 1, "100"), Reason.INSUFFICIENT_FUNDS);
        assertSucceeds(createCommand(new Command.SetCloseExemption("M0", false)));
        assertResponse(createClosingBuy(0, 20), Reason.INSUFFICIENT_FUNDS);

        assertSucceeds(
                createCommand(new Command.SetCloseExemption("M0", true)),
                createCommand(Command.Settle.createAtMarks()));
        assertResponse(createClosingBuy(0, 20), Reason.INSUFFICIENT_FUNDS);
    }

    @Test
    void shortfallCancelsOpeningOrdersBeforeFundedCloses() {
        openHedge(0, 10);
        assertSucceeds(createSell(COUNTERPARTY, 3, "100"), createBuy(1, 3, "100"));
        var opening = createBuy(0, 1, "60");
        var close = createOrder(0, 0, Side.BUY, Effect.CLOSE, 6, "60");
        assertSucceeds(opening, close, createMark("97"));
        runForMs(250);
        assertThat(describeEvents(opening)).containsExactly("accepted 1", "cancelled 1 shortfall");
        assertThat(describeEvents(close)).containsExactly("accepted 6");

        assertSucceeds(createMark("80"));
        runForMs(250);
        assertThat(describeEvents(close)).containsExactly("accepted 6", "cancelled 6 shortfall");
    }

    @Test
    void reserveOfAFencedGatewayIsReclaimedOnce() {
        openHedge(0, 20);
        var close = createClosingBuy(0, 8);
        assertSucceeds(close);

        exchange.getCluster().blockGroupLink(0, getMemberShardGroup());
        runForMs(12_000);
        healFaults();

        assertThat(describeEvents(close)).containsExactly("accepted 8", "cancelled 8 gateway_fenced");
        assertFunds("0", "0");
        assertWithdrawable("1000");
    }

    /** Gives account 0 {@code lots} long lots of contract 0, and as many short lots of {@code shortContract}. */
    private void openHedge(int shortContract, int lots) {
        for (int openedLots = 0; openedLots < lots; openedLots += 5) {
            assertSucceeds(
                    createSell(COUNTERPARTY, 5, "100"),
                    createBuy(0, 5, "100"),
                    createOrder(COUNTERPARTY, shortContract, Side.BUY, Effect.OPEN, 5, "100"),
                    createOrder(0, shortContract, Side.SELL, Effect.OPEN, 5, "100"));
        }
    }

    private SimulatedRequest.NewOrder createClosingBuy(int contract, long quantity) {
        return createOrder(0, contract, Side.BUY, Effect.CLOSE, quantity, "100");
    }
}
