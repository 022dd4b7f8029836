package io.tidemark.margin;

import static io.tidemark.reference.model.MarginMath.capCents;
import static io.tidemark.reference.model.MarginMath.multiplySaturated;

import io.tidemark.protocol.Money;
import io.tidemark.reference.exchange.PositionStore;
import io.tidemark.reference.model.Bounds;
import io.tidemark.reference.model.PortfolioTerms;
import io.tidemark.reference.model.Spread;
import java.util.Arrays;

/**
 * Bounds the <em>hedge credit</em>, which is the gross margin less the requirement, that any fills of an account's orders can remove.
 * It evaluates the requirement on ranges of lots, and holds at all margins within {@link MarginRanges}. A computation is {@link
 * #loadPositions}, optionally {@link #selectLeg}, any calls of the {@code add} methods, and one {@link #computeReserve}.
 *
 * <p>It takes time linear in the portfolio, and allocates nothing. Amounts are cents, and exceed {@link Money#MAX_CENTS} on
 * overflow. Not thread-safe.
 */
public final class CreditRanges {
    private static final int MAX_SPLIT_COUNT = 32;
    private static final int ABSENT = -1;

    private final MarginRanges margins;
    private final PortfolioTerms terms;

    // By product.
    private final long[] minUnitMargins;
    private final int[] indexes;

    // By contract: the position of an ordered one in the arrays below. It is valid only if that position holds the
    // contract.
    private final int[] orderedIndexes;

    // The contracts with orders, and the ranges of their net units.
    private final int[] orderedContracts;
    private final long[] minNetUnits;
    private final long[] maxNetUnits;
    private int orderedCount;

    // By index, which numbers the account's products in the order of their addition.
    private final int[] products;
    private final ProductChange[] changes;
    private int productCount;

    /** The spreads between the first {@link #linkedCount} products, in priority order. */
    private final int[] spreads;

    private int spreadCount;
    private int linkedCount;

    // The parts of a bisection: the least and the most filled lots, and the reserve.
    private final long[] minFills = new long[MAX_SPLIT_COUNT + 1];
    private final long[] maxFills = new long[MAX_SPLIT_COUNT + 1];
    private final long[] partReserves = new long[MAX_SPLIT_COUNT + 1];

    private PositionStore held = new PositionStore();
    private int account;

    /** The margins and calendar charges of all held and opening lots. No sum overflows unless this exceeds {@link Money#MAX_CENTS}. */
    private long totalCents;

    // The selected leg, its ordered lots, the least that their fills retain, and what its product counts for that.
    private int legContract;
    private boolean isLegLong;
    private boolean isLegOpening;
    private long legLots;
    private long legRetention;
    private long legSideRetention;

    // Sets of products, by their indexes modulo 64: those with spreads, those whose calendar charge can exceed the
    // credit of a pair of
    // lots, and those in which the positions earn credit.
    private long linkedProducts;
    private long overchargedProducts;
    private long hedgedProducts;

    private boolean hasOrders;
    private long maxCredit;
    private long maxSpreadCredit;

    public CreditRanges(MarginRanges margins) {
        this.margins = margins;
        terms = margins.referenceData.portfolioTerms;
        int capacity = terms.calendarCharges.length;
        minUnitMargins = new long[capacity];
        indexes = new int[capacity];
        Arrays.fill(indexes, ABSENT);
        minNetUnits = new long[terms.products.length];
        maxNetUnits = new long[terms.products.length];
        orderedIndexes = new int[terms.products.length];
        orderedContracts = new int[terms.products.length];
        products = new int[capacity];
        changes = new ProductChange[capacity];
        Arrays.setAll(changes, index -> new ProductChange());
        spreads = new int[terms.spreads.length];
    }

