package io.tidemark.reference.model;

import io.tidemark.protocol.Money;

/**
 * Exact, allocation-free arithmetic for the margin rules. A <em>value</em> (of a lot or a profit) counts units
 * of 10<sup>-4</sup>. A lot value is whole cents, but a profit from release 0.1.0 may include a fraction of one.
 */
public final class MarginMath {
    public static final int VALUE_SCALE = 4;
    public static final long VALUE_UNITS_PER_CENT = 100;

    private MarginMath() {}

    /** Returns the price that is larger in absolute value, and {@code limitPrice} on a tie. */
    public static long selectFreezePrice(long limitPrice, long mark) {
        return Math.abs(limitPrice) >= Math.abs(mark) ? limitPrice : mark;
    }

    /** Multiplies non-negative numbers. On overflow it returns {@code Long.MAX_VALUE}, which exceeds every balance. */
    public static long multiplySaturated(long first, long second) {
        // Most factors fit in 31 bits, and multiplyHigh is not an intrinsic of the quick compiler.
        return (first | second) >>> 31 == 0 ? first * second : multiplyLargeSaturated(first, second);
    }

    /** Limits {@code cents} to just above any balance, so that a few such amounts can be added. */
    public static long capCents(long cents) {
        return Math.min(cents, Money.MAX_CENTS + 1);
    }

    /** Rounds a value toward negative infinity.  */
    public static long roundDownToCents(long value) {
        return Math.floorDiv(value, VALUE_UNITS_PER_CENT);
    }

    /**
     * Returns {@code floor(first * second / divisor)} of non-negative factors and a positive divisor, with a 128-bit
     * intermediate product.
     *
     * @throws ArithmeticException if the quotient does not fit in a {@code long}
     */
    public static long multiplyDivide(long first, long second, long divisor) {
        long high = Math.multiplyHigh(first, second);
        long low = first * second;
        if (high == 0 && low >= 0) {
            return low / divisor;
        }
        long remainder = (high << 1) | (low >>> 63);
        if (remainder >= divisor) {
            throw new ArithmeticException(first + " * " + second + " / " + divisor + " overflows a long");
        }
        // Restoring division over the 63 low bits. The remainder stays below the divisor, so doubling it fits unsigned.
        long quotient = 0;
        for (int bit = 62; bit >= 0; bit--) {
            remainder = (remainder << 1) | ((low >>> bit) & 1);
            if (Long.compareUnsigned(remainder, divisor) >= 0) {
                remainder -= divisor;
                quotient |= 1L << bit;
            }
        }
        return quotient;
    }

    private static long multiplyLargeSaturated(long first, long second) {
        long product = first * second;
        return Math.multiplyHigh(first, second) != 0 || product < 0 ? Long.MAX_VALUE : product;
    }

    /** Returns {@code floor(creditRate * usedDelta * scanCents / delta)}, where {@code 0 <= usedDelta <= delta}. */
    public static long computeSpreadCredit(long creditRate, long usedDelta, long scanCents, long delta) {
        // With usedDelta * scanCents = quotient * delta + remainder, only the last division discards a fraction that
        // matters. The remainder is below delta, so it is exact although both products may wrap.
        long quotient = multiplyDivide(usedDelta, scanCents, delta);
        long remainder = usedDelta * scanCents - quotient * delta;
        long lowOrderPart = creditRate * (quotient % Bounds.RATE_ONE) + multiplyDivide(creditRate, remainder, delta);
        return creditRate * (quotient / Bounds.RATE_ONE) + lowOrderPart / Bounds.RATE_ONE;
    }
}
