package io.tidemark.reference.exchange;

import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.codec.ArrayCodec;
import io.tidemark.reference.model.Bounds;
import io.tidemark.reference.model.Contract;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.agrona.collections.LongHashSet;

/**
 * The rows of {@code positions.csv} in primitive arrays, sorted by account and contract. Immutable. An account's rows
 * run from {@link #getStartRow} up to, but excluding, {@link #getEndRow}.
 */
public final class CarriedPositions {
    public static final CarriedPositions EMPTY = new CarriedPositions(new int[1], new int[0], new long[0], new long[0]);

    private static final int VERSION = 1;
    private static final int MAX_ROW_COUNT = 100_000_000;

    private final int[] startRows;
    private final int[] contracts;
    private final long[] longLots;
    private final long[] shortLots;

    private CarriedPositions(int[] startRows, int[] contracts, long[] longLots, long[] shortLots) {
        this.startRows = startRows;
        this.contracts = contracts;
        this.longLots = longLots;
        this.shortLots = shortLots;
    }

    public static Builder builder(ReferenceData referenceData) {
        return new Builder(referenceData);
    }

    public int getRowCount() {
        return contracts.length;
    }

    public int getStartRow(int account) {
        return startRows[Math.min(account, startRows.length - 1)];
    }

    public int getEndRow(int account) {
        return getStartRow(account + 1);
    }

    public int getContract(int row) {
        return contracts[row];
    }

    public long getLongLots(int row) {
        return longLots[row];
    }

    public long getShortLots(int row) {
        return shortLots[row];
    }

    /** Returns the open interest by contract: the larger of its long and its short lots, which need not balance. */
    public long[] computeOpenInterests(int contractCount) {
        long[] longSums = new long[contractCount];
        long[] shortSums = new long[contractCount];
        for (int row = 0; row < contracts.length; row++) {
            longSums[contracts[row]] += longLots[row];
            shortSums[contracts[row]] += shortLots[row];
        }
        Arrays.setAll(longSums, contract -> Math.max(longSums[contract], shortSums[contract]));
        return longSums;
    }

    /** Returns a new store with the positions of the selected accounts, at a cost of the settlement prices. */
    public PositionStore createStore(ReferenceData referenceData, IntPredicate accountFilter) {
        PositionStore store = new PositionStore();
        for (int account = 0; account < startRows.length - 1; account++) {
            if (accountFilter.test(account)) {
                copyAccount(referenceData, account, store);
            }
        }
        return store;
    }

    private void copyAccount(ReferenceData referenceData, int account, PositionStore store) {
        store.reserveEntries(account, getEndRow(account) - getStartRow(account));
        for (int row = getStartRow(account); row < getEndRow(account); row++) {
            int contract = contracts[row];
            long price = referenceData.getContract(contract).settlementPrice();
            long lotValue = referenceData.computeLotValue(contract, price);
            store.applyFill(account, contract, /* buy= */ true, /* opening= */ true, longLots[row], lotValue);
            store.applyFill(account, contract, /* buy= */ false, /* opening= */ true, shortLots[row], lotValue);
        }
    }

    /** Returns the same rows in the encoding that a builder for {@code accountCount} accounts gives. */
    CarriedPositions withAccountCount(int accountCount) {
        return new CarriedPositions(
                IntStream.rangeClosed(0, accountCount).map(this::getStartRow).toArray(),
                contracts,
                longLots,
                shortLots);
    }

    void writeTo(DataOutput output) throws IOException {
        output.writeByte(VERSION);
        ArrayCodec.writeInts(output, startRows, startRows.length);
        ArrayCodec.writeInts(output, contracts, contracts.length);
        ArrayCodec.writeLongs(output, longLots, longLots.length);
        ArrayCodec.writeLongs(output, shortLots, shortLots.length);
    }

    static CarriedPositions readFrom(DataInput input) throws IOException {
        Snapshots.checkVersion(input, "carried positions", VERSION);
        return new CarriedPositions(
                ArrayCodec.readInts(input, Bounds.MAX_ACCOUNT_COUNT + 1), ArrayCodec.readInts(input, MAX_ROW_COUNT),
                ArrayCodec.readLongs(input, MAX_ROW_COUNT), ArrayCodec.readLongs(input, MAX_ROW_COUNT));
    }

    /** Collects rows in any order. A bad row throws an {@link InvalidInputException} that names the field. */
    public static final class Builder {
        private final ReferenceData referenceData;
        private final PositionStore store = new PositionStore();
        private final LongHashSet rowKeys = new LongHashSet();

        private Builder(ReferenceData referenceData) {
            this.referenceData = referenceData;
        }

        public Builder add(String account, String contract, long longLots, long shortLots) {
            return add(
                    referenceData.requireAccount(account),
                    referenceData.requireContract(contract),
                    longLots,
                    shortLots);
        }

        public Builder add(int account, int contract, long longLots, long shortLots) {
            Contract definition = referenceData.getContract(contract);
            long maxLots = Bounds.MAX_POSITION_LIMIT / definition.weight();
            Bounds.checkRange("long", longLots, 0, maxLots);
            Bounds.checkRange("short", shortLots, 0, maxLots);
            Bounds.checkRange("position count", rowKeys.size() + 1L, 0, MAX_ROW_COUNT);
            if (!rowKeys.add((long) account * Bounds.MAX_CONTRACT_COUNT + contract)) {
                throw new InvalidInputException("duplicate position of account '"
                        + referenceData.getAccountName(account) + "' in contract '" + definition.name() + "'");
            }
            store.addLots(account, contract, true, longLots);
            store.addLots(account, contract, false, shortLots);
            return this;
        }

        public CarriedPositions build() {
            int accountCount = referenceData.getAccountCount();
            int[] startRows = new int[accountCount + 1];
            for (int account = 0; account < accountCount; account++) {
                startRows[account + 1] = startRows[account] + store.getEntryCount(account);
            }
            int rowCount = startRows[accountCount];
            var positions = new CarriedPositions(startRows, new int[rowCount], new long[rowCount], new long[rowCount]);
            for (int account = 0; account < accountCount; account++) {
                for (int entry = 0; entry < store.getEntryCount(account); entry++) {
                    int row = startRows[account] + entry;
                    positions.contracts[row] = store.getEntryContract(account, entry);
                    positions.longLots[row] = store.getEntryLongLots(account, entry);
                    positions.shortLots[row] = store.getEntryShortLots(account, entry);
                }
            }
            return positions;
        }
    }
}
