package io.tidemark.margin;

import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.MarkTradeDecoder;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Derives the marks from each contract's latest trades and its <em>anchor</em>: its latest operator's mark or
 * settlement price. The rule is in docs/formats.md.
 *
 * <p>The engine of a trade or an anchor orders it by the last day that the engine has closed, and then by a hybrid logical
 * clock, the stamp. All calculators that have received the same events give the same marks, provided that each
 * contract's trades first arrive in order.
 */
public final class MarkCalculator {
    /** The least minimum volume, in lots of the product's largest contract. */
    private static final int BASE_LOTS = 20;

    /** Bounds the window of a mini contract. */
    private static final int MAX_BASE_LOTS = 2_000;

    private static final int OPEN_INTEREST_DIVISOR = 2;
    private static final int MAX_OPEN_INTEREST_LOTS = 500;

    private final WeightedValues prices = new WeightedValues(2 * MAX_BASE_LOTS);

    // By product.
    private int[][] productContracts = {};
    private int[] leads = {};
    private long[] latestStamps = {};

    // By contract.
    private int[] products = {};
    private long[] weights = {};
    private long[] baseLots = {};
    private TradeWindow[] windows = {};
    private long[] anchorPrices = {};
    private long[] anchorDays = {};
    private long[] anchorStamps = {};
    private long[] anchorOpenInterests;

    /** Anchors every contract at its settlement price. */
    public MarkCalculator(Exchange exchange) {
        anchorOpenInterests = exchange.computeOpenInterests();
        addContracts(exchange.referenceData(), /* closedDay= */ 0);
    }

