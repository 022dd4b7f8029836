package io.tidemark.margin;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.Prices;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.ReferenceDataBuilder;
import io.tidemark.reference.exchange.PositionStore;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Compares each reserve with the enumeration of all partial fills, for random spreads, weights, calendar charges and marks. */
class ReserveBoundsPropertyTest {
    private static final int TRIAL_COUNT = Integer.getInteger("seedCount", 6_000);
    private static final int ACCOUNT = 0;
    private static final long TICK = Prices.parse("1");

    /** By the number of orders, which bounds the number of combinations of fills. */
    private static final int[] MAX_ORDER_LOTS = {0, 200, 20, 7, 4, 2};

    /** The order has a second version of {@code lowLots}, whose fills retain only {@code lowLotRetention}. */
    private record LiveOrder(
            int contract,
            boolean isLong,
            boolean isOpening,
            int lots,
            long lotRetention,
            int lowLots,
            long lowLotRetention) {}

    private static final class Trial {
        final SplittableRandom random;
        final ReferenceData data;
        final PortfolioCalculator portfolio;
        final MarginRanges margins;
        final CreditRanges ranges;
        final LinearBounds linear;
        final PositionStore held = new PositionStore();
        final PositionStore closing = new PositionStore();
        final PositionStore opening = new PositionStore();
        final List<LiveOrder> orders = new ArrayList<>();
        final List<Integer> staleContracts = new ArrayList<>();

        Trial(int seed, int orderCount, int maxStaleCount) {
            random = new SplittableRandom(seed);
            data = drawReferenceData();
            portfolio = new PortfolioCalculator(data);
            margins = new MarginRanges(data);
            ranges = new CreditRanges(margins);
            linear = new LinearBounds(margins);
            int markRange = drawElement(0, 3, 45);
            int maxLots = drawElement(4, 25, 300);
            for (int contract = 0; contract < data.getContractCount(); contract++) {
                long mark = TICK * (100 + random.nextInt(-markRange, markRange + 1));
                portfolio.setMark(contract, mark);
                margins.setPrices(contract, mark, mark);
                for (boolean isLong : new boolean[] {true, false}) {
                    boolean isMainSide = isLong == (data.getContract(contract).product() % 2 == 0);
                    if (random.nextInt(10) < (isMainSide ? 7 : 3)) {
                        held.addLots(ACCOUNT, contract, isLong, random.nextInt(1, maxLots + 1));
                    }
                }
            }
            for (int count = 0; count < maxStaleCount; count++) {
                staleContracts.add(random.nextInt(data.getContractCount()));
                margins.setPrices(staleContracts.get(count), 90 * TICK, 110 * TICK);
            }
            ranges.updateMargins();
            linear.updateBounds();
            while (orders.size() < orderCount) {
                drawOrder(MAX_ORDER_LOTS[orderCount]);
            }
            ranges.loadPositions(held, ACCOUNT);
        }

        long computeLinearReserve() {
            long sum = sumBounds(closing, /* isOpening= */ false) + sumBounds(opening, /* isOpening= */ true);
            return sum == 0 ? 0 : sum + linear.computeSlack(held, ACCOUNT, ranges.getMaxSpreadCredit());
        }

        /** Returns the range reserve of the first {@code baseCount} orders, plus the linear one of the others. */
        long computeBasedReserve(int baseCount) {
            ranges.loadPositions(held, ACCOUNT);
            long sum = linear.computeSlack(held, ACCOUNT, ranges.getMaxSpreadCredit());
            for (LiveOrder order : orders.subList(0, baseCount)) {
                ranges.addOrder(order.contract(), order.isLong(), order.isOpening(), order.lots());
                sum += linear.computeSlackRise(order.contract(), order.lots());
            }
            for (LiveOrder order : orders.subList(baseCount, orders.size())) {
                sum += linear.computeBound(order.contract(), order.isOpening(), order.lots());
            }
            return sum + ranges.computeReserve();
        }

        private long sumBounds(PositionStore lots, boolean isOpening) {
            long sum = 0;
            for (int entry = 0; entry < lots.getEntryCount(ACCOUNT); entry++) {
                long entryLots = lots.getEntryLongLots(ACCOUNT, entry) + lots.getEntryShortLots(ACCOUNT, entry);
                sum += linear.computeBound(lots.getEntryContract(ACCOUNT, entry), isOpening, entryLots);
            }
            return sum;
        }