    /** Must follow each change of the margins. */
    public void updateMargins() {
        Arrays.fill(minUnitMargins, Bounds.MAX_LOT_VALUE_CENTS);
        for (int contract = 0; contract < terms.products.length; contract++) {
            if (!margins.referenceData.isExpired(contract)) {
                int product = terms.products[contract];
                minUnitMargins[product] =
                        Math.min(minUnitMargins[product], margins.minMargins[contract] / terms.weights[contract]);
            }
        }
        overchargedProducts = 0;
        for (int product = 0; product < minUnitMargins.length; product++) {
            linkedProducts |= terms.linkedProducts[product].length > 0 ? 1L << product : 0;
            overchargedProducts |= terms.calendarCharges[product] > 2 * minUnitMargins[product] ? 1L << product : 0;
        }
    }

    /** Returns false if no order in {@code contract} can remove credit from positions with these {@link #getHedgedProducts}. */
    public boolean canRemoveCredit(long productSet, int contract) {
        long exposed = productSet | overchargedProducts;
        // A fill in a hedged product can form a spread, and a bisected reserve may count on its credit.
        exposed |= (exposed & linkedProducts) == 0 ? 0 : linkedProducts;
        return (exposed >>> terms.products[contract] & 1) != 0;
    }

    /** Starts a computation. The account's lots in {@code positions} must not change during it. */
    public void loadPositions(PositionStore positions, int accountIndex) {
        held = positions;
        account = accountIndex;
        while (productCount > 0) {
            indexes[products[--productCount]] = ABSENT;
        }
        orderedCount = 0;
        hasOrders = false;
        legContract = ABSENT;
        legLots = 0;
        legRetention = 0;
        legSideRetention = 0;
        linkedCount = 0;
        spreadCount = 0;
        totalCents = 0;
        addHeldLots(positions.getRow(accountIndex));
        hedgedProducts = hasOverflow() ? -1 : 0;
        maxSpreadCredit = hasOverflow() ? totalCents : computeMaxSpreadCredit();
        long credit = maxSpreadCredit;
        for (int index = 0; index < productCount; index++) {
            credit += changes[index].computeMaxCredit();
            hedgedProducts |= changes[index].holdsBothSides() ? 1L << products[index] : 0;
        }
        maxCredit = hasOverflow() ? totalCents : Math.max(0, credit);
    }

    /** Returns the greatest hedge credit of the positions. It is exact if their margins are known. */
    public long getMaxCredit() {
        return maxCredit;
    }

    /** Returns an opaque summary of the positions for {@link #canRemoveCredit}. It holds at all marks, and -1 for any positions. */
    public long getHedgedProducts() {
        return hedgedProducts;
    }

    /** Returns the part of {@link #getMaxCredit} that spreads earn. */
    public long getMaxSpreadCredit() {
        return maxSpreadCredit;
    }

    /** Makes {@link #computeReserve} bisect the filled quantity of the orders that open or close the side {@code isLong} of {@code contract}. */
    public void selectLeg(int contract, boolean isLong, boolean isOpening) {
        legContract = contract;
        isLegLong = isLong;
        isLegOpening = isOpening;
    }

    /** Adds an order for each side of the account's entries in {@code orderedLots}. */
    public void addOrders(PositionStore orderedLots, boolean isOpening) {
        for (int entry = 0; entry < orderedLots.getEntryCount(account); entry++) {
            int contract = orderedLots.getEntryContract(account, entry);
            addOrder(contract, /* isLong= */ true, isOpening, orderedLots.getEntryLongLots(account, entry));
            addOrder(contract, /* isLong= */ false, isOpening, orderedLots.getEntryShortLots(account, entry));
        }
    }

    /** Adds an order that opens or closes the side {@code isLong}. An order in an expired contract has no effect. */
    public void addOrder(int contract, boolean isLong, boolean isOpening, long lots) {
        if (lots > 0 && !margins.referenceData.isExpired(contract)) {
            hasOrders = true;
            addToTotal(contract, isOpening ? lots : 0);
            addFills(contract, isLong, isOpening, 0, lots, /* sign= */ 1);
            legLots += isSelected(contract, isLong, isOpening) ? lots : 0;
        }
    }

