package io.tidemark.replication.log.file;

import java.util.Arrays;
import java.util.Objects;
import org.agrona.collections.IntArrayList;

/** The ascending end offsets of a segment's records, in 2 bytes each. A quiet group has millions of short records. */
final class RecordEnds {
    /** For each value of an offset's high half, the first record whose offset has at least that one. */
    private final IntArrayList firstRecords = new IntArrayList();

    private char[] lowHalves = new char[16];
    private int recordCount;

    int getRecordCount() {
        return recordCount;
    }

    void addOffset(int offset) {
        while (firstRecords.size() <= offset >>> Character.SIZE) {
            firstRecords.addInt(recordCount);
        }
        if (recordCount == lowHalves.length) {
            lowHalves = Arrays.copyOf(lowHalves, recordCount + recordCount / 4);
        }
        lowHalves[recordCount++] = (char) offset;
    }

    int getOffset(int record) {
        Objects.checkIndex(record, recordCount);
        int max = firstRecords.size() - 1;
        // Nearly all reads are of the latest records.
        int min = firstRecords.getInt(max) <= record ? max : 0;
        while (min < max) {
            int middle = (min + max + 1) >>> 1;
            if (firstRecords.getInt(middle) <= record) {
                min = middle;
            } else {
                max = middle - 1;
            }
        }
        return min << Character.SIZE | lowHalves[record];
    }
}
