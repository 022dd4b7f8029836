package io.tidemark.ledger;

import io.tidemark.margin.Contract;
import io.tidemark.margin.ReferenceData;
import io.tidemark.protocol.base.Snapshots;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The latest mark of each contract, and a version that counts the changes of marks and margin rates. */
final class Marks {
    private final Shard shard;
    private final long[] prices;
    private long version;

    /** A cache, so it is not in snapshots. */
    private @Nullable Valuation valuation;

    Marks(Shard shard) {
        this.shard = shard;
        prices = listSettlementPrices(shard.getReferenceData());
    }

    static long[] listSettlementPrices(ReferenceData referenceData) {
        return referenceData.getContracts().stream()
                .mapToLong(Contract::settlementPrice)
                .toArray();
    }

    long getPrice(int contract) {
        return prices[contract];
    }

    /** Returns whether the mark changed. */
    boolean setPrice(int contract, long price) {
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
    }

    void readSnapshot(DataInput input) throws IOException {
        version = input.readLong();
        Snapshots.readLongs(input, prices);
    }
}
