package io.tidemark.ledger.marks;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.Money;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.admin.LedgerFunds;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Side;
import org.junit.jupiter.api.Test;

/** M is long 50 lots of FRONT, which is the default lead. The market trades only BACK, which falls to 90. */
class IdleLeadTest {
    private final MarkFixture market = MarkFixture.createSlow(0, 0, 0);

    @Test
    void fallCountsTowardAWithdrawalIfTheTradedMonthIsTheLead() {
        market.completeCommand(new Command.SetLead("BACK"));

        assertThatFallCounts();
    }

    @Test
    void fallCountsTowardAWithdrawalIfTheLeadIsIdle() {
        assertThatFallCounts();
    }

    @Test
    void fallMovesNoOtherMarkAndCountsUntilAConfirmation() {
        assertThatFallCounts();
        market.assertMarks("100", "100", "90");

        market.completeCommand(new Command.ConfirmMarks("P"));
        market.openLots("BACK", 5_000, "90");

        assertWithheld("0.00");
    }

    @Test
    void fallInStepsCountsForAThirdMonth() {
        market.executeTrade("M", "L", "NEXT", Effect.OPEN, 50, "100");

        market.openLots("BACK", 5_000, "95");
        market.openLots("BACK", 5_000, "90");

        assertWithheld("5000.00");
    }

    @Test
    void fallCountsOnlyDownToTheBidOfTheLead() {
        market.executeTrade("M", "L", "FRONT", Effect.OPEN, 50, "100");
        market.exchange.sendOrder("C", "FRONT", Side.BUY, Effect.OPEN, 20, "99");
        market.openLots("BACK", 5_000, "100");

        market.openLots("BACK", 5_000, "90");

        assertWithheld("500.00");
    }

    private void assertThatFallCounts() {
        market.executeTrade("M", "L", "FRONT", Effect.OPEN, 50, "100");
        market.openLots("BACK", 5_000, "100");

        market.openLots("BACK", 5_000, "90");

        assertWithheld("5000.00");
    }

    private void assertWithheld(String expected) {
        LedgerFunds funds = market.exchange.getFunds("M");
        assertThat(Money.format(funds.cash() - funds.withdrawableEquity())).isEqualTo(expected);
    }
}
