package io.tidemark.marks;

import static io.tidemark.marks.PriceMath.INFINITY;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.Prices;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.ReferenceDataBuilder;
import io.tidemark.reference.ReferenceUpdate;
import io.tidemark.reference.model.Bounds;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** FRONT, the lead, is settled at 100 on engine 0. BACK is settled at 200 on engine 1. */
class MarkTableTest {
    private static final int FRONT = 0;
    private static final int BACK = 1;
    private static final int REPORTS_PER_STEP = 30;

    private ReferenceData data = createProduct()
            .addContract("FRONT", "P", 0, "10", "0.5", "100", "80", "120", "1", 1)
            .addContract("BACK", "P", 1, "10", "0.5", "200", "160", "240", "1", 1)
            .build();
    private MarkTable table = new MarkTable(data, new long[] {5_000, 0}, owner -> true);

    @Test
    void marksFollowTheExampleOfTheManual() {
        runTradeStep(FRONT, 19, "90");
        assertMarks("100", "200");
        runTradeStep(FRONT, 20, "93");
        assertMarks("93", "186");
        runTradeStep(BACK, 20, "180");
        assertMarks("93", "180");
        runTradeStep(FRONT, 20, "90");
        assertMarks("90", "180");
        table.setOperatorMark(BACK, Prices.parse("184"), /* isWholeProduct= */ false);
        assertMarks("90", "184");
        applyUpdate(new ReferenceUpdate.SetLead("BACK"));
        assertMarks("90", "184");
        runTradeStep(BACK, 20, "190");
        assertMarks("93", "190");
        setQuotes(BACK, "176", "177");
        runPolls(REPORTS_PER_STEP);
        assertMarks("86.5", "177");
    }

    @Test
    void quoteMovesTheLeadWithItsFifthReport() {
        setQuotes(FRONT, "93", "94");

        runPolls(4);
        assertMarks("100", "200");
        runPolls(1);
        assertMarks("94", "188");
    }

    @Test
    void tradesThatTheQuotesHaveOverruledDoNotReturn() {
        runTradeStep(FRONT, 20, "110");
        setQuotes(FRONT, "99", "100");
        runPolls(REPORTS_PER_STEP);

        table.updateReport(FRONT, -INFINITY, INFINITY, 5_000);
        runPolls(REPORTS_PER_STEP);

        assertMarks("100", "200");
    }

    @Test
    void earlyPollsApplyTradesAndShortenNoDuration() {
        setQuotes(FRONT, "90", "91");
        addTrade(FRONT, 20, "93");
        addTrade(BACK, 20, "170");

        for (int poll = 0; poll < 2 * REPORTS_PER_STEP; poll++) {
            table.beginPoll(poll % 2, /* isPeriodic= */ false);
            table.applyReports(poll % 2, /* isCurrentDay= */ true);
        }

        assertMarks("93", "186");
        assertRange(BACK, "170", "200");
    }

    @Test
    void crossedBookIsNoEvidence() {
        setQuotes(FRONT, "95", "90");

        runPolls(REPORTS_PER_STEP);

        assertMarks("100", "200");
    }

    @Test
    void spreadChangesWithItsTenthReportAndEntersTheRangeWithItsFirst() {
        addTrade(BACK, 20, "190");

        runPolls(1);
        assertRange(BACK, "190", "200");
        runPolls(8);
        assertMarks("100", "200");
        runPolls(1);
        assertMarks("100", "190");
    }

    @Test
    void lotsOfAMonthAddUpWithinOneSecondOnly() {
        addTrade(BACK, 10, "190");
        runPolls(10);
        runTradeStep(BACK, 10, "190");
        assertMarks("100", "200");

        addTrade(BACK, 10, "190");
        runPolls(9);
        runTradeStep(BACK, 10, "190");
        assertMarks("100", "190");
    }

    @Test
    void reportsOfAMonthDoNotCountWhileThoseOfTheLeadAreLate() {
        for (int poll = 0; poll < REPORTS_PER_STEP; poll++) {
            addTrade(BACK, 20, "186");
            pollEngine(1);
        }
        assertMarks("100", "200");

        runTradeStep(FRONT, 20, "93");

        assertMarks("93", "186");
    }

