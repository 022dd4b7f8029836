package io.tidemark.audit.reserve;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.margin.PortfolioCalculator;
import io.tidemark.protocol.Prices;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.ReferenceDataBuilder;
import io.tidemark.reference.exchange.PositionStore;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Every lot margin is 100.00. Each product has two contracts, and a spread of 70% with the next product. */
class CloseCalculatorTest {
    private static final int PRODUCT_COUNT = 18;
    private static final boolean LONG = true;
    private static final boolean SHORT = false;

    private final ReferenceData referenceData = createReferenceData();
    private final PortfolioCalculator portfolio = new PortfolioCalculator(referenceData);
    private final CloseCalculator calculator = new CloseCalculator(referenceData, portfolio);
    private final PositionStore held = new PositionStore();
    private final LiveOrders orders = LiveOrders.createEmpty();
    private final PositionStore closing = orders.closing();

    private record Close(int contract, boolean isLong, long lots) {}

    @Test
    void closeWithoutAHedgeAddsNothing() {
        held.addLots(0, 0, LONG, 50);
        held.addLots(0, 4, SHORT, 50);

        assertThat(addClose(0, LONG, 50)).isZero();
        assertThat(addClose(4, SHORT, 50)).isZero();
    }

    @Test
    void closesOfOppositeLegsShareOneIncrease() {
        held.addLots(0, 0, LONG, 50);
        held.addLots(0, 0, SHORT, 50);

        assertThat(addClose(0, SHORT, 30)).isEqualTo(3000_00);
        assertThat(addClose(0, LONG, 50)).isEqualTo(2000_00);
        assertThat(addClose(0, SHORT, 20)).isZero();
    }

    @Test
    void closesThatEachLowerTheRequirementCanRaiseItTogether() {
        held.addLots(0, 0, LONG, 60);
        held.addLots(0, 0, SHORT, 50);

        assertThat(addClose(0, LONG, 15)).isZero();
        assertThat(addClose(0, LONG, 15)).isEqualTo(1000_00);
    }

    @Test
    void closeThatLowersTheRequirementDoesNotPayForOneThatRaisesIt() {
        held.addLots(0, 0, LONG, 10);
        held.addLots(0, 1, SHORT, 10);
        held.addLots(0, 2, LONG, 100);

        assertThat(addClose(2, LONG, 100)).isZero();
        assertThat(addClose(1, SHORT, 10)).isEqualTo(900_00);
    }

    @Test
    void closeSecuresItsLossBeyondTheReleasedMargin() {
        held.addLots(0, 0, LONG, 60);
        held.addLots(0, 0, SHORT, 50);

        assertThat(computeSecuredLoss(10, "90")).isZero();
        assertThat(computeSecuredLoss(10, "85")).isEqualTo(50_00);
        addClose(0, LONG, 10);
        assertThat(computeSecuredLoss(10, "99")).isZero();
        assertThat(computeSecuredLoss(10, "90")).isEqualTo(90_00);
    }

    @Test
    void largeCloseThatLeavesTheRequirementConstantNeedsNothing() {
        ReferenceDataBuilder builder = ReferenceData.builder();
        for (String name : List.of("X", "Y")) {
            builder.addProduct(name, "0.1", "0", 1_000_000, 1_000_000)
                    .addContract(name, name, 0, "10", "1", "100", "80", "120", "0", 1);
        }
        ReferenceData data = builder.addSpread("X", 1, "Y", 1, "0.5")
                .addMember("M", "0")
                .addAccount("A", "M", 0, "")
                .build();
        held.addLots(0, 0, LONG, 5_000);
        held.addLots(0, 1, SHORT, 5_000);
        closing.addLots(0, 0, LONG, 5_000);

        assertThat(new CloseCalculator(data, new PortfolioCalculator(data)).computeIncrease(held, orders, 0))
                .isZero();
    }