    /**
     * Lowers the reserve by what the shard retains from the fills of an added close: {@code lotRetention} for each of its {@code lots},
     * unless it trades at most {@code lowLots}, with at least {@code lowLotRetention} each. No lot counts more than it releases.
     */
    public void addRetention(
            int contract, boolean isLong, long lots, long lotRetention, long lowLots, long lowLotRetention) {
        long high = Math.min(lotRetention, margins.minMargins[contract]);
        long low = Math.min(lowLotRetention, high);
        // A lot that does not fill removes no credit within the product.
        long sideRetention = Math.min(lots * high, lowLots * low + (lots - lowLots) * 2 * margins.maxMargins[contract]);
        addRetainedMargin(contract, isLong, sideRetention, lots * high - lowLots * (high - low));
    }

    /** Like {@link #addRetention}, for the cents by side in the account's entries. No lot of them may count more than its least margin. */
    public void addRetentions(PositionStore cents) {
        for (int entry = 0; entry < cents.getEntryCount(account); entry++) {
            long longCents = cents.getEntryLongLots(account, entry);
            long shortCents = cents.getEntryShortLots(account, entry);
            addRetainedMargin(cents.getEntryContract(account, entry), /* isLong= */ true, longCents, longCents);
            addRetainedMargin(cents.getEntryContract(account, entry), /* isLong= */ false, shortCents, shortCents);
        }
    }

    /** Returns the most that any fills of the orders can remove from the credit, less what the shard retains from them. */
    public long computeReserve() {
        if (!hasOrders || hasOverflow() || maxCredit == 0) {
            return hasOrders ? maxCredit : 0;
        }
        long reserve = Math.min(maxCredit, computeLoss());
        return Math.max(0, reserve > 0 && legLots > 0 ? Math.min(reserve, bisectLeg(reserve)) : reserve);
    }

    private void addRetainedMargin(int contract, boolean isLong, long sideCents, long legCents) {
        if (!margins.referenceData.isExpired(contract)) {
            getOrAddProduct(contract).addRetainedMargin(isLong, sideCents);
            if (isSelected(contract, isLong, /* isOpening= */ false)) {
                legSideRetention += sideCents;
                legRetention += legCents;
            }
        }
    }

    /** Splits the filled quantity of the selected leg, always in the part with the largest reserve. */
    private long bisectLeg(long reserve) {
        addFills(legContract, isLegLong, isLegOpening, 0, legLots, /* sign= */ -1);
        getOrAddProduct(legContract).addRetainedMargin(isLegLong, -legSideRetention);
        minFills[0] = 0;
        maxFills[0] = legLots;
        partReserves[0] = reserve;
        int worst = 0;
        for (int part = 1;
                part <= MAX_SPLIT_COUNT && minFills[worst] < maxFills[worst] && partReserves[worst] > 0;
                part++) {
            maxFills[part] = maxFills[worst];
            maxFills[worst] = (minFills[worst] + maxFills[worst]) / 2;
            minFills[part] = maxFills[worst] + 1;
            partReserves[worst] = evaluatePart(minFills[worst], maxFills[worst]);
            partReserves[part] = evaluatePart(minFills[part], maxFills[part]);
            for (int other = 0; other <= part; other++) {
                worst = partReserves[other] > partReserves[worst] ? other : worst;
            }
        }
        return partReserves[worst];
    }

    private long evaluatePart(long minLots, long maxLots) {
        ProductChange change = getOrAddProduct(legContract);
        long certainRetention = computeMinRetention(minLots);
        long furtherRetention = computeMinRetention(maxLots) - certainRetention;

        change.addRetainedMargin(isLegLong, furtherRetention);
        addFills(legContract, isLegLong, isLegOpening, minLots, maxLots, /* sign= */ 1);
        long reserve = Math.min(maxCredit, computeLoss()) - certainRetention;
        addFills(legContract, isLegLong, isLegOpening, minLots, maxLots, /* sign= */ -1);
        change.addRetainedMargin(isLegLong, -furtherRetention);

        return reserve;
    }

