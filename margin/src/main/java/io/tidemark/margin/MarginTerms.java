package io.tidemark.margin;

/**
 * All that the value and the margin of one lot of a contract depend on, in one object.
 *
 * @param tickValue {@code tickSize * multiplier} in units of 10<sup>-4</sup>
 */
public record MarginTerms(long tickSize, long tickValue, long marginRate, long minMarginCents) {
    /** Returns {@code price * multiplier} in units of 10<sup>-4</sup>. {@code price} must be on the tick. */
    public long computeLotValue(long price) {
        return Math.multiplyExact(price / tickSize, tickValue);
    }

    /**
     * Returns {@code max(min_margin, ceil(abs(price) * multiplier * margin_rate))} in cents. {@code price} must satisfy
     * {@link Contract#isValidMark}, as every valid limit price does.
     */
    public long computeLotMargin(long price) {
        return MarginMath.computeLotMargin(computeLotValue(price), marginRate, minMarginCents);
    }
}
