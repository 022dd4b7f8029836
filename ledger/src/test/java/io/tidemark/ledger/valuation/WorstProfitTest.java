package io.tidemark.ledger.valuation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.ledger.marks.MarkFixture;
import io.tidemark.protocol.Money;
import io.tidemark.protocol.Prices;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.admin.LedgerFunds;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.TransferType;
import io.tidemark.reference.ReferenceData;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The valuation of a withdrawal. FRONT is the lead, and M has 20,000. */
class WorstProfitTest {
    private record Fill(long boughtLots, long price) {}

    private final MarkFixture market = new MarkFixture(100_000, 0, 0);

    @Test
    void saleToAPartnerFreesOnlyTheMarginUntilAConfirmation() {
        market.executeTrade("M", "L", "FRONT", Effect.OPEN, 4, "100");
        market.completeCommand(Command.Settle.createAtMarks());

        market.openLots("FRONT", 100, "90");
        assertThat(getWithdrawable()).isEqualTo("19240.00");
        market.openLots("FRONT", 100, "100");
        assertThat(getWithdrawable()).isEqualTo("19200.00");
        market.executeTrade("L", "M", "FRONT", Effect.CLOSE, 4, "100");
        assertThat(getWithdrawable()).isEqualTo("19600.00");

        market.completeCommand(new Command.ConfirmMarks("P"));

        assertThat(getWithdrawable()).isEqualTo("20000.00");
    }

    @Test
    void confirmationCoversAllEnginesAndMovesNoMark() {
        market.executeTrade("M", "L", "FRONT", Effect.OPEN, 1, "100");
        market.executeTrade("M", "L", "BACK", Effect.OPEN, 1, "100");
        market.openLots("FRONT", 100, "80");
        market.openLots("FRONT", 100, "90");
        assertThat(getWithdrawable()).isEqualTo("19420.00");

        market.completeCommand(new Command.ConfirmMarks(null));

        assertThat(getWithdrawable()).isEqualTo("19620.00");
        market.assertMarks("90", "90", "90");
    }

    @Test
    void falseMarkFreesNoMarginOfAShortPosition() {
        market.executeTrade("L", "M", "FRONT", Effect.OPEN, 100, "100");
        String withdrawable = getWithdrawable();

        market.openLots("FRONT", 40, "80");

        assertThat(getWithdrawable()).isEqualTo(withdrawable);
        market.completeCommand(new Command.ConfirmMarks("P"));
        assertThat(getWithdrawable()).isEqualTo("12000.00");
    }

    @Test
    void falseMarkFreesNoMarginOfAShortPositionWithAConfirmedGain() {
        market.executeTrade("L", "M", "FRONT", Effect.OPEN, 100, "100");
        market.completeCommand(MarkFixture.createProductMark("FRONT", "90"));
        assertThat(getWithdrawable()).isEqualTo("11000.00");

        market.openLots("FRONT", 40, "80");

        assertThat(getWithdrawable()).isEqualTo("11000.00");
    }

    @Test
    void falseMarkOfTheLongLegFreesNoMarginOfAHedge() {
        market.executeTrade("L", "M", "FRONT", Effect.OPEN, 20, "100");
        market.executeTrade("M", "L", "BACK", Effect.OPEN, 10, "100");
        market.completeCommand(Command.Settle.createAtMarks());
        assertThat(getWithdrawable()).isEqualTo("19000.00");

        // The trades of FRONT rule out a move of the whole product.
        for (int step = 0; step < 4; step++) {
            market.sendTrade("FRONT", 40, "100", Duration.ofMillis(200));
            market.sendTrade("BACK", 40, "120", Duration.ofMillis(200));
        }

        market.assertMarks("100", "100", "120");
        assertThat(getWithdrawable()).isEqualTo("19000.00");
    }

    static LongStream listSeeds() {
        return LongStream.range(0, 10);
    }

    /** The shard gets the fills of BACK and the prices in another order than they happened. */
    @ParameterizedTest(name = "seed {0}")
    @MethodSource("listSeeds")
    void profitIsTheLeastOfAnySubsetOfTheFillsAtAnyPriceOfTheRange(long seed) {
        var random = new SplittableRandom(seed);
        long carriedLots = random.nextLong(-5, 6);
        if (carriedLots != 0) {
            tradeBack(new Fill(carriedLots, 100));
        }
        market.completeCommand(Command.Settle.createAtMarks());
        List<Fill> fills = new ArrayList<>();
        List<Long> prices = new ArrayList<>(List.of(100L));
        List<Long> marks = new ArrayList<>(prices);
        market.cluster.cutChannel(
                market.cluster.layout.getEngineGroup(random.nextInt(2)), market.cluster.layout.getShardGroup(0));
        market.exchange.sendTransfer(0, 1, TransferType.DEPOSIT, 1_000_000_00);
        for (int step = 0; step < 4; step++) {
            prices.add(random.nextLong(95, 106));
            market.openLots("FRONT", 40, Prices.format(prices.get(prices.size() - 1) * Prices.ONE));
            marks.add(prices.get(prices.size() - 1));
            var fill = new Fill(random.nextLong(1, 4) * (random.nextBoolean() ? 1 : -1), random.nextLong(94, 107));
            tradeBack(fill);
            fills.add(fill);
            prices.add(fill.price());
        }
        market.healChannels();
        market.cluster.runFor(Duration.ofSeconds(2));

        long worstProfit = 0;
        for (long price : prices) {
            for (int subset = 0; subset < 1 << fills.size(); subset++) {
                long profit = carriedLots * (price - 100);
                for (int index = 0; index < fills.size(); index++) {
                    Fill fill = fills.get(index);
                    profit += (subset >> index & 1) * fill.boughtLots() * (price - fill.price());
                }
                worstProfit = Math.min(worstProfit, profit);
            }
        }
        long marginRise = computeMarginRise(marks);
        LedgerFunds funds = market.exchange.getFunds("M");
        assertThat(funds.withdrawableEquity() - funds.cash()).isEqualTo(worstProfit * 10_00 - marginRise);
    }

    /** In cents. A lot's margin is 1.00 per unit of its price, and the last of {@code marks} is the current one. */
    private long computeMarginRise(List<Long> marks) {
        ReferenceData data = market.exchange.getReferenceData();
        int account = data.requireAccount("M");
        int contract = data.requireContract("BACK");
        long longLots = market.cluster.getLedger(0).getLots(account, contract, /* longSide= */ true);
        long shortLots = market.cluster.getLedger(0).getLots(account, contract, /* longSide= */ false);
        long mark = marks.get(marks.size() - 1);
        long offsetLots = Math.min(longLots, shortLots);
        long hedgedLongLots = shortLots > 0 ? longLots - offsetLots : 0;
        return ((shortLots + offsetLots) * (Collections.max(marks) - mark)
                        + hedgedLongLots * (mark - Collections.min(marks)))
                * 1_00;
    }

    private void tradeBack(Fill fill) {
        Side side = fill.boughtLots() > 0 ? Side.BUY : Side.SELL;
        market.exchange.executeTrade("M", "BACK", side, Math.abs(fill.boughtLots()), Long.toString(fill.price()));
    }

    private String getWithdrawable() {
        market.cluster.restoreSecondReplicas();
        LedgerFunds funds = market.exchange.getFunds("M");
        return Money.format(funds.withdrawableEquity() - funds.requirement());
    }
}