    /** The lots of the selected leg that do not fill may be those that retain their whole margin. */
    private long computeMinRetention(long filledLots) {
        return Math.max(0, legRetention - (legLots - filledLots) * margins.minMargins[legContract]);
    }

    private boolean isSelected(int contract, boolean isLong, boolean isOpening) {
        return contract == legContract && isLong == isLegLong && isOpening == isLegOpening;
    }

    private void addFills(int contract, boolean isLong, boolean isOpening, long minLots, long maxLots, int sign) {
        ProductChange change = getOrAddProduct(contract);
        int weight = terms.weights[contract];
        long minChange = isOpening ? minLots : -maxLots;
        long maxChange = isOpening ? maxLots : -minLots;
        change.addChange(
                isLong, minChange, maxChange, margins.minMargins[contract], margins.maxMargins[contract], weight, sign);
        int index = getOrAddOrderedContract(contract);
        change.addNetUnits(minNetUnits[index], maxNetUnits[index], /* sign= */ -1);
        minNetUnits[index] += sign * (isLong ? minChange : -maxChange) * weight;
        maxNetUnits[index] += sign * (isLong ? maxChange : -minChange) * weight;
        change.addNetUnits(minNetUnits[index], maxNetUnits[index], /* sign= */ 1);
    }

    private int getOrAddOrderedContract(int contract) {
        int index = orderedIndexes[contract];
        if (index < orderedCount && orderedContracts[index] == contract) {
            return index;
        }
        int entry = held.findEntry(account, contract);
        long netLots = entry < 0 ? 0 : held.getEntryLongLots(account, entry) - held.getEntryShortLots(account, entry);
        orderedIndexes[contract] = orderedCount;
        orderedContracts[orderedCount] = contract;
        minNetUnits[orderedCount] = netLots * terms.weights[contract];
        maxNetUnits[orderedCount] = netLots * terms.weights[contract];
        return orderedCount++;
    }

    private void addHeldLots(long[] row) {
        int entryCount = PositionStore.getEntryCount(row);
        // This loop has no branch that depends on a margin, so the cache misses of the margins overlap.
        for (int entry = 0; entry < entryCount; entry++) {
            addToTotal(
                    PositionStore.getEntryContract(row, entry),
                    PositionStore.getEntryLongLots(row, entry) + PositionStore.getEntryShortLots(row, entry));
        }
        for (int entry = 0; entry < entryCount; entry++) {
            int contract = PositionStore.getEntryContract(row, entry);
            getOrAddProduct(contract)
                    .addHeldLots(
                            PositionStore.getEntryLongLots(row, entry),
                            PositionStore.getEntryShortLots(row, entry),
                            margins.minMargins[contract],
                            margins.maxMargins[contract],
                            terms.weights[contract]);
        }
    }

    private long computeMaxSpreadCredit() {
        startSpreads();
        long credit = 0;
        for (int position = 0; position < spreadCount; position++) {
            Spread spread = terms.spreads[spreads[position]];
            ProductChange legA = changes[indexes[spread.productA()]];
            ProductChange legB = changes[indexes[spread.productB()]];
            long count = consumeRemainders(spread, legA, legB);
            hedgedProducts |= count > 0 ? linkedProducts : 0;
            credit += legA.computeMaxLegCredit(spread.creditRate(), count * spread.ratioA())
                    + legB.computeMaxLegCredit(spread.creditRate(), count * spread.ratioB());
        }
        return credit;
    }

    /** Returns the bound of the loss, which can be negative if some fills are certain. */
    private long computeLoss() {
        startSpreads();
        long loss = 0;
        for (int index = 0; index < productCount; index++) {
            loss += changes[index].computeLoss();
        }
        for (int position = 0; position < spreadCount; position++) {
            Spread spread = terms.spreads[spreads[position]];
            ProductChange legA = changes[indexes[spread.productA()]];
            ProductChange legB = changes[indexes[spread.productB()]];
            long count = consumeRemainders(spread, legA, legB);
            long minCount = consumeRanges(spread, legA, legB);
            loss += legA.computeLegLoss(spread.creditRate(), count * spread.ratioA(), minCount * spread.ratioA())
                    + legB.computeLegLoss(spread.creditRate(), count * spread.ratioB(), minCount * spread.ratioB());
        }
        return loss;
    }

