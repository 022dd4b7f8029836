package io.tidemark.protocol;

import io.tidemark.protocol.base.InvalidInputException;

/** Money is a {@code long} number of cents. */
public final class Money {
    public static final int SCALE = 2;

    /** The largest amount or balance, 10<sup>15</sup> currency units. A sum of 92 of them fits in a {@code long}. */
    public static final long MAX_CENTS = 100_000_000_000_000_000L;

    private Money() {}

    /**
     * Returns the cents of text such as {@code -12.50}.
     *
     * @throws InvalidInputException if it is malformed, has a fraction of a cent or exceeds {@link #MAX_CENTS}
     */
    public static long parse(CharSequence text) {
        long cents = Decimals.parse(text, SCALE);
        if (Math.abs(cents) > MAX_CENTS) {
            throw new InvalidInputException(Decimals.quote(text) + " exceeds the maximum of " + format(MAX_CENTS));
        }
        return cents;
    }

    /** Formats {@code cents} with exactly two decimals. */
    public static String format(long cents) {
        return append(new StringBuilder(), cents).toString();
    }

    public static StringBuilder append(StringBuilder output, long cents) {
        return Decimals.append(output, cents, SCALE, SCALE);
    }
}
