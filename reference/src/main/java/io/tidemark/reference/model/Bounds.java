package io.tidemark.reference.model;

import io.tidemark.protocol.Decimals;
import io.tidemark.protocol.Money;
import io.tidemark.protocol.admin.FixedPoint;
import io.tidemark.protocol.base.InvalidInputException;

/** The ranges of reference data values. They bound every table and keep the margin formulas within 64 bits. */
public final class Bounds {
    /** Rates count units of 10<sup>-4</sup> (basis points). */
    public static final int RATE_SCALE = FixedPoint.RATE_SCALE;

    /** The rate 1, which is also the largest. */
    public static final int RATE_ONE = 10_000;

    public static final int MAX_NAME_LENGTH = 32;
    public static final int MAX_GATEWAY_COUNT = 256;
    public static final int MAX_ENGINE_COUNT = 256;
    public static final int MAX_PRODUCT_COUNT = 10_000;
    public static final int MAX_CONTRACT_COUNT = 30_000;
    public static final int MAX_SPREAD_COUNT = 100_000;
    public static final int MAX_MEMBER_COUNT = 30_000;
    public static final int MAX_ACCOUNT_COUNT = 10_000_000;

    /** The largest contract weight or spread ratio. */
    public static final int MAX_WEIGHT = 1_000_000;

    public static final long MAX_ORDER_QUANTITY = 1_000_000_000L;

    /** The largest {@code mark_volume}. It bounds the trades that an engine keeps for each contract. */
    public static final int MAX_MARK_VOLUME = 2_000;

    /** The largest position limit, in weighted lots. */
    public static final long MAX_POSITION_LIMIT = MAX_ORDER_QUANTITY * MAX_WEIGHT;

    /** The largest absolute value of one lot at a daily limit. */
    public static final long MAX_LOT_VALUE_CENTS = 1_000_000_000_000L;

    /** The largest gross value, at the daily limits, of the positions that one member carries in. */
    public static final long MAX_CARRIED_VALUE_CENTS = 10_000_000_000_000_000L;

    /** A mark may lie outside the daily limits, up to this multiple of the one that is larger in absolute value. */
    public static final int MAX_MARK_FACTOR = 4;

    /** Without a {@code min_margin}, one daily limit is at most this multiple of the other. */
    public static final int MAX_LIMIT_RATIO = 10;

    private Bounds() {}

    /** Returns whether {@code name} has 1 to 32 characters of {@code A-Z a-z 0-9 _ . -}. */
    public static boolean isIdentifier(CharSequence name) {
        for (int index = 0; index < name.length(); index++) {
            char character = name.charAt(index);
            if (!(character < 128 && Character.isLetterOrDigit(character)) && "_.-".indexOf(character) < 0) {
                return false;
            }
        }
        return !name.isEmpty() && name.length() <= MAX_NAME_LENGTH;
    }

    /** Returns {@code name}, which may be any text, for a description: quoted unless it is an identifier. */
    public static String formatName(String name) {
        return isIdentifier(name) ? name : Decimals.quote(name);
    }

    /** Throws an {@link InvalidInputException} that names {@code field} unless {@code name} is an identifier. */
    public static void checkIdentifier(String field, CharSequence name) {
        if (!isIdentifier(name)) {
            throw new InvalidInputException(field + " " + Decimals.quote(name) + " must have 1 to " + MAX_NAME_LENGTH
                    + " characters of A-Z a-z 0-9 _ . -");
        }
    }

    /** Throws an {@link InvalidInputException} that names {@code field} unless {@code min <= value <= max}. */
    public static void checkRange(String field, long value, long min, long max) {
        checkRange(field, value, min, max, 0);
    }

    public static void checkRange(String field, long value, long min, long max, int scale) {
        if (value < min || value > max) {
            throw new InvalidInputException(field + " " + Decimals.format(value, scale) + " must be between "
                    + Decimals.format(min, scale) + " and " + Decimals.format(max, scale));
        }
    }

    static void checkRate(String field, long rate) {
        checkRange(field, rate, 0, RATE_ONE, RATE_SCALE);
    }

    static void checkMoney(String field, long cents) {
        checkRange(field, cents, 0, Money.MAX_CENTS, Money.SCALE);
    }

    static void checkMoneyPerLot(String field, long cents) {
        checkRange(field, cents, 0, MAX_LOT_VALUE_CENTS, Money.SCALE);
    }

    static void checkPositionLimit(String field, long limit) {
        checkRange(field, limit, 0, MAX_POSITION_LIMIT);
    }
}