        /** Bisects the leg of the first order if {@code isBisected}. */
        long computeRangeReserve(boolean countsRetention, boolean isBisected) {
            ranges.loadPositions(held, ACCOUNT);
            if (isBisected) {
                ranges.selectLeg(
                        orders.get(0).contract(),
                        orders.get(0).isLong(),
                        orders.get(0).isOpening());
            }
            ranges.addOrders(closing, /* isOpening= */ false);
            ranges.addOrders(opening, /* isOpening= */ true);
            for (LiveOrder order : orders) {
                if (countsRetention && !order.isOpening()) {
                    ranges.addRetention(
                            order.contract(),
                            order.isLong(),
                            order.lots(),
                            order.lotRetention(),
                            order.lowLots(),
                            order.lowLotRetention());
                }
            }
            return ranges.computeReserve();
        }

        /** Returns the largest loss of credit at the current marks. */
        long computeExactReserve(boolean countsRetention) {
            return portfolio.computeOffsetMargin(held, ACCOUNT) - findLeastCredit(0, countsRetention);
        }

        private long findLeastCredit(int index, boolean countsRetention) {
            if (index == orders.size()) {
                return portfolio.computeOffsetMargin(held, ACCOUNT);
            }
            LiveOrder order = orders.get(index);
            long least = Long.MAX_VALUE;
            for (int lots = 0; lots <= order.lots(); lots++) {
                int change = order.isOpening() ? lots : -lots;
                long lotRetention = Math.min(
                        lots <= order.lowLots() ? order.lowLotRetention() : order.lotRetention(),
                        countsRetention ? portfolio.getLotMargin(order.contract()) : 0);
                held.addLots(ACCOUNT, order.contract(), order.isLong(), change);
                least = Math.min(least, findLeastCredit(index + 1, countsRetention) + lots * lotRetention);
                held.addLots(ACCOUNT, order.contract(), order.isLong(), -change);
            }
            return least;
        }

        private void drawOrder(int maxLots) {
            int contract = orders.isEmpty() || random.nextBoolean()
                    ? random.nextInt(data.getContractCount())
                    : orders.get(0).contract();
            boolean isLong = random.nextBoolean();
            boolean isOpening = random.nextBoolean();
            long freeLots = held.getLots(ACCOUNT, contract, isLong) - closing.getLots(ACCOUNT, contract, isLong);
            int lots = (int) Math.min(random.nextInt(1, maxLots + 1), isOpening ? maxLots : freeLots);
            if (lots > 0) {
                // A single order retains its whole margin.
                boolean isPlain = maxLots == MAX_ORDER_LOTS[1];
                long lotRetention = isOpening
                        ? 0
                        : portfolio.getLotMargin(contract) * (isPlain ? 100 : drawElement(0, 40, 100, 100, 120)) / 100;
                int lowLots = isPlain || random.nextBoolean() ? 0 : random.nextInt(lots + 1);
                orders.add(new LiveOrder(
                        contract, isLong, isOpening, lots, lotRetention, lowLots, lotRetention / drawElement(2, 100)));
                (isOpening ? opening : closing).addLots(ACCOUNT, contract, isLong, lots);
            }
        }

        private ReferenceData drawReferenceData() {
            ReferenceDataBuilder builder = ReferenceData.builder();
            int productCount = random.nextInt(1, 7);
            int maxRatio = drawElement(1, 3, 20);
            for (int product = 0; product < productCount; product++) {
                String name = "P" + product;
                int multiplier = random.nextInt(1, 50);
                builder.addProduct(
                        name, "0.1", String.valueOf(multiplier * drawElement(0, 1, 1, 30)), 1_000_000, 1_000_000);
                for (int month = random.nextInt(3); month >= 0; month--) {
                    int weight = drawElement(1, 1, 3, 10);
                    String lotMultiplier = String.valueOf(multiplier * weight);
                    builder.addContract(
                            name + "M" + month, name, 0, lotMultiplier, "1", "100", "50", "150", "0", weight);
                }
                for (int link = random.nextInt(3); link > 0 && product > 0; link--) {
                    builder.addSpread(
                            "P" + (random.nextBoolean() ? product - 1 : random.nextInt(product)),
                            random.nextInt(1, maxRatio + 1),
                            name,
                            random.nextInt(1, maxRatio + 1),
                            "0." + random.nextInt(10, 100));
                }
            }
            return builder.addMember("M", "0").addAccount("A", "M", 0, "").build();
        }

        private int drawElement(int... values) {
            return values[random.nextInt(values.length)];
        }
    }