    /**
     * Anchors the contracts that are new in {@code referenceData} at their settlement prices, as of the end of {@code closedDay}. The
     * others keep their least minimum volume, because the groups have already dropped the trades beyond it.
     */
    public void addContracts(ReferenceData referenceData, int closedDay) {
        List<Contract> contracts = referenceData.getContracts();
        int knownCount = products.length;
        products = contracts.stream().mapToInt(Contract::product).toArray();
        weights = contracts.stream().mapToLong(Contract::weight).toArray();
        baseLots = Arrays.copyOf(baseLots, products.length);
        windows = Arrays.copyOf(windows, products.length);
        anchorPrices = Arrays.copyOf(anchorPrices, products.length);
        anchorDays = Arrays.copyOf(anchorDays, products.length);
        anchorStamps = Arrays.copyOf(anchorStamps, products.length);
        anchorOpenInterests = Arrays.copyOf(anchorOpenInterests, products.length);
        leads = Arrays.copyOf(leads, referenceData.getProductCount());
        latestStamps = Arrays.copyOf(latestStamps, leads.length);
        Map<Integer, List<Integer>> contractsByProduct =
                IntStream.range(0, products.length).boxed().collect(Collectors.groupingBy(index -> products[index]));
        productContracts = new int[leads.length][];
        Arrays.setAll(
                productContracts,
                product -> contractsByProduct.getOrDefault(product, List.of()).stream()
                        .mapToInt(Integer::intValue)
                        .toArray());
        long[] maxWeights = Arrays.stream(productContracts)
                .mapToLong(indexes -> Arrays.stream(indexes)
                        .mapToLong(contract -> weights[contract])
                        .max()
                        .orElse(1))
                .toArray();
        for (int contract = knownCount; contract < products.length; contract++) {
            baseLots[contract] = Math.min(
                    MAX_BASE_LOTS, -Math.floorDiv(-BASE_LOTS * maxWeights[products[contract]], weights[contract]));
            windows[contract] = new TradeWindow();
            anchorPrices[contract] = contracts.get(contract).settlementPrice();
            anchorDays[contract] = closedDay;
            offerLead(contract);
        }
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

    public int getProduct(int contract) {
        return products[contract];
    }

    /** Returns the product's contracts, for reads only. */
    public int[] getContracts(int product) {
        return productContracts[product];
    }

    public int getLead(int product) {
        return leads[product];
    }

    public TradeWindow getWindow(int contract) {
        return windows[contract];
    }

    /** Returns a stamp that is later than all known events of the contract's product. */
    public long getNextStamp(int contract, long wallTimeUs) {
        return Math.max(wallTimeUs, latestStamps[products[contract]] + 1);
    }

    /** Returns the lots that set the contract's own mark. */
    public long getMinVolume(int contract) {
        return computeMinVolume(contract, getOpenInterest(contract));
    }

    private long computeMinVolume(int contract, long openInterest) {
        return Math.max(baseLots[contract], Math.min(MAX_OPEN_INTEREST_LOTS, openInterest / OPEN_INTEREST_DIVISOR));
    }

    /** Returns the {@code impliedPrice} of a trade that happens now. No other contract implies a price for the lead. */
    public long computeImpliedPriceOfTrade(ReferenceData referenceData, int contract) {
        return leads[products[contract]] == contract
                ? anchorPrices[contract]
                : computeImpliedPrice(referenceData, contract);
    }

    /** Adds a trade from an engine's feed. An engine of an earlier release sent no open interest and no implied price. */
    public void addTrade(MarkTradeDecoder trade) {
        addTrade(
                trade.contract(),
                trade.closedDay(),
                trade.stamp(),
                trade.price(),
                trade.quantity(),
                Math.max(0, trade.openInterest()),
                trade.impliedPrice() == MarkTradeDecoder.impliedPriceNullValue()
                        ? trade.price()
                        : trade.impliedPrice());
    }

    /** Ignores a repetition. {@code openInterest} includes the trade. */
    public void addTrade(
            int contract, int closedDay, long stamp, long price, int quantity, long openInterest, long impliedPrice) {
        TradeWindow window = windows[contract];
        if (!window.isAtOrAfter(window.getTradeCount() - 1, closedDay, stamp)) {
            window.addTrade(closedDay, stamp, price, quantity, openInterest, impliedPrice);
            // The window must not depend on whether a later anchor of another engine has already arrived.
            window.retainLots(2 * computeMinVolume(contract, openInterest) - 1);
            observeEvent(contract, stamp);
        }
    }

    /** Returns false for a repeated or outdated anchor. Any engine of the product may have set it, so the price breaks a tie. */
    public boolean setAnchor(int contract, int closedDay, long stamp, long price, long openInterest) {
        int order = closedDay != anchorDays[contract]
                ? Long.compare(closedDay, anchorDays[contract])
                : Long.compare(stamp, anchorStamps[contract]);
        if (order < 0
                || (order == 0 && (stamp == 0 ? price == anchorPrices[contract] : price <= anchorPrices[contract]))) {
            return false;
        }
        anchorDays[contract] = closedDay;
        anchorStamps[contract] = stamp;
        anchorPrices[contract] = price;
        anchorOpenInterests[contract] = openInterest;
        observeEvent(contract, stamp);
        return true;
    }

    /** Returns the open interest as of the contract's latest trade or anchor. */
    public long getOpenInterest(int contract) {
        int latest = windows[contract].getTradeCount() - 1;
        return isAfterAnchor(windows[contract], latest, contract)
                ? windows[contract].getOpenInterest(latest)
                : anchorOpenInterests[contract];
    }

    public long getAnchorOpenInterest(int contract) {
        return anchorOpenInterests[contract];
    }

    public long getAnchorPrice(int contract) {
        return anchorPrices[contract];
    }

    public int getAnchorDay(int contract) {
        return (int) anchorDays[contract];
    }

    /** Returns 0 for an anchor that precedes all trades and operators' marks. */
    public long getAnchorStamp(int contract) {
        return anchorStamps[contract];
    }

    /** A median over twice the minimum volume, less one lot, ignores any prices of less than the minimum volume. */
    public long computeMark(ReferenceData referenceData, int contract) {
        if (referenceData.isExpired(contract)) {
            return referenceData.getContract(contract).settlementPrice();
        }
        long impliedPrice = computeImpliedPrice(referenceData, contract);
        if (leads[products[contract]] == contract) {
            return impliedPrice;
        }
        TradeWindow window = windows[contract];
        long missingLots = 2 * getMinVolume(contract) - 1;
        for (int index = window.getTradeCount() - 1;
                missingLots > 0 && isAfterAnchor(window, index, contract);
                index--) {
            long lots = Math.min(missingLots, window.getQuantity(index));
            long price = window.getPrice(index);
            long carriedPrice = price + impliedPrice - window.getImpliedPrice(index);
            // The trade may have anticipated the lead's move, which must not count twice.
            prices.addValue(
                    Math.max(Math.min(price, impliedPrice), Math.min(Math.max(price, impliedPrice), carriedPrice)),
                    lots);
            missingLots -= lots;
        }
        prices.addValue(impliedPrice, missingLots);
        return prices.takeMedian();
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        for (long[] values :
                List.of(anchorPrices, anchorDays, anchorStamps, latestStamps, baseLots, anchorOpenInterests)) {
            Snapshots.writeLongs(output, values);
        }
        for (TradeWindow window : windows) {
            window.writeSnapshot(output);
        }
    }

    public void readSnapshot(DataInput input, ReferenceData referenceData) throws IOException {
        for (long[] values : List.of(anchorPrices, anchorDays, anchorStamps, latestStamps)) {
            Snapshots.readLongs(input, values);
        }
        Arrays.setAll(windows, contract -> new TradeWindow());
        Snapshots.readLongs(input, baseLots);
        Snapshots.readLongs(input, anchorOpenInterests);
        for (int index = 0; index < windows.length; index++) {
            int contract = index;
            Snapshots.readEach(
                    input,
                    () -> windows[contract].addTrade(
                            (int) input.readLong(),
                            input.readLong(),
                            input.readLong(),
                            (int) input.readLong(),
                            input.readLong(),
                            input.readLong()));
        }
        IntStream.range(0, leads.length).forEach(this::selectLead);
    }

    /** Averages the prices that the lead's latest trades imply for a contract. Its anchor makes up the missing volume. */
    private long computeImpliedPrice(ReferenceData referenceData, int contract) {
        int leadIndex = leads[products[contract]];
        Contract definition = referenceData.getContract(contract);
        Contract lead = referenceData.getContract(leadIndex);
        TradeWindow window = windows[leadIndex];
        long anchor = anchorPrices[contract];
        long minVolume = getMinVolume(leadIndex);
        long missingLots = minVolume;
        for (int index = window.getTradeCount() - 1;
                missingLots > 0 && isAfterAnchor(window, index, contract);
                index--) {
            long lots = Math.min(missingLots, window.getQuantity(index));
            prices.addValue(window.getPrice(index), lots);
            missingLots -= lots;
        }
        // Each price is divided before it is weighted, so neither sum overflows.
        long quotient = anchor / minVolume * missingLots;
        long remainder = anchor % minVolume * missingLots;
        for (int index = 0; index < prices.getValueCount(); index++) {
            long price = definition.followMove(
                    definition.settlementPrice(), lead, lead.settlementPrice(), prices.getValue(index));
            quotient += price / minVolume * prices.getWeight(index);
            remainder += price % minVolume * prices.getWeight(index);
        }
        prices.clear();
        long floor = quotient + Math.floorDiv(remainder, minVolume);
        return definition.roundToward(floor >= anchor || remainder % minVolume == 0 ? floor : floor + 1, anchor);
    }

    private boolean isAfterAnchor(TradeWindow window, int index, int contract) {
        return window.isAtOrAfter(index, getAnchorDay(contract), anchorStamps[contract] + 1);
    }

    private void observeEvent(int contract, long stamp) {
        latestStamps[products[contract]] = Math.max(latestStamps[products[contract]], stamp);
        if (contract == leads[products[contract]]) {
            selectLead(products[contract]);
        } else {
            offerLead(contract);
        }
    }

    private void selectLead(int product) {
        for (int contract : productContracts[product]) {
            offerLead(contract);
        }
    }

    private void offerLead(int contract) {
        int lead = leads[products[contract]];
        double excess =
                (double) getOpenInterest(contract) * weights[contract] - (double) getOpenInterest(lead) * weights[lead];
        if (products[lead] != products[contract] || excess > 0 || (excess == 0 && contract < lead)) {
            leads[products[contract]] = contract;
        }
    }
}
