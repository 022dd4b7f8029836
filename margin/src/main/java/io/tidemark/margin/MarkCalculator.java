package io.tidemark.margin;

import static io.tidemark.margin.BasisEvidence.NO_MARK;
import static io.tidemark.margin.MarkEvents.NO_CONTRACT;
import static io.tidemark.margin.TradeWindow.FULL_SHARE;
import static io.tidemark.margin.TradeWindow.NOT_LEAD;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import org.agrona.DirectBuffer;

/**
 * Derives the marks from the {@link MarkEvents}: each contract's latest trades and its <em>anchor</em>, which is its latest operator's
 * mark or settlement price. The rule is in docs/formats.md.
 *
 * <p>The engine of a trade fixes its share of the minimum volume, whether it is a lead trade, its basis and the limits. Only earlier events
 * of another engine can refute a lead trade. So no later change moves a mark, and all calculators with the same events give the same marks.
 *
 * <p>An operator's mark counts like a contract's own trades at that price. The <em>lead average</em> therefore starts from the anchor's
 * implied price, and the contract's implied price is the anchor's price, carried by the move of that average.
 */
public final class MarkCalculator {
    /** Growth of a basis by up to this fraction of the range of the daily limits may be price noise. */
    private static final int NOISE_DIVISOR = 16;

    private final MarkEvents events = new MarkEvents();
    private final MarkTerms terms = new MarkTerms();
    private final BasisEvidence basisEvidence = new BasisEvidence(events, terms);

    /** Has room for single lots and the missing share. */
    private final WeightedValues prices = new WeightedValues(2 * MarkEvents.MAX_BASE_LOTS + 1);

    private final TradeWindow.Trade trade = new TradeWindow.Trade();
    private final MarkFeedReader reader = new MarkFeedReader(events);

    /** Anchors every contract at its settlement price. */
    public MarkCalculator(Exchange exchange) {
        events.addContracts(exchange.referenceData(), /* closedDay= */ 0, exchange.computeOpenInterests());
        terms.addContracts(exchange.referenceData());
    }

    /** Anchors the contracts that are new in {@code referenceData} at their settlement prices, as of the end of {@code closedDay}. */
    public void addContracts(ReferenceData referenceData, int closedDay) {
        events.addContracts(referenceData, closedDay, new long[0]);
        terms.addContracts(referenceData);
    }

    /** Adopts the prices of a settlement. Called after the last trade of the day, and before the first of the next. */
    public void beginDay(ReferenceData referenceData) {
        terms.beginDay(referenceData);
    }

    /** Must be called for every change of a contract's limits within a day, in the order of the commands. */
    public void onPriceLimits(int contract, long lowerLimit, long upperLimit, int limitVersion) {
        terms.changeLimits(contract, lowerLimit, upperLimit, limitVersion);
    }

    /** Returns the {@code limitVersion} of a new change of limits, at shard 0. */
    public int getNextLimitVersion() {
        return terms.getNextLimitVersion();
    }

    /** Returns the open interest after a trade. */
    public static long addOpenInterest(long openInterest, long lots, boolean isFirstOpening, boolean isSecondOpening) {
        return isFirstOpening != isSecondOpening ? openInterest : openInterest + (isFirstOpening ? lots : -lots);
    }

    /** Returns whether a trade between the two accounts counts: they belong neither to one member nor to one group. */
    public static boolean areIndependent(ReferenceData referenceData, int firstAccount, int secondAccount) {
        int group = referenceData.getAccountGroup(firstAccount);
        return referenceData.getAccountMember(firstAccount) != referenceData.getAccountMember(secondAccount)
                && (group == ReferenceData.NO_GROUP || group != referenceData.getAccountGroup(secondAccount));
    }

    public MarkEvents getEvents() {
        return events;
    }

    /** Returns the contract with today's settlement price and its widest limits of the day. */
    public Contract getWidestTerms(int contract) {
        return terms.getWidestTerms(contract);
    }

    /** Returns what the contract's mark keeps above its implied price, since it became the lead with a mark of its own. */
    public long getBasis(int contract) {
        return events.getBasis(contract);
    }