    @Test
    void releasedMarginThatSecuresALossOffsetsNoOtherClose() {
        held.addLots(0, 0, LONG, 100);
        held.addLots(0, 0, SHORT, 50);
        addClose(0, LONG, 50);
        orders.losses().addLots(0, 0, LONG, 90_00, 50);

        assertThat(calculator.computeIncrease(held, orders, 0)).isZero();
        assertThat(addClose(0, LONG, 5)).isZero();
        assertThat(addClose(0, LONG, 45)).isEqualTo(4500_00);
    }

    @Test
    void lossBeyondThePeakLotMarginCountsWithoutAHedge() {
        held.addLots(0, 0, LONG, 10);
        addClose(0, LONG, 10);
        orders.losses().addLots(0, 0, LONG, 90_00, 10);

        portfolio.setMark(0, Prices.parse("80"));
        assertThat(calculator.computeIncrease(held, orders, 0)).isZero();
        portfolio.setPeakLotMargin(0, 0);

        assertThat(calculator.computeIncrease(held, orders, 0)).isEqualTo(100_00);
    }

    @Test
    void openingOrderThatCanUndoNoSpreadAddsNothing() {
        portfolio.setMark(1, Prices.parse("101"));
        portfolio.setMark(3, Prices.parse("99"));
        // A calendar spread, and a spread whose long leg has 990 lots to spare.
        held.addLots(0, 0, LONG, 500);
        held.addLots(0, 1, SHORT, 400);
        held.addLots(0, 8, LONG, 1_000);
        held.addLots(0, 10, SHORT, 10);

        for (int contract : new int[] {0, 1, 8, 10, 12, 20}) {
            for (long lots : new long[] {1, 50, 2_000}) {
                assertThat(calculator.computeAddedIncrease(
                                held, orders, 0, contract, LONG, /* isOpening= */ true, lots))
                        .as("buy %d lots of contract %d", lots, contract)
                        .isZero();
            }
        }
    }

    @Test
    void hedgeOfVeryManyProductsIsBoundedInClosedForm() {
        for (int product = 0; product < PRODUCT_COUNT; product++) {
            held.addLots(0, 2 * product, product % 2 == 0, 1);
            closing.addLots(0, 2 * product, product % 2 == 0, 1);
        }

        // The worst fills, of every second product, add 20.00 for each product.
        assertThat(calculator.computeIncrease(held, orders, 0)).isEqualTo(PRODUCT_COUNT * 40_00);
    }

    /** The result is never too low. This also limits how often the search may end with an upper bound. */
    @Test
    void increaseMatchesTheWorstFillsOfTheCloses() {
        var random = new SplittableRandom(1);
        int caseCount = 5_000;
        int inexactCount = 0;
        for (int account = 0; account < caseCount; account++) {
            int productCount = random.nextInt(1, 5);
            List<Close> closes = new ArrayList<>();
            for (int leg = 0; leg < 4 * productCount; leg++) {
                long lots = random.nextBoolean() ? random.nextInt(1, 30) : 0;
                held.addLots(account, leg / 2, leg % 2 == 0, lots);
                if (lots > 0 && random.nextBoolean()) {
                    var close = new Close(leg / 2, leg % 2 == 0, random.nextLong(1, lots + 1));
                    closes.add(close);
                    closing.addLots(account, close.contract(), close.isLong(), close.lots());
                }
            }
            long requirement = portfolio.computeRequirement(held, account);
            long expected = computeWorstRequirement(account, closes, /* includesPartialFills= */ false) - requirement;
            long actual = calculator.computeIncrease(held, orders, account);
            long fillCombinationCount =
                    closes.stream().mapToLong(close -> close.lots() + 1).reduce(1, Math::multiplyExact);
            if (fillCombinationCount <= (actual > expected ? 100_000 : 5_000)) {
                expected = computeWorstRequirement(account, closes, /* includesPartialFills= */ true) - requirement;
            }

            if (productCount == 1 || closes.size() <= 2) {
                assertThat(actual).as("account %d", account).isEqualTo(expected);
            }
            assertThat(actual)
                    .as("account %d", account)
                    .isBetween(expected, portfolio.computeOffsetMargin(held, account));
            inexactCount += actual == expected ? 0 : 1;
        }

        assertThat(inexactCount).isLessThan(caseCount / 100);
    }

