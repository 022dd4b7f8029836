package io.tidemark.ledger;

import io.tidemark.margin.Contract;
import io.tidemark.margin.ReferenceData;
import io.tidemark.margin.prices.PriceSets;
import io.tidemark.protocol.base.Snapshots;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The marks of the latest complete price sets, and a version that counts the changes of marks and margin terms. */
final class Marks {
    final PriceSets priceSets;

    private final Shard shard;

    // By contract.
    private long[] prices = {};
    private long[] confirmationCounts = {};

    /** The widest limits of the day. A stale price set lacks their changes. */
    private long[] lowerLimits = {};

    private long[] upperLimits = {};

    private long version;

    /** A cache, so it is not in snapshots. */
    private @Nullable Valuation valuation;

    Marks(Shard shard) {
        this.shard = shard;
        priceSets = new PriceSets(shard.getReferenceData());
        adoptReferenceData();
    }

    static long[] listSettlementPrices(ReferenceData referenceData) {
        return referenceData.getContracts().stream()
                .mapToLong(Contract::settlementPrice)
                .toArray();
    }

    /** Adds the new contracts at their settlement prices, and widens the limits. */
    void adoptReferenceData() {
        List<Contract> contracts = shard.getReferenceData().getContracts();
        priceSets.setReferenceData(shard.getReferenceData());
        int knownCount = prices.length;
        prices = Arrays.copyOf(prices, contracts.size());
        confirmationCounts = Arrays.copyOf(confirmationCounts, prices.length);
        lowerLimits = Arrays.copyOf(lowerLimits, prices.length);
        upperLimits = Arrays.copyOf(upperLimits, prices.length);
        for (int index = 0; index < prices.length; index++) {
            Contract contract = contracts.get(index);
            if (index >= knownCount) {
                prices[index] = contract.settlementPrice();
                resetLimits(index);
            }
            lowerLimits[index] = Math.min(lowerLimits[index], contract.lowerLimit());
            upperLimits[index] = Math.max(upperLimits[index], contract.upperLimit());
        }
    }

    /** Follows the last engine's close. */
    void beginDay() {
        for (int contract = 0; contract < prices.length; contract++) {
            resetLimits(contract);
        }
    }

    long getPrice(int contract) {
        return prices[contract];
    }

    /** Adopts the mark of a complete price set, and returns whether it changed. */
    boolean updatePrice(int contract) {
        long price = priceSets.getPrices(contract).mark;
        if (prices[contract] == price) {
            return false;
        }
        prices[contract] = price;
        version++;
        return true;
    }

    /** Returns the lowest price that a fill can have had today, or that trades can give the mark. */
    long getLowerBound(int contract) {
        return Math.min(lowerLimits[contract], priceSets.getPrices(contract).lowerBound);
    }

    long getUpperBound(int contract) {
        return Math.max(upperLimits[contract], priceSets.getPrices(contract).upperBound);
    }

    /** Applies a {@code MarkConfirmation}: the {@link UnconfirmedFills} of all members in the contract lapse. */
    void confirmFills(int contract) {
        confirmationCounts[contract]++;
    }

    long getConfirmationCount(int contract) {
        return confirmationCounts[contract];
    }

    void startVersion() {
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
        for (long[] values : List.of(prices, confirmationCounts, lowerLimits, upperLimits)) {
            Snapshots.writeLongs(output, values);
        }
        priceSets.writeSnapshot(output);
    }

    void readSnapshot(DataInput input) throws IOException {
        adoptReferenceData();
        valuation = null;
        version = input.readLong();
        for (long[] values : List.of(prices, confirmationCounts, lowerLimits, upperLimits)) {
            Snapshots.readLongs(input, values);
        }
        priceSets.readSnapshot(input, shard.getReferenceData());
    }

    private void resetLimits(int contract) {
        lowerLimits[contract] = shard.getReferenceData().getContract(contract).lowerLimit();
        upperLimits[contract] = shard.getReferenceData().getContract(contract).upperLimit();
    }
}
