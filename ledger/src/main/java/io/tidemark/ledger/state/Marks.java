package io.tidemark.ledger.state;

import io.tidemark.marks.PriceSets;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.model.Contract;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The marks of the latest complete price sets, and a version that counts the changes of marks and margin terms. */
public final class Marks {
    public final PriceSets priceSets;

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

    public Marks(Shard shard) {
        this.shard = shard;
        priceSets = new PriceSets(shard.getReferenceData());
        adoptReferenceData();
    }

    public static long[] listSettlementPrices(ReferenceData referenceData) {
        return referenceData.getContracts().stream()
                .mapToLong(Contract::settlementPrice)
                .toArray();
    }

    /** Adds the new contracts at their settlement prices, and widens the limits. */
    public void adoptReferenceData() {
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
    public void beginDay() {
        for (int contract = 0; contract < prices.length; contract++) {
            resetLimits(contract);
        }
    }

    public long getPrice(int contract) {
        return prices[contract];
    }

    /** Adopts the mark of a complete price set, and returns whether it changed. */
    public boolean updatePrice(int contract) {
        long price = priceSets.getPrices(contract).mark;
        if (prices[contract] == price) {
            return false;
        }
        prices[contract] = price;
        version++;
        return true;
    }

    /** Returns the lowest price that a fill can have had today, or that trades can give the mark. */
    public long getLowerBound(int contract) {
        return Math.min(lowerLimits[contract], priceSets.getPrices(contract).lowerBound);
    }

    public long getUpperBound(int contract) {
        return Math.max(upperLimits[contract], priceSets.getPrices(contract).upperBound);
    }

    /** Applies a {@code MarkConfirmation}: the {@link UnconfirmedFills} of all members in the contract lapse. */
    public void confirmFills(int contract) {
        confirmationCounts[contract]++;
    }

    long getConfirmationCount(int contract) {
        return confirmationCounts[contract];
    }

    public void startVersion() {
        version++;
    }

    public long getVersion() {
        return version;
    }

    public Valuation getValuation() {
        if (valuation == null || valuation.version != version) {
            valuation = new Valuation(version, shard.getReferenceData(), prices);
        }
        return valuation;
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        output.writeLong(version);
        for (long[] values : List.of(prices, confirmationCounts, lowerLimits, upperLimits)) {
            Snapshots.writeLongs(output, values);
        }
        priceSets.writeSnapshot(output);
    }

    public void readSnapshot(DataInput input) throws IOException {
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
