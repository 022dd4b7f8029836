package io.tidemark.margin;

import static io.tidemark.margin.HedgeGroup.NO_ENTRY;

import io.tidemark.protocol.Money;

/**
 * Computes how far an account's live closes can raise its requirement, given that any of them may fill without the others, also in part.
 * The rules are in docs/formats.md, and the alternatives in journal/funded-closes.md. It allocates nothing. Not thread-safe.
 *
 * <p>In every method, {@code held} has the account's positions and {@code closing} the open lots of its live closes. {@code opening}
 * has those of its live opening orders that {@link #canExceedLotMargin}.
 */
public final class CloseCalculator {
    private static final int MAX_SMALL_PORTFOLIO_CONTRACT_COUNT = 16;

    // The outcome of a product is the set of sides whose closes have all filled.
    private static final int NO_CLOSES = 0;
    private static final int LONG_CLOSES = 1;
    private static final int SHORT_CLOSES = 2;
    private static final int ALL_CLOSES = LONG_CLOSES | SHORT_CLOSES;

    private static final int NO_CONTRACT = -1;
    private static final int SCRATCH_ACCOUNT = 0;

    private final PortfolioCalculator portfolio;
    private final ReferenceData referenceData;
    private final HedgeGroup group;
    private final CloseBounds bounds;
    private final WorstCaseSearch search;

    /** The totals of the selected group, with one variant for each outcome. */
    private final ProductTotals scenario;

    private final PositionStore noLots = new PositionStore();
    private final PositionStore scratchPositions = new PositionStore();
    private final PositionStore scratchCloses = new PositionStore();
    private final PositionStore scratchOpenings = new PositionStore();

    // The arguments of the current computation.
    private PositionStore held = new PositionStore();
    private PositionStore closing = held;
    private int account;

    /** Of the latest {@link #searchGroups}. */
    private boolean isExact;

