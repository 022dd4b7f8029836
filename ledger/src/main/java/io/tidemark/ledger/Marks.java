package io.tidemark.ledger;

import io.tidemark.margin.Contract;
import io.tidemark.margin.Exchange;
import io.tidemark.margin.MarkCalculator;
import io.tidemark.margin.ReferenceData;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.MarkTradeDecoder;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The latest mark of each contract, and a version that counts the changes of marks, anchors and margin rates. */
final class Marks {
    private final Shard shard;
    private long[] prices;
    private final MarkCalculator calculator;

    /** The versions that the latest anchors started, by contract and by product. */
    private long[] anchorVersions;

    private long[] latestAnchorVersions;
    private long version;

    /** A cache, so it is not in snapshots. */
    private @Nullable Valuation valuation;

    Marks(Shard shard, Exchange exchange) {
        this.shard = shard;
        prices = listSettlementPrices(shard.getReferenceData());
        calculator = new MarkCalculator(exchange);
        anchorVersions = new long[prices.length];
        latestAnchorVersions = new long[shard.getReferenceData().getProductCount()];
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
        IntStream.range(knownCount, prices.length).forEach(this::updatePrice);
    }

    long getPrice(int contract) {
        return prices[contract];
    }

    int getProduct(int contract) {
        return calculator.getProduct(contract);
    }

    int[] getContracts(int product) {
        return calculator.getContracts(product);
    }

    /** Changes no mark before {@link #updatePrice}. */
    void addTrade(MarkTradeDecoder trade) {
        calculator.addTrade(trade);
    }

    /** Returns whether the anchor is new. It then starts a version also if the mark stays, because it confirms members' gains. */
    boolean setAnchor(int contract, int closedDay, long stamp, long price, long openInterest) {
        int product = getProduct(contract);
        int lead = calculator.getLead(product);
        long leadVolume = calculator.getMinVolume(lead);
        if (!calculator.setAnchor(contract, closedDay, stamp, price, openInterest)) {
            return false;
        }
        updatePrice(contract);
        // The anchor's open interest can change the prices that the lead implies.
        if (calculator.getLead(product) != lead || calculator.getMinVolume(lead) != leadVolume) {
            for (int related : getContracts(product)) {
                updatePrice(related);
            }
        }
        anchorVersions[contract] = ++version;
        latestAnchorVersions[getProduct(contract)] = version;
        return true;
    }

    long getAnchorVersion(int contract) {
        return anchorVersions[contract];
    }

    long getLatestAnchorVersion(int product) {
        return latestAnchorVersions[product];
    }

    /** Returns the value of one lot at the contract's anchor. */
    long computeAnchorValue(int contract) {
        return shard.getReferenceData().computeLotValue(contract, calculator.getAnchorPrice(contract));
    }

    /** Recomputes the mark, and returns whether it changed. */
    boolean updatePrice(int contract) {
        long price = calculator.computeMark(shard.getReferenceData(), contract);
        if (prices[contract] == price) {
            return false;
        }
        prices[contract] = price;
        version++;
        return true;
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
    }

    void readSnapshot(DataInput input) throws IOException {
        addContracts(/* closedDay= */ 0);
        valuation = null;
        version = input.readLong();
        Snapshots.readLongs(input, prices);
        calculator.readSnapshot(input, shard.getReferenceData());
        Snapshots.readLongs(input, anchorVersions);
        Snapshots.readLongs(input, latestAnchorVersions);
    }
}
