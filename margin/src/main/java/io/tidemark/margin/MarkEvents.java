package io.tidemark.margin;

import static io.tidemark.margin.TradeWindow.FULL_SHARE;
import static io.tidemark.margin.TradeWindow.NOT_LEAD;

import io.tidemark.protocol.MessageWriter;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.LeadTradeEncoder;
import io.tidemark.protocol.wire.MarkTradeEncoder;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The anchors and trades that still affect a mark, and the open interests and leads that follow from them.
 *
 * <p>The engine of a trade or an anchor orders it by the last day that the engine has closed, and then by a hybrid logical
 * clock, the stamp. All instances that have received the same events are equal, whatever their order.
 */
public final class MarkEvents {
    /** The total share of the trades whose median is a contract's own mark. It is odd. */
    static final long MEDIAN_SHARE = 2 * FULL_SHARE - 1;

    /** Bounds the window of a mini contract. */
    static final int MAX_BASE_LOTS = 2_000;

    /** The least minimum volume, in lots of the product's largest contract. */
    private static final int BASE_LOTS = 20;

    private static final int OPEN_INTEREST_DIVISOR = 2;
    private static final int MAX_OPEN_INTEREST_LOTS = 500;

    // By product.
    private int[][] productContracts = {};
    private int[] leads = {};
    private long[] latestStamps = {};
    private TradeWindow[] leadWindows = {};

    // By contract.
    private int[] products = {};
    private long[] weights = {};
    private long[] baseLots = {};
    private TradeWindow[] windows = {};
    private Anchor[] anchors = {};

    /** By contract, the stamp of the anchor that its engine knew at its latest trade. */
    private long[] basisAnchorStamps = {};

    private final MarkTradeEncoder tradeEncoder = new MarkTradeEncoder();
    private final LeadTradeEncoder leadTradeEncoder = new LeadTradeEncoder();

    MarkEvents() {}