    /** Uses the current marks of {@code portfolio}, which must be of {@code referenceData}. */
    public CloseCalculator(ReferenceData referenceData, PortfolioCalculator portfolio) {
        this.referenceData = referenceData;
        this.portfolio = portfolio;
        group = new HedgeGroup(referenceData.portfolioTerms);
        bounds = new CloseBounds(referenceData.portfolioTerms, portfolio);
        scenario = new ProductTotals(referenceData.portfolioTerms, ALL_CLOSES + 1);
        search = new WorstCaseSearch(referenceData.portfolioTerms, portfolio, bounds);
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

    /**
     * Returns whether an opening order in {@code contract} can raise a requirement by more than its margin, as by breaking a spread
     * with a dearer leg. It disregards the {@link #computeSlack}, and takes constant time unless a mark has changed.
     */
    public boolean canExceedLotMargin(int contract) {
        return bounds.canExceedLotMargin(contract);
    }

    /** Returns {@link #computeBound}, less the margin that {@code lots} have frozen if they open. */
    public long computeUnfrozenBound(int contract, boolean isOpening, long lots) {
        long lotBound = bounds.computeLotBound(contract) - (isOpening ? portfolio.getLotMargin(contract) : 0);
        return Math.min(MarginMath.multiplySaturated(lots, Math.max(0, lotBound)), Money.MAX_CENTS + 1);
    }

    /** Returns the sum of {@link #computeUnfrozenBound} over the live orders. */
    public long sumBounds(PositionStore closing, PositionStore opening, int account) {
        long sum = sumBounds(closing, account);
        for (int entry = 0; entry < opening.getEntryCount(account); entry++) {
            long lots = opening.getEntryLongLots(account, entry) + opening.getEntryShortLots(account, entry);
            long bound = computeUnfrozenBound(opening.getEntryContract(account, entry), /* isOpening= */ true, lots);
            sum = Math.min(sum + bound, Money.MAX_CENTS + 1);
        }
        return sum;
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

    /**
     * Returns the largest increase that the live closes can cause, in cents. It is an upper bound if the {@link WorstCaseSearch} of
     * a hedge reaches its limit, or if the gross margin would cap the requirement after the fills.
     */
    public long computeIncrease(PositionStore held, PositionStore closing, int account) {
        return computeIncrease(held, closing, noLots, account);
    }

    /** Also counts what the fills of {@code opening} can add beyond their margin. */
    public long computeIncrease(PositionStore held, PositionStore closing, PositionStore opening, int account) {
        if (opening.getEntryCount(account) == 0) {
            return closing.getEntryCount(account) == 0
                    ? 0
                    : limitIncrease(searchGroups(held, closing, opening, account), held, closing, opening, account);
        }
        // A pair of offsetting lots puts a contract into the hedges that its opening orders can form, and changes no
        // net lots.
        scratchPositions.copyAccount(held, account, SCRATCH_ACCOUNT);
        for (int entry = 0; entry < opening.getEntryCount(account); entry++) {
            scratchPositions.addLots(SCRATCH_ACCOUNT, opening.getEntryContract(account, entry), true, 1);
            scratchPositions.addLots(SCRATCH_ACCOUNT, opening.getEntryContract(account, entry), false, 1);
        }
        scratchCloses.copyAccount(closing, account, SCRATCH_ACCOUNT);
        scratchOpenings.copyAccount(opening, account, SCRATCH_ACCOUNT);
        return limitIncrease(
                searchGroups(scratchPositions, scratchCloses, scratchOpenings, SCRATCH_ACCOUNT),
                held,
                closing,
                opening,
                account);
    }

    /** Returns {@link #computeIncrease} with a further order of {@code lots}, which opens or closes the side {@code isLong}. */
    public long computeIncreaseWith(
            PositionStore held,
            PositionStore closing,
            PositionStore opening,
            int account,
            int contract,
            boolean isLong,
            boolean isOpening,
            long lots) {
        (isOpening ? opening : closing).addLots(account, contract, isLong, lots);
        long increase = computeIncrease(held, closing, opening, account);
        (isOpening ? opening : closing).addLots(account, contract, isLong, -lots);
        return increase;
    }

    /** Returns what a further close of {@code lots} adds to {@link #computeIncrease}. */
    public long computeAddedIncrease(
            PositionStore held, PositionStore closing, int account, int contract, boolean isLong, long lots) {
        if (!isHedged(held, account, contract)) {
            return 0;
        }
        long liveIncrease = computeIncrease(held, closing, account);
        return Math.max(
                0,
                computeIncreaseWith(held, closing, noLots, account, contract, isLong, /* isOpening= */ false, lots)
                        - liveIncrease);
    }

    /** Returns false if closes of {@code contract} have no effect on {@link #computeIncrease}. */
    public boolean isHedged(PositionStore held, int account, int contract) {
        group.indexPositions(held, account);
        return group.selectGroup(contract);
    }

    /** Returns whether the account's positions in the products of {@code contract} and {@code otherContract} form one hedge. */
    public boolean areInOneHedge(PositionStore held, int account, int contract, int otherContract) {
        return isHedged(held, account, contract) && group.containsContract(otherContract);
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
        long release = computeRelease(held, closing, account, contract, isLong, lots);
        return Math.max(0, Math.min(excess, loss - Math.max(0, release) / lots));
    }

    /** Returns the least by which a further close of {@code lots} lowers the requirement, before or after the other closes. */
    public long computeRelease(
            PositionStore held, PositionStore closing, int account, int contract, boolean isLong, long lots) {
        startAccount(held, closing, account);
        group.selectGroup(contract);
        loadScenario();
        long release = Long.MAX_VALUE;
        for (int outcome = NO_CLOSES; outcome <= ALL_CLOSES; outcome++) {
            long before = computeRequirementWithout(contract, isLong, 0, outcome);
            release = Math.min(release, before - computeRequirementWithout(contract, isLong, lots, outcome));
        }
        return release;
    }

    private long searchGroups(PositionStore held, PositionStore closing, PositionStore opening, int account) {
        group.indexPositions(held, account);
        long increase = 0;
        isExact = true;
        int closingCount = closing.getEntryCount(account);
        for (int entry = 0; entry < closingCount + opening.getEntryCount(account); entry++) {
            int contract = entry < closingCount
                    ? closing.getEntryContract(account, entry)
                    : opening.getEntryContract(account, entry - closingCount);
            if (group.selectGroup(contract)) {
                long groupIncrease = search.computeIncrease(group, held, closing, opening, account);
                increase += Math.min(groupIncrease, Long.MAX_VALUE - increase);
                isExact &= search.isExact();
            }
        }
        return increase;
    }

    private long limitIncrease(
            long increase, PositionStore held, PositionStore closing, PositionStore opening, int account) {
        long bound = isExact
                ? increase
                : Math.min(increase, sumBounds(closing, opening, account) + computeSlack(held, account));
        return bound == 0 ? 0 : Math.min(bound, portfolio.computeOffsetMargin(held, account));
    }

    private long computeRequirementWithout(int contract, boolean isLong, long lots, int outcome) {
        loadProduct(0, contract, isLong, lots);
        for (int index = 0; index < group.getProductCount(); index++) {
            scenario.selectVariant(index, outcome);
        }
        return scenario.computeRequirement();
    }

    private void startAccount(PositionStore held, PositionStore closing, int account) {
        this.held = held;
        this.closing = closing;
        this.account = account;
        group.indexPositions(held, account);
    }

    private void loadScenario() {
        scenario.clearProducts();
        for (int index = 0; index < group.getProductCount(); index++) {
            scenario.getOrAddProduct(group.getProduct(index));
            loadProduct(index, NO_CONTRACT, /* isLong= */ false, /* removedLots= */ 0);
        }
        scenario.findSpreads();
    }

    /** Computes the outcomes of one product, as if one side of {@code changedContract} had {@code removedLots} fewer. */
    private void loadProduct(int index, int changedContract, boolean isLong, long removedLots) {
        scenario.clearLots(index);
        for (int entry = group.getFirstEntry(index); entry != NO_ENTRY; entry = group.getNextEntry(entry)) {
            int contract = held.getEntryContract(account, entry);
            int closingEntry = closing.findEntry(account, contract);
            long longLots = held.getEntryLongLots(account, entry);
            long shortLots = held.getEntryShortLots(account, entry);
            long closingLongLots = closingEntry < 0 ? 0 : closing.getEntryLongLots(account, closingEntry);
            long closingShortLots = closingEntry < 0 ? 0 : closing.getEntryShortLots(account, closingEntry);
            if (contract == changedContract && isLong) {
                longLots -= removedLots;
            } else if (contract == changedContract) {
                shortLots -= removedLots;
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
    }
}
