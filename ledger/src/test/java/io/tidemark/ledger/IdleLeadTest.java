package io.tidemark.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.Money;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.admin.LedgerFunds;
import io.tidemark.protocol.wire.Effect;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** M is long 50 lots of FRONT, which is the default lead. The market trades only BACK, which falls to 90. */
class IdleLeadTest {
    private final MarkFixture market = MarkFixture.createSlow(0, 0, 0);

    @Test
    void fallCountsTowardAWithdrawalIfTheTradedMonthIsTheLead() {
        market.completeCommand(new Command.SetLead("BACK"));

        assertThatFallCounts();
    }

    @Test
    @ExpectedToFail(
            value = "B658: a fall that only another month shows is not in the range of an idle lead",
            withExceptions = AssertionError.class)
    void fallCountsTowardAWithdrawalIfTheLeadIsIdle() {
        assertThatFallCounts();
    }

    private void assertThatFallCounts() {
        market.executeTrade("M", "L", "FRONT", Effect.OPEN, 50, "100");
        market.openLots("BACK", 5_000, "100");

        market.openLots("BACK", 5_000, "90");

        LedgerFunds funds = market.exchange.getFunds("M");
        assertThat(Money.format(funds.withdrawableEquity() - funds.cash())).isEqualTo("-5000.00");
    }
}