    /** Adds a trade that happens now, at the contract's engine. {@code openInterest} includes it. */
    public void recordTrade(int contract, int closedDay, long stamp, long price, int quantity, long openInterest) {
        trade.setMatch(contract, closedDay, stamp, price, quantity, openInterest);
        boolean isLead = events.isLeadWith(contract, openInterest);
        trade.limitVersion = isLead ? terms.getLimitVersion(events.getProduct(contract)) : NOT_LEAD;
        trade.impliedPrice = isLead ? 0 : computeLeadAverage(contract);
        if (!isLead) {
            basisEvidence.recordSamples(contract, price, NO_MARK);
        }
        trade.basis = isLead ? computeLeadBasis(contract, price, NO_MARK) : events.getBasis(contract);
        events.recordTrade(trade);
    }

    /** Adds a message of an engine's feed that is no anchor, unless it is a repetition. Returns its contract. */
    public int addTrade(DirectBuffer buffer, int offset) {
        return reader.addEvent(buffer, offset);
    }

    /** Returns the stamp of the trade in a message for {@link #addTrade}, or 0 if it has none. */
    public long decodeTradeStamp(DirectBuffer buffer, int offset) {
        return reader.decodeTradeStamp(buffer, offset);
    }

    /**
     * Returns how many lots of the product's lead would show the distance of {@code contract} as a basis. It is 0 unless the contract has half
     * the lead's size, and its latest trade follows the lead's and has a distance that is neither noise nor its basis.
     */
    public long computeMissingSampleLots(int contract) {
        int lead = events.getLead(contract);
        TradeWindow window = events.getWindow(contract);
        int latest = window.getTradeCount() - 1;
        if (lead == contract
                || !events.isLargerThan(contract, 2 * events.getOpenInterest(contract), lead)
                || !events.isAfterAnchor(window, latest, contract)
                || window.getLimitVersion(latest) != NOT_LEAD) {
            return 0;
        }
        TradeWindow leadTrades = events.getWindow(lead);
        Contract widest = terms.getWidestTerms(contract);
        long distance = window.getPrice(latest) - window.getImpliedPrice(latest) - window.getBasis(latest);
        return Math.abs(distance) > (widest.upperLimit() - widest.lowerLimit()) / NOISE_DIVISOR
                        && !leadTrades.isAtOrAfter(
                                leadTrades.getTradeCount() - 1, window.getClosedDay(latest), window.getStamp(latest))
                ? events.getBaseLots(lead)
                : 0;
    }

    /** Sets an operator's mark that happens now. {@code anchor} lacks its implied price. */
    public void recordOperatorMark(int contract, Anchor anchor) {
        if (events.getLead(contract) != contract) {
            basisEvidence.recordSamples(contract, anchor.price(), anchor.stamp());
        }
        events.setAnchor(contract, measureAnchor(contract, anchor));
    }

    /** Returns whether the contract's anchor is an operator's mark, and either no trade has affected the contract since or it had a false lead. */
    public boolean isAnchorRevisable(int contract) {
        return events.getAnchor(contract).revision() > 0
                && ((!hasTradeAfterAnchor(events.getWindow(contract), contract)
                                && !hasTradeAfterAnchor(events.getLeadWindow(contract), contract))
                        || hasFalseLead(contract));
    }

    /**
     * Measures a revisable anchor against the lead's latest mark, which moves no mark unless it had a false lead. So the marks of several months give the same result
     * in any order. Returns whether the anchor changed. Only the contract's engine calls it.
     */
    public boolean reviseAnchor(int contract) {
        if (!isAnchorRevisable(contract)) {
            return false;
        }
        Anchor anchor = events.getAnchor(contract);
        Anchor revised = measureAnchor(contract, anchor);
        return (revised.impliedPrice() != anchor.impliedPrice() || revised.basis() != anchor.basis())
                && events.setAnchor(contract, revised);
    }

    /** A median over twice the minimum volume ignores any prices of less than the minimum volume. */
    public long computeMark(int contract) {
        return computeMark(contract, computeLeadAverage(contract));
    }