    /** The known contracts keep their least minimum volume. {@code openInterests} may omit those without any. */
    void addContracts(ReferenceData referenceData, int closedDay, long[] openInterests) {
        List<Contract> contracts = referenceData.getContracts();
        int knownCount = products.length;
        products = contracts.stream().mapToInt(Contract::product).toArray();
        weights = contracts.stream().mapToLong(Contract::weight).toArray();
        baseLots = Arrays.copyOf(baseLots, products.length);
        windows = Arrays.copyOf(windows, products.length);
        anchors = Arrays.copyOf(anchors, products.length);
        basisAnchorStamps = Arrays.copyOf(basisAnchorStamps, products.length);
        int knownProductCount = leads.length;
        leads = Arrays.copyOf(leads, referenceData.getProductCount());
        latestStamps = Arrays.copyOf(latestStamps, leads.length);
        leadWindows = Arrays.copyOf(leadWindows, leads.length);
        for (int product = knownProductCount; product < leads.length; product++) {
            leadWindows[product] = new TradeWindow(FULL_SHARE);
        }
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
            windows[contract] = new TradeWindow(MEDIAN_SHARE);
            long openInterest = contract < openInterests.length ? openInterests[contract] : 0;
            anchors[contract] =
                    new Anchor(closedDay, 0, 0, contracts.get(contract).settlementPrice(), openInterest);
            offerLead(contract);
        }
    }

    public int getProduct(int contract) {
        return products[contract];
    }

    /** Returns the product's contracts, for reads only. Returns none for a product that is not listed yet. */
    public int[] getContracts(int product) {
        return product < productContracts.length ? productContracts[product] : new int[0];
    }

    public Anchor getAnchor(int contract) {
        return anchors[contract];
    }

    /** Returns false for a repeated or outdated anchor. */
    public boolean setAnchor(int contract, Anchor anchor) {
        if (!anchor.isNewerThan(anchors[contract])) {
            return false;
        }
        anchors[contract] = anchor;
        observeEvent(contract, Math.max(anchor.stamp(), anchor.commandStamp()));
        return true;
    }

    /** Returns a stamp that is later than all known events of the contract's product. */
    public long getNextStamp(int contract, long wallTimeUs) {
        return Math.max(wallTimeUs, latestStamps[products[contract]] + 1);
    }

    /** Orders the product's next stamps after {@code stamp}. */
    public void observeStamp(int contract, long stamp) {
        latestStamps[products[contract]] = Math.max(latestStamps[products[contract]], stamp);
    }

    /** Returns the open interest as of the contract's latest trade or anchor. */
    public long getOpenInterest(int contract) {
        int latest = windows[contract].getTradeCount() - 1;
        return isAfterAnchor(windows[contract], latest, contract)
                ? windows[contract].getOpenInterest(latest)
                : anchors[contract].openInterest();
    }

    /** Returns the lots that set the contract's own mark. */
    public long getMinVolume(int contract) {
        return computeMinVolume(contract, getOpenInterest(contract));
    }

    /** Returns whether {@code contract} with {@code openInterest} precedes {@code other} in the choice of the lead. */
    public boolean isLargerThan(int contract, long openInterest, int other) {
        double excess = (double) openInterest * weights[contract] - (double) getOpenInterest(other) * weights[other];
        return excess > 0 || (excess == 0 && contract < other);
    }

    /** Sends {@code group} the trades from {@code firstStamp} on of the product's contracts that {@code isSelected} accepts. */
    public void sendTrades(int product, IntPredicate isSelected, long firstStamp, MessageWriter writer, int group) {
        TradeWindow leadWindow = leadWindows[product];
        for (int index = 0; index < leadWindow.getTradeCount(); index++) {
            TradeWindow window = windows[leadWindow.getContract(index)];
            // The contract's own window has the others.
            if (isSelected.test(leadWindow.getContract(index))
                    && !leadWindow.isAtOrAfter(index, window.getClosedDay(0), window.getStamp(0))) {
                sendTrade(leadWindow, index, firstStamp, writer, group);
            }
        }
        for (int contract : productContracts[product]) {
            for (int index = 0; isSelected.test(contract) && index < windows[contract].getTradeCount(); index++) {
                sendTrade(windows[contract], index, firstStamp, writer, group);
            }
        }
    }

    /** Returns whether the contract is its product's lead once it has {@code openInterest}. */
    boolean isLeadWith(int contract, long openInterest) {
        int lead = leads[products[contract]];
        if (contract != lead) {
            return isLargerThan(contract, openInterest, lead);
        }
        if (openInterest < getOpenInterest(contract)) {
            for (int other : productContracts[products[contract]]) {
                if (other != contract && !isLargerThan(contract, openInterest, other)) {
                    return false;
                }
            }
        }
        return true;
    }

    TradeWindow getWindow(int contract) {
        return windows[contract];
    }

    TradeWindow getLeadWindow(int contract) {
        return leadWindows[products[contract]];
    }

    /** Returns the basis of the contract's latest trade. An anchor resets it, also one that had not reached the trade's engine. */
    long getBasis(int contract) {
        int latest = windows[contract].getTradeCount() - 1;
        return basisAnchorStamps[contract] == anchors[contract].stamp()
                        && isAfterAnchor(windows[contract], latest, contract)
                ? windows[contract].getBasis(latest)
                : 0;
    }

    /** Sets the share of {@code trade}, and adds it unless it is a repetition. */
    void addTrade(TradeWindow.Trade trade, long basisAnchorStamp) {
        long minVolume = computeMinVolume(trade.contract, trade.openInterest);
        trade.share = (int) Math.min(MEDIAN_SHARE, -Math.floorDiv(-trade.quantity * FULL_SHARE, minVolume));
        if (trade.limitVersion != NOT_LEAD) {
            getLeadWindow(trade.contract).addTrade(trade);
        }
        TradeWindow window = windows[trade.contract];
        if (!window.isAtOrAfter(window.getTradeCount() - 1, trade.closedDay, trade.stamp + 1)) {
            basisAnchorStamps[trade.contract] = basisAnchorStamp;
        }
        window.addTrade(trade);
        observeEvent(trade.contract, trade.stamp);
    }

    /** Returns whether there is a trade at {@code index}, and it is later than the anchor of {@code contract}. */
    boolean isAfterAnchor(TradeWindow window, int index, int contract) {
        return window.isAtOrAfter(index, anchors[contract].closedDay(), anchors[contract].stamp() + 1);
    }

    void writeSnapshot(DataOutput output) throws IOException {
        for (long[] values : List.of(latestStamps, baseLots, basisAnchorStamps)) {
            Snapshots.writeLongs(output, values);
        }
        for (int contract = 0; contract < anchors.length; contract++) {
            Anchor anchor = anchors[contract];
            output.writeInt(anchor.closedDay());
            Snapshots.writeLongs(output, anchor.stamp(), anchor.commandStamp(), anchor.price(), anchor.openInterest());
            windows[contract].writeSnapshot(output);
        }
        for (TradeWindow window : leadWindows) {
            window.writeSnapshot(output);
        }
    }

    void readSnapshot(DataInput input) throws IOException {
        if (Snapshots.getVersion(input) < 4) {
            readVersion3Snapshot(input);
            return;
        }
        for (long[] values : List.of(latestStamps, baseLots, basisAnchorStamps)) {
            Snapshots.readLongs(input, values);
        }
        for (int contract = 0; contract < anchors.length; contract++) {
            anchors[contract] =
                    new Anchor(input.readInt(), input.readLong(), input.readLong(), input.readLong(), input.readLong());
            windows[contract].readSnapshot(input);
        }
        for (TradeWindow window : leadWindows) {
            window.readSnapshot(input);
        }
        IntStream.range(0, leads.length).forEach(this::selectLead);
    }

    /** Release 0.3.0 judged every trade by the latest lead and open interest, so the trades get those and no mark changes. */
    private void readVersion3Snapshot(DataInput input) throws IOException {
        long[] prices = new long[anchors.length];
        long[] days = prices.clone();
        long[] stamps = prices.clone();
        long[] openInterests = prices.clone();
        for (long[] values : List.of(prices, days, stamps, latestStamps, baseLots, openInterests)) {
            Snapshots.readLongs(input, values);
        }
        TradeWindow.Trade[][] trades = new TradeWindow.Trade[anchors.length][];
        for (int contract = 0; contract < anchors.length; contract++) {
            anchors[contract] = new Anchor(
                    (int) days[contract],
                    stamps[contract],
                    stamps[contract],
                    prices[contract],
                    openInterests[contract]);
            trades[contract] = new TradeWindow.Trade[input.readInt()];
            for (int index = 0; index < trades[contract].length; index++) {
                trades[contract][index] = readVersion3Trade(input, contract);
            }
        }
        // The latest trades decide the leads.
        Arrays.stream(trades).filter(rows -> rows.length > 0).forEach(rows -> addTrade(rows[rows.length - 1], 0));
        IntStream.range(0, leads.length).forEach(this::selectLead);
        int[] latestLeads = leads.clone();
        for (int contract = 0; contract < anchors.length; contract++) {
            long openInterest = getOpenInterest(contract);
            windows[contract].clear();
            for (TradeWindow.Trade trade : trades[contract]) {
                trade.openInterest = openInterest;
                trade.limitVersion = latestLeads[products[contract]] == contract ? 0 : NOT_LEAD;
                addTrade(trade, 0);
            }
        }
        leads = latestLeads;
    }

    private static TradeWindow.Trade readVersion3Trade(DataInput input, int contract) throws IOException {
        var trade = new TradeWindow.Trade();
        trade.contract = contract;
        trade.limitVersion = NOT_LEAD;
        trade.closedDay = (int) input.readLong();
        trade.stamp = input.readLong();
        trade.price = input.readLong();
        trade.quantity = (int) input.readLong();
        trade.openInterest = input.readLong();
        trade.impliedPrice = input.readLong();
        return trade;
    }

    private void sendTrade(TradeWindow window, int index, long firstStamp, MessageWriter writer, int group) {
        if (window.getStamp(index) < firstStamp) {
            return;
        }
        if (window.getLimitVersion(index) != NOT_LEAD && window.getBasis(index) == 0) {
            writer.begin(leadTradeEncoder)
                    .price(window.getPrice(index))
                    .stamp(window.getStamp(index))
                    .openInterest(window.getOpenInterest(index))
                    .closedDay(window.getClosedDay(index))
                    .contract(window.getContract(index))
                    .quantity(window.getQuantity(index))
                    .limitVersion(window.getLimitVersion(index));
            writer.send(group, leadTradeEncoder);
            return;
        }
        writer.begin(tradeEncoder)
                .price(window.getPrice(index))
                .stamp(window.getStamp(index))
                .closedDay(window.getClosedDay(index))
                .contract(window.getContract(index))
                .quantity(window.getQuantity(index))
                .openInterest(window.getOpenInterest(index))
                .impliedPrice(window.getImpliedPrice(index))
                .basis(window.getBasis(index))
                .basisAnchorStamp(basisAnchorStamps[window.getContract(index)])
                .limitVersion(window.getLimitVersion(index));
        writer.send(group, tradeEncoder);
    }

    private long computeMinVolume(int contract, long openInterest) {
        return Math.max(baseLots[contract], Math.min(MAX_OPEN_INTEREST_LOTS, openInterest / OPEN_INTEREST_DIVISOR));
    }

    private void observeEvent(int contract, long stamp) {
        observeStamp(contract, stamp);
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
        if (products[lead] != products[contract] || isLargerThan(contract, getOpenInterest(contract), lead)) {
            leads[products[contract]] = contract;
        }
    }
}
