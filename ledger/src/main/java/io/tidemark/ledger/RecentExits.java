package io.tidemark.ledger;

import io.tidemark.protocol.base.Snapshots;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/** The fills that reduced a member's net position on one side of one contract, within one epoch of the {@link MissedMarks}. */
final class RecentExits {
    private long epoch;

    /** Negative for a short position. */
    private long lots;

    private final WideSum value = new WideSum();

    void addExit(long currentEpoch, long exitedLots, long lotValue) {
        if (epoch != currentEpoch) {
            epoch = currentEpoch;
            lots = 0;
            value.clear();
        }
        lots += exitedLots;
        value.addProduct(exitedLots, lotValue);
    }

    /** Adds to {@code sum} what the lots gained from {@code worstLotValue} to their fills, unless that is a loss. */
    void addGain(long currentEpoch, long worstLotValue, WideSum sum) {
        var gain = new WideSum();
        gain.copyFrom(value);
        gain.addProduct(-lots, worstLotValue);
        if (epoch == currentEpoch && gain.divideRoundingDown(1) > 0) {
            sum.add(gain);
        }
    }

    void writeSnapshot(DataOutput output) throws IOException {
        Snapshots.writeLongs(output, epoch, lots);
        value.writeSnapshot(output);
    }

    void readSnapshot(DataInput input) throws IOException {
        epoch = input.readLong();
        lots = input.readLong();
        value.readSnapshot(input);
    }
}
