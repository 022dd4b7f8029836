package io.tidemark.reference.model;

import io.tidemark.protocol.Prices;
import java.math.BigInteger;

/** All that the value and the margin of one lot of a contract depend on, in one object. Nothing here allocates. */
public final class MarginTerms {
    /** A price times a multiplier counts units of 10<sup>-18</sup>, and a value units of 10<sup>-4</sup>. */
    private static final BigInteger PRODUCT_UNITS_PER_VALUE_UNIT =
            BigInteger.TEN.pow(2 * Prices.SCALE - MarginMath.VALUE_SCALE);

    private static final long RATED_VALUE_UNITS_PER_CENT = MarginMath.VALUE_UNITS_PER_CENT * Bounds.RATE_ONE;

    private final long tickSize;
    private final long marginRate;
    private final long minMarginCents;

    // The value of one unit of price, as a fraction in lowest terms.
    private final long numerator;
    private final long denominator;

    /** The largest absolute price whose product with the numerator fits in a {@code long}. */
    private final long maxNarrowPrice;

    public MarginTerms(Contract contract, long marginRate) {
        long divisor = BigInteger.valueOf(contract.multiplier())
                .gcd(PRODUCT_UNITS_PER_VALUE_UNIT)
                .longValueExact();
        tickSize = contract.tickSize();
        this.marginRate = marginRate;
        minMarginCents = contract.minMarginCents();
        numerator = contract.multiplier() / divisor;
        denominator = PRODUCT_UNITS_PER_VALUE_UNIT.longValueExact() / divisor;
        maxNarrowPrice = Long.MAX_VALUE / numerator;
    }

    public long tickSize() {
        return tickSize;
    }

    public long minMarginCents() {
        return minMarginCents;
    }

    /**
     * Returns {@code price * multiplier} in units of 10<sup>-4</sup>, rounded to the nearest cent, and a half away from
     * zero. Buyer and seller book the same whole cents for each lot, so all profits sum to zero (journal/lot-value-rounding.md).
     */
    public long computeLotValue(long price) {
        long unit = MarginMath.VALUE_UNITS_PER_CENT;
        return Long.signum(price) * ((computeTruncatedValue(Math.abs(price)) + unit / 2) / unit * unit);
    }

    /**
     * Returns {@code max(min_margin, ceil(abs(price) * multiplier * margin_rate))} in cents. {@code price} must be within
     * {@link Bounds#MAX_MARK_FACTOR} of the daily limits, and may lie between ticks.
     */
    public long computeLotMargin(long price) {
        long magnitude = Math.abs(price);
        long value = computeTruncatedValue(magnitude);
        // The remainder is below the denominator, so it is exact although both products may wrap.
        long remainder = magnitude * numerator - value * denominator;
        long ratedValue = Math.multiplyExact(value, marginRate);
        if (remainder != 0) {
            ratedValue -= Math.floorDiv(-remainder * marginRate, denominator);
        }
        return Math.max(minMarginCents, -Math.floorDiv(-ratedValue, RATED_VALUE_UNITS_PER_CENT));
    }

    private long computeTruncatedValue(long magnitude) {
        return magnitude <= maxNarrowPrice
                ? magnitude * numerator / denominator
                : MarginMath.multiplyDivide(magnitude, numerator, denominator);
    }
}
