package io.tidemark.margin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.protocol.Money;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.ReferenceDataBuilder;
import io.tidemark.reference.exchange.PositionStore;
import io.tidemark.reference.model.Bounds;
import io.tidemark.reference.model.Contract;
import io.tidemark.reference.model.MarginMath;
import io.tidemark.reference.model.Product;
import io.tidemark.reference.model.Spread;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PortfolioCalculatorTest {
    private static final int CONTRACT_COUNT = 12;

    /** Two long corn against one short soybean at a credit of 55%: CME's example, and one from an exam text. */
    @ParameterizedTest
    @CsvSource({"1750,2500,2700", "900,2100,1755"})
    void reproducesPublishedInterCommoditySpreads(String cornMargin, String soybeanMargin, String expected) {
        ReferenceData data = ReferenceData.builder()
                .addProduct("CORN", "0", "0", 10, 10)
                .addProduct("SOY", "0", "0", 10, 10)
                .addContract("C", "CORN", 0, "1", "1", "1", "1", "1", cornMargin, 1)
                .addContract("S", "SOY", 0, "1", "1", "1", "1", "1", soybeanMargin, 1)
                .addSpread("CORN", 2, "SOY", 1, "0.55")
                .build();

        assertThat(computeSpreadRequirement(data, 2)).isEqualTo(Money.parse(expected));
    }

    /** CME's three examples of one long month against one short month. */
    @ParameterizedTest
    @CsvSource({"500,500,200,200", "500,750,50,300", "500,750,0,250"})
    void reproducesPublishedCalendarSpreads(String nearMargin, String farMargin, String charge, String expected) {
        ReferenceData data = ReferenceData.builder()
                .addProduct("P", "0", charge, 10, 10)
                .addContract("NEAR", "P", 0, "1", "1", "1", "1", "1", nearMargin, 1)
                .addContract("FAR", "P", 0, "1", "1", "1", "1", "1", farMargin, 1)
                .build();

        assertThat(computeSpreadRequirement(data, 1)).isEqualTo(Money.parse(expected));
    }

    @Test
    void matchesUnboundedDecimalArithmeticOnRandomPortfolios() {
        for (int seed = 0; seed < 200; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            ReferenceData data = createRandomData(random);
            PlainMargin plain = new PlainMargin(
                    data,
                    data.getContracts().stream()
                            .map(contract -> drawPrice(contract, random))
                            .toList());
            PortfolioCalculator calculator = new PortfolioCalculator(data);
            IntStream.range(0, CONTRACT_COUNT)
                    .forEach(contract ->
                            calculator.setMark(contract, plain.marks().get(contract)));
            PositionStore store = new PositionStore();
            for (int account = 0; account < 10; account++) {
                long[][] lots = new long[CONTRACT_COUNT][2];
                BigDecimal expectedProfit = applyRandomFills(plain, store, account, lots, random);
                var positions = IntStream.range(0, CONTRACT_COUNT)
                        .mapToObj(contract -> new PlainMargin.Position(contract, lots[contract][0], lots[contract][1]))
                        .toList();

                assertThat(BigDecimal.valueOf(calculator.computeRequirement(store, account), 2))
                        .as("seed %d", seed)
                        .isEqualByComparingTo(plain.computeRequirement(positions));
                assertThat(BigDecimal.valueOf(calculator.computeProfit(store, account), 4))
                        .as("seed %d", seed)
                        .isEqualByComparingTo(expectedProfit);
            }
        }
    }

    @Test
    void multiplyDivideMatchesBigInteger() {
        SplittableRandom random = new SplittableRandom(1);
        for (int index = 0; index < 20_000; index++) {
            long first = random.nextLong() >>> random.nextInt(1, 40);
            long second = random.nextLong() >>> random.nextInt(1, 64);
            long divisor = (random.nextLong() >>> random.nextInt(1, 30)) | 1;
            BigInteger expected = BigInteger.valueOf(first)
                    .multiply(BigInteger.valueOf(second))
                    .divide(BigInteger.valueOf(divisor));
            if (expected.bitLength() < Long.SIZE) {
                assertThat(MarginMath.multiplyDivide(first, second, divisor)).isEqualTo(expected.longValue());
            } else {
                assertThatThrownBy(() -> MarginMath.multiplyDivide(first, second, divisor))
                        .isInstanceOf(ArithmeticException.class);
            }
        }
    }

    @Test
    void overflowSaturatesAndLeavesTheCalculatorUsable() {
        ReferenceData data = ReferenceData.builder()
                .addProduct("P", "0", "0", 10, 10)
                .addContract("A", "P", 0, "1", "1", "1", "1", "1", "1000000", 1)
                .addContract("B", "P", 0, "1", "1", "1", "1", "1", "1000000", 1)
                .build();
        PortfolioCalculator calculator = new PortfolioCalculator(data);
        PositionStore store = new PositionStore();
        store.addLots(0, 0, false, 1);
        store.addLots(0, 1, true, Bounds.MAX_POSITION_LIMIT);
        store.addLots(1, 0, true, 1);

        assertThat(calculator.computeRequirement(store, 0)).isEqualTo(Long.MAX_VALUE);
        assertThat(calculator.computeRequirement(store, 1)).isEqualTo(Money.parse("1000000"));
    }

    private static long computeSpreadRequirement(ReferenceData data, long longLots) {
        PositionStore store = new PositionStore();
        store.addLots(0, 0, true, longLots);
        store.addLots(0, 1, false, 1);
        return new PortfolioCalculator(data).computeRequirement(store, 0);
    }

    /** Applies the fills to both {@code store} and {@code lots}, and returns their profit at the marks. */
    private static BigDecimal applyRandomFills(
            PlainMargin plain, PositionStore store, int account, long[][] lots, SplittableRandom random) {
        BigDecimal profit = BigDecimal.ZERO;
        long maxLots = random.nextBoolean() ? 20 : 20_000_000;
        for (int remaining = random.nextInt(20); remaining > 0; remaining--) {
            int contract = random.nextInt(CONTRACT_COUNT);
            int side = random.nextInt(2);
            boolean opening = lots[contract][side] == 0 || random.nextBoolean();
            boolean buy = opening == (side == 0);
            long quantity = Math.min(1 + random.nextLong(maxLots), opening ? maxLots : lots[contract][side]);
            long price = drawPrice(plain.data().getContract(contract), random);
            store.applyFill(
                    account, contract, buy, opening, quantity, plain.data().computeLotValue(contract, price));
            lots[contract][side] += opening ? quantity : -quantity;
            profit = profit.add(plain.computeLotValue(contract, plain.marks().get(contract))
                    .subtract(plain.computeLotValue(contract, price))
                    .multiply(BigDecimal.valueOf(buy ? quantity : -quantity)));
        }
        return profit;
    }

    private static ReferenceData createRandomData(SplittableRandom random) {
        ReferenceDataBuilder builder = ReferenceData.builder();
        for (int product = 0; product < 4; product++) {
            builder.addProduct(new Product(
                    "P" + product, random.nextInt(10_001), random.nextLong(1L << random.nextInt(1, 39)), 0, 0, 1));
        }
        List<List<String>> specifications =
                List.of(List.of("1000", "0.015625"), List.of("0.1", "0.001"), List.of("50", "0.25"));
        for (int contract = 0; contract < CONTRACT_COUNT; contract++) {
            List<String> specification = specifications.get(random.nextInt(3));
            builder.addContract(
                    "C" + contract,
                    "P" + random.nextInt(4),
                    0,
                    specification.get(0),
                    specification.get(1),
                    "0",
                    "-500",
                    "500",
                    Money.format(random.nextInt(500)),
                    random.nextInt(1, 11));
        }
        for (int spread = 0; spread < 5; spread++) {
            int product = random.nextInt(4);
            builder.addSpread(new Spread(
                    product,
                    random.nextInt(1, 8),
                    (product + random.nextInt(1, 4)) % 4,
                    random.nextInt(1, 8),
                    random.nextInt(10_001)));
        }
        return builder.build();
    }

    private static long drawPrice(Contract contract, SplittableRandom random) {
        return random.nextInt(-2_000, 8_000) * contract.tickSize();
    }
}
