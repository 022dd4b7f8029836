package io.tidemark.ledger.hedge;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.margin.PortfolioCalculator;
import io.tidemark.protocol.Money;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.ReferenceDataBuilder;
import io.tidemark.reference.exchange.PositionStore;
import io.tidemark.reference.model.Product;
import io.tidemark.reference.model.Spread;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares the cached credits with {@link PortfolioCalculator} while positions, marks, spreads and contracts change. */
class CreditCacheTest {
    private static final int PRODUCT_COUNT = 12;
    private static final int SEED_COUNT = 15;
    private static final int STEP_COUNT = 1_500;

    /** By account, the contracts that it trades. The last two accounts become large. */
    private static final int[] CONTRACT_COUNTS = {3, 12, 45, Integer.MAX_VALUE};

    /** The larger amounts exceed an {@code int} of lots, an {@code int} of calendar charges, and a {@code long} of gross margin. */
    @ParameterizedTest
    @CsvSource({
        "5,500,500",
        "1000,100000,100000",
        "2000000000,500,500",
        "1000,500,100000000000",
        "40000000,100000000000,500"
    })
    void creditEqualsThatOfAFullComputation(long maxLots, long maxMinMarginCents, long maxCalendarCents) {
        int positiveCount = 0;
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            var trial = new Trial(seed, maxLots, maxMinMarginCents, maxCalendarCents);
            for (int step = 0; step < STEP_COUNT; step++) {
                int account = trial.changeState();
                for (LotMargins margins : trial.drawMargins()) {
                    long expected = margins.calculator.computeOffsetMargin(trial.positions, account);
                    long peekedCredit = trial.cache.peekCredit(account, margins);
                    assertThat(trial.cache.computeCredit(account, margins))
                            .as("seed %d, step %d", seed, step)
                            .isEqualTo(expected)
                            .isEqualTo(peekedCredit);
                    positiveCount += Long.signum(expected);
                }
            }
        }
        assertThat(positiveCount).isGreaterThan(STEP_COUNT);
    }

    private static final class Trial {
        final PositionStore positions = new PositionStore();
        final CreditCache cache = new CreditCache(positions);
        private final SplittableRandom random;
        private final long maxLots;
        private final long maxMinMarginCents;
        private final ReferenceDataBuilder builder = ReferenceData.builder();
        private ReferenceData data;
        private int contractCount;
        private LotMargins olderMargins;
        private LotMargins newerMargins;

        Trial(int seed, long maxLots, long maxMinMarginCents, long maxCalendarCents) {
            random = new SplittableRandom(seed);
            this.maxLots = maxLots;
            this.maxMinMarginCents = maxMinMarginCents;
            for (int product = 0; product < PRODUCT_COUNT; product++) {
                builder.addProduct(
                        new Product("P" + product, random.nextInt(10_001), random.nextLong(maxCalendarCents), 0, 0, 1));
            }
            while (contractCount < 60) {
                addContract();
            }
            for (int spread = 0; spread < 2 * seed; spread++) {
                addSpread();
            }
            data = builder.build();
            olderMargins = createMargins();
            newerMargins = createMargins();
        }

        /** Makes one random change, and returns the account to check. */
        int changeState() {
            int account = random.nextInt(CONTRACT_COUNTS.length);
            int choice = random.nextInt(500);
            if (choice == 0) {
                positions.clearLots(account);
                cache.onPositionsReplaced(account);
            } else if (choice == 1) {
                addContract();
                data = builder.build();
                olderMargins = createMargins();
                newerMargins = createMargins();
            } else if (choice < 20) {
                if (choice < 4) {
                    addSpread();
                    data = builder.build();
                }
                olderMargins = newerMargins;
                newerMargins = createMargins();
            } else {
                int contract = random.nextInt(Math.min(contractCount, CONTRACT_COUNTS[account]));
                positions.setLots(account, contract, drawLots(), drawLots());
                cache.onPositionChanged(account, contract);
            }
            return account;
        }

        /** Sometimes returns none, so that several changes precede a computation. */
        List<LotMargins> drawMargins() {
            return switch (random.nextInt(4)) {
                case 0 -> List.of();
                case 1 -> List.of(newerMargins);
                case 2 -> List.of(olderMargins);
                default -> List.of(olderMargins, newerMargins);
            };
        }

        private long drawLots() {
            return random.nextBoolean() ? 0 : random.nextLong(maxLots + 1);
        }

        private void addContract() {
            builder.addContract(
                    "C" + contractCount++,
                    "P" + random.nextInt(PRODUCT_COUNT),
                    0,
                    "50",
                    "0.25",
                    "0",
                    "-500",
                    "500",
                    Money.format(random.nextLong(maxMinMarginCents)),
                    random.nextInt(1, 4));
        }

        private void addSpread() {
            int product = random.nextInt(PRODUCT_COUNT);
            builder.addSpread(new Spread(
                    product,
                    random.nextInt(1, 4),
                    (product + random.nextInt(1, PRODUCT_COUNT)) % PRODUCT_COUNT,
                    random.nextInt(1, 4),
                    random.nextInt(10_001)));
        }

        private LotMargins createMargins() {
            var calculator = new PortfolioCalculator(data);
            for (int contract = 0; contract < contractCount; contract++) {
                calculator.setMark(
                        contract,
                        random.nextInt(-2_000, 2_000)
                                * data.getContract(contract).tickSize());
            }
            return new LotMargins(data.portfolioTerms, data.getSpreads().size(), calculator);
        }
    }
}
