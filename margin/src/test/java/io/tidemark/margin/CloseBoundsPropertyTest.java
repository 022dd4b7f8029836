package io.tidemark.margin;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Random spread ratios, weights, marks of each month and portfolios, whose months often offset each other almost entirely. */
class CloseBoundsPropertyTest {
    private static final int TRIAL_COUNT = Integer.getInteger("seedCount", 3_000);
    private static final int ACCOUNT = 0;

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
            var closing = new PositionStore();
            for (int close = 0; close < 4; close++) {
                addClose(trial, closing, trial.random.nextInt(trial.data.getContractCount()));

                assertThat(trial.calculator.computeIncrease(trial.held, closing, ACCOUNT))
                        .as("seed %d", seed)
                        .isLessThanOrEqualTo(trial.calculator.sumBounds(closing, ACCOUNT)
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
            var closing = new PositionStore();
            for (int close = trial.random.nextInt(4); close >= 0; close--) {
                int contract = trial.random.nextInt(trial.data.getContractCount());
                boolean isLong = trial.random.nextBoolean();
                int lots = trial.random.nextInt(1, 12);
                trial.held.addLots(ACCOUNT, contract, isLong, lots);
                closing.addLots(ACCOUNT, contract, isLong, lots);
            }
            long expected = computeWorstRequirement(trial, closing, 0) - trial.computeRequirement();
            long actual = trial.calculator.computeIncrease(trial.held, closing, ACCOUNT);

            assertThat(actual)
                    .as("seed %d", seed)
                    .isBetween(expected, trial.portfolio.computeOffsetMargin(trial.held, ACCOUNT));
            if (!hasHighCharges && closing.getEntryCount(ACCOUNT) == 1) {
                assertThat(actual).as("seed %d", seed).isEqualTo(expected);
            }
        }
    }

    /** The search leaves out what only the rounding of counts and the skew add, which the slack covers. Between months of unequal margin, the
     * calendar charge of the lots that the skew equals comes on top. */
    @Test
    void searchCoversWhatOpeningOrdersAddBeyondTheirMargin() {
        for (int seed = 0; seed < TRIAL_COUNT; seed++) {
            var trial = new Trial(seed, 1 + seed % 7, seed % 3 == 0 ? 500 : 3);
            var opening = new PositionStore();
            int[] contracts =
                    trial.random.ints(3, 0, trial.data.getContractCount()).toArray();
            int[] signedLots = trial.random.ints(3, -2_000, 2_000).toArray();
            long slack = trial.calculator.computeSlack(trial.held, ACCOUNT);
            for (int order = 0; order < contracts.length; order++) {
                slack += trial.calculator.computeAddedSlack(contracts[order], Math.abs(signedLots[order]));
                if (trial.calculator.canExceedLotMargin(contracts[order])) {
                    opening.addLots(ACCOUNT, contracts[order], signedLots[order] > 0, Math.abs(signedLots[order]));
                }
            }
            long fundedCents = trial.computeRequirement()
                    + trial.calculator.computeIncrease(trial.held, new PositionStore(), opening, ACCOUNT);

            for (int order = 0; order < contracts.length; order++) {
                int lots = trial.random.nextInt(Math.abs(signedLots[order]) + 1);
                trial.held.addLots(ACCOUNT, contracts[order], signedLots[order] > 0, lots);
                fundedCents += lots * trial.portfolio.getLotMargin(contracts[order]);

                assertThat(trial.computeRequirement())
                        .as("seed %d", seed)
                        .isLessThanOrEqualTo(fundedCents + 2 * slack + computeSkewCharge(trial));
            }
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

    private static long computeSkewCharge(Trial trial) {
        long cents = 0;
        for (int contract = 0; contract < trial.data.getContractCount(); contract++) {
            Contract terms = trial.data.getContract(contract);
            long netLots = trial.held.getLots(ACCOUNT, contract, true) - trial.held.getLots(ACCOUNT, contract, false);
            cents += Math.abs(netLots)
                    * terms.weight()
                    * trial.data.getProduct(terms.product()).calendarChargeCents();
        }
        return cents * trial.markRange / (100 - trial.markRange);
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
