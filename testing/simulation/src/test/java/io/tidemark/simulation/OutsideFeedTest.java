package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.protocol.Prices;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.admin.FeedMarks;
import io.tidemark.protocol.admin.MarkSource;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** C0 and C1 are one product on two engines, and C0 is its lead. Unless a test stops it, the feed repeats its prices every 500 ms. */
class OutsideFeedTest extends ScriptedTest {
    private static final int THIRD_MEMBER_ACCOUNT = FIRST_GROUP_ACCOUNT + 1;

    private List<FeedMarks.Mark> prices = List.of();

    @BeforeEach
    void startFeed() {
        setPrices("C0=100");
        repeatPrices();
        assertSucceeds(createCommand(new Command.SetMarkSource("P", MarkSource.FEED)));
    }

    @Test
    void feedMovesTheMarksAndTradesDoNot() {
        tradeInMarket(0, "93");
        assertSucceeds(createOrder(COUNTERPARTY, 1, Side.SELL, Effect.OPEN, 20, "95"));
        runForMs(3_000);
        assertMarks("100", "100");
        setPrices("C0=104.004");
        assertMarks("104", "104");
        setPrices("C0=104", "C1=106");
        assertMarks("104", "106");
        setPrices("C1=101");
        assertMarks("99", "101");
    }

    @Test
    void priceBeyondTheLimitsStopsThereAndMovesNoOtherContractTwice() {
        setPrices("C0=100", "C1=90");
        setPrices("C0=170");
        runForMs(2_000);
        assertMarks("150", "140");
    }

    @Test
    void stoppedFeedIsStaleAfterTwoSecondsAndRecovers() {
        assertSucceeds(createSell(COUNTERPARTY, 1, "100"), createBuy(0, 1, "100"));
        setPrices("C0=100");
        prices = List.of();
        runForMs(1_000);
        assertResponse(createBuy(1, 1, "99"), Reason.NONE);
        runForMs(1_000);
        assertResponse(createOrder(1, 1, Side.BUY, Effect.OPEN, 1, "99"), Reason.ENGINE_UNAVAILABLE);
        assertStaleFeedCount(1);
        Call withdrawal = exchange.sendRequest(createWithdrawal("10"));
        runForMs(5_000);
        assertThat(withdrawal.isAnswered()).isFalse();

        setPrices("C0=100");
        runForMs(1_000);
        assertStaleFeedCount(0);
        assertThat(withdrawal.getReason()).isEqualTo(Reason.NONE);
        assertResponse(createBuy(1, 1, "99"), Reason.NONE);
    }

    @Test
    void delayedBatchCountsFromItsOwnTimeAndReplacesNoLaterOne() {
        setPrices("C0=101");
        prices = List.of();
        exchange.sendFeedMarks(parseMarks("C0=90"), Duration.ofSeconds(1));
        runForMs(3_000);
        assertMarks("101", "101");
        exchange.sendFeedMarks(parseMarks("C0=102"), Duration.ofMillis(1_500));
        runForMs(600);
        assertMarks("102", "102");
        assertResponse(createBuy(1, 1, "99"), Reason.ENGINE_UNAVAILABLE);
    }

    @Test
    void batchFromTheFutureIsIgnored() {
        exchange.sendFeedMarks(parseMarks("C0=90"), Duration.ofMinutes(-1));
        runForMs(100);
        assertMarks("100", "100");
        setPrices("C0=101");
        assertMarks("101", "101");
    }

    @Test
    void feedConfirmsNoGainAndHidesNoTradedLoss() {
        assertSucceeds(createSell(COUNTERPARTY, 4, "100"), createBuy(0, 4, "100"));
        tradeInMarket(0, "90");
        runForMs(1_000);
        assertMarks("100", "100");
        // The same as if the trade had moved the mark to 90 and back.
        assertWithdrawable("200");
    }

    @Test
    void tradesMoveTheMarksAgainAfterAStaleFeedIsTurnedOff() {
        prices = List.of();
        runForMs(3_000);
        assertSucceeds(createCommand(new Command.SetMarkSource("P", MarkSource.TRADES)));
        tradeInMarket(0, "93");
        runForMs(1_000);
        assertMarks("93", "93");
        assertStaleFeedCount(0);
    }

    @Test
    void everyEngineRefusesABadBatch() {
        Map.of(
                        parseMarks("C0=99", "X=1"), "unknown contract 'X'",
                        parseMarks("C0=99", "C0=98"), "marks has contract 'C0' twice",
                        parseMarks("C1=100000"), "times the daily limit",
                        parseMarks(), "the number of marks")
                .forEach((marks, error) -> IntStream.range(0, 2)
                        .forEach(engine -> assertThatThrownBy(
                                        () -> exchange.getEngine(engine).encodeFeedMarks(new FeedMarks(1, marks)))
                                .hasMessageContaining(error)));
    }

    private void repeatPrices() {
        if (!prices.isEmpty()) {
            exchange.sendFeedMarks(prices, Duration.ZERO);
        }
        exchange.getCluster().getScheduler().schedule(TimeUnit.MILLISECONDS.toNanos(500), this::repeatPrices);
    }

    private void setPrices(String... marks) {
        prices = parseMarks(marks);
        exchange.sendFeedMarks(prices, Duration.ZERO);
        runForMs(50);
    }

    private static List<FeedMarks.Mark> parseMarks(String... marks) {
        return Stream.of(marks)
                .map(mark -> mark.split("=", 2))
                .map(parts -> new FeedMarks.Mark(parts[0], Prices.parse(parts[1])))
                .toList();
    }

    private void tradeInMarket(int contract, String price) {
        assertSucceeds(createOrder(COUNTERPARTY, contract, Side.BUY, Effect.OPEN, 20, price));
        assertSucceeds(createOrder(THIRD_MEMBER_ACCOUNT, contract, Side.SELL, Effect.OPEN, 20, price));
    }

    private void assertStaleFeedCount(long expected) {
        assertThat(exchange.getLedger(0).getCounters().getValue("stale_outside_feeds"))
                .isEqualTo(expected);
    }

    private void assertMarks(String lead, String other) {
        assertThat(IntStream.of(0, 1)
                        .mapToObj(
                                contract -> Prices.format(exchange.getLedger(1).getMark(contract))))
                .containsExactly(lead, other);
        assertThat(IntStream.of(0, 1)
                        .mapToObj(contract ->
                                Prices.format(exchange.getGateway(2).getView().getMark(contract))))
                .containsExactly(lead, other);
    }
}
