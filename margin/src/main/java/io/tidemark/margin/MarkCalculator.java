package io.tidemark.margin;

import static io.tidemark.margin.TradeWindow.FULL_SHARE;
import static io.tidemark.margin.TradeWindow.NOT_LEAD;

import io.tidemark.protocol.Messages;
import io.tidemark.protocol.wire.LeadTradeDecoder;
import io.tidemark.protocol.wire.MarkTradeDecoder;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import org.agrona.DirectBuffer;

/**
 * Derives the marks from the {@link MarkEvents}: each contract's latest trades and its <em>anchor</em>, which is its latest operator's
 * mark or settlement price. The rule is in docs/formats.md.
 *
 * <p>The engine of a trade fixes all that decides its effect: its share of the minimum volume, whether it is a lead trade, its basis and
 * the limits. So no later change of those moves a mark, and all calculators with the same events give the same marks.
 */
public final class MarkCalculator {
    private final MarkEvents events = new MarkEvents();
    private final MarkTerms terms = new MarkTerms();

    /** Has room for single lots, a trade without lots and the missing share. */
    private final WeightedValues prices = new WeightedValues(2 * MarkEvents.MAX_BASE_LOTS + 2);

    private final TradeWindow.Trade trade = new TradeWindow.Trade();
    private final MarkTradeDecoder tradeDecoder = new MarkTradeDecoder();
    private final LeadTradeDecoder leadTradeDecoder = new LeadTradeDecoder();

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
    public void onPriceLimits(int contract, long lowerLimit, long upperLimit) {
        terms.widenLimits(contract, lowerLimit, upperLimit);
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
        setTrade(contract, closedDay, stamp, price, quantity, openInterest);
        boolean isLead = quantity > 0 && events.isLeadWith(contract, openInterest);
        trade.limitVersion = isLead ? terms.getLimitVersion(events.getProduct(contract)) : NOT_LEAD;
        trade.impliedPrice = isLead ? 0 : computeImpliedPrice(contract);
        trade.basis = isLead ? computeLeadBasis(contract, price) : events.getBasis(contract);
        events.addTrade(trade, events.getAnchor(contract).stamp());
    }

    /** Adds a {@code MarkTrade} or a {@code LeadTrade} from an engine's feed, unless it is a repetition. Returns its product. */
    public int addTrade(DirectBuffer buffer, int offset) {
        if (Messages.getTemplateId(buffer, offset) == LeadTradeDecoder.TEMPLATE_ID) {
            addLeadTrade(Messages.wrapDecoder(leadTradeDecoder, buffer, offset));
        } else {
            addMarkTrade(Messages.wrapDecoder(tradeDecoder, buffer, offset));
        }
        return events.getProduct(trade.contract);
    }

    private void addLeadTrade(LeadTradeDecoder message) {
        setTrade(
                message.contract(),
                message.closedDay(),
                message.stamp(),
                message.price(),
                message.quantity(),
                message.openInterest());
        trade.limitVersion = message.limitVersion();
        trade.impliedPrice = 0;
        trade.basis = 0;
        events.addTrade(trade, /* basisAnchorStamp= */ 0);
    }

    /** An engine of an earlier release sent only the first fields. */
    private void addMarkTrade(MarkTradeDecoder message) {
        int contract = message.contract();
        long openInterest = Math.max(0, message.openInterest());
        setTrade(contract, message.closedDay(), message.stamp(), message.price(), message.quantity(), openInterest);
        trade.impliedPrice = message.impliedPrice() == MarkTradeDecoder.impliedPriceNullValue()
                ? message.price()
                : message.impliedPrice();
        if (message.limitVersion() == MarkTradeDecoder.limitVersionNullValue()) {
            trade.limitVersion = events.isLeadWith(contract, openInterest) ? 0 : NOT_LEAD;
            trade.basis = 0;
        } else {
            trade.limitVersion = message.limitVersion();
            trade.basis = message.basis();
        }
        events.addTrade(trade, message.basisAnchorStamp());
    }

    /** A median over twice the minimum volume ignores any prices of less than the minimum volume. */
    public long computeMark(int contract) {
        return computeMark(contract, computeImpliedPrice(contract));
    }

