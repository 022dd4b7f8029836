package io.tidemark.replication.simulated;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.random.RandomGenerator;

/** The content of one file in the page cache and on the medium. A sector reaches the medium whole or not at all. */
final class SimulatedFile {
    private static final int SECTOR_LENGTH = 512;

    private final BitSet dirtySectors = new BitSet();
    private byte[] cachedBytes = new byte[0];
    private byte[] durableBytes = new byte[0];
    private int size;
    private int durableSize;
    private int lastSyncStart;
    private int lastSyncEnd;

    int getSize() {
        return size;
    }

    int read(long position, ByteBuffer target) {
        if (position >= size) {
            return 0;
        }
        int length = Math.min(target.remaining(), size - (int) position);
        target.put(cachedBytes, (int) position, length);
        return length;
    }

    void write(long position, ByteBuffer source) {
        int end = Math.toIntExact(position + source.remaining());
        int endSector = (end + SECTOR_LENGTH - 1) / SECTOR_LENGTH;
        if (end > cachedBytes.length) {
            int capacity = Math.max(endSector * SECTOR_LENGTH, 2 * cachedBytes.length);
            cachedBytes = Arrays.copyOf(cachedBytes, capacity);
            durableBytes = Arrays.copyOf(durableBytes, capacity);
        }
        source.get(cachedBytes, (int) position, source.remaining());
        dirtySectors.set((int) position / SECTOR_LENGTH, endSector);
        size = Math.max(size, end);
    }

    /** Returns whether the medium holds {@code bytes} anywhere in this file. */
    boolean hasSynced(byte[] bytes) {
        return containsBytes(bytes, 0, durableSize);
    }

    /** Like {@link #hasSynced}, but searches only the range that the latest sync covered. */
    boolean hasSyncedRecently(byte[] bytes) {
        return containsBytes(bytes, lastSyncStart, Math.min(lastSyncEnd, durableSize));
    }

    private boolean containsBytes(byte[] bytes, int start, int end) {
        for (int position = start; position + bytes.length <= end; position++) {
            if (durableBytes[position] == bytes[0]
                    && Arrays.equals(durableBytes, position, position + bytes.length, bytes, 0, bytes.length)) {
                return true;
            }
        }
        return false;
    }

    void sync() {
        lastSyncStart = Math.max(0, dirtySectors.nextSetBit(0)) * SECTOR_LENGTH;
        lastSyncEnd = dirtySectors.length() * SECTOR_LENGTH;
        dirtySectors.stream().forEach(sector -> copySector(sector, cachedBytes, durableBytes));
        dirtySectors.clear();
        durableSize = size;
    }

    /** Marks some dirty sectors clean without writing them, as Linux does. Reads still return their cached content. */
    void failSync(RandomGenerator random) {
        for (int sector : dirtySectors.stream().toArray()) {
            dirtySectors.set(sector, random.nextBoolean());
        }
    }

    /** Keeps each unsynced sector, and an unsynced size, with {@code survivalProbability}. */
    void losePower(RandomGenerator random, double survivalProbability) {
        dirtySectors.stream()
                .filter(sector -> random.nextDouble() >= survivalProbability)
                .forEach(sector -> copySector(sector, durableBytes, cachedBytes));
        truncate(random.nextDouble() < survivalProbability ? size : durableSize);
        System.arraycopy(durableBytes, 0, cachedBytes, 0, size);
    }

    void truncate(int newSize) {
        Arrays.fill(cachedBytes, newSize, size, (byte) 0);
        Arrays.fill(durableBytes, newSize, size, (byte) 0);
        size = newSize;
        sync();
    }

    void flipBit(int position, int bit) {
        cachedBytes[position] ^= (byte) (1 << bit);
        durableBytes[position] ^= (byte) (1 << bit);
    }

    /** Returns a synced copy of the cached content. */
    SimulatedFile copy() {
        SimulatedFile copy = new SimulatedFile();
        copy.write(0, ByteBuffer.wrap(cachedBytes, 0, size));
        copy.sync();
        return copy;
    }

    /** Returns a copy of what the medium holds. */
    SimulatedFile copySyncedState() {
        SimulatedFile copy = new SimulatedFile();
        copy.write(0, ByteBuffer.wrap(durableBytes, 0, durableSize));
        copy.sync();
        return copy;
    }

    private static void copySector(int sector, byte[] source, byte[] target) {
        System.arraycopy(source, sector * SECTOR_LENGTH, target, sector * SECTOR_LENGTH, SECTOR_LENGTH);
    }
}