    @Test
    void boundCoversAChainOfSpreadsBetweenProductsOfUnequalMargin() {
        var random = new SplittableRandom(1);
        for (int trial = 0; trial < 500; trial++) {
            ReferenceDataBuilder builder = ReferenceData.builder();
            int productCount = 6;
            for (int product = 0; product < productCount; product++) {
                String name = "P" + product;
                builder.addProduct(name, "0.1", "0", 1_000_000, 1_000_000)
                        .addContract(
                                name, name, 0, String.valueOf(1 << random.nextInt(8)), "1", "100", "99", "101", "0", 1);
                for (int link = 0; link < 2 && product > 0; link++) {
                    builder.addSpread("P" + random.nextInt(product), 1, name, 1, "0." + random.nextInt(1, 10));
                }
                held.addLots(trial, product, random.nextBoolean(), random.nextInt(30));
            }
            ReferenceData data =
                    builder.addMember("M", "0").addAccount("A", "M", 0, "").build();
            var marks = new PortfolioCalculator(data);
            var bounds = new CloseCalculator(data, marks);
            for (int fill = 0; fill < 50; fill++) {
                int contract = random.nextInt(productCount);
                int lots = random.nextInt(1, 10);
                long before = marks.computeRequirement(held, trial);
                held.addLots(trial, contract, random.nextBoolean(), lots);

                assertThat(Math.abs(marks.computeRequirement(held, trial) - before))
                        .as("trial %d, fill %d", trial, fill)
                        .isLessThanOrEqualTo(bounds.computeBound(contract, lots));
            }
        }
    }

    private long computeWorstRequirement(int account, List<Close> closes, boolean includesPartialFills) {
        if (closes.isEmpty()) {
            return portfolio.computeRequirement(held, account);
        }
        Close close = closes.get(0);
        List<Close> others = closes.subList(1, closes.size());
        long worst = 0;
        for (long lots = 0; lots <= close.lots(); lots += includesPartialFills ? 1 : close.lots()) {
            held.addLots(account, close.contract(), close.isLong(), -lots);
            worst = Math.max(worst, computeWorstRequirement(account, others, includesPartialFills));
            held.addLots(account, close.contract(), close.isLong(), lots);
        }
        return worst;
    }

    private long addClose(int contract, boolean isLong, long lots) {
        long increase =
                calculator.computeAddedIncrease(held, orders, 0, contract, isLong, /* isOpening= */ false, lots);
        closing.addLots(0, contract, isLong, lots);
        return increase;
    }

    private long computeSecuredLoss(long lots, String price) {
        return calculator.computeExcessLoss(0, LONG, Prices.parse(price))
                - calculator.computeUnfrozenLoss(held, orders, 0, 0, LONG, lots, Prices.parse(price));
    }

    private static ReferenceData createReferenceData() {
        ReferenceDataBuilder builder = ReferenceData.builder();
        for (int product = 0; product < PRODUCT_COUNT; product++) {
            String name = "P" + product;
            builder.addProduct(name, "0.1", "10", 1_000_000, 1_000_000)
                    .addContract(name + "-H", name, 0, "10", "1", "100", "80", "120", "0", 1)
                    .addContract(name + "-M", name, 0, "10", "1", "100", "80", "120", "0", 1);
            if (product > 0) {
                builder.addSpread("P" + (product - 1), 1, name, 1, "0.7");
            }
        }
        return builder.addMember("M", "0").addAccount("A", "M", 0, "").build();
    }
}
