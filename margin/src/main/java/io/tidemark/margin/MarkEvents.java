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
import java.util.BitSet;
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
 *
 * <p>An engine takes a trade for a lead trade by the open interests that it has heard of. Each instance <em>refutes</em> that claim if the
 * {@link OpenInterestLevels} of another contract show a larger one at the trade's stamp.
 */
public final class MarkEvents {
    /** The total share of the trades whose median is a contract's own mark. It is odd. */
    static final long MEDIAN_SHARE = 2 * FULL_SHARE - 1;

    /** Bounds the window of a mini contract. */
    static final int MAX_BASE_LOTS = 2_000;

    /** The least minimum volume, in lots of the product's largest contract. */
    private static final int BASE_LOTS = 20;

    static final int NO_CONTRACT = -1;

    private static final int OPEN_INTEREST_DIVISOR = 2;
    private static final int MAX_OPEN_INTEREST_LOTS = 500;

    // By product.
    private int[][] productContracts = {};
    private int[] leads = {};
    private long[] latestStamps = {};

    /** The latest claimed lead trades that are not refuted. They are derived, so they are not in snapshots. */
    private TradeWindow[] leadWindows = {};

    private final BitSet outdatedLeadWindows = new BitSet();

    // By contract.
    private int[] products = {};
    private long[] weights = {};
    private long[] baseLots = {};
    private ContractEvents[] contractEvents = {};
    private Anchor[] anchors = {};

    private final ContractEvents.Encoders encoders =
            new ContractEvents.Encoders(new MarkTradeEncoder(), new LeadTradeEncoder());
    private final TradeWindow.Trade copiedTrade = new TradeWindow.Trade();

    MarkEvents() {}

