package io.tidemark.margin;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.MessageWriter;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.Prices;
import io.tidemark.protocol.wire.MarkTradeEncoder;
import io.tidemark.protocol.wire.ReferenceChangeDecoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class MarkCalculatorTest {
    private static final int FRONT = 0;
    private static final int MINI = 1;
    private static final int BACK = 2;
    private static final ReferenceData DATA = ReferenceData.builder()
            .addProduct("P", "0.1", "0", 1_000, 1_000)
            .addContract("FRONT", "P", 0, "10", "0.01", "2", "-8", "12", "1", 10)
            .addContract("MINI", "P", 1, "1", "0.01", "2", "-8", "12", "1", 1)
            .addContract("BACK", "P", 0, "10", "0.25", "4", "-1", "9", "1", 10)
            .addMember("M", "0")
            .addAccount("A", "M", 0, "")
            .build();

    private final MarkCalculator calculator = new MarkCalculator(new Exchange(DATA));

    @Test
    void miniCountsByItsWeightAndEachMarkIsRoundedTowardItsAnchor() {
        calculator.recordTrade(MINI, 0, 1, Prices.parse("-2"), 20, 20);

        assertThat(listMarks(calculator)).containsExactly("1.6", "1.6", "3.75");
    }

    @Test
    void impliedPriceStopsAtTheContractsOwnDailyLimit() {
        calculator.recordTrade(
                FRONT, 0, 1, Prices.parse("-8"), (int) Bounds.MAX_ORDER_QUANTITY, Bounds.MAX_ORDER_QUANTITY);

        assertThat(listMarks(calculator)).containsExactly("-8", "-8", "-1");
    }

    @Test
    void basisIsAMultipleOfTheTick() {
        calculator.recordTrade(FRONT, 0, 1, Prices.parse("2"), 100, 100);
        calculator.recordTrade(BACK, 0, 2, Prices.parse("5"), 20, 20);
        calculator.recordTrade(FRONT, 0, 3, Prices.parse("2.1"), 20, 120);

        calculator.recordTrade(BACK, 0, 4, Prices.parse("5"), 1, 200);

        assertThat(calculator.getBasis(BACK)).isEqualTo(Prices.ONE);
        assertThat(listMarks(calculator)).endsWith("5");
    }

    @Test
    void tradeOfAClosedDayPrecedesTheSettlementWhateverItsStamp() {
        calculator.getEvents().setAnchor(BACK, new Anchor(1, 5, 5, Prices.parse("4"), 0));
        calculator.recordTrade(MINI, 0, 1_000, Prices.parse("3"), 200, 200);

        assertThat(listMarks(calculator)).containsExactly("3", "3", "4");
        assertThat(calculator.getEvents().getNextStamp(FRONT, 7)).isEqualTo(1_001);
    }

    @Test
    void anchorThatOvertakesEarlierTradesDropsNone() {
        var overtaken = new MarkCalculator(new Exchange(DATA));
        var anchor = new Anchor(0, 3, 3, Prices.parse("3"), 0);
        overtaken.getEvents().setAnchor(FRONT, anchor);
        for (MarkCalculator target : List.of(calculator, overtaken)) {
            target.recordTrade(FRONT, 0, 1, Prices.parse("3"), 100, 400);
            target.recordTrade(FRONT, 0, 2, Prices.parse("3"), 99, 400);
            target.getEvents().setAnchor(FRONT, anchor);
            target.recordTrade(FRONT, 0, 4, Prices.parse("3"), 1, 400);
        }

        assertThat(listMarks(overtaken)).isEqualTo(listMarks(calculator)).containsExactly("3", "3", "5");
    }

    @Test
    void marksDependNeitherOnTheInterleavingOfFeedsNorOnRepetitions() {
        var random = new Random(1);
        for (int round = 0; round < 200; round++) {
            var inOrder = new MarkCalculator(new Exchange(DATA));
            List<List<Consumer<MarkCalculator>>> feeds = List.of(new ArrayList<>(), new ArrayList<>());
            for (int index = 0; index < 60; index++) {
                int contract = index % 2;
                int anchored = random.nextInt(30);
                long stamp = 1L + index / 2;
                long price = random.nextInt(-1, 10) * Prices.ONE;
                var anchor = new Anchor(0, stamp, random.nextLong(1, stamp + 1), price, stamp);
                byte[] trade = Messages.encode(
                        new MarkTradeEncoder(),
                        message -> message.price(price)
                                .stamp(stamp)
                                .closedDay(0)
                                .contract(contract)
                                .quantity(random.nextInt(1, 50))
                                .openInterest(random.nextInt(contract == MINI ? 1_000 : 100))
                                .impliedPrice(random.nextInt(-1, 10) * Prices.ONE)
                                .basis(random.nextInt(-1, 2) * Prices.ONE)
                                .basisAnchorStamp(0)
                                .limitVersion(random.nextInt(-1, 1)));
                Consumer<MarkCalculator> event = anchored <= BACK
                        ? target -> target.getEvents().setAnchor(anchored, anchor)
                        : target -> target.addTrade(new UnsafeBuffer(trade), 0);
                event.accept(inOrder);
                feeds.get(contract).add(event);
            }
            var interleaved = new MarkCalculator(new Exchange(DATA));
            for (int delivery = 0; delivery < 6; delivery++) {
                feeds.get(delivery % 2).stream()
                        .limit(delivery < 4 ? random.nextInt(30) : 30)
                        .forEach(event -> event.accept(interleaved));
            }

            assertThat(listMarks(interleaved)).isEqualTo(listMarks(inOrder));
        }
    }

    @Test
    void tradesOfThePreviousReleaseGiveTheSameMarksInAnyOrderOnceTheirEnginesHaveResentThem() {
        List<MarkCalculator> groups = Stream.generate(() -> new MarkCalculator(new Exchange(DATA)))
                .limit(4)
                .toList();
        List<UnsafeBuffer> trades =
                List.of(encodePreviousTrade(MINI, 1, "3", 200), encodePreviousTrade(FRONT, 2, "2", 1_000));
        for (int group = 0; group < groups.size(); group++) {
            groups.get(group).addTrade(trades.get(group % 2), 0);
            groups.get(group).addTrade(trades.get(1 - group % 2), 0);
        }
        assertThat(listMarks(groups.get(2))).isNotEqualTo(listMarks(groups.get(3)));

        for (int contract : List.of(FRONT, MINI)) {
            MarkEvents engine = groups.get(contract).getEvents();
            engine.confirmTrades(contract, 3, Prices.parse("2"));
            groups.stream()
                    .filter(target -> target != groups.get(contract))
                    .forEach(target -> engine.sendTrades(0, own -> own == contract, 0, createWriter(target), 0));
        }

        assertThat(groups).map(MarkCalculatorTest::listMarks).containsOnly(List.of("2", "3", "4"));
    }

    @Test
    void resentTradesReplaceThoseOfThePreviousReleaseInOneStep() {
        var engine = new MarkCalculator(new Exchange(DATA));
        for (MarkCalculator target : List.of(engine, calculator)) {
            target.addTrade(encodePreviousTrade(MINI, 1, "3", 1_000), 0);
            target.addTrade(encodePreviousTrade(MINI, 2, "5", 1_000), 0);
        }
        List<String> expectedMarks = listMarks(engine);
        engine.getEvents().confirmTrades(MINI, 3, Prices.parse("3"));

        var writer = new MessageWriter((group, buffer, offset, length) -> {
            calculator.addTrade(buffer, offset);
            assertThat(listMarks(calculator)).isEqualTo(expectedMarks);
        });
        engine.getEvents().sendTrades(0, any -> true, 0, writer, 0);

        calculator.addTrade(encodePreviousTrade(MINI, 0, "9", 1_000), 0);
        assertThat(listMarks(calculator)).isEqualTo(expectedMarks);
    }

    @Test
    void limitsOfThePreviousReleaseGiveTheSameMarksBeforeAndAfterTheUpgrade() {
        long lowerLimit = Prices.parse("1");
        long upperLimit = Prices.parse("20");
        var updated = new MarkCalculator(new Exchange(
                DATA.applyAll(List.of(new ReferenceUpdate.SetPriceLimits("BACK", lowerLimit, upperLimit)))));
        calculator.onPriceLimits(BACK, lowerLimit, upperLimit, ReferenceChangeDecoder.limitVersionNullValue());

        for (int stamp = 1; stamp <= 2; stamp++) {
            updated.recordTrade(FRONT, 0, stamp, Prices.parse(stamp == 1 ? "12" : "-8"), 100, 100);
            updated.getEvents().sendTrades(0, any -> true, 0, createWriter(calculator), 0);

            assertThat(listMarks(calculator)).isEqualTo(listMarks(updated)).endsWith(stamp == 1 ? "14" : "1");
        }
    }

    private static MessageWriter createWriter(MarkCalculator receiver) {
        return new MessageWriter((group, buffer, offset, length) -> receiver.addTrade(buffer, offset));
    }

    private static UnsafeBuffer encodePreviousTrade(int contract, long stamp, String price, long openInterest) {
        return new UnsafeBuffer(Messages.encode(
                new MarkTradeEncoder(),
                message -> message.price(Prices.parse(price))
                        .stamp(stamp)
                        .contract(contract)
                        .quantity(200)
                        .openInterest(openInterest)
                        .impliedPrice(Prices.parse("2"))
                        .limitVersion(MarkTradeEncoder.limitVersionNullValue())));
    }

    @Test
    void retainedTradesSufficeForTheSameMarks() {
        var random = new Random(1);
        for (int stamp = 1; stamp <= 1_000; stamp++) {
            int contract = random.nextInt(3);
            long openInterest = random.nextInt(contract == MINI ? 1_000 : 100) * (stamp / 50 % 3 == contract ? 5L : 1L);
            long price = (contract + random.nextInt(3)) * Prices.ONE;
            calculator.recordTrade(contract, 0, stamp, price, random.nextInt(1, 30), openInterest);

            var receiver = new MarkCalculator(new Exchange(DATA));
            calculator.getEvents().sendTrades(0, any -> true, 0, createWriter(receiver), 0);

            assertThat(listMarks(receiver)).isEqualTo(listMarks(calculator));
        }
    }

    private static List<String> listMarks(MarkCalculator calculator) {
        return IntStream.range(0, DATA.getContractCount())
                .mapToObj(contract -> Prices.format(calculator.computeMark(contract)))
                .toList();
    }
}
