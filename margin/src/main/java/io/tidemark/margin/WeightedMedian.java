package io.tidemark.margin;

/** Selects the median of weighted values by bisection, without allocation. The total weight must be odd. */
final class WeightedMedian {
    private final long[] values;
    private final long[] weights;
    private int valueCount;

    WeightedMedian(int capacity) {
        values = new long[capacity];
        weights = new long[capacity];
    }

    void addValue(long value, long weight) {
        values[valueCount] = value;
        weights[valueCount++] = weight;
    }

    /** Returns the median, and removes all values. */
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
