package io.tidemark.ledger;

import io.tidemark.margin.Anchor;
import io.tidemark.margin.Contract;
import io.tidemark.margin.Exchange;
import io.tidemark.margin.MarkCalculator;
import io.tidemark.margin.MarkEvents;
import io.tidemark.margin.ReferenceData;
import io.tidemark.protocol.base.Snapshots;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntToLongFunction;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** The latest mark of each contract, and a version that counts the changes of marks, anchors and margin rates. */
final class Marks {
    final MissedMarks missed = new MissedMarks();
    final MarkRelay relay;

    private final Shard shard;
    private long[] prices;
    private long[] impliedPrices;
    private final MarkCalculator calculator;
    private final MarkEvents events;

    /** The range of each contract's marks since its anchor. */
    private long[] lowestPrices;

    private long[] highestPrices;

    /** The versions that the latest anchors started, by contract and by product. */
    private long[] anchorVersions;

    private long[] latestAnchorVersions;

    /** By product, the version of its latest large move. */
    private long[] largeMoveVersions;

    private long version;

    /** A cache, so it is not in snapshots. */
    private @Nullable Valuation valuation;

    Marks(Shard shard, Exchange exchange) {
        this.shard = shard;
        prices = listSettlementPrices(shard.getReferenceData());
        impliedPrices = prices.clone();
        lowestPrices = prices.clone();
        highestPrices = prices.clone();
        calculator = new MarkCalculator(exchange);
        events = calculator.getEvents();
        relay = new MarkRelay(shard, events);
        anchorVersions = new long[prices.length];
        latestAnchorVersions = new long[shard.getReferenceData().getProductCount()];
        largeMoveVersions = latestAnchorVersions.clone();
    }

    static long[] listSettlementPrices(ReferenceData referenceData) {
        return referenceData.getContracts().stream()
                .mapToLong(Contract::settlementPrice)
                .toArray();
    }

    /** Adds the products and contracts that are new in the reference data. */
    void addContracts(int closedDay) {
        int knownCount = prices.length;
        calculator.addContracts(shard.getReferenceData(), closedDay);
        prices = Arrays.copyOf(prices, shard.getReferenceData().getContractCount());
        anchorVersions = Arrays.copyOf(anchorVersions, prices.length);
        latestAnchorVersions =
                Arrays.copyOf(latestAnchorVersions, shard.getReferenceData().getProductCount());
        largeMoveVersions = Arrays.copyOf(largeMoveVersions, latestAnchorVersions.length);
        impliedPrices = Arrays.copyOf(impliedPrices, prices.length);
        lowestPrices = Arrays.copyOf(lowestPrices, prices.length);
        highestPrices = Arrays.copyOf(highestPrices, prices.length);
        for (int contract = knownCount; contract < prices.length; contract++) {
            lowestPrices[contract] = events.getAnchor(contract).price();
            highestPrices[contract] = lowestPrices[contract];
            updatePrice(contract);
        }
    }

    MarkEvents getEvents() {
        return events;
    }

    long getPrice(int contract) {
        return prices[contract];
    }

    int getProduct(int contract) {
        return events.getProduct(contract);
    }

    int getEngine(int contract) {
        return shard.getReferenceData().getContract(contract).engine();
    }

    int[] getContracts(int product) {
        return events.getContracts(product);
    }

    /** Returns 0 for a message of the feed that is no trade. */
    long decodeTradeStamp(DirectBuffer buffer, int offset) {
        return calculator.decodeTradeStamp(buffer, offset);
    }

    /** Returns the trade's product. Changes no mark before {@link #updatePrice}. */
    int addTrade(DirectBuffer buffer, int offset) {
        int contract = calculator.addTrade(buffer, offset);
        relay.onEvent(contract);
        return getProduct(contract);
    }

    /** Returns whether the anchor is new. It then starts a version also if the mark stays, because it confirms members' gains. */
    boolean setAnchor(int contract, Anchor anchor) {
        if (!setListingAnchor(contract, anchor)) {
            return false;
        }
        anchorVersions[contract] = ++version;
        latestAnchorVersions[getProduct(contract)] = version;
        return true;
    }

    /** Like {@link #setAnchor}, but confirms no gains. */
    boolean setListingAnchor(int contract, Anchor anchor) {
        if (!events.setAnchor(contract, anchor)) {
            return false;
        }
        lowestPrices[contract] = anchor.price();
        highestPrices[contract] = anchor.price();
        updatePrice(contract);
        return true;
    }

    void onPriceLimits(int contract, long lowerLimit, long upperLimit, int limitVersion) {
        calculator.onPriceLimits(contract, lowerLimit, upperLimit, limitVersion);
    }

    long computeLeadAverage(int contract) {
        return calculator.computeLeadAverage(contract);
    }

    long getBasis(int contract) {
        return calculator.getBasis(contract);
    }

    int getNextLimitVersion() {
        return calculator.getNextLimitVersion();
    }

    /** Adopts the settlement prices of the reference data. Follows the last engine's close. */
    void beginDay() {
        calculator.beginDay(shard.getReferenceData());
    }