    @Test
    void creditIsExactAtKnownMarksAndNeedsNoReserveWithoutOrders() {
        for (int seed = 0; seed < TRIAL_COUNT; seed++) {
            var trial = new Trial(seed, /* orderCount= */ 0, /* maxStaleCount= */ 0);
            assertThat(trial.ranges.getMaxCredit())
                    .as("seed %d", seed)
                    .isEqualTo(trial.portfolio.computeOffsetMargin(trial.held, ACCOUNT));
            assertThat(new Trial(seed, 0, seed % 3).ranges.computeReserve())
                    .as("seed %d", seed)
                    .isZero();
        }
    }

    @Test
    void eachReserveCoversAllFills() {
        for (int seed = 0; seed < TRIAL_COUNT; seed++) {
            var trial = new Trial(seed, 1 + seed % 5, /* maxStaleCount= */ 0);
            assertReservesCover(trial, seed);
        }
    }

    @Test
    void eachReserveCoversAllFillsAtAllMarksOfStaleContracts() {
        for (int seed = 0; seed < TRIAL_COUNT / 3; seed++) {
            var trial = new Trial(seed, 1 + seed % 5, 1 + seed % 4);

            int staleCount = trial.staleContracts.size();
            // All corners, and as many random points.
            for (int point = 0; point < 2 << staleCount; point++) {
                for (int index = 0; index < staleCount; index++) {
                    int price =
                            point >> staleCount > 0 ? trial.random.nextInt(90, 111) : 90 + 20 * (point >> index & 1);
                    trial.portfolio.setMark(trial.staleContracts.get(index), price * TICK);
                }
                assertThat(trial.ranges.getMaxCredit())
                        .as("seed %d", seed)
                        .isGreaterThanOrEqualTo(trial.portfolio.computeOffsetMargin(trial.held, ACCOUNT));
                assertReservesCover(trial, seed);
            }
        }
    }

    @Test
    void orderOutsideTheHedgedProductsAddsNothing() {
        int outsideCount = 0;
        for (int seed = 0; seed < TRIAL_COUNT; seed++) {
            var trial = new Trial(seed, 2 + seed % 2, /* maxStaleCount= */ 0);
            long products = trial.ranges.getHedgedProducts();
            long reserve = trial.computeExactReserve(/* countsRetention= */ false);
            if (trial.orders.removeIf(order -> !trial.ranges.canRemoveCredit(products, order.contract()))) {
                outsideCount++;
                assertThat(trial.computeExactReserve(/* countsRetention= */ false))
                        .as("seed %d", seed)
                        .isEqualTo(reserve);
            }
        }

        assertThat(outsideCount).isGreaterThan(TRIAL_COUNT / 20);
    }

    @Test
    void bisectionIsExactForMostSingleOrders() {
        int inexactCount = 0;
        for (int seed = 0; seed < TRIAL_COUNT; seed++) {
            var trial = new Trial(seed, /* orderCount= */ 1, /* maxStaleCount= */ 0);

            boolean isExact =
                    trial.computeRangeReserve(true, true) == trial.computeExactReserve(/* countsRetention= */ true);
            inexactCount += isExact ? 0 : 1;
        }

        assertThat(inexactCount).isLessThan(TRIAL_COUNT * 3 / 100);
    }

    private static void assertReservesCover(Trial trial, int seed) {
        long lostCredit = trial.computeExactReserve(/* countsRetention= */ false);
        long exactReserve = trial.computeExactReserve(/* countsRetention= */ true);
        assertThat(trial.computeLinearReserve()).as("linear, seed %d", seed).isGreaterThanOrEqualTo(lostCredit);
        for (int baseCount = 1; baseCount < trial.orders.size(); baseCount++) {
            assertThat(trial.computeBasedReserve(baseCount))
                    .as("base of %d orders, seed %d", baseCount, seed)
                    .isGreaterThanOrEqualTo(lostCredit);
        }
        long rangeReserve = trial.computeRangeReserve(/* countsRetention= */ false, /* isBisected= */ false);
        assertThat(rangeReserve).as("range, seed %d", seed).isBetween(lostCredit, trial.ranges.getMaxCredit());
        long retainedReserve = trial.computeRangeReserve(/* countsRetention= */ true, /* isBisected= */ false);
        assertThat(retainedReserve).as("retained, seed %d", seed).isBetween(exactReserve, rangeReserve);
        assertThat(trial.computeRangeReserve(/* countsRetention= */ true, /* isBisected= */ true))
                .as("bisected, seed %d", seed)
                .isBetween(exactReserve, retainedReserve);
    }
}