    /** {@code leadAverage} is the result of {@link #computeLeadAverage}. */
    public long computeMark(int contract, long leadAverage) {
        if (terms.isExpired(contract)) {
            return leadAverage;
        }
        long basis = events.getBasis(contract);
        long defaultPrice = basis == 0 ? leadAverage : averageLeadTrades(contract, basis);
        TradeWindow window = events.getWindow(contract);
        boolean mayHaveRefutedTrades = events.getContractEvents(contract).mayHaveRefutedTrades;
        long missingShare = MarkEvents.MEDIAN_SHARE;
        for (int index = window.getTradeCount() - 1;
                missingShare > 0 && events.isAfterAnchor(window, index, contract);
                index--) {
            long share = Math.min(missingShare, window.getShare(index));
            long price = window.getPrice(index);
            int refuting = mayHaveRefutedTrades ? events.findRefutingContract(window, index) : NO_CONTRACT;
            if (refuting != NO_CONTRACT) {
                long impliedPrice = convertPrice(
                        contract,
                        refuting,
                        events.getRefutingPrice(refuting, window, index),
                        window.getLimitVersion(index));
                long move = leadAverage - terms.getWidestTerms(contract).roundToward(impliedPrice, price);
                prices.addValue(carryPrice(price, move, defaultPrice), share);
            } else if (window.getLimitVersion(index) == NOT_LEAD) {
                prices.addValue(carryPrice(price, leadAverage - window.getImpliedPrice(index), defaultPrice), share);
            } else {
                prices.addValue(defaultPrice, share);
            }
            missingShare -= share;
        }
        Anchor anchor = events.getAnchor(contract);
        prices.addValue(
                anchor.price() == anchor.impliedPrice()
                        ? defaultPrice
                        : carryPrice(anchor.price(), defaultPrice - basis - anchor.impliedPrice(), defaultPrice),
                missingShare);
        return prices.takeMedian();
    }

    /** Averages the prices that the product's latest lead trades imply for a contract. Its anchor makes up the missing share. */
    public long computeLeadAverage(int contract) {
        return terms.isExpired(contract)
                ? terms.getWidestTerms(contract).settlementPrice()
                : averageLeadTrades(contract, /* basis= */ 0);
    }

    /** Returns the mark that the contract would have without its own trades outside the lead, and without a basis. */
    public long computeImpliedPrice(int contract, long leadAverage) {
        if (terms.isExpired(contract) || hasLeadTradeShare(contract)) {
            return leadAverage;
        }
        Anchor anchor = events.getAnchor(contract);
        return carryPrice(anchor.price(), leadAverage - anchor.impliedPrice(), leadAverage);
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        events.writeSnapshot(output);
        terms.writeSnapshot(output);
    }

    public void readSnapshot(DataInput input, ReferenceData referenceData) throws IOException {
        events.readSnapshot(input);
        terms.readSnapshot(input, referenceData);
    }

    /**
     * Returns whether all anchors of the product are one operator's mark, whose engine took another contract for the lead because it had not
     * heard of the lead's growth. The anchors have the open interests that it knew.
     */
    private boolean hasFalseLead(int contract) {
        Anchor anchor = events.getAnchor(contract);
        int lead = events.getLead(contract);
        boolean hasAssumedLead = false;
        for (int other : events.getContracts(events.getProduct(contract))) {
            if (terms.isExpired(other)) {
                continue;
            }
            if (events.getAnchor(other).commandStamp() != anchor.commandStamp()) {
                return false;
            }
            if (other != lead && events.hasLargerAnchor(other, lead)) {
                if (!events.wasLargerThanAnchor(lead, other)) {
                    return false;
                }
                hasAssumedLead = true;
            }
        }
        return hasAssumedLead;
    }

    private boolean hasTradeAfterAnchor(TradeWindow window, int contract) {
        return events.isAfterAnchor(window, window.getTradeCount() - 1, contract);
    }

    /** Returns whether the contract's own lead trades have replaced the distance that its anchor keeps from the lead. */
    private boolean hasLeadTradeShare(int contract) {
        Anchor anchor = events.getAnchor(contract);
        if (anchor.price() == anchor.impliedPrice() || events.getBasis(contract) != 0) {
            return false;
        }
        TradeWindow window = events.getContractEvents(contract).claimedWindow;
        long share = 0;
        for (int index = window.getTradeCount() - 1; events.isAfterAnchor(window, index, contract); index--) {
            share += events.findRefutingContract(window, index) == NO_CONTRACT ? window.getShare(index) : 0;
        }
        return share >= FULL_SHARE;
    }

