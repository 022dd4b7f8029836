package io.tidemark.marks;

import static io.tidemark.marks.PriceMath.INFINITY;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.Prices;
import io.tidemark.reference.ReferenceData;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class MarkTablePropertyTest {
    private static final long TICK = Prices.ONE / 100;
    private static final long[] OPEN_INTERESTS = {5_000, 100, 100, 0};
    private static final ReferenceData DATA = ReferenceData.builder()
            .addProduct("P", "0.1", "0", 1_000, 1_000)
            .addContract("FRONT", "P", 0, "10", "0.01", "100", "90", "110", "1", 10)
            .addContract("MINI", "P", 1, "1", "0.01", "100", "90", "110", "1", 1)
            .addContract("NEXT", "P", 0, "10", "0.01", "101.5", "91", "112", "1", 10)
            .addContract("IDLE", "P", 1, "10", "0.01", "104", "93", "115", "1", 10)
            .addMember("M", "0")
            .addAccount("A", "M", 0, "")
            .build();

    static LongStream listSeeds() {
        return LongStream.range(0, 50);
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("listSeeds")
    void floorAndCeilingAreThoseOfTheSortedLatestLots(long seed) {
        var random = new SplittableRandom(seed);
        int volume = random.nextInt(1, 40);
        var trades = new RecentTrades();
        trades.setVolume(volume);
        List<Long> lots = new ArrayList<>();
        for (int trade = 0; trade < 200; trade++) {
            long price = random.nextLong(-20, 20) << random.nextInt(50);
            int quantity = random.nextInt(1, random.nextInt(10) == 0 ? 100 : 4);
            trades.addTrade(price, quantity);
            lots.addAll(Collections.nCopies(quantity, price));

            List<Long> latest = lots.stream()
                    .skip(Math.max(0, lots.size() - 2 * volume + 1))
                    .sorted()
                    .toList();
            assertThat(trades.findFloor())
                    .isEqualTo(latest.size() < volume ? -INFINITY : latest.get(latest.size() - volume));
            assertThat(trades.findCeiling()).isEqualTo(latest.size() < volume ? INFINITY : latest.get(volume - 1));
        }
    }

    /** Each contract reacts up to 300 ms late, and shows only trades, only quotes, or both. */
    @ParameterizedTest(name = "seed {0}")
    @MethodSource("listSeeds")
    void moveOfSevenPercentBindsWithinOneSecondAndDistortsNoSpread(long seed) {
        var random = new SplittableRandom(seed);
        MarkTable table = createTable();
        int[] lagPollCounts = random.ints(3, 0, 4).toArray();
        int[] liquidities = random.ints(3, 0, 3).toArray();
        double factor = random.nextBoolean() ? 1.07 : 0.93;
        int movePoll = 20;
        for (int poll = 0; poll < 60; poll++) {
            for (int contract = 0; contract < lagPollCounts.length; contract++) {
                double level = poll - lagPollCounts[contract] >= movePoll ? factor : 1;
                long price = Math.round(DATA.getContract(contract).settlementPrice() * level / TICK) * TICK;
                ContractReport report = table.getReport(contract);
                if (liquidities[contract] != 0) {
                    report.addTrade(price + random.nextInt(-3, 4) * TICK, report.getVolume() / 3);
                }
                if (liquidities[contract] != 1) {
                    table.updateReport(contract, price - 3 * TICK, price + 3 * TICK, OPEN_INTERESTS[contract]);
                }
            }
            runPoll(table);
            double[] levels = IntStream.range(0, OPEN_INTERESTS.length)
                    .mapToDouble(contract -> (double) table.getPrices(contract).mark
                            / DATA.getContract(contract).settlementPrice())
                    .sorted()
                    .toArray();
            assertThat(levels[3] - levels[0]).as("spreads at poll %d", poll).isLessThan(0.002);
            if (poll >= movePoll + 9) {
                assertThat(levels[0]).as("level at poll %d", poll).isBetween(factor - 0.002, factor + 0.002);
            }
        }
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("listSeeds")
    void pricesStayOrderedAndASettledOrRestoredTableBehavesLikeTheOriginal(long seed) throws IOException {
        var random = new SplittableRandom(seed);
        MarkTable table = createTable();
        for (int step = 0; step < 400; step++) {
            MarkTable restored = createTable();
            restored.readSnapshot(new DataInputStream(new ByteArrayInputStream(writeSnapshot(table))));
            Consumer<MarkTable> action = drawAction(random);

            action.accept(table);
            action.accept(restored);

            assertThat(writeSnapshot(restored)).isEqualTo(writeSnapshot(table));
            for (int contract : table.getOwnedContracts()) {
                ContractPrices prices = table.getPrices(contract);
                assertThat(List.of(prices.lowerBound, prices.low, prices.mark, prices.high, prices.upperBound))
                        .isSorted();
            }
            if (step % 40 == 0) {
                assertThatSettledTableKeepsItsMarks(table);
            }
        }
    }

    private static void assertThatSettledTableKeepsItsMarks(MarkTable table) {
        int pollCount = 0;
        do {
            runPoll(table);
            assertThat(++pollCount).isLessThan(100);
        } while (!table.isSettled());
        List<Long> expectedMarks = listMarks(table);
        IntStream.range(0, 50).forEach(poll -> runPoll(table));
        assertThat(listMarks(table)).isEqualTo(expectedMarks);
    }

    private static Consumer<MarkTable> drawAction(SplittableRandom random) {
        int contract = random.nextInt(OPEN_INTERESTS.length);
        long price = random.nextInt(8_500, 12_000) * TICK;
        int count = random.nextInt(1, 150);
        boolean flag = random.nextBoolean();
        return switch (random.nextInt(40)) {
            case 0 -> table -> table.setOperatorMark(contract, price, flag);
            case 1 -> table -> table.confirmMark(contract);
            case 2 -> table -> table.setLimits(contract, Math.min(price, 99 * Prices.ONE), 120 * Prices.ONE);
            case 3, 4 -> table -> table.updateReport(contract, price, flag ? INFINITY : price + count * TICK, count);
            case 5, 6 -> table -> table.updateReport(contract, -INFINITY, INFINITY, count);
            case 7, 8, 9, 10, 11 -> table -> table.getReport(contract).addTrade(price, count / 3 + 1);
            case 12, 13 -> table -> table.applyReports(contract % 2, flag);
            default -> MarkTablePropertyTest::runPoll;
        };
    }

    private static MarkTable createTable() {
        return new MarkTable(DATA, OPEN_INTERESTS, owner -> true);
    }

    private static void runPoll(MarkTable table) {
        for (int engine = 0; engine < DATA.getEngineCount(); engine++) {
            table.beginPoll(engine, /* isPeriodic= */ true);
            table.applyReports(engine, /* isCurrentDay= */ true);
        }
    }

    private static List<Long> listMarks(MarkTable table) {
        return IntStream.of(table.getOwnedContracts())
                .mapToObj(contract -> table.getPrices(contract).mark)
                .toList();
    }

    private static byte[] writeSnapshot(MarkTable table) throws IOException {
        var bytes = new ByteArrayOutputStream();
        table.writeSnapshot(new DataOutputStream(bytes));
        return bytes.toByteArray();
    }
}
