package io.tidemark.margin;

import static io.tidemark.margin.HedgeGroup.NO_ENTRY;

import io.tidemark.protocol.Money;

/**
 * Computes how far an account's live closes can raise its requirement, given that any of them may fill without the others.
 * The rules are in docs/formats.md, and the alternatives in journal/funded-closes.md. It allocates nothing. Not thread-safe.
 *
 * <p>In every method, {@code held} has the account's positions and {@code closing} the open lots of its live closes.
 */
public final class CloseCalculator {
    /** With closes in more products of one hedge, the search is replaced by a bound, which takes linear time. */
    static final int MAX_SEARCHED_PRODUCT_COUNT = 16;

    private static final int MAX_SMALL_PORTFOLIO_CONTRACT_COUNT = 16;

    // The outcome of a product is the set of sides whose closes have all filled.
    private static final int NO_CLOSES = 0;
    private static final int LONG_CLOSES = 1;
    private static final int SHORT_CLOSES = 2;
    private static final int ALL_CLOSES = LONG_CLOSES | SHORT_CLOSES;

    private static final int MAX_PASS_COUNT = 3;
    private static final int NO_CONTRACT = -1;

    private final PortfolioCalculator portfolio;
    private final ReferenceData referenceData;
    private final HedgeGroup group;
    private final CloseBounds bounds;

    /** The totals of the selected group, with one variant for each outcome. {@link #outcomes} are selected. */
    private final ProductTotals scenario;

    // By product of the selected group.
    private final int[] closingSides;
    private final int[] outcomes;
    private final long[] closingBounds;

    // The arguments of the current computation.
    private PositionStore held = new PositionStore();
    private PositionStore closing = held;
    private int account;

    /** Uses the current marks of {@code portfolio}, which must be of {@code referenceData}. */
    public CloseCalculator(ReferenceData referenceData, PortfolioCalculator portfolio) {
        this.referenceData = referenceData;
        this.portfolio = portfolio;
        group = new HedgeGroup(referenceData.portfolioTerms);
        bounds = new CloseBounds(referenceData.portfolioTerms, portfolio);
        scenario = new ProductTotals(referenceData.portfolioTerms, ALL_CLOSES + 1);
        closingSides = new int[referenceData.getProductCount()];
        closingBounds = new long[referenceData.getProductCount()];
        outcomes = new int[referenceData.getProductCount()];
    }

    /** Returns whether a gateway may use {@link #computeBound} for {@code account} between two searches. */
    public static boolean isLargePortfolio(PositionStore held, int account) {
        return held.getEntryCount(account) > MAX_SMALL_PORTFOLIO_CONTRACT_COUNT;
    }

    /**
     * Returns the {@linkplain CloseBounds bound} of {@code lots}. Fills change a requirement by at most the sum of their bounds plus
     * one {@link #computeSlack}. It takes constant time unless a mark has changed.
     */
    public long computeBound(int contract, long lots) {
        return Math.min(MarginMath.multiplySaturated(lots, bounds.computeLotBound(contract)), Money.MAX_CENTS + 1);
    }

    /** Returns how far any set of fills can exceed the sum of their bounds. It takes time linear in the portfolio. */
    public long computeSlack(PositionStore held, int account) {
        return bounds.computeSlack(held, account);
    }

    /** Returns the most that a fill of {@code lots} adds to {@link #computeSlack}. Its bound includes that amount. */
    public long computeAddedSlack(int contract, long lots) {
        return Math.min(MarginMath.multiplySaturated(lots, bounds.computeLotSlack(contract)), Money.MAX_CENTS + 1);
    }

    /** Returns the sum of {@link #computeBound} over the live closes. */
    public long sumBounds(PositionStore closing, int account) {
        long sum = 0;
        for (int entry = 0; entry < closing.getEntryCount(account); entry++) {
            long lots = closing.getEntryLongLots(account, entry) + closing.getEntryShortLots(account, entry);
            sum = Math.min(sum + computeBound(closing.getEntryContract(account, entry), lots), Money.MAX_CENTS + 1);
        }
        return sum;
    }

    /** Returns the largest increase that the live closes can cause, in cents. */
    public long computeIncrease(PositionStore held, PositionStore closing, int account) {
        startAccount(held, closing, account);
        long increase = 0;
        for (int entry = 0; entry < closing.getEntryCount(account); entry++) {
            if (group.selectGroup(closing.getEntryContract(account, entry))) {
                increase += Math.min(searchIncrease(), Long.MAX_VALUE - increase);
            }
        }
        return increase;
    }

