package io.tidemark.protocol;

/** A price is a {@code long} in units of 10<sup>-9</sup>. It may be zero or negative. */
public final class Prices {
    public static final int SCALE = 9;

    /** The price 1. */
    public static final long ONE = 1_000_000_000L;

    private Prices() {}

    /** Parses text such as {@code 5012.25}, as {@link Decimals#parse} does. Never returns {@code Long.MIN_VALUE}. */
    public static long parse(CharSequence text) {
        return Decimals.parse(text, SCALE);
    }

    /** Formats {@code price} without trailing zeros. */
    public static String format(long price) {
        return Decimals.format(price, SCALE);
    }

    public static StringBuilder append(StringBuilder output, long price) {
        return Decimals.append(output, price, SCALE, 0);
    }
}
