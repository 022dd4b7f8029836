package io.tidemark.reference.model;

import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.Reason;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;

/** Which contracts may trade. Only a {@code ReferenceDataBuilder} changes its instance. */
public final class TradingStatus {
    public final BitSet haltedProducts = new BitSet();
    public final BitSet expiredContracts = new BitSet();
    public boolean isMarketHalted;

    /** Counts the updates of contracts. Groups may apply two in different orders, and still reach the same count. */
    public long version;

    public TradingStatus copy() {
        var copy = new TradingStatus();
        copy.haltedProducts.or(haltedProducts);
        copy.expiredContracts.or(expiredContracts);
        copy.isMarketHalted = isMarketHalted;
        copy.version = version;
        return copy;
    }

    /** Returns, by contract, the reason to refuse an order, or {@code NONE}. */
    public Reason[] listRefusals(List<Contract> contracts) {
        Reason[] refusals = contracts.stream()
                .map(contract -> isMarketHalted || haltedProducts.get(contract.product()) ? Reason.HALTED : Reason.NONE)
                .toArray(Reason[]::new);
        expiredContracts.stream().forEach(contract -> refusals[contract] = Reason.EXPIRED);
        return refusals;
    }

    public void writeTo(DataOutput output) throws IOException {
        Snapshots.writeBits(output, haltedProducts);
        Snapshots.writeBits(output, expiredContracts);
        output.writeBoolean(isMarketHalted);
        output.writeLong(version);
    }

    public void restoreFrom(DataInput input) throws IOException {
        Snapshots.readBits(input, haltedProducts);
        Snapshots.readBits(input, expiredContracts);
        isMarketHalted = input.readBoolean();
        version = input.readLong();
    }
}