    /** Returns the next revision of {@code anchor}. A contract that is marked at the lead's own price shares its basis, and so follows it. */
    private Anchor measureAnchor(int contract, Anchor anchor) {
        int lead = events.getLead(contract);
        if (terms.isExpired(lead) || events.getAnchor(lead).closedDay() != anchor.closedDay()) {
            return anchor.withImpliedPrice(anchor.price(), /* newBasis= */ 0);
        }
        if (lead == contract) {
            long basis = computeLeadBasis(contract, anchor.price(), anchor.stamp());
            return anchor.withImpliedPrice(anchor.price() - basis, basis);
        }
        long leadPrice = computeLeadAverage(lead);
        TradeWindow leadWindow = events.getLeadWindow(contract);
        if (leadWindow.isAtOrAfter(leadWindow.getTradeCount() - 1, anchor.closedDay(), anchor.stamp() + 1)) {
            // This part of a product's mark has waited for its listing. The lead's part shows the price before those
            // trades.
            if (events.getAnchor(lead).commandStamp() != anchor.commandStamp()) {
                return anchor.withImpliedPrice(anchor.price(), /* newBasis= */ 0);
            }
            leadPrice = events.getAnchor(lead).impliedPrice();
        }
        long impliedPrice = convertToTick(contract, lead, leadPrice, anchor.price());
        long priceWithBasis = convertToTick(contract, lead, leadPrice + events.getBasis(lead), anchor.price());
        return anchor.withImpliedPrice(
                impliedPrice, selectMedian(impliedPrice, priceWithBasis, anchor.price()) - impliedPrice);
    }

    /** For a contract with a basis, the result may lie beyond a limit. */
    private long convertToTick(int contract, int lead, long leadPrice, long anchorPrice) {
        Contract target = terms.getWidestTerms(contract);
        Contract source = terms.getWidestTerms(lead);
        long price = events.getBasis(contract) == 0
                ? convertPrice(target, source, leadPrice, anchorPrice)
                : convertBeyondLimits(target, source, leadPrice);
        return target.roundToward(price, anchorPrice);
    }

    /**
     * Returns the basis of the lead for a trade or an operator's mark at {@code price}. It changes only when the contract takes the lead, as
     * far as both its mark and the {@link BasisEvidence} show.
     */
    private long computeLeadBasis(int contract, long price, long markStamp) {
        long basis = events.getBasis(contract);
        TradeWindow leadWindow = events.getLeadWindow(contract);
        if (hasTradeAfterAnchor(leadWindow, contract)
                && leadWindow.getContract(leadWindow.getTradeCount() - 1) == contract) {
            return basis;
        }
        basisEvidence.recordSamples(contract, price, markStamp);
        long markDistance = basis + computeMark(contract) - averageLeadTrades(contract, basis);
        Contract widest = terms.getWidestTerms(contract);
        long range = widest.upperLimit() - widest.lowerLimit();
        long distance = selectMedian(basis, markDistance, basisEvidence.computeDistance(contract));
        long newBasis = selectMedian(-range, range, widest.roundToward(distance, markDistance));
        long keptBasis = selectMedian(0, basis, newBasis);
        return Math.abs(newBasis - keptBasis) <= range / NOISE_DIVISOR && isCommonGrowth(contract, newBasis)
                ? keptBasis
                : newBasis;
    }

    /**
     * Returns whether the contract has led today, and {@code newBasis} has the sign of the previous lead's. Otherwise the price noise of two
     * contracts that lead in turn would add up in both bases, and the other marks would drift.
     */
    private boolean isCommonGrowth(int contract, long newBasis) {
        int day = events.getAnchor(contract).closedDay();
        TradeWindow ownLeadTrades = events.getContractEvents(contract).claimedWindow;
        TradeWindow leadWindow = events.getLeadWindow(contract);
        int latest = leadWindow.getTradeCount() - 1;
        return ownLeadTrades.isAtOrAfter(ownLeadTrades.getTradeCount() - 1, day, 0)
                && leadWindow.isAtOrAfter(latest, day, 0)
                && Long.signum(leadWindow.getBasis(latest)) == Long.signum(newBasis);
    }

