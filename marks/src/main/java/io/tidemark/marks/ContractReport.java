package io.tidemark.marks;

import static io.tidemark.marks.PriceMath.INFINITY;

import io.tidemark.protocol.base.Snapshots;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/** A contract's next report: at its engine until a poll takes it, and at the owner until the poll's response is complete. */
public final class ContractReport {
    /** Between independent members, since the previous report. */
    public final RecentTrades trades = new RecentTrades();

    // The extremes that a whole block has reached. They also cover the lots that no longer fit into the trades.
    public long tradedLow = INFINITY;
    public long tradedHigh = -INFINITY;

    // At the depth of the mark volume. These four values last until a report changes them.
    public long bid = -INFINITY;
    public long offer = INFINITY;
    public long settledOpenInterest;

    /** Of the latest operator's mark that precedes the evidence. */
    public long markNumber;

    private int volume;

    // Of the current block, which ends with the trade that completes a mark volume.
    private long blockLots;
    private long blockLow = INFINITY;
    private long blockHigh = -INFINITY;

    /** Takes constant time. */
    public void addTrade(long price, long quantity) {
        trades.addTrade(price, quantity);
        long lots = blockLots + quantity;
        if (lots >= volume) {
            boolean isWholeBlock = quantity >= volume;
            tradedLow = Math.min(tradedLow, isWholeBlock ? price : Math.max(blockHigh, price));
            tradedHigh = Math.max(tradedHigh, isWholeBlock ? price : Math.min(blockLow, price));
            clearBlock();
        } else {
            blockLots = lots;
            blockLow = Math.min(blockLow, price);
            blockHigh = Math.max(blockHigh, price);
        }
    }

    public void clearTrades() {
        trades.clear();
        tradedLow = INFINITY;
        tradedHigh = -INFINITY;
        clearBlock();
    }

    /** Returns the number of this contract's lots that make evidence. */
    public int getVolume() {
        return volume;
    }

    void setVolume(int markVolume) {
        volume = markVolume;
        trades.setVolume(markVolume);
    }

    void writeSnapshot(DataOutput output) throws IOException {
        Snapshots.writeLongs(output, bid, offer, settledOpenInterest, markNumber);
        Snapshots.writeLongs(output, tradedLow, tradedHigh, blockLots, blockLow, blockHigh);
        trades.writeSnapshot(output);
    }

    void readSnapshot(DataInput input) throws IOException {
        bid = input.readLong();
        offer = input.readLong();
        settledOpenInterest = input.readLong();
        markNumber = input.readLong();
        tradedLow = input.readLong();
        tradedHigh = input.readLong();
        blockLots = input.readLong();
        blockLow = input.readLong();
        blockHigh = input.readLong();
        trades.readSnapshot(input);
    }

    private void clearBlock() {
        blockLots = 0;
        blockLow = INFINITY;
        blockHigh = -INFINITY;
    }
}
