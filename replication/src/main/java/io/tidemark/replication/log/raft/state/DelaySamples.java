package io.tidemark.replication.log.raft.state;

/** The latest samples of a delay. Samples that have not been taken yet count as 0. */
final class DelaySamples {
    private final long[] samplesNs;
    private int nextIndex;

    DelaySamples(int capacity) {
        samplesNs = new long[capacity];
    }

    void addSample(long delayNs) {
        samplesNs[nextIndex] = delayNs;
        nextIndex = (nextIndex + 1) % samplesNs.length;
    }

    long computeMinimumNs() {
        return selectSampleNs(0);
    }

    long computeMedianNs() {
        return selectSampleNs(samplesNs.length / 2);
    }

    /** Returns the sample at index {@code rank} of the ascending order. */
    private long selectSampleNs(int rank) {
        long selectedNs = Long.MIN_VALUE;
        for (long candidateNs : samplesNs) {
            int smallerCount = 0;
            for (long sampleNs : samplesNs) {
                smallerCount += sampleNs < candidateNs ? 1 : 0;
            }
            if (smallerCount <= rank) {
                selectedNs = Math.max(selectedNs, candidateNs);
            }
        }
        return selectedNs;
    }
}
