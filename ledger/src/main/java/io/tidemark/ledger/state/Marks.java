package io.tidemark.ledger.state;

import io.tidemark.marks.PriceBounds;
import io.tidemark.marks.PriceSets;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.reference.model.Contract;
import io.tidemark.reference.settings.ExchangeSettings;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** The marks of the latest complete price sets, and a version that counts the changes of marks and margin terms. */
public final class Marks {
    public final PriceSets priceSets;

    private final ExchangeSettings settings;

    // By contract.
    private long[] prices = {};
    private long[] confirmationCounts = {};

    private final PriceBounds bounds = new PriceBounds();

    /** Changes whenever a result of {@link #getLowerBound} or {@link #getUpperBound} may have. It serves caches, so it is not in snapshots. */
    private long boundsRevision;

    private long version;

    /** A cache, so it is not in snapshots. */
    private @Nullable Valuation valuation;

    public Marks(ExchangeSettings settings) {
        this.settings = settings;
        priceSets = new PriceSets(settings.getReferenceData());
        adoptReferenceData();
    }

    /** Adds the new contracts at their settlement prices, and widens the limits. */
    public void adoptReferenceData() {
        List<Contract> contracts = settings.getReferenceData().getContracts();
        priceSets.setReferenceData(settings.getReferenceData());
        int knownCount = prices.length;
        prices = Arrays.copyOf(prices, contracts.size());
        confirmationCounts = Arrays.copyOf(confirmationCounts, prices.length);
        for (int index = knownCount; index < prices.length; index++) {
            prices[index] = contracts.get(index).settlementPrice();
        }
        bounds.applyLimits(settings.getReferenceData());
    }

    /** Follows the last engine's close. */
    public void beginDay() {
        bounds.beginDay(settings.getReferenceData());
        boundsRevision++;
    }

    /** Widens the bounds to an operator's mark. The mark itself arrives in a price set. */
    public void onOperatorMark(DirectBuffer buffer, int offset) {
        bounds.applyOperatorMark(buffer, offset);
        boundsRevision++;
    }

    public long getBoundsRevision() {
        return boundsRevision;
    }

    public long getPrice(int contract) {
        return prices[contract];
    }

    /** Adopts the mark of a complete price set, and returns whether it changed. */
    public boolean updatePrice(int contract) {
        boundsRevision++;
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
        return Math.min(bounds.getLowerBound(contract), priceSets.getPrices(contract).lowerBound);
    }

    public long getUpperBound(int contract) {
        return Math.max(bounds.getUpperBound(contract), priceSets.getPrices(contract).upperBound);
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
            valuation = new Valuation(version, settings.getReferenceData(), prices);
        }
        return valuation;
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        output.writeLong(version);
        Snapshots.writeLongs(output, prices);
        Snapshots.writeLongs(output, confirmationCounts);
        bounds.writeSnapshot(output);
        priceSets.writeSnapshot(output);
    }

    public void readSnapshot(DataInput input) throws IOException {
        adoptReferenceData();
        valuation = null;
        version = input.readLong();
        Snapshots.readLongs(input, prices);
        Snapshots.readLongs(input, confirmationCounts);
        bounds.readSnapshot(input);
        priceSets.readSnapshot(input, settings.getReferenceData());
    }
}
