package io.tidemark.margin.prices;

import static io.tidemark.margin.prices.PriceMath.INFINITY;

import io.tidemark.protocol.base.Snapshots;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/** A contract's next report: at its engine until a poll takes it, and at the owner until the poll's response is complete. */
public final class ContractReport {
    /** Between independent members, since the previous report. */
    public final RecentTrades trades = new RecentTrades();

    // At the depth of the mark volume. These three values last until a report changes them.
    public long bid = -INFINITY;
    public long offer = INFINITY;
    public long settledOpenInterest;

    private int volume;

    /** Returns the number of this contract's lots that make evidence. */
    public int getVolume() {
        return volume;
    }

    void setVolume(int markVolume) {
        volume = markVolume;
        trades.setVolume(markVolume);
    }

    void writeSnapshot(DataOutput output) throws IOException {
        Snapshots.writeLongs(output, bid, offer, settledOpenInterest);
        trades.writeSnapshot(output);
    }

    void readSnapshot(DataInput input) throws IOException {
        bid = input.readLong();
        offer = input.readLong();
        settledOpenInterest = input.readLong();
        trades.readSnapshot(input);
    }
}