    /** Returns the part of {@link #computeIncrease} that falls to the hedge which includes {@code contract}. */
    public long computeHedgeIncrease(PositionStore held, PositionStore closing, int account, int contract) {
        startAccount(held, closing, account);
        return group.selectGroup(contract) ? searchIncrease() : 0;
    }

    /** Returns what a further close of {@code lots} adds to {@link #computeIncrease}. */
    public long computeAddedIncrease(
            PositionStore held, PositionStore closing, int account, int contract, boolean isLong, long lots) {
        startAccount(held, closing, account);
        if (!group.selectGroup(contract)) {
            return 0;
        }
        loadScenario();
        long liveIncrease = searchLoadedIncrease();
        loadProduct(0, contract, isLong, /* addedClosingLots= */ lots, /* removedLots= */ 0);
        return Math.max(0, searchLoadedIncrease() - liveIncrease);
    }

    /**
     * Returns the cents that a further close of {@code lots} at {@code price} freezes for each lot: its loss against the mark
     * beyond the margin that it releases, whether it fills before or after the other closes.
     */
    public long computeSecuredLoss(
            PositionStore held,
            PositionStore closing,
            int account,
            int contract,
            boolean isLong,
            long lots,
            long price) {
        long loss = OffMarketLoss.computeLoss(
                referenceData.getMarginTerms(contract), /* isBuy= */ !isLong, price, portfolio.getMark(contract));
        long excess = OffMarketLoss.computeClosingExcess(loss, portfolio.getLotMargin(contract));
        if (excess == 0) {
            return 0;
        }
        startAccount(held, closing, account);
        group.selectGroup(contract);
        loadScenario();
        long release = Long.MAX_VALUE;
        for (int outcome = NO_CLOSES; outcome <= ALL_CLOSES; outcome++) {
            long before = computeRequirementWithout(contract, isLong, 0, outcome);
            release = Math.min(release, before - computeRequirementWithout(contract, isLong, lots, outcome));
        }
        return Math.max(0, Math.min(excess, loss - Math.max(0, release) / lots));
    }

    private long computeRequirementWithout(int contract, boolean isLong, long lots, int outcome) {
        loadProduct(0, contract, isLong, /* addedClosingLots= */ 0, /* removedLots= */ lots);
        applyOutcomeToAll(outcome);
        return scenario.computeRequirement();
    }

    private void startAccount(PositionStore held, PositionStore closing, int account) {
        this.held = held;
        this.closing = closing;
        this.account = account;
        group.indexPositions(held, account);
    }

    private long searchIncrease() {
        loadScenario();
        return searchLoadedIncrease();
    }

    /**
     * Starts from the worse of all sells and all buys filling, which is where offsets across products add up, and then changes
     * the outcome of one product at a time for as long as that raises the requirement.
     */
    private long searchLoadedIncrease() {
        int productCount = group.getProductCount();
        int closingProductCount = 0;
        long bound = 0;
        for (int index = 0; index < productCount; index++) {
            closingProductCount += closingSides[index] == NO_CLOSES ? 0 : 1;
            bound = Math.min(bound + closingBounds[index], Money.MAX_CENTS + 1);
        }
        if (closingProductCount == 0) {
            return 0;
        }
        applyOutcomeToAll(NO_CLOSES);
        long current = scenario.computeRequirement();
        if (closingProductCount > MAX_SEARCHED_PRODUCT_COUNT) {
            return Math.max(0, Math.min(bound + computeSlack(held, account), computeWorstWithoutCredits() - current));
        }
        long worst = closingProductCount == 1 ? current : selectWorstDirection(current);
        int passCount = closingProductCount == 1 ? 1 : MAX_PASS_COUNT;
        for (long previous = -1; passCount > 0 && worst > previous; passCount--) {
            previous = worst;
            for (int index = 0; index < productCount; index++) {
                worst = selectWorstOutcome(index, worst);
            }
        }
        return worst - current;
    }

