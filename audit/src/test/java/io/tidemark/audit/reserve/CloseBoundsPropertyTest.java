package io.tidemark.audit.reserve;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.margin.HedgeGroup;
import io.tidemark.margin.PortfolioCalculator;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.ReferenceDataBuilder;
import io.tidemark.reference.exchange.PositionStore;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Random spread ratios, weights, marks of each month and portfolios, whose months often offset each other almost entirely. */
class CloseBoundsPropertyTest {
    private static final int TRIAL_COUNT = Integer.getInteger("seedCount", 3_000);
    private static final int ACCOUNT = 0;

    private record LiveOrder(int contract, boolean isLong, boolean isOpening, int lots, long lotLoss) {}

    private static final class Trial {
        final SplittableRandom random;
        final PositionStore held = new PositionStore();
        final ReferenceData data;
        final PortfolioCalculator portfolio;
        final CloseCalculator calculator;
        final int markRange;

        Trial(long seed, int productCount) {
            this(seed, productCount, 3);
        }

        Trial(long seed, int productCount, int calendarCharge) {
            random = new SplittableRandom(seed);
            markRange = random.nextInt(3) == 0 ? 0 : random.nextInt(1, 30);
            data = drawReferenceData(productCount, String.valueOf(calendarCharge));
            portfolio = new PortfolioCalculator(data);
            calculator = new CloseCalculator(data, portfolio);
            int baseLots = 1 << random.nextInt(10);
            for (int contract = 0; contract < data.getContractCount(); contract++) {
                boolean isLong = random.nextInt(4) == 0 ? random.nextBoolean() : contract % 2 == 0;
                held.addLots(ACCOUNT, contract, isLong, baseLots + random.nextInt(12));
            }
            // The bounds must follow marks that change after their first use.
            calculator.computeSlack(held, ACCOUNT);
            for (int contract = 0; contract < data.getContractCount(); contract++) {
                long price = data.getContract(contract).settlementPrice();
                portfolio.setMark(contract, price + price / 100 * random.nextInt(-markRange, markRange + 1));
                portfolio.setPeakLotMargin(contract, 0);
            }
        }

        long computeRequirement() {
            return portfolio.computeRequirement(held, ACCOUNT);
        }

        private ReferenceData drawReferenceData(int productCount, String calendarCharge) {
            ReferenceDataBuilder builder = ReferenceData.builder();
            int maxRatio = random.nextInt(1, 6);
            int maxWeight = random.nextInt(1, 4);
            for (int product = 0; product < productCount; product++) {
                String name = "P" + product;
                builder.addProduct(name, "0.1", random.nextBoolean() ? "0" : calendarCharge, 1_000_000, 1_000_000);
                int multiplier = 1 << random.nextInt(6);
                for (int month = random.nextInt(3); month >= 0; month--) {
                    int weight = random.nextInt(1, maxWeight + 1);
                    builder.addContract(
                            name + "M" + month,
                            name,
                            0,
                            String.valueOf(multiplier * weight),
                            "1",
                            "100",
                            "50",
                            "150",
                            "0",
                            weight);
                }
                for (int link = random.nextInt(3); link > 0 && product > 0; link--) {
                    builder.addSpread(
                            "P" + random.nextInt(product),
                            random.nextInt(1, maxRatio + 1),
                            name,
                            random.nextInt(1, maxRatio + 1),
                            "0." + random.nextInt(1, 100));
                }
            }
            return builder.addMember("M", "0").addAccount("A", "M", 0, "").build();
        }
    }

    @Test
    void boundsAndOneSlackCoverEverySequenceOfFills() {
        for (int seed = 0; seed < TRIAL_COUNT; seed++) {
            var trial = new Trial(seed, 2 + seed % 6);
            for (int sequence = 0; sequence < 20; sequence++) {
                long requirement = trial.computeRequirement();
                long slack = trial.calculator.computeSlack(trial.held, ACCOUNT);
                long bound = slack;
                for (int fill = trial.random.nextInt(4); fill >= 0; fill--) {
                    int contract = trial.random.nextInt(trial.data.getContractCount());
                    int lots = trial.random.nextBoolean() ? 1 : trial.random.nextInt(1, 40);
                    trial.held.addLots(ACCOUNT, contract, trial.random.nextBoolean(), lots);
                    bound += trial.calculator.computeBound(contract, lots);
                    slack += trial.calculator.computeAddedSlack(contract, lots);

                    assertThat(Math.abs(trial.computeRequirement() - requirement))
                            .as("seed %d", seed)
                            .isLessThanOrEqualTo(bound);
                    // The sum of the skews may be rounded up once more.
                    assertThat(trial.calculator.computeSlack(trial.held, ACCOUNT))
                            .as("seed %d", seed)
                            .isLessThanOrEqualTo(slack + 1);
                }
            }
        }
    }