    /** {@code impliedPrice} is the result of {@link #computeImpliedPrice}. */
    public long computeMark(int contract, long impliedPrice) {
        if (terms.isExpired(contract)) {
            return impliedPrice;
        }
        long basis = events.getBasis(contract);
        long defaultPrice = basis == 0 ? impliedPrice : averageLeadTrades(contract, basis);
        TradeWindow window = events.getWindow(contract);
        long missingShare = MarkEvents.MEDIAN_SHARE;
        for (int index = window.getTradeCount() - 1;
                missingShare > 0 && events.isAfterAnchor(window, index, contract);
                index--) {
            long share = Math.min(missingShare, window.getShare(index));
            long price = window.getPrice(index);
            long carriedPrice = price + impliedPrice - window.getImpliedPrice(index);
            // The trade may have anticipated the lead's move, which must not count twice.
            prices.addValue(
                    window.getLimitVersion(index) == NOT_LEAD
                            ? selectMedian(price, defaultPrice, carriedPrice)
                            : defaultPrice,
                    share);
            missingShare -= share;
        }
        prices.addValue(defaultPrice, missingShare);
        return prices.takeMedian();
    }

    /** Averages the prices that the product's latest lead trades imply for a contract. Its anchor makes up the missing share. */
    public long computeImpliedPrice(int contract) {
        return terms.isExpired(contract)
                ? terms.getWidestTerms(contract).settlementPrice()
                : averageLeadTrades(contract, /* basis= */ 0);
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        events.writeSnapshot(output);
        terms.writeSnapshot(output);
    }

    public void readSnapshot(DataInput input, ReferenceData referenceData) throws IOException {
        events.readSnapshot(input);
        terms.readSnapshot(input, referenceData);
    }

    private void setTrade(int contract, int closedDay, long stamp, long price, int quantity, long openInterest) {
        trade.contract = contract;
        trade.closedDay = closedDay;
        trade.stamp = stamp;
        trade.price = price;
        trade.quantity = quantity;
        trade.openInterest = openInterest;
    }

    /**
     * Returns the basis of a lead trade at {@code price}. A new lead's own mark may also have anticipated a move of the whole product, so it
     * is a basis only as far as its trades before and after the previous lead's last trade both differ from that one.
     */
    private long computeLeadBasis(int contract, long price) {
        long basis = events.getBasis(contract);
        TradeWindow leadWindow = events.getLeadWindow(contract);
        int latest = leadWindow.getTradeCount() - 1;
        if (latest < 0 || leadWindow.getContract(latest) == contract) {
            return basis;
        }
        TradeWindow window = events.getWindow(contract);
        int before = window.getTradeCount() - 1;
        while (window.isAtOrAfter(before, leadWindow.getClosedDay(latest), leadWindow.getStamp(latest))) {
            before--;
        }
        if (!events.isAfterAnchor(window, before, contract)) {
            return basis;
        }
        long leadPrice = basis
                + convertLeadPrice(
                        contract, leadWindow, latest, leadWindow.getPrice(latest) - leadWindow.getBasis(latest));
        long change = computeMark(contract) - averageLeadTrades(contract, basis);
        change = selectMedian(0, change, price - leadPrice);
        change = selectMedian(0, change, window.getPrice(before) - leadPrice);
        Contract widest = terms.getWidestTerms(contract);
        long range = widest.upperLimit() - widest.lowerLimit();
        return selectMedian(-range, range, basis + change);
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
                long price = addBasis(
                        contract, convertLeadPrice(contract, window, newest, prices.getValue(value)), basis, newest);
                quotient += price / FULL_SHARE * prices.getWeight(value);
                remainder += price % FULL_SHARE * prices.getWeight(value);
            }
            prices.clear();
        }
        long anchor = addBasis(contract, events.getAnchor(contract).price(), basis, window.getTradeCount() - 1);
        quotient += anchor / FULL_SHARE * missingShare;
        remainder += anchor % FULL_SHARE * missingShare;
        long floor = quotient + Math.floorDiv(remainder, FULL_SHARE);
        return terms.getWidestTerms(contract)
                .roundToward(floor >= anchor || remainder % FULL_SHARE == 0 ? floor : floor + 1, anchor);
    }

    /** Stops at the limits of the lead trade at {@code index}, which exists if there is a basis. */
    private long addBasis(int contract, long price, long basis, int index) {
        return basis == 0
                ? price
                : terms.getTerms(contract, events.getLeadWindow(contract).getLimitVersion(index))
                        .clampToLimits(price + basis, events.getAnchor(contract).price());
    }

    /** Returns what {@code price}, in the contract and under the limits of the trade at {@code index}, implies for {@code contract}. */
    private long convertLeadPrice(int contract, TradeWindow window, int index, long price) {
        if (window.getContract(index) == contract) {
            return price;
        }
        Contract target = terms.getTerms(contract, window.getLimitVersion(index));
        Contract traded = terms.getTerms(window.getContract(index), window.getLimitVersion(index));
        return target.clampToLimits(
                target.followMove(target.settlementPrice(), traded, traded.settlementPrice(), price),
                events.getAnchor(contract).price());
    }

    private static long selectMedian(long first, long second, long third) {
        return Math.max(Math.min(first, second), Math.min(Math.max(first, second), third));
    }
}
