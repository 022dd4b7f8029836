package io.tidemark.verifier.state;

import java.util.Arrays;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** The free amount of one resource as a step function of time. Changes may be added in any order. */
public final class HeadroomCurve {

    private final LongStream.Builder changeTimes = LongStream.builder();
    private final LongStream.Builder changeAmounts = LongStream.builder();

    public HeadroomCurve(long initialAmount) {
        addChange(Long.MIN_VALUE, initialAmount);
    }

    public void addChange(long timeUs, long amount) {
        changeTimes.add(timeUs);
        changeAmounts.add(amount);
    }

    /** Subtracts {@code amount} from {@code startUs} until {@code endUs}, if that interval is not empty. */
    public void addUse(long startUs, long endUs, long amount) {
        if (startUs < endUs) {
            addChange(startUs, -amount);
            addChange(endUs, amount);
        }
    }

    /** Sorts and sums the changes. No change may be added afterwards. */
    public Steps computeSteps() {
        return new Steps(changeTimes.build().toArray(), changeAmounts.build().toArray());
    }

    public static final class Steps {
        private final long[] times;
        private final long[] amounts;

        private Steps(long[] changeTimes, long[] changeAmounts) {
            times = sortDistinct(changeTimes);
            amounts = new long[times.length];
            for (int change = 0; change < changeTimes.length; change++) {
                amounts[findStep(changeTimes[change])] += changeAmounts[change];
            }
            Arrays.parallelPrefix(amounts, Math::addExact);
        }

        /** Returns the values that the function takes from {@code startUs} until {@code endUs}, exclusive. */
        public LongStream streamAmounts(long startUs, long endUs) {
            return Arrays.stream(amounts, findStep(startUs), findStep(Math.max(startUs, endUs - 1)) + 1);
        }

        /** Describes the first step below zero. */
        Optional<String> findDeficit() {
            return IntStream.range(0, times.length)
                    .filter(step -> amounts[step] < 0)
                    .mapToObj(step -> "is exceeded by " + -amounts[step] + " at time_us " + times[step])
                    .findFirst();
        }

        private int findStep(long timeUs) {
            int index = Arrays.binarySearch(times, timeUs);
            return index >= 0 ? index : -index - 2;
        }

        private static long[] sortDistinct(long[] values) {
            return Arrays.stream(values).sorted().distinct().toArray();
        }
    }
}