    @Test
    void boundsAndOneSlackCoverTheSearch() {
        for (int seed = 0; seed < TRIAL_COUNT; seed++) {
            var trial = new Trial(seed, 2 + seed % 6);
            var orders = LiveOrders.createEmpty();
            PositionStore closing = orders.closing();
            for (int close = 0; close < 4; close++) {
                addClose(trial, closing, trial.random.nextInt(trial.data.getContractCount()));

                assertThat(trial.calculator.computeIncrease(trial.held, orders, ACCOUNT))
                        .as("seed %d", seed)
                        .isLessThanOrEqualTo(trial.calculator.sumBounds(orders, ACCOUNT)
                                + trial.calculator.computeSlack(trial.held, ACCOUNT));
            }
        }
    }

    /** The gross margin caps the requirement only with a calendar charge above twice the lot margin. */
    @Test
    void searchCoversAllPartialFillsAndIsExactForFewLots() {
        for (int seed = 0; seed < TRIAL_COUNT; seed++) {
            boolean hasHighCharges = seed % 3 == 0;
            var trial = new Trial(seed, 1 + seed % 7, hasHighCharges ? 500 : 3);
            var orders = LiveOrders.createEmpty();
            PositionStore closing = orders.closing();
            for (int close = trial.random.nextInt(4); close >= 0; close--) {
                int contract = trial.random.nextInt(trial.data.getContractCount());
                boolean isLong = trial.random.nextBoolean();
                int lots = trial.random.nextInt(1, 12);
                trial.held.addLots(ACCOUNT, contract, isLong, lots);
                closing.addLots(ACCOUNT, contract, isLong, lots);
            }
            long expected = computeWorstRequirement(trial, closing, 0) - trial.computeRequirement();
            long actual = trial.calculator.computeIncrease(trial.held, orders, ACCOUNT);

            assertThat(actual)
                    .as("seed %d", seed)
                    .isBetween(expected, trial.portfolio.computeOffsetMargin(trial.held, ACCOUNT));
            if (!hasHighCharges && closing.getEntryCount(ACCOUNT) == 1) {
                assertThat(actual).as("seed %d", seed).isEqualTo(expected);
            }
        }
    }

    @Test
    void increaseCoversAllFillsOfOpeningOrdersAndClosesWithLosses() {
        for (int seed = 0; seed < 3 * TRIAL_COUNT; seed++) {
            var trial = new Trial(seed, 1 + seed % 7, seed % 3 == 0 ? 500 : 3);
            var orders = LiveOrders.createEmpty();
            List<LiveOrder> liveOrders = drawOrders(trial, orders, /* maxLots= */ seed % 2 == 0 ? 8 : 2_000);
            long expected = computeWorstCost(trial, liveOrders) - trial.computeRequirement();

            assertThat(trial.calculator.computeIncrease(trial.held, orders, ACCOUNT))
                    .as("seed %d", seed)
                    .isGreaterThanOrEqualTo(expected);
            assertThat(trial.calculator.computeIncreaseWithoutCredits(trial.held, orders, ACCOUNT))
                    .as("without the credits of seed %d", seed)
                    .isGreaterThanOrEqualTo(expected);
            assertThat(trial.calculator.computeLinearIncrease(trial.held, orders, ACCOUNT))
                    .as("estimate of seed %d", seed)
                    .isGreaterThanOrEqualTo(expected);
        }
    }

    /** The calculator uses this bound only beyond the limit of its search, so the other properties rarely reach it. */
    @Test
    void closedFormCoversAllFillsOfClosesWithLosses() {
        for (int seed = 0; seed < 3 * TRIAL_COUNT; seed++) {
            var trial = new Trial(seed, 1 + seed % 7);
            var orders = LiveOrders.createEmpty();
            List<LiveOrder> closes = drawOrders(trial, orders, /* maxLots= */ seed % 2 == 0 ? 8 : 2_000).stream()
                    .filter(order -> !order.isOpening())
                    .toList();
            var group = new HedgeGroup(trial.data.getPortfolioTerms());
            var bounds = new HedgeBounds(trial.data.getPortfolioTerms(), trial.portfolio, group);
            group.indexPositions(trial.held, ACCOUNT);
            long bound = orders.losses().sumLossesBeyondMargin(ACCOUNT, trial.portfolio);
            for (LiveOrder close : closes) {
                if (group.selectGroup(close.contract())) {
                    bounds.loadGroup(trial.held, ACCOUNT, /* includesOpening= */ false, orders, ACCOUNT);
                    bound += bounds.computeClosingIncrease();
                }
            }

            assertThat(bound)
                    .as("seed %d", seed)
                    .isGreaterThanOrEqualTo(computeWorstCost(trial, closes) - trial.computeRequirement());
        }
    }

