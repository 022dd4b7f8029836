package io.tidemark.marks;

import io.tidemark.protocol.Messages;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.Flag;
import io.tidemark.protocol.wire.PriceSetDecoder;
import io.tidemark.protocol.wire.PriceSetEncoder;
import io.tidemark.reference.model.Contract;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/** One contract's row of a price set, in which {@code lowerBound <= low <= mark <= high <= upperBound}. */
public final class ContractPrices {
    public long mark;

    // The range of prices since the contract's confirmation or settlement.
    public long low;
    public long high;

    // The day's widest limits, or an operator's mark beyond them.
    public long lowerBound;
    public long upperBound;

    public boolean isLead;

    /** Whether this is the lead, and only other contracts of the product have traded for a while. */
    public boolean isIdleLead;

    /** Sets the prices with which a day or a listing starts. */
    public void resetPrices(Contract terms) {
        mark = terms.settlementPrice();
        resetRange();
        lowerBound = terms.lowerLimit();
        upperBound = terms.upperLimit();
    }

    public void resetRange() {
        low = mark;
        high = mark;
    }

    public void widenBounds(long lower, long upper) {
        lowerBound = Math.min(lowerBound, lower);
        upperBound = Math.max(upperBound, upper);
    }

    /** Copies {@code source}, and returns whether that changed a value. */
    public boolean copyFrom(ContractPrices source) {
        boolean isChanged = mark != source.mark
                || low != source.low
                || high != source.high
                || lowerBound != source.lowerBound
                || upperBound != source.upperBound
                || isLead != source.isLead
                || isIdleLead != source.isIdleLead;
        mark = source.mark;
        low = source.low;
        high = source.high;
        lowerBound = source.lowerBound;
        upperBound = source.upperBound;
        isLead = source.isLead;
        isIdleLead = source.isIdleLead;
        return isChanged;
    }

    public void encodeRow(int contract, PriceSetEncoder.ContractsEncoder row) {
        row.mark(mark)
                .low(low)
                .high(high)
                .lowerBound(lowerBound)
                .upperBound(upperBound)
                .contract(contract)
                .lead(Messages.toFlag(isLead))
                .idleLead(Messages.toFlag(isIdleLead));
    }

    void decodeRow(PriceSetDecoder.ContractsDecoder row) {
        mark = row.mark();
        low = row.low();
        high = row.high();
        lowerBound = row.lowerBound();
        upperBound = row.upperBound();
        isLead = row.lead() == Flag.TRUE;
        isIdleLead = row.idleLead() == Flag.TRUE;
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        Snapshots.writeLongs(output, mark, low, high, lowerBound, upperBound);
        output.writeBoolean(isLead);
        output.writeBoolean(isIdleLead);
    }

    public void readSnapshot(DataInput input) throws IOException {
        mark = input.readLong();
        low = input.readLong();
        high = input.readLong();
        lowerBound = input.readLong();
        upperBound = input.readLong();
        isLead = input.readBoolean();
        isIdleLead = input.readBoolean();
    }
}