    /** Applies {@code spread} to the held lots, and returns its count. */
    private static long consumeRemainders(Spread spread, ProductChange legA, ProductChange legB) {
        long count = computeMinCount(spread, legA.remainder, legA.remainder, legB.remainder, legB.remainder);
        legA.remainder -= Long.signum(legA.remainder) * count * spread.ratioA();
        legB.remainder -= Long.signum(legB.remainder) * count * spread.ratioB();
        return count;
    }

    /** Applies {@code spread} to the ranges of the remainders, and returns its least count. */
    private static long consumeRanges(Spread spread, ProductChange legA, ProductChange legB) {
        long minA = legA.minRemainder;
        long maxA = legA.maxRemainder;
        long minB = legB.minRemainder;
        long maxB = legB.maxRemainder;
        long count = computeMinCount(spread, minA, maxA, minB, maxB);
        if (minA == maxA && minB == maxB) {
            legA.minRemainder = minA - Long.signum(minA) * count * spread.ratioA();
            legB.minRemainder = minB - Long.signum(minB) * count * spread.ratioB();
            legA.maxRemainder = legA.minRemainder;
            legB.maxRemainder = legB.minRemainder;
        } else {
            legA.minRemainder = -computeMaxRemainder(-minA, spread.ratioA(), -minB, spread.ratioB());
            legB.minRemainder = -computeMaxRemainder(-minB, spread.ratioB(), -minA, spread.ratioA());
            legA.maxRemainder = computeMaxRemainder(maxA, spread.ratioA(), maxB, spread.ratioB());
            legB.maxRemainder = computeMaxRemainder(maxB, spread.ratioB(), maxA, spread.ratioA());
        }
        return count;
    }

    private static long computeMinCount(Spread spread, long minA, long maxA, long minB, long maxB) {
        if (minA > 0 && maxB < 0) {
            return Math.min(minA / spread.ratioA(), -maxB / spread.ratioB());
        }
        return maxA < 0 && minB > 0 ? Math.min(-maxA / spread.ratioA(), minB / spread.ratioB()) : 0;
    }

    /** A spread moves a remainder toward 0: a positive one at least, and a negative one at most, as far as the other leg allows. */
    private static long computeMaxRemainder(long max, long ratio, long otherMax, long otherRatio) {
        if (max <= 0 ? otherMax <= 0 : otherMax >= 0) {
            return max;
        }
        long units = capCents(multiplySaturated(Math.abs(otherMax) / otherRatio, ratio));
        return max <= 0 ? Math.min(0, max + units) : Math.max(max - units, Math.min(max, ratio - 1));
    }

    private void startSpreads() {
        if (linkedCount < productCount && productCount > 1) {
            linkedCount = productCount;
            spreadCount = terms.findSpreads(products, productCount, indexes, spreads);
        }
        for (int index = 0; spreadCount > 0 && index < productCount; index++) {
            changes[index].resetRemainders();
        }
    }

    private ProductChange getOrAddProduct(int contract) {
        int product = terms.products[contract];
        if (indexes[product] == ABSENT) {
            indexes[product] = productCount;
            products[productCount] = product;
            changes[productCount++].clearLots(terms.calendarCharges[product], minUnitMargins[product]);
        }
        return changes[indexes[product]];
    }

    private void addToTotal(int contract, long lots) {
        long lotCents = margins.maxMargins[contract]
                + terms.weights[contract] * terms.calendarCharges[terms.products[contract]];
        totalCents = capCents(totalCents + capCents(multiplySaturated(lots, lotCents)));
    }

    private boolean hasOverflow() {
        return totalCents > Money.MAX_CENTS;
    }
}