    @Test
    void boundOfALotDoesNotGrowWithAChainOfSpreads() {
        ReferenceDataBuilder builder = ReferenceData.builder();
        for (int product = 0; product < 20; product++) {
            String name = "P" + product;
            builder.addProduct(name, "0.1", "0", 1_000, 1_000)
                    .addContract(name, name, 0, "10", "1", "100", "90", "110", "0", 1);
            if (product > 0) {
                builder.addSpread("P" + (product - 1), 1, name, 3, "0.8");
            }
        }
        ReferenceData data =
                builder.addMember("M", "0").addAccount("A", "M", 0, "").build();
        var calculator = new CloseCalculator(data, new PortfolioCalculator(data));
        var held = new PositionStore();
        held.addLots(ACCOUNT, 0, true, 10);
        held.addLots(ACCOUNT, 1, false, 30);

        assertThat(calculator.computeBound(0, 1) + calculator.computeSlack(held, ACCOUNT))
                .isLessThan(4_200_00);
    }

    /** Adds the orders to {@code orders}, and the lots of the closes to the trial's positions. */
    private static List<LiveOrder> drawOrders(Trial trial, LiveOrders orders, int maxLots) {
        List<LiveOrder> liveOrders = new ArrayList<>();
        for (int contract = 0; contract < trial.data.getContractCount(); contract++) {
            for (boolean isLong : new boolean[] {true, false}) {
                long lots = trial.held.getLots(ACCOUNT, contract, isLong);
                trial.held.addLots(ACCOUNT, contract, isLong, trial.random.nextInt(3) == 0 ? -lots : 0);
            }
        }
        for (int count = trial.random.nextInt(1, 4); count > 0; count--) {
            int contract = trial.random.nextInt(trial.data.getContractCount());
            boolean isLong = trial.random.nextBoolean();
            boolean isOpening = trial.random.nextBoolean();
            int lots = trial.random.nextInt(1, maxLots);
            long lotLoss = isOpening || trial.random.nextBoolean()
                    ? 0
                    : trial.random.nextLong(trial.portfolio.getLotMargin(contract) * 5 / 4);
            liveOrders.add(new LiveOrder(contract, isLong, isOpening, lots, lotLoss));
            trial.held.addLots(ACCOUNT, contract, isLong, isOpening ? 0 : lots);
            orders.addLots(ACCOUNT, contract, isLong, isOpening, lots);
            orders.losses().addLots(ACCOUNT, contract, isLong, lotLoss, lots);
        }
        return liveOrders;
    }

    /** Returns the worst requirement plus the losses, less the opened margin. It samples the fills of an order of over 8 lots. */
    private static long computeWorstCost(Trial trial, List<LiveOrder> liveOrders) {
        if (liveOrders.isEmpty()) {
            return trial.computeRequirement();
        }
        LiveOrder order = liveOrders.get(0);
        long lotCost = order.isOpening() ? -trial.portfolio.getLotMargin(order.contract()) : order.lotLoss();
        long worst = Long.MIN_VALUE;
        for (int sample = 0; sample <= Math.min(8, order.lots()); sample++) {
            int lots = order.lots() <= 8 || sample < 3
                    ? sample
                    : sample == 3 ? order.lots() : trial.random.nextInt(order.lots());
            int change = order.isOpening() ? lots : -lots;
            trial.held.addLots(ACCOUNT, order.contract(), order.isLong(), change);
            worst = Math.max(worst, computeWorstCost(trial, liveOrders.subList(1, liveOrders.size())) + lots * lotCost);
            trial.held.addLots(ACCOUNT, order.contract(), order.isLong(), -change);
        }
        return worst;
    }

    /** Tries each number of filled lots for the sides from {@code side} on. Each entry of {@code closing} has two sides. */
    private static long computeWorstRequirement(Trial trial, PositionStore closing, int side) {
        if (side == 2 * closing.getEntryCount(ACCOUNT)) {
            return trial.computeRequirement();
        }
        int contract = closing.getEntryContract(ACCOUNT, side / 2);
        boolean isLong = side % 2 == 0;
        long worst = 0;
        for (long lots = 0; lots <= closing.getLots(ACCOUNT, contract, isLong); lots++) {
            trial.held.addLots(ACCOUNT, contract, isLong, -lots);
            worst = Math.max(worst, computeWorstRequirement(trial, closing, side + 1));
            trial.held.addLots(ACCOUNT, contract, isLong, lots);
        }
        return worst;
    }

    /** Adds a close of one lot, unless all lots of {@code contract} are closing. */
    private static void addClose(Trial trial, PositionStore closing, int contract) {
        boolean isLong = trial.held.getLots(ACCOUNT, contract, true) > 0;
        if (closing.getLots(ACCOUNT, contract, isLong) < trial.held.getLots(ACCOUNT, contract, isLong)) {
            closing.addLots(ACCOUNT, contract, isLong, 1);
        }
    }
}
