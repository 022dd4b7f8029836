package io.tidemark.margin;

/** A reusable list of values with weights. */
final class WeightedValues {
    /** Trades repeat a few prices, so a value is merged with an equal one among this many. */
    private static final int MAX_MERGED_VALUE_COUNT = 8;

    private final long[] values;
    private final long[] weights;
    private int valueCount;

    WeightedValues(int capacity) {
        values = new long[capacity];
        weights = new long[capacity];
    }

    void addValue(long value, long weight) {
        for (int index = Math.max(0, valueCount - MAX_MERGED_VALUE_COUNT); index < valueCount; index++) {
            if (values[index] == value) {
                weights[index] += weight;
                return;
            }
        }
        values[valueCount] = value;
        weights[valueCount++] = weight;
    }

    int getValueCount() {
        return valueCount;
    }

    long getValue(int index) {
        return values[index];
    }

    long getWeight(int index) {
        return weights[index];
    }

    void clear() {
        valueCount = 0;
    }

    /** Selects the median by bisection, and removes all values. The total weight must be odd. */
    long takeMedian() {
        long low = Long.MIN_VALUE;
        long high = Long.MAX_VALUE;
        for (long pivot = values[0]; low < high; pivot = (low & high) + ((low ^ high) >> 1)) {
            long maxAtOrBelow = low;
            long minAbove = high;
            long excessAbove = 0;
            for (int index = 0; index < valueCount; index++) {
                if (values[index] > pivot) {
                    minAbove = Math.min(minAbove, values[index]);
                    excessAbove += weights[index];
                } else {
                    maxAtOrBelow = Math.max(maxAtOrBelow, values[index]);
                    excessAbove -= weights[index];
                }
            }
            low = excessAbove > 0 ? minAbove : low;
            high = excessAbove > 0 ? high : maxAtOrBelow;
        }
        valueCount = 0;
        return low;
    }
}