    private long computeWorstWithoutCredits() {
        long total = 0;
        for (int index = 0; index < group.getProductCount(); index++) {
            long worst = 0;
            for (int outcome = NO_CLOSES; outcome <= ALL_CLOSES; outcome++) {
                applyOutcome(index, outcome & closingSides[index]);
                worst = Math.max(worst, scenario.computeProductRequirement(index));
            }
            total += Math.min(worst, Long.MAX_VALUE - total);
        }
        return total;
    }

    private long selectWorstDirection(long current) {
        long worst = current;
        int worstOutcome = NO_CLOSES;
        for (int outcome = LONG_CLOSES; outcome <= SHORT_CLOSES; outcome++) {
            applyOutcomeToAll(outcome);
            long requirement = scenario.computeRequirement();
            if (requirement > worst) {
                worst = requirement;
                worstOutcome = outcome;
            }
        }
        applyOutcomeToAll(worstOutcome);
        return worst;
    }

    /** Returns the highest requirement over the outcomes of one product. {@code current} is that of the scenario. */
    private long selectWorstOutcome(int index, long current) {
        int initialOutcome = outcomes[index];
        int worstOutcome = initialOutcome;
        long worst = current;
        for (int outcome = NO_CLOSES; outcome <= closingSides[index]; outcome++) {
            if (outcome != initialOutcome && (outcome & ~closingSides[index]) == 0) {
                applyOutcome(index, outcome);
                long requirement = scenario.computeRequirement();
                if (requirement > worst) {
                    worst = requirement;
                    worstOutcome = outcome;
                }
            }
        }
        applyOutcome(index, worstOutcome);
        return worst;
    }

    private void loadScenario() {
        scenario.clearProducts();
        for (int index = 0; index < group.getProductCount(); index++) {
            scenario.getOrAddProduct(group.getProduct(index));
            loadProduct(index, NO_CONTRACT, /* isLong= */ false, /* addedClosingLots= */ 0, /* removedLots= */ 0);
        }
        scenario.findSpreads();
    }

    /**
     * Computes the outcomes of one product. One side of {@code changedContract} counts as if {@code addedClosingLots} more were
     * closing, and {@code removedLots} fewer were held.
     */
    private void loadProduct(int index, int changedContract, boolean isLong, long addedClosingLots, long removedLots) {
        scenario.clearLots(index);
        int sides = NO_CLOSES;
        long bound = 0;
        for (int entry = group.getFirstEntry(index); entry != NO_ENTRY; entry = group.getNextEntry(entry)) {
            int contract = held.getEntryContract(account, entry);
            int closingEntry = closing.findEntry(account, contract);
            long longLots = held.getEntryLongLots(account, entry);
            long shortLots = held.getEntryShortLots(account, entry);
            long closingLongLots = closingEntry < 0 ? 0 : closing.getEntryLongLots(account, closingEntry);
            long closingShortLots = closingEntry < 0 ? 0 : closing.getEntryShortLots(account, closingEntry);
            if (contract == changedContract && isLong) {
                longLots -= removedLots;
                closingLongLots += addedClosingLots;
            } else if (contract == changedContract) {
                shortLots -= removedLots;
                closingShortLots += addedClosingLots;
            }
            sides |= (closingLongLots > 0 ? LONG_CLOSES : 0) | (closingShortLots > 0 ? SHORT_CLOSES : 0);
            if (closingLongLots + closingShortLots > 0) {
                bound = Math.min(
                        bound + computeBound(contract, closingLongLots + closingShortLots), Money.MAX_CENTS + 1);
            }
            long lotMargin = portfolio.getLotMargin(contract);
            int weight = referenceData.portfolioTerms.weights[contract];
            for (int outcome = NO_CLOSES; outcome <= ALL_CLOSES; outcome++) {
                scenario.addPosition(
                        index,
                        outcome,
                        (outcome & LONG_CLOSES) == 0 ? longLots : longLots - closingLongLots,
                        (outcome & SHORT_CLOSES) == 0 ? shortLots : shortLots - closingShortLots,
                        lotMargin,
                        weight);
            }
        }
        closingSides[index] = sides;
        closingBounds[index] = bound;
        outcomes[index] = NO_CLOSES;
    }

    private void applyOutcomeToAll(int outcome) {
        for (int index = 0; index < group.getProductCount(); index++) {
            applyOutcome(index, outcome & closingSides[index]);
        }
    }

    private void applyOutcome(int index, int outcome) {
        scenario.selectVariant(index, outcome);
        outcomes[index] = outcome;
    }
}
