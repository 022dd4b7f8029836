package io.tidemark.ledger.marks;

import static io.tidemark.ledger.marks.MarkFixture.createMark;
import static io.tidemark.ledger.marks.MarkFixture.createProductMark;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.ledger.TestCluster;
import io.tidemark.protocol.Money;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.admin.LedgerFunds;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Side;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A delay between the owner and the engine of BACK hides no loss from a withdrawal. M is long 50 lots of BACK, which lose 5,000 at 90. */
class MarkDelayTest {
    private static final Duration LONG_DELAY = Duration.ofSeconds(10);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    private final MarkFixture market = MarkFixture.createSlow(100_000, 0, 0);
    private final TestCluster cluster = market.cluster;
    private final int ownerGroup = cluster.layout.getEngineGroup(0);
    private final int backGroup = cluster.layout.getEngineGroup(1);

    @BeforeEach
    void carryPosition() {
        market.executeTrade("M", "L", "BACK", Effect.OPEN, 50, "100");
        market.completeCommand(Command.Settle.createAtMarks());
    }

    /** B650. In the last step the lead's move replaces all of the provisional spread, so the mark of BACK stays. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void fallOfTheLeadCountsAlthoughTradesOfTheMonthHaveAnticipatedIt(boolean isAnticipated) {
        if (isAnticipated) {
            market.openLots("BACK", 40, "110");
            market.openLots("FRONT", 40, "100");
            market.openLots("BACK", 40, "100");
        }

        market.openLots("FRONT", 40, "90");

        market.assertMarks("90", "90", isAnticipated ? "100" : "90");
        assertThatFallCounts();
    }

    /** B652. */
    @ParameterizedTest
    @CsvSource({"true,false", "true,true", "false,false", "false,true"})
    void markAtAnEngineYieldsToALaterCommand(boolean isDelayed, boolean isWholeProduct) {
        cutChannelIf(isDelayed, backGroup, ownerGroup);
        market.exchange.setMark("BACK", "100");
        cluster.runFor(LONG_DELAY);
        market.completeCommand(isWholeProduct ? createProductMark("FRONT", "90") : createMark("BACK", "90"));

        market.healChannels();

        String otherMark = isWholeProduct ? "90" : "100";
        market.assertMarks(otherMark, otherMark, "90");
        assertThatFallCounts();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void markAtAnEngineReplacesAnEarlierCommand(boolean isDelayed) {
        cutChannelIf(isDelayed, ownerGroup, backGroup);
        market.completeCommand(createMark("BACK", "95"));
        market.exchange.setMark("BACK", "90");

        market.healChannels();

        market.assertMarks("100", "100", "90");
    }

    /** B653. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void markAtAnEngineConfirmsNoLaterFallOfTheLead(boolean isDelayed) {
        cutChannelIf(isDelayed, backGroup, ownerGroup);
        market.exchange.setMark("BACK", "100");
        cluster.runFor(LONG_DELAY);
        market.openLots("FRONT", 40, "90");

        market.healChannels();

        assertThatFallCounts();
    }

    /** B654. */
    @ParameterizedTest
    @CsvSource({"true,true", "true,false", "false,true", "false,false"})
    void evidenceAfterACompletedMarkCounts(boolean isDelayed, boolean isTraded) {
        market.completeCommand(new Command.SetLead("BACK"));
        cutChannelIf(isDelayed, ownerGroup, backGroup);
        market.completeCommand(createMark("BACK", "100"));
        if (isTraded) {
            market.sendTrade("BACK", 100, "90", POLL_INTERVAL);
        } else {
            market.exchange.sendOrder("L", "BACK", Side.SELL, Effect.OPEN, 100, "90");
            cluster.runFor(POLL_INTERVAL);
        }

        market.healChannels();

        market.assertMarks("90", "90", "90");
        assertThatFallCounts();
    }

    /** The engine gets the command only from the owner, or its report of the earlier trades is in transit. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void evidenceBeforeAMarkIsDiscardedWhicheverChannelIsDelayed(boolean isCommandDelayed) {
        market.completeCommand(new Command.SetLead("BACK"));
        cutChannelIf(isCommandDelayed, cluster.layout.getShardGroup(0), backGroup);
        cutChannelIf(!isCommandDelayed, backGroup, ownerGroup);
        market.exchange.sendOrder("C", "BACK", Side.BUY, Effect.OPEN, 100, "99");
        market.sendTrade("BACK", 100, "100", POLL_INTERVAL.multipliedBy(2));

        market.exchange.executeCommand(createProductMark("BACK", "90"));
        cluster.runFor(MarkFixture.SPREAD_DELAY);
        market.assertMarks("90", "90", "90");
        market.healChannels();

        market.assertMarks("90", "90", "90");
    }

    /** B655. */
    @ParameterizedTest
    @CsvSource({"true,true", "true,false", "false,true", "false,false"})
    void fallThatReversesBeforeALatePollCounts(boolean isDelayed, boolean isLead) {
        market.completeCommand(new Command.SetLead(isLead ? "BACK" : "FRONT"));
        cutChannelIf(isDelayed, ownerGroup, backGroup);
        market.sendTrade("BACK", 1_000, "90", Duration.ofMillis(800));
        market.sendTrade("BACK", 40, "100", POLL_INTERVAL);

        market.healChannels();

        market.assertMarks("100", "100", "100");
        assertThatFallCounts();
    }

    private void cutChannelIf(boolean isCut, int sourceGroup, int targetGroup) {
        if (isCut) {
            cluster.cutChannel(sourceGroup, targetGroup);
        }
    }

    private void assertThatFallCounts() {
        LedgerFunds funds = market.exchange.getFunds("M");
        assertThat(Money.format(funds.withdrawableEquity() - funds.cash())).isEqualTo("-5000.00");
    }
}