    @Test
    void lateReportOfAMonthIsComparedWithTheLeadOfItsTime() {
        table.beginPoll(1, /* isPeriodic= */ true);
        addTrade(FRONT, 20, "93");
        IntStream.range(0, REPORTS_PER_STEP).forEach(poll -> pollEngine(0));
        addTrade(BACK, 20, "200");
        table.applyReports(1, /* isCurrentDay= */ true);

        runPolls(REPORTS_PER_STEP);

        assertMarks("93", "186");
    }

    @Test
    void spreadThatTheLeadHasRuledOutSurvivesTheLeadsMove() {
        runTradeStep(BACK, 20, "186");
        runTradeStep(FRONT, 20, "100");

        runTradeStep(FRONT, 20, "93");

        assertMarks("93", "172");
    }

    @Test
    void rangeContainsThePriceThatTheLeadAloneImpliesUntilAConfirmation() {
        runTradeStep(BACK, 20, "220");
        runTradeStep(FRONT, 20, "100");
        runTradeStep(FRONT, 20, "95");
        assertMarks("95", "210");
        assertRange(BACK, "190", "220");

        table.confirmMark(BACK);

        assertRange(BACK, "210", "210");
    }

    @Test
    void tradeAtALimitIsNoSpreadAndWiderLimitsReleaseTheMarkOnlyWithEvidence() {
        table.setLimits(FRONT, Prices.parse("60"), Prices.parse("120"));
        runTradeStep(FRONT, 20, "70");
        runTradeStep(BACK, 20, "160");
        table.setLimits(BACK, Prices.parse("120"), Prices.parse("240"));
        runPolls(REPORTS_PER_STEP);
        assertMarks("70", "160");

        runTradeStep(BACK, 20, "140");
        assertMarks("70", "140");
        runTradeStep(FRONT, 20, "100");
        assertMarks("100", "200");
    }

    @Test
    void operatorsMarkWidensTheBoundsUntilTheNextDay() {
        table.setOperatorMark(BACK, Prices.parse("300"), /* isWholeProduct= */ true);
        assertMarks("120", "300");
        assertThat(table.getPrices(BACK).upperBound).isEqualTo(Prices.parse("300"));

        table.beginDay();

        assertMarks("100", "200");
        assertThat(table.getPrices(BACK).upperBound).isEqualTo(Prices.parse("240"));
    }

    @Test
    void reportOfAnotherDayOrFromBeforeAnOperatorsMarkIsNoEvidence() {
        addTrade(FRONT, 20, "90");
        table.applyReports(0, /* isCurrentDay= */ false);
        table.beginPoll(0, /* isPeriodic= */ true);
        table.requireMarkNumber(FRONT, 1);
        addTrade(FRONT, 20, "90");
        table.applyReports(0, /* isCurrentDay= */ true);
        table.getReport(FRONT).markNumber = 1;

        runPolls(REPORTS_PER_STEP);

        assertMarks("100", "200");
    }

    @Test
    void leadIsIdleWhileOnlyAnotherMonthTrades() {
        for (int poll = 0; poll < 100; poll++) {
            assertThat(table.getPrices(FRONT).isIdleLead).isFalse();
            addTrade(BACK, 1, "200");
            runPolls(1);
        }
        assertThat(table.getPrices(FRONT).isIdleLead).isTrue();

        runTradeStep(FRONT, 1, "100");

        assertThat(table.getPrices(FRONT).isIdleLead).isFalse();
    }

    @Test
    void defaultLeadIsTheFullSizeContractWithTheLargestOpenInterest() {
        createProductWithMini(new long[] {10, 1_000_000, 20});
        assertThat(listLeads()).containsExactly(2);

        table.updateReport(FRONT, -INFINITY, INFINITY, /* settledOpenInterest= */ 21);
        assertThat(listLeads()).containsExactly(FRONT);
    }