    /** The known contracts keep their least minimum volume. {@code openInterests} may omit those without any. */
    void addContracts(ReferenceData referenceData, int closedDay, long[] openInterests) {
        List<Contract> contracts = referenceData.getContracts();
        int knownCount = products.length;
        products = contracts.stream().mapToInt(Contract::product).toArray();
        weights = contracts.stream().mapToLong(Contract::weight).toArray();
        baseLots = Arrays.copyOf(baseLots, products.length);
        contractEvents = Arrays.copyOf(contractEvents, products.length);
        anchors = Arrays.copyOf(anchors, products.length);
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
            contractEvents[contract] = new ContractEvents();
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

    /** Returns the open interest that the contract's engine last published. An anchor's may come from another engine, and be outdated. */
    public long getOpenInterest(int contract) {
        ContractEvents own = contractEvents[contract];
        int latest = own.window.getTradeCount() - 1;
        if (own.openInterestStamp > 0) {
            return latest >= 0 && own.window.getStamp(latest) > own.openInterestStamp
                    ? own.window.getOpenInterest(latest)
                    : own.openInterest;
        }
        return isAfterAnchor(own.window, latest, contract)
                ? own.window.getOpenInterest(latest)
                : anchors[contract].openInterest();
    }

    /** Sets an open interest that no trade carries, at the contract's engine. {@code price} is the contract's mark. */
    public void recordOpenInterest(int contract, long stamp, long openInterest, long price) {
        recordLevels(contract, getOpenInterest(contract), openInterest, stamp, price);
        setOpenInterest(contract, stamp, openInterest);
    }

    /**
     * Makes this instance's conversion of the contract's trades the one that all groups adopt, at the contract's engine after an upgrade.
     * Earlier releases judged all trades by the latest lead, so its open interest counts from the first stamp on.
     */
    public void confirmTrades(int contract, long stamp, long price) {
        ContractEvents own = contractEvents[contract];
        own.isProvisional = false;
        if (own.claimedWindow.getTradeCount() > 0) {
            recordLevels(contract, /* previousLots= */ 0, getOpenInterest(contract), /* stamp= */ 1, price);
        }
        setOpenInterest(contract, stamp, getOpenInterest(contract));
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

    /** Sends {@code group} the events from {@code firstStamp} on, except anchors, of the product's contracts that {@code isSelected} accepts. */
    public void sendTrades(int product, IntPredicate isSelected, long firstStamp, MessageWriter writer, int group) {
        for (int contract : productContracts[product]) {
            if (isSelected.test(contract)) {
                contractEvents[contract].sendEvents(contract, firstStamp, encoders, writer, group);
            }
        }
    }

    /** Like {@link #isLargerThan}, by the open interests of the two anchors. */
    boolean hasLargerAnchor(int contract, int other) {
        double excess = convertLots(anchors[contract].openInterest(), contract, other) - anchors[other].openInterest();
        return excess > 0 || (excess == 0 && contract < other);
    }

    /** Returns whether the levels of {@code contract} show that it exceeded the open interest of the anchor of {@code other} at its stamp. */
    boolean wasLargerThanAnchor(int contract, int other) {
        Anchor anchor = anchors[other];
        return contractEvents[contract].levels.wasAbove(
                convertLots(anchor.openInterest(), other, contract), anchor.stamp());
    }

    int getLead(int contract) {
        return leads[products[contract]];
    }

    long getBaseLots(int contract) {
        return baseLots[contract];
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

    ContractEvents getContractEvents(int contract) {
        return contractEvents[contract];
    }

    TradeWindow getWindow(int contract) {
        return contractEvents[contract].window;
    }

    TradeWindow getLeadWindow(int contract) {
        int product = products[contract];
        if (outdatedLeadWindows.get(product)) {
            outdatedLeadWindows.clear(product);
            rebuildLeadWindow(product);
        }
        return leadWindows[product];
    }

    /**
     * Returns the basis of the contract's latest trade of the day. An anchor that followed it, or had not reached its engine, keeps as much of
     * the basis as the anchor's own distance shows, and at least its own.
     */
    long getBasis(int contract) {
        ContractEvents own = contractEvents[contract];
        Anchor anchor = anchors[contract];
        int latest = own.window.getTradeCount() - 1;
        long basis = own.window.isAtOrAfter(latest, anchor.closedDay(), 0) ? own.window.getBasis(latest) : 0;
        // A LeadTrade has no basis, and names no anchor.
        return (basis == 0 || own.basisAnchorStamp == anchor.stamp()) && isAfterAnchor(own.window, latest, contract)
                ? basis
                : MarkCalculator.selectMedian(anchor.basis(), basis, anchor.getDistance());
    }

    /** Like {@link #addTrade}, at the contract's engine. From its first trade on, no anchor sets the contract's open interest. */
    void recordTrade(TradeWindow.Trade trade) {
        int contract = trade.contract;
        recordLevels(contract, getOpenInterest(contract), trade.openInterest, trade.stamp, trade.price);
        if (contractEvents[contract].openInterestStamp == 0) {
            setOpenInterest(contract, trade.stamp, trade.openInterest);
        }
        addTrade(trade, anchors[contract].stamp());
    }

    /** Sets the share of {@code trade}, and adds it unless it is a repetition. */
    void addTrade(TradeWindow.Trade trade, long basisAnchorStamp) {
        long minVolume = computeMinVolume(trade.contract, trade.openInterest);
        trade.share = (int) Math.min(MEDIAN_SHARE, -Math.floorDiv(-trade.quantity * FULL_SHARE, minVolume));
        ContractEvents own = contractEvents[trade.contract];
        own.addTrade(trade, basisAnchorStamp);
        if (trade.limitVersion != NOT_LEAD) {
            // Next to refuted trades, a claim can displace one from its contract's window that the product's window
            // still has.
            if (own.mayHaveRefutedTrades
                    || findLargerContract(trade.contract, trade.stamp, trade.openInterest) != NO_CONTRACT) {
                outdatedLeadWindows.set(products[trade.contract]);
            } else {
                leadWindows[products[trade.contract]].addTrade(trade);
            }
        }
        observeEvent(trade.contract, trade.stamp);
    }

    /** Ignores a repeated or outdated open interest. */
    void setOpenInterest(int contract, long stamp, long openInterest) {
        ContractEvents own = contractEvents[contract];
        if (stamp > own.openInterestStamp) {
            own.openInterestStamp = stamp;
            own.openInterest = openInterest;
            observeEvent(contract, stamp);
        }
    }

    void setLevelPeriod(int contract, int level, long startStamp, long endStamp, long price) {
        if (contractEvents[contract].levels.setPeriod(level, startStamp, endStamp, price)) {
            outdatedLeadWindows.set(products[contract]);
        }
    }

    void clearTrades(int contract) {
        contractEvents[contract].clearTrades();
        outdatedLeadWindows.set(products[contract]);
    }

    /** Returns the contract that refutes the lead trade at {@code index}, or {@link #NO_CONTRACT}. */
    int findRefutingContract(TradeWindow window, int index) {
        return window.getLimitVersion(index) == NOT_LEAD
                ? NO_CONTRACT
                : findLargerContract(window.getContract(index), window.getStamp(index), window.getOpenInterest(index));
    }

    /** Returns the price at which {@code refuting} outgrew the contract of the trade at {@code index}. */
    long getRefutingPrice(int refuting, TradeWindow window, int index) {
        return contractEvents[refuting].levels.getStartPrice(
                convertLots(window.getOpenInterest(index), window.getContract(index), refuting));
    }

    /** Returns whether there is a trade at {@code index}, and it is later than the anchor of {@code contract}. */
    boolean isAfterAnchor(TradeWindow window, int index, int contract) {
        return window.isAtOrAfter(index, anchors[contract].closedDay(), anchors[contract].stamp() + 1);
    }

    void writeSnapshot(DataOutput output) throws IOException {
        Snapshots.writeLongs(output, latestStamps);
        Snapshots.writeLongs(output, baseLots);
        for (int contract = 0; contract < anchors.length; contract++) {
            anchors[contract].writeSnapshot(output);
            contractEvents[contract].writeSnapshot(output);
        }
    }

    void readSnapshot(DataInput input) throws IOException {
        outdatedLeadWindows.set(0, leads.length);
        Arrays.setAll(contractEvents, contract -> new ContractEvents());
        Snapshots.readLongs(input, latestStamps);
        Snapshots.readLongs(input, baseLots);
        for (int contract = 0; contract < anchors.length; contract++) {
            anchors[contract] = Anchor.readSnapshot(input);
            contractEvents[contract].readSnapshot(input);
        }
        IntStream.range(0, leads.length).forEach(this::selectLead);
    }

    private void recordLevels(int contract, long previousLots, long lots, long stamp, long price) {
        if (contractEvents[contract].levels.recordChange(previousLots, lots, stamp, price)) {
            outdatedLeadWindows.set(products[contract]);
        }
    }

    private void rebuildLeadWindow(int product) {
        leadWindows[product].clear();
        for (int contract : productContracts[product]) {
            ContractEvents own = contractEvents[contract];
            own.mayHaveRefutedTrades = IntStream.range(0, own.window.getTradeCount())
                    .anyMatch(index -> findRefutingContract(own.window, index) != NO_CONTRACT);
            for (int index = 0; index < own.claimedWindow.getTradeCount(); index++) {
                if (findRefutingContract(own.claimedWindow, index) == NO_CONTRACT) {
                    own.claimedWindow.copyTrade(index, copiedTrade);
                    leadWindows[product].addTrade(copiedTrade);
                } else {
                    own.mayHaveRefutedTrades = true;
                }
            }
        }
    }

    private int findLargerContract(int contract, long stamp, long openInterest) {
        for (int other : productContracts[products[contract]]) {
            if (other != contract
                    && contractEvents[other].levels.wasAbove(convertLots(openInterest, contract, other), stamp)) {
                return other;
            }
        }
        return NO_CONTRACT;
    }

    /** Returns the lots of {@code target} that have the weight of {@code lots} of {@code source}. */
    private double convertLots(long lots, int source, int target) {
        return (double) lots * weights[source] / weights[target];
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
