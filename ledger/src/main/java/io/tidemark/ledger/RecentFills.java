package io.tidemark.ledger;

import io.tidemark.protocol.base.Snapshots;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/**
 * The fills that either increased or reduced a member's net position on one side of one contract. So all are buys, or all are sells.
 * They expire together, once the epoch of the {@link MissedMarks} is later than the last of them.
 */
final class RecentFills {
    /** At the first fill. */
    private long epoch;

    private long latestFillNs;

    /** Negative for sells. */
    private long lots;

    private final WideSum value = new WideSum();
    private long lowestLotValue;
    private long highestLotValue;

    boolean isExpired(long currentEpoch) {
        return lots == 0 || latestFillNs < currentEpoch;
    }

    /** Returns whether the fills began in an earlier epoch, and have not expired. */
    boolean spansEpochs(long currentEpoch) {
        return epoch != currentEpoch && !isExpired(currentEpoch);
    }

    void addFill(long currentEpoch, long nowNs, long boughtLots, long lotValue) {
        if (isExpired(currentEpoch)) {
            epoch = currentEpoch;
            lots = 0;
            value.clear();
            lowestLotValue = lotValue;
            highestLotValue = lotValue;
        }
        latestFillNs = nowNs;
        lots += boughtLots;
        value.addProduct(-boughtLots, lotValue);
        lowestLotValue = Math.min(lowestLotValue, lotValue);
        highestLotValue = Math.max(highestLotValue, lotValue);
    }

    /**
     * Adds to {@code sum} an upper bound of what any subset of the fills gains against {@code markLotValue}. It is exact if
     * the fills lie on one side of that value, or have only two prices.
     */
    void addGain(long currentEpoch, long markLotValue, WideSum sum) {
        boolean isBuy = lots > 0;
        if (isExpired(currentEpoch) || (isBuy ? markLotValue <= lowestLotValue : markLotValue >= highestLotValue)) {
            return;
        }
        var gain = new WideSum();
        gain.copyFrom(value);
        if (isBuy ? markLotValue >= highestLotValue : markLotValue <= lowestLotValue) {
            gain.addProduct(lots, markLotValue);
            sum.add(gain);
            return;
        }
        // For a given total value, the gain is largest if each lot has either the lowest or the highest price.
        gain.addProduct(lots, isBuy ? highestLotValue : lowestLotValue);
        long priceSpan = highestLotValue - lowestLotValue;
        gain.addProduct(1, priceSpan - 1);
        long lotsAtBestPrice = gain.divideRoundingDown(priceSpan);
        sum.addProduct(lotsAtBestPrice, isBuy ? markLotValue - lowestLotValue : highestLotValue - markLotValue);
    }

    void writeSnapshot(DataOutput output) throws IOException {
        Snapshots.writeLongs(output, epoch, latestFillNs, lots, lowestLotValue, highestLotValue);
        value.writeSnapshot(output);
    }

    void readSnapshot(DataInput input) throws IOException {
        epoch = input.readLong();
        latestFillNs = input.readLong();
        lots = input.readLong();
        lowestLotValue = input.readLong();
        highestLotValue = input.readLong();
        value.readSnapshot(input);
    }
}
