package io.tidemark.ledger.marks;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.ledger.TestExchange;
import io.tidemark.protocol.Prices;
import io.tidemark.protocol.admin.Change;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.admin.ExchangeInfo.LeadInfo;
import io.tidemark.protocol.admin.MarkSource;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** The commands for leads, mark volumes and confirmations. NEXT has the largest open interest. */
class LeadCommandTest {
    private final MarkFixture market = new MarkFixture(10, 1_000, 10);

    @Test
    void designatedLeadMovesItsProductUntilItExpires() {
        market.cluster.runFor(TestExchange.QUIESCENCE_DELAY);
        assertThat(listLeads()).containsExactly(new LeadInfo("P", "NEXT", false, false, 20, MarkSource.TRADES, false));

        market.completeCommand(new Command.SetLead("BACK"));
        market.openLots("BACK", 20, "93");

        assertThat(listLeads()).containsExactly(new LeadInfo("P", "BACK", true, false, 20, MarkSource.TRADES, false));
        market.assertMarks("93", "93", "93");

        market.completeCommand(new Command.Settle(
                null, List.of(), null, true, List.of(new Command.Expiry("BACK", Prices.parse("93")))));
        assertThat(listLeads()).containsExactly(new LeadInfo("P", "NEXT", false, false, 20, MarkSource.TRADES, false));
        assertThat(market.exchange.executeCommand(new Command.SetLead("BACK")).detail())
                .isEqualTo("contract 'BACK' has expired");
    }

    @Test
    void markVolumeDecidesTheLotsThatMoveTheMarks() {
        market.completeCommand(new Command.SetMarkVolume("P", 100));

        market.openLots("NEXT", 99, "93");
        market.assertMarks("100", "100", "100");

        market.openLots("NEXT", 1, "93");
        market.assertMarks("93", "93", "93");
    }

    @Test
    void leadIsIdleWhileOnlyOtherContractsTrade() {
        for (int round = 0; round < 100; round++) {
            market.openLots("BACK", 1, "100");
        }
        assertThat(listLeads()).extracting(LeadInfo::idle).containsExactly(true);
        assertThat(market.cluster.getLedger(0).getCounters().getValue("idle_leads"))
                .isEqualTo(1);

        market.completeCommand(new Command.SetLead("BACK"));

        assertThat(market.cluster.getLedger(0).getCounters().getValue("idle_leads"))
                .isZero();
    }

    @Test
    void listedProductHasItsLeadAndMarkVolume() {
        market.completeCommand(createListing("Q2"));

        assertThat(listLeads()).contains(new LeadInfo("Q", "Q2", true, false, 50, MarkSource.TRADES, false));
    }

    @Test
    void confirmationIsInProgressUntilEveryEngineHasIt() {
        market.cluster.isolateGroup(market.cluster.layout.getEngineGroup(1));

        Change change = market.exchange.executeCommand(new Command.ConfirmMarks(null));
        assertThat(change.detail()).isEqualTo("waiting for engine-1");

        market.healChannels();
        assertThat(market.exchange.getChange(change.key()).status()).isEqualTo(Change.Status.COMPLETED);
    }

    static Stream<Arguments> listInvalidCommands() {
        return Stream.of(
                Arguments.of(new Command.SetLead("P"), "unknown contract 'P'"),
                Arguments.of(new Command.ConfirmMarks("BACK"), "unknown product 'BACK'"),
                Arguments.of(new Command.SetMarkVolume("P", 0), "mark_volume 0 must be between 1 and 2000"),
                Arguments.of(createListing("BACK"), "lead 'BACK' is not a contract of product 'Q'"));
    }

    @ParameterizedTest
    @MethodSource("listInvalidCommands")
    void invalidCommandIsRejectedWithItsCause(Command command, String expectedDetail) {
        Change change = market.exchange.executeCommand(command);

        assertThat(change.status()).isEqualTo(Change.Status.REJECTED);
        assertThat(change.detail()).isEqualTo(expectedDetail);
    }

    private static Command createListing(String lead) {
        long price = 100 * Prices.ONE;
        return new Command.AddListings(
                List.of(new Command.NewProduct("Q", 1_000, 0, 100, 100, null, lead, 50L)),
                Stream.of("Q1", "Q2")
                        .map(name -> new Command.NewContract(
                                name, "Q", 1, Prices.ONE, Prices.ONE, price, price / 2, price * 2, 1_00, 1))
                        .toList(),
                List.of());
    }

    private List<LeadInfo> listLeads() {
        market.cluster.restoreSecondReplicas();
        return market.cluster.getLedger(0).listLeads();
    }
}
