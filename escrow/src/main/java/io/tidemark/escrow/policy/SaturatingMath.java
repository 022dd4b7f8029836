package io.tidemark.escrow.policy;

/** Arithmetic on non-negative estimates and bounds, which stop at {@code Long.MAX_VALUE}. Never used for credit. */
public final class SaturatingMath {
    private SaturatingMath() {}

    public static long add(long first, long second) {
        long sum = first + second;
        return sum < 0 ? Long.MAX_VALUE : sum;
    }
}
