package io.tidemark.protocol;

import io.tidemark.protocol.base.InvalidInputException;

/** Exact conversion between decimal text and fixed-point values, which count units of 10<sup>-scale</sup>. */
public final class Decimals {
    private static final int MAX_QUOTED_LENGTH = 48;
    private static final long[] POWERS_OF_TEN = {
        1, 10, 100, 1_000, 10_000, 100_000, 1_000_000, 10_000_000, 100_000_000, 1_000_000_000
    };

    private Decimals() {}

    /**
     * Parses an optional sign, digits and an optional fraction without allocating. It never rounds: digits beyond
     * {@code scale} must be zeros.
     *
     * @throws InvalidInputException if {@code text} is malformed, too precise or outside the range of a {@code long}
     */
    public static long parse(CharSequence text, int scale) {
        int length = text.length();
        boolean negative = length > 0 && text.charAt(0) == '-';
        int start = negative || (length > 0 && text.charAt(0) == '+') ? 1 : 0;
        boolean inFraction = false;
        int decimalCount = 0;
        long value = 0;
        try {
            for (int index = start; index < length; index++) {
                char character = text.charAt(index);
                if (character == '.' && !inFraction) {
                    inFraction = true;
                } else if (character < '0' || character > '9') {
                    throw createError(text, "is not a number");
                } else if (!inFraction || decimalCount < scale) {
                    value = Math.addExact(Math.multiplyExact(value, 10L), character - '0');
                    decimalCount += inFraction ? 1 : 0;
                } else if (character != '0') {
                    throw createError(text, scale == 0 ? "is not an integer" : "has more than " + scale + " decimals");
                }
            }
            if (length - start == (inFraction ? 1 : 0)) {
                throw createError(text, "is not a number");
            }
            return Math.multiplyExact(negative ? -value : value, POWERS_OF_TEN[scale - decimalCount]);
        } catch (ArithmeticException overflow) {
            throw new InvalidInputException(quote(text) + " is out of range", overflow);
        }
    }

    /** Formats {@code value} without trailing zeros. */
    public static String format(long value, int scale) {
        return append(new StringBuilder(), value, scale, 0).toString();
    }

    /** Appends {@code value} with at least {@code minDecimalCount} decimals, and more where they are not zero. */
    public static StringBuilder append(StringBuilder output, long value, int scale, int minDecimalCount) {
        long integerPart = value / POWERS_OF_TEN[scale];
        long fraction = Math.abs(value % POWERS_OF_TEN[scale]);
        if (value < 0 && integerPart == 0) {
            output.append('-');
        }
        output.append(integerPart);
        for (int index = 0; index < minDecimalCount || fraction != 0; index++) {
            if (index == 0) {
                output.append('.');
            }
            long unit = POWERS_OF_TEN[scale - 1 - index];
            output.append((char) ('0' + fraction / unit));
            fraction %= unit;
        }
        return output;
    }

    /** Quotes user input for an error message, truncated and without control characters. */
    public static String quote(CharSequence text) {
        String prefix =
                text.subSequence(0, Math.min(text.length(), MAX_QUOTED_LENGTH)).toString();
        return "'" + prefix.replaceAll("\\p{Cntrl}", "?") + (text.length() > MAX_QUOTED_LENGTH ? "...'" : "'");
    }

    private static InvalidInputException createError(CharSequence text, String problem) {
        return new InvalidInputException(quote(text) + " " + problem);
    }
}