    private long averageLeadTrades(int contract, long basis) {
        TradeWindow window = events.getLeadWindow(contract);
        long missingShare = FULL_SHARE;
        // Each price is divided before it is weighted, so neither sum overflows.
        long quotient = 0;
        long remainder = 0;
        int index = window.getTradeCount() - 1;
        while (missingShare > 0 && events.isAfterAnchor(window, index, contract)) {
            // Trades repeat a few prices, so each run with the same terms converts a price only once.
            int newest = index;
            do {
                long share = Math.min(missingShare, window.getShare(index));
                prices.addValue(window.getPrice(index) - window.getBasis(index), share);
                missingShare -= share;
                index--;
            } while (missingShare > 0
                    && events.isAfterAnchor(window, index, contract)
                    && window.hasSameTerms(index, newest));
            for (int value = 0; value < prices.getValueCount(); value++) {
                long price = convertLeadPrice(contract, window, newest, prices.getValue(value), basis);
                quotient += price / FULL_SHARE * prices.getWeight(value);
                remainder += price % FULL_SHARE * prices.getWeight(value);
            }
            prices.clear();
        }
        long anchor = addBasis(contract, events.getAnchor(contract).impliedPrice(), basis, window.getTradeCount() - 1);
        quotient += anchor / FULL_SHARE * missingShare;
        remainder += anchor % FULL_SHARE * missingShare;
        long floor = quotient + Math.floorDiv(remainder, FULL_SHARE);
        return terms.getWidestTerms(contract)
                .roundToward(floor >= anchor || remainder % FULL_SHARE == 0 ? floor : floor + 1, anchor);
    }

    /** Stops at the limits of the lead trade at {@code index}, or at the day's first limits if there is none. */
    private long addBasis(int contract, long price, long basis, int index) {
        if (basis == 0) {
            return price;
        }
        int limitVersion = index < 0 ? 0 : events.getLeadWindow(contract).getLimitVersion(index);
        return terms.getTerms(contract, limitVersion)
                .clampToLimits(price + basis, events.getAnchor(contract).price());
    }

    /**
     * Returns what {@code price}, in the contract and under the limits of the trade at {@code index}, implies for {@code contract} with
     * {@code basis}. Only the sum stops at the limits.
     */
    private long convertLeadPrice(int contract, TradeWindow window, int index, long price, long basis) {
        int traded = window.getContract(index);
        int limitVersion = window.getLimitVersion(index);
        if (traded == contract) {
            return addBasis(contract, price, basis, index);
        }
        return basis == 0
                ? convertPrice(contract, traded, price, limitVersion)
                : addBasis(
                        contract,
                        convertBeyondLimits(
                                terms.getTerms(contract, limitVersion), terms.getTerms(traded, limitVersion), price),
                        basis,
                        index);
    }

    /** Stops where no basis, which is at most the range of the limits, brings the price back within them. */
    private static long convertBeyondLimits(Contract target, Contract traded, long price) {
        long range = target.upperLimit() - target.lowerLimit();
        return selectMedian(
                target.lowerLimit() - range,
                target.upperLimit() + range,
                target.followMove(target.settlementPrice(), traded, traded.settlementPrice(), price));
    }

    private long convertPrice(int contract, int traded, long price, int limitVersion) {
        return convertPrice(
                terms.getTerms(contract, limitVersion),
                terms.getTerms(traded, limitVersion),
                price,
                events.getAnchor(contract).price());
    }

    static long convertPrice(Contract target, Contract traded, long price, long anchorPrice) {
        return target.clampToLimits(
                target.followMove(target.settlementPrice(), traded, traded.settlementPrice(), price), anchorPrice);
    }

    /** Moves {@code price} only toward {@code targetPrice}. It may have anticipated the lead's {@code move}, which must not count twice. */
    private static long carryPrice(long price, long move, long targetPrice) {
        return selectMedian(price, targetPrice, price + move);
    }

    public static long selectMedian(long first, long second, long third) {
        return Math.max(Math.min(first, second), Math.min(Math.max(first, second), third));
    }
}
