package io.tidemark.marks;

import io.tidemark.reference.model.MarginMath;

/** Arithmetic on prices that saturates at {@link #INFINITY} and its negation, which also stand for a missing bound. */
public final class PriceMath {
    public static final long INFINITY = Long.MAX_VALUE;

    private PriceMath() {}

    static long clamp(long value, long low, long high) {
        return Math.min(Math.max(value, low), high);
    }

    /** An infinite {@code first} stays infinite. */
    static long add(long first, long second) {
        if (Math.abs(first) == INFINITY) {
            return first;
        }
        return second >= 0 ? Math.min(first, INFINITY - second) + second : Math.max(first, -INFINITY - second) + second;
    }

    /** Returns {@code value * numerator / denominator} for a positive fraction, rounded toward zero. */
    static long scale(long value, long numerator, long denominator) {
        long magnitude = Math.abs(value);
        if (numerator == denominator || magnitude == INFINITY) {
            return value;
        }
        boolean overflows = (double) magnitude * numerator / denominator > INFINITY * 0.999;
        return Long.signum(value)
                * (overflows ? INFINITY : MarginMath.multiplyDivide(magnitude, numerator, denominator));
    }

    /** Rounds to the nearest multiple of {@code tickSize}, and a tie upward. */
    static long roundToTick(long price, long tickSize) {
        long remainder = Math.floorMod(price, tickSize);
        return add(price, remainder < tickSize - remainder ? -remainder : tickSize - remainder);
    }
}