    @Test
    void largerContractCanLeadOnlyFromTheDayAfterItsListing() {
        data = data.toBuilder()
                .addContract("JUMBO", "P", 0, "100", "0.5", "100", "80", "120", "1", 10)
                .build();

        table.setReferenceData(data);
        assertThat(listLeads()).containsExactly(FRONT);
        table.beginDay();
        assertThat(listLeads()).containsExactly(2);
    }

    @Test
    void miniNeedsTheWeightOfTheMarkVolume() {
        createProductWithMini(new long[3]);

        runTradeStep(1, 199, "-2");
        assertMarks("2", "2", "4");
        runTradeStep(1, 200, "-2");
        assertMarks("2", "-2", "4");
    }

    @Test
    void negativePricesMoveOneForOneAndStopAtEachContractsLimit() {
        createProductWithMini(new long[3]);

        runTradeStep(FRONT, 20, "1.6");
        assertMarks("1.6", "1.6", "3.5");
        runTradeStep(FRONT, Bounds.MAX_ORDER_QUANTITY, "-8");
        assertMarks("-8", "-8", "-1");
    }

    @Test
    void extremeRatioOfPricesStopsAtTheLimit() {
        String tinyPrice = "0.000000001";
        data = createProduct()
                .addContract("FRONT", "P", 0, "1", tinyPrice, tinyPrice, "0", "2000000000", "1", 1)
                .addContract("BACK", "P", 1, "1", "1", "1000000000", "0", "2000000000", "1", 1)
                .build();
        table = new MarkTable(data, new long[2], owner -> true);

        runTradeStep(FRONT, 20, "1999999999");
        assertMarks("1999999999", "2000000000");
        runTradeStep(FRONT, 20, tinyPrice);
        assertMarks(tinyPrice, "1000000000");
    }

    private static ReferenceDataBuilder createProduct() {
        return ReferenceData.builder()
                .addProduct("P", "0.1", "0", 1_000, 1_000)
                .addMember("M", "0")
                .addAccount("A", "M", 0, "");
    }

    private void createProductWithMini(long[] openInterests) {
        data = createProduct()
                .addContract("FRONT", "P", 0, "10", "0.01", "2", "-8", "12", "1", 10)
                .addContract("MINI", "P", 1, "1", "0.01", "2", "-8", "12", "1", 1)
                .addContract("BACK", "P", 0, "10", "0.25", "4", "-1", "9", "1", 10)
                .build();
        table = new MarkTable(data, openInterests, owner -> true);
    }

    private void applyUpdate(ReferenceUpdate update) {
        data = data.apply(update);
        table.setReferenceData(data);
    }

    private void addTrade(int contract, long quantity, String price) {
        table.getReport(contract).addTrade(Prices.parse(price), quantity);
    }

    private void runTradeStep(int contract, long quantity, String price) {
        addTrade(contract, quantity, price);
        runPolls(REPORTS_PER_STEP);
    }

    private void setQuotes(int contract, String bid, String offer) {
        table.updateReport(
                contract, Prices.parse(bid), Prices.parse(offer), table.getReport(contract).settledOpenInterest);
    }

    private void runPolls(int pollCount) {
        for (int poll = 0; poll < pollCount; poll++) {
            pollEngine(0);
            pollEngine(1);
        }
    }

    private void pollEngine(int engine) {
        table.beginPoll(engine, /* isPeriodic= */ true);
        table.applyReports(engine, /* isCurrentDay= */ true);
    }

    private List<Integer> listLeads() {
        return IntStream.of(table.getOwnedContracts())
                .filter(contract -> table.getPrices(contract).isLead)
                .boxed()
                .toList();
    }

    private void assertMarks(String... expectedMarks) {
        assertThat(IntStream.of(table.getOwnedContracts()).mapToObj(contract -> table.getPrices(contract).mark))
                .map(Prices::format)
                .containsExactly(expectedMarks);
    }

    private void assertRange(int contract, String expectedLow, String expectedHigh) {
        ContractPrices prices = table.getPrices(contract);
        assertThat(List.of(prices.low, prices.high)).map(Prices::format).containsExactly(expectedLow, expectedHigh);
    }
}
