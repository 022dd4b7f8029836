package io.tidemark.audit.reserve;

import static io.tidemark.margin.HedgeGroup.NO_ENTRY;

import io.tidemark.margin.HedgeGroup;
import io.tidemark.margin.OffMarketLoss;
import io.tidemark.margin.PortfolioCalculator;
import io.tidemark.margin.ProductTotals;
import io.tidemark.protocol.Money;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.PositionStore;
import io.tidemark.reference.model.MarginMath;

/**
 * Computes how far an account's live orders can raise its requirement and losses beyond their own freezes, given that any of them may fill
 * without the others, also in part. The rules are in docs/formats.md, and the alternatives in journal/funded-closes.md. It allocates
 * nothing. Not thread-safe.
 *
 * <p>In every method, {@code held} has the account's positions.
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
    private final HedgeBounds hedgeBounds;

    /** The totals of the selected group, with one variant for each outcome. */
    private final ProductTotals scenario;

    private final PositionStore scratchPositions = new PositionStore();

    // The arguments of the current computation.
    private PositionStore held = new PositionStore();
    private PositionStore closing = held;
    private int account;

    /** Uses the current marks of {@code portfolio}, which must be of {@code referenceData}. */
    public CloseCalculator(ReferenceData referenceData, PortfolioCalculator portfolio) {
        this.referenceData = referenceData;
        this.portfolio = portfolio;
        group = new HedgeGroup(referenceData.getPortfolioTerms());
        bounds = new CloseBounds(referenceData.getPortfolioTerms(), portfolio);
        scenario = new ProductTotals(referenceData.getPortfolioTerms(), ALL_CLOSES + 1);
        search = new WorstCaseSearch(referenceData.getPortfolioTerms(), portfolio);
        hedgeBounds = new HedgeBounds(referenceData.getPortfolioTerms(), portfolio, group);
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

    /**
     * Returns whether the exchange's chains of spreads are too steep for the {@linkplain CloseBounds bounds} to follow. {@link
     * #computeSlack} is then the whole scan, and {@link #computeIncreaseWithoutCredits} is a far closer start for an estimate.
     */
    public boolean disregardsSpreads() {
        return bounds.disregardsSpreads();
    }

    /** Bounds {@link #computeIncrease} by the bounds of the live orders. It holds for any subset of them, less the others' bounds. */
    public long computeLinearIncrease(PositionStore held, LiveOrders orders, int account) {
        long slack = disregardsSpreads() ? portfolio.computeCredits(held, account) : computeSlack(held, account);
        return Math.min(sumBounds(orders, account) + Math.min(slack, Money.MAX_CENTS), Money.MAX_CENTS + 1);
    }

    /**
     * Bounds {@link #computeIncrease} as if any fill ended all credits. If the bounds {@link #disregardsSpreads}, a further order raises
     * the true amount of that by at most its {@link #computeUnfrozenBound}. It takes time linear in the portfolio.
     */
    public long computeIncreaseWithoutCredits(PositionStore held, LiveOrders orders, int account) {
        long increase = Math.min(portfolio.computeCredits(held, account), Money.MAX_CENTS)
                + orders.losses().sumLossesBeyondMargin(account, portfolio);
        indexOpenedPositions(held, orders, account);
        for (int entry = 0; entry < scratchPositions.getEntryCount(SCRATCH_ACCOUNT); entry++) {
            if (group.selectGroup(scratchPositions.getEntryContract(SCRATCH_ACCOUNT, entry))) {
                hedgeBounds.loadWithoutSpreads(
                        scratchPositions, SCRATCH_ACCOUNT, /* includesOpening= */ true, orders, account);
                increase = Math.min(
                        increase + hedgeBounds.computeClosingIncrease() + hedgeBounds.computeOpeningExcess(),
                        Money.MAX_CENTS + 1);
            }
        }
        return increase;
    }

    /** Returns the most that a fill of {@code lots} adds to {@link #computeSlack}. Its bound includes that amount. */
    public long computeAddedSlack(int contract, long lots) {
        return Math.min(MarginMath.multiplySaturated(lots, bounds.computeLotSlack(contract)), Money.MAX_CENTS + 1);
    }

    /** Returns {@link #computeBound}, or if {@code lots} open, the like bound of what they add beyond their margin. */
    public long computeUnfrozenBound(int contract, boolean isOpening, long lots) {
        long lotBound = isOpening ? bounds.computeOpeningLotExcess(contract) : bounds.computeLotBound(contract);
        return Math.min(MarginMath.multiplySaturated(lots, lotBound), Money.MAX_CENTS + 1);
    }

    /** Returns the sum of {@link #computeUnfrozenBound} and of the unfrozen losses over the live orders. */
    public long sumBounds(LiveOrders orders, int account) {
        return Math.min(
                sumClosingBounds(orders, account) + sumBounds(orders.opening(), /* isOpening= */ true, account),
                Money.MAX_CENTS + 1);
    }

    /**
     * Returns the largest sum of the requirement's increase and the unfrozen losses that fills of the live orders can cause, less the
     * margin of the lots that they open, in cents. It is an upper bound if an opening order contributes, if the {@link WorstCaseSearch}
     * of a hedge reaches its limit, if closes of one position differ in their loss, or if the gross margin would cap the requirement.
     */
    public long computeIncrease(PositionStore held, LiveOrders orders, int account) {
        long increase = searchGroups(held, orders, account);
        long openingExcess = sumOpeningExcess(held, orders, account);
        if (openingExcess > 0 && isLargePortfolio(held, account)) {
            increase = Math.min(increase + openingExcess, computeLinearIncrease(held, orders, account));
            if (disregardsSpreads()) {
                // Both parts may have counted the loss of all credits.
                increase = Math.min(increase, computeIncreaseWithoutCredits(held, orders, account));
            }
        } else {
            increase += openingExcess;
        }
        return (increase == 0 ? 0 : Math.min(increase, portfolio.computeOffsetMargin(held, account)))
                + orders.losses().sumLossesBeyondMargin(account, portfolio);
    }

    /** Returns {@link #computeIncrease} with a further order of {@code lots}, which opens or closes the side {@code isLong}. */
    public long computeIncreaseWith(
            PositionStore held,
            LiveOrders orders,
            int account,
            int contract,
            boolean isLong,
            boolean isOpening,
            long lots) {
        orders.addLots(account, contract, isLong, isOpening, lots);
        long increase = computeIncrease(held, orders, account);
        orders.addLots(account, contract, isLong, isOpening, -lots);
        return increase;
    }

    /** Returns what a further order of {@code lots} adds to {@link #computeIncrease}. */
    public long computeAddedIncrease(
            PositionStore held,
            LiveOrders orders,
            int account,
            int contract,
            boolean isLong,
            boolean isOpening,
            long lots) {
        if (!canAddIncrease(held, orders, account, contract, isLong, isOpening, lots)) {
            return 0;
        }
        long liveIncrease = computeIncrease(held, orders, account);
        return Math.max(
                0, computeIncreaseWith(held, orders, account, contract, isLong, isOpening, lots) - liveIncrease);
    }

    /** Returns false if a further order of {@code lots} needs nothing beyond its own freeze. It takes no search. */
    public boolean canAddIncrease(
            PositionStore held,
            LiveOrders orders,
            int account,
            int contract,
            boolean isLong,
            boolean isOpening,
            long lots) {
        if (!isOpening && isHedged(held, account, contract)) {
            return true;
        }
        orders.addLots(account, contract, isLong, isOpening, lots);
        boolean hasExcess = false;
        if (orders.opening().getEntryCount(account) > 0) {
            indexOpenedPositions(held, orders, account);
            hasExcess = computeOpeningExcess(orders, account, contract) > 0;
        }
        orders.addLots(account, contract, isLong, isOpening, -lots);
        return hasExcess;
    }

    /** Bounds what the opening orders add beyond their margin after any fills of the closes, without a search. */
    public long sumOpeningExcess(PositionStore held, LiveOrders orders, int account) {
        int entryCount = orders.opening().getEntryCount(account);
        if (entryCount == 0) {
            return 0;
        }
        indexOpenedPositions(held, orders, account);
        long excess = 0;
        for (int entry = 0; entry < entryCount; entry++) {
            int contract = orders.opening().getEntryContract(account, entry);
            excess = Math.min(excess + computeOpeningExcess(orders, account, contract), Money.MAX_CENTS + 1);
        }
        return excess;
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

    /** Returns the loss against the mark of a lot that closes the side {@code isLong} at {@code price}, beyond a tenth of its margin. */
    public long computeExcessLoss(int contract, boolean isLong, long price) {
        long loss = OffMarketLoss.computeLoss(
                referenceData.getMarginTerms(contract), /* isBuy= */ !isLong, price, portfolio.getMark(contract));
        return OffMarketLoss.computeClosingExcess(loss, portfolio.getLotMargin(contract));
    }

    /**
     * Returns the part of {@link #computeExcessLoss} that each lot of a further close need not freeze. That is what the lot releases
     * beyond the tenth, whether it fills before or after the other closes. It is 0 if it would raise {@link #computeIncrease}.
     */
    public long computeUnfrozenLoss(
            PositionStore held, LiveOrders orders, int account, int contract, boolean isLong, long lots, long price) {
        return computeReplacedLoss(
                held,
                orders,
                account,
                contract,
                isLong,
                lots,
                price,
                /* ownLots= */ 0,
                /* oldLots= */ 0,
                /* oldLotLoss= */ 0);
    }

    /**
     * Returns {@link #computeUnfrozenLoss} for a further version of a live close of {@code ownLots}, which has {@code oldLotLoss} for
     * {@code oldLots}. Until the earlier versions have ended, the close counts with the larger loss for the larger number of lots.
     */
    public long computeReplacedLoss(
            PositionStore held,
            LiveOrders orders,
            int account,
            int contract,
            boolean isLong,
            long lots,
            long price,
            long ownLots,
            long oldLots,
            long oldLotLoss) {
        PositionStore closing = orders.closing();
        closing.addLots(account, contract, isLong, -ownLots);
        long lotLoss = computeReleasedLoss(held, closing, account, contract, isLong, lots, price);
        closing.addLots(account, contract, isLong, Math.max(lots, ownLots));
        long countedLotLoss = lots <= oldLots ? Math.min(lotLoss, oldLotLoss) : 0;
        boolean isCovered = lotLoss == countedLotLoss
                || coversLoss(
                        held,
                        orders,
                        account,
                        contract,
                        isLong,
                        Math.max(lots, oldLots),
                        Math.max(lotLoss, oldLotLoss),
                        oldLots,
                        oldLotLoss);
        closing.addLots(account, contract, isLong, ownLots - Math.max(lots, ownLots));
        return isCovered ? lotLoss : countedLotLoss;
    }

    /** Returns {@link #computeUnfrozenLoss} regardless of its effect on {@link #computeIncrease}. */
    public long computeReleasedLoss(
            PositionStore held,
            PositionStore closing,
            int account,
            int contract,
            boolean isLong,
            long lots,
            long price) {
        long excess = computeExcessLoss(contract, isLong, price);
        if (excess == 0) {
            return 0;
        }
        long lotMargin = portfolio.getLotMargin(contract);
        long lotRelease = Math.max(0, computeRelease(held, closing, account, contract, isLong, lots)) / lots;
        return Math.min(Math.min(excess, lotMargin), OffMarketLoss.computeClosingExcess(lotRelease, lotMargin));
    }

    /**
     * Returns whether {@link #computeIncrease} stays the same if a live close has {@code lotLoss} unfrozen for {@code lots}, in place of
     * {@code oldLotLoss} for {@code oldLots}.
     */
    private boolean coversLoss(
            PositionStore held,
            LiveOrders orders,
            int account,
            int contract,
            boolean isLong,
            long lots,
            long lotLoss,
            long oldLots,
            long oldLotLoss) {
        if (lotLoss <= portfolio.getLotMargin(contract) && !isHedged(held, account, contract)) {
            return true;
        }
        UnfrozenLosses losses = orders.losses();
        losses.addLots(account, contract, isLong, oldLotLoss, -oldLots);
        losses.addLots(account, contract, isLong, lotLoss, lots);
        long increase = computeIncrease(held, orders, account);
        losses.addLots(account, contract, isLong, lotLoss, -lots);
        losses.addLots(account, contract, isLong, oldLotLoss, oldLots);
        return increase == 0 || increase <= computeIncrease(held, orders, account);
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

    private long searchGroups(PositionStore held, LiveOrders orders, int account) {
        int entryCount = orders.closing().getEntryCount(account);
        if (entryCount == 0) {
            return 0;
        }
        group.indexPositions(held, account);
        long increase = 0;
        boolean isExact = true;
        for (int entry = 0; entry < entryCount; entry++) {
            if (group.selectGroup(orders.closing().getEntryContract(account, entry))) {
                long groupIncrease = search.computeIncrease(group, held, orders, account);
                if (!search.isExact()) {
                    isExact = false;
                    hedgeBounds.loadGroup(held, account, /* includesOpening= */ false, orders, account);
                    groupIncrease = Math.min(groupIncrease, hedgeBounds.computeClosingIncrease());
                }
                increase += Math.min(groupIncrease, Money.MAX_CENTS + 1 - increase);
            }
        }
        return isExact ? increase : Math.min(increase, sumClosingBounds(orders, account) + computeSlack(held, account));
    }

    /** Follows {@link #indexOpenedPositions}. Returns 0 for a group that was selected before. */
    private long computeOpeningExcess(LiveOrders orders, int account, int contract) {
        if (!group.selectGroup(contract)) {
            return 0;
        }
        hedgeBounds.loadGroup(scratchPositions, SCRATCH_ACCOUNT, /* includesOpening= */ true, orders, account);
        return hedgeBounds.computeOpeningExcess();
    }

    /** Indexes the positions as if all opening orders had filled, so that a group has every hedge that they can form. */
    private void indexOpenedPositions(PositionStore held, LiveOrders orders, int account) {
        PositionStore opening = orders.opening();
        scratchPositions.copyAccount(held, account, SCRATCH_ACCOUNT);
        for (int entry = 0; entry < opening.getEntryCount(account); entry++) {
            int contract = opening.getEntryContract(account, entry);
            scratchPositions.addLots(SCRATCH_ACCOUNT, contract, true, opening.getEntryLongLots(account, entry));
            scratchPositions.addLots(SCRATCH_ACCOUNT, contract, false, opening.getEntryShortLots(account, entry));
        }
        group.indexPositions(scratchPositions, SCRATCH_ACCOUNT);
    }

    private long sumClosingBounds(LiveOrders orders, int account) {
        return sumBounds(orders.closing(), /* isOpening= */ false, account)
                + orders.losses().sumLosses(account);
    }

    private long sumBounds(PositionStore orderLots, boolean isOpening, int account) {
        long sum = 0;
        for (int entry = 0; entry < orderLots.getEntryCount(account); entry++) {
            long lots = orderLots.getEntryLongLots(account, entry) + orderLots.getEntryShortLots(account, entry);
            long bound = computeUnfrozenBound(orderLots.getEntryContract(account, entry), isOpening, lots);
            sum = Math.min(sum + bound, Money.MAX_CENTS + 1);
        }
        return sum;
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
            int weight = referenceData.getPortfolioTerms().weights[contract];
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
