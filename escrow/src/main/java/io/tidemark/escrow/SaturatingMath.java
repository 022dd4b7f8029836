package io.tidemark.escrow;

/** Arithmetic on non-negative estimates and bounds, which stop at {@code Long.MAX_VALUE}. Never used for credit. */
final class SaturatingMath {
    private SaturatingMath() {}

    static long add(long first, long second) {
        long sum = first + second;
        return sum < 0 ? Long.MAX_VALUE : sum;
    }
}