    long getAnchorVersion(int contract) {
        return anchorVersions[contract];
    }

    long getLatestAnchorVersion(int product) {
        return latestAnchorVersions[product];
    }

    void onLargeMove(int product) {
        largeMoveVersions[product] = version;
    }

    /** Returns whether the product has had an anchor or a large move after {@code previousVersion}. */
    boolean hasLargeChange(int product, long previousVersion) {
        return Math.max(largeMoveVersions[product], latestAnchorVersions[product]) > previousVersion;
    }

    /** Returns the value of one lot at the mark since the contract's anchor that was worst for a position of {@code netLots}. */
    long computeWorstValue(int contract, long netLots) {
        return shard.getReferenceData()
                .computeLotValue(contract, netLots > 0 ? lowestPrices[contract] : highestPrices[contract]);
    }

    /** Returns whether trades outside the lead set the mark, and no lead trade has made it a basis. */
    boolean hasOwnMark(int contract) {
        return prices[contract] != impliedPrices[contract] && calculator.getBasis(contract) == 0;
    }

    /** Returns how much more one lot is worth at the mark than at the implied price. */
    long computeValueAboveImplied(int contract) {
        ReferenceData referenceData = shard.getReferenceData();
        return referenceData.computeLotValue(contract, prices[contract])
                - referenceData.computeLotValue(contract, impliedPrices[contract]);
    }

    /** Returns the lowest price to which trades can move the mark, unless its anchor is lower. */
    long getLowerBound(int contract) {
        return calculator.getWidestTerms(contract).lowerLimit();
    }

    /** Returns the highest price to which trades can move the mark, unless its anchor is higher. */
    long getUpperBound(int contract) {
        return calculator.getWidestTerms(contract).upperLimit();
    }

    /** Recomputes the mark, and returns whether it changed. */
    boolean updatePrice(int contract) {
        long leadAverage = calculator.computeLeadAverage(contract);
        impliedPrices[contract] = calculator.computeImpliedPrice(contract, leadAverage);
        long price = calculator.computeMark(contract, leadAverage);
        lowestPrices[contract] = Math.min(lowestPrices[contract], price);
        highestPrices[contract] = Math.max(highestPrices[contract], price);
        if (prices[contract] == price) {
            return false;
        }
        prices[contract] = price;
        version++;
        return true;
    }

    /** Starts a version, so that every member's next revaluation considers the range. */
    void addMissedRange(int contract, long lowest, long highest, boolean isSkipped) {
        missed.addRange(contract, new MissedMarks.Range(lowest, highest, ++version, isSkipped));
    }

    /** Adds {@code simultaneousMarks} of the product of {@code movedContract} to its {@link JointRange}. */
    void addJointMarks(int movedContract, IntToLongFunction simultaneousMarks) {
        int product = getProduct(movedContract);
        missed.extendJointRange(product, movedContract, version)
                .addMarks(
                        getContracts(product),
                        contract -> computeLotValue(contract, simultaneousMarks.applyAsLong(contract)));
    }

    /** Adds marks that followed the contract's anchor with {@code anchorStamp}, unless the shard has a later one. */
    void widenRangeSinceAnchor(int contract, long anchorStamp, long lowest, long highest) {
        if (anchorStamp >= events.getAnchor(contract).stamp()) {
            lowestPrices[contract] = Math.min(lowestPrices[contract], lowest);
            highestPrices[contract] = Math.max(highestPrices[contract], highest);
        }
    }

    long computeLotValue(int contract, long price) {
        return shard.getReferenceData().computeLotValue(contract, price);
    }

    void onMarginRateChange() {
        version++;
    }

    long getVersion() {
        return version;
    }

    Valuation getValuation() {
        if (valuation == null || valuation.version != version) {
            valuation = new Valuation(version, shard.getReferenceData(), prices);
        }
        return valuation;
    }

    void writeSnapshot(DataOutput output) throws IOException {
        output.writeLong(version);
        Snapshots.writeLongs(output, prices);
        calculator.writeSnapshot(output);
        Snapshots.writeLongs(output, anchorVersions);
        Snapshots.writeLongs(output, latestAnchorVersions);
        for (long[] values : List.of(impliedPrices, lowestPrices, highestPrices, largeMoveVersions)) {
            Snapshots.writeLongs(output, values);
        }
        missed.writeSnapshot(output);
        relay.writeSnapshot(output);
    }

    void readSnapshot(DataInput input) throws IOException {
        addContracts(/* closedDay= */ 0);
        valuation = null;
        version = input.readLong();
        Snapshots.readLongs(input, prices);
        calculator.readSnapshot(input, shard.getReferenceData());
        Snapshots.readLongs(input, anchorVersions);
        Snapshots.readLongs(input, latestAnchorVersions);
        for (long[] values : List.of(impliedPrices, lowestPrices, highestPrices, largeMoveVersions)) {
            Snapshots.readLongs(input, values);
        }
        missed.readSnapshot(input);
        relay.readSnapshot(input);
    }
}
