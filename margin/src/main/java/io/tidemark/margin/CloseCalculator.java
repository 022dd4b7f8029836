package io.tidemark.margin;

import static io.tidemark.margin.HedgeGroup.NO_ENTRY;

/**
 * Computes how far an account's live closes can raise its requirement, given that any of them may fill without the others.
 * The rules are in docs/formats.md, and the alternatives in journal/funded-closes.md. It allocates nothing once it has seen
 * its largest hedge. Not thread-safe.
 *
 * <p>In every method, {@code held} has the account's positions and {@code closing} the open lots of its live closes.
 */
public final class CloseCalculator {
    /** With closes in more products of one hedge, the search is replaced by a bound, which takes linear time. */
    static final int MAX_SEARCHED_PRODUCT_COUNT = 16;

    // The outcome of a product is the set of sides whose closes have all filled.
    private static final int NO_CLOSES = 0;
    private static final int LONG_CLOSES = 1;
    private static final int SHORT_CLOSES = 2;
    private static final int ALL_CLOSES = LONG_CLOSES | SHORT_CLOSES;

    private static final int MAX_PASS_COUNT = 3;
    private static final int SCENARIO_ACCOUNT = 0;

    private final PortfolioCalculator portfolio;
    private final ReferenceData referenceData;
    private final HedgeGroup group;

    /** The positions of the selected group after {@link #outcomes}. */
    private final PositionStore scenario = new PositionStore();

    // By product of the selected group.
    private final int[] closingSides;
    private final int[] outcomes;

    // The arguments of the current computation.
    private PositionStore held = scenario;
    private PositionStore closing = scenario;
    private int account;

    /** Uses the current marks of {@code portfolio}, which must be of {@code referenceData}. */
    public CloseCalculator(ReferenceData referenceData, PortfolioCalculator portfolio) {
        this.referenceData = referenceData;
        this.portfolio = portfolio;
        group = new HedgeGroup(referenceData);
        closingSides = new int[referenceData.getProductCount()];
        outcomes = new int[referenceData.getProductCount()];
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
        closing.addLots(account, contract, isLong, lots);
        long increase = searchIncrease();
        closing.addLots(account, contract, isLong, -lots);
        return increase == 0 ? 0 : Math.max(0, increase - searchIncrease());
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
        loadScenario(0, group.getProductCount());
        long release = Long.MAX_VALUE;
        for (int outcome = NO_CLOSES; outcome <= ALL_CLOSES; outcome++) {
            applyOutcomeToAll(outcome);
            long requirement = computeScenarioRequirement();
            scenario.addLots(SCENARIO_ACCOUNT, contract, isLong, -lots);
            release = Math.min(release, requirement - computeScenarioRequirement());
            scenario.addLots(SCENARIO_ACCOUNT, contract, isLong, lots);
        }
        return Math.max(0, Math.min(excess, loss - Math.max(0, release) / lots));
    }

    private void startAccount(PositionStore held, PositionStore closing, int account) {
        this.held = held;
        this.closing = closing;
        this.account = account;
        group.indexPositions(held, account);
    }

    /**
     * Starts from the worse of all sells and all buys filling, which is where offsets across products add up, and then changes
     * the outcome of one product at a time for as long as that raises the requirement.
     */
    private long searchIncrease() {
        int productCount = group.getProductCount();
        int closingProductCount = loadScenario(0, productCount);
        if (closingProductCount == 0) {
            return 0;
        }
        long current = computeScenarioRequirement();
        if (closingProductCount > MAX_SEARCHED_PRODUCT_COUNT) {
            return Math.max(0, computeWorstWithoutCredits() - current);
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
            loadScenario(index, index + 1);
            total += Math.min(selectWorstOutcome(index, computeScenarioRequirement()), Long.MAX_VALUE - total);
        }
        return total;
    }

    private long selectWorstDirection(long current) {
        long worst = current;
        int worstOutcome = NO_CLOSES;
        for (int outcome = LONG_CLOSES; outcome <= SHORT_CLOSES; outcome++) {
            applyOutcomeToAll(outcome);
            long requirement = computeScenarioRequirement();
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
                long requirement = computeScenarioRequirement();
                if (requirement > worst) {
                    worst = requirement;
                    worstOutcome = outcome;
                }
            }
        }
        applyOutcome(index, worstOutcome);
        return worst;
    }

    /** Copies a range of the group's products, and returns how many of them have closes. */
    private int loadScenario(int startIndex, int endIndex) {
        scenario.clearLots(SCENARIO_ACCOUNT);
        int closingProductCount = 0;
        for (int index = startIndex; index < endIndex; index++) {
            int sides = NO_CLOSES;
            for (int entry = group.getFirstEntry(index); entry != NO_ENTRY; entry = group.getNextEntry(entry)) {
                int contract = held.getEntryContract(account, entry);
                sides |= loadSide(contract, /* isLong= */ true, held.getEntryLongLots(account, entry))
                        | loadSide(contract, /* isLong= */ false, held.getEntryShortLots(account, entry));
            }
            closingSides[index] = sides;
            outcomes[index] = NO_CLOSES;
            closingProductCount += sides == NO_CLOSES ? 0 : 1;
        }
        return closingProductCount;
    }

    private int loadSide(int contract, boolean isLong, long lots) {
        scenario.addLots(SCENARIO_ACCOUNT, contract, isLong, lots);
        if (lots == 0 || closing.getLots(account, contract, isLong) == 0) {
            return NO_CLOSES;
        }
        return isLong ? LONG_CLOSES : SHORT_CLOSES;
    }

    private void applyOutcomeToAll(int outcome) {
        for (int index = 0; index < group.getProductCount(); index++) {
            applyOutcome(index, outcome & closingSides[index]);
        }
    }

    private void applyOutcome(int index, int outcome) {
        for (int side = LONG_CLOSES; side <= SHORT_CLOSES; side++) {
            if (((outcomes[index] ^ outcome) & side) != 0) {
                for (int entry = group.getFirstEntry(index); entry != NO_ENTRY; entry = group.getNextEntry(entry)) {
                    int contract = held.getEntryContract(account, entry);
                    long lots = closing.getLots(account, contract, side == LONG_CLOSES);
                    scenario.addLots(
                            SCENARIO_ACCOUNT, contract, side == LONG_CLOSES, (outcome & side) == 0 ? lots : -lots);
                }
            }
        }
        outcomes[index] = outcome;
    }

    private long computeScenarioRequirement() {
        return portfolio.computeRequirement(scenario, SCENARIO_ACCOUNT);
    }
}
