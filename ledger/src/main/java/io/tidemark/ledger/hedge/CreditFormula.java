package io.tidemark.ledger.hedge;

import io.tidemark.reference.model.MarginMath;

/**
 * An account's hedge credit as a function of the lot margins. Which lots offset each other does not depend on the marks, so a formula lasts
 * until the positions or the spreads change, and new marks cost only its evaluation. A pass reads all formulas, so each is one {@code int[]}:
 *
 * <pre>[header] [product index][credit rate][used delta][delta] ... [product index][contract][net lots][lots] ...</pre>
 *
 * The legs of the spreads come first, and then the positions in the products with an offset. Any other product adds no credit.
 */
final class CreditFormula {
    // The header.
    static final int HEDGE_VERSION = 0;
    /** The weighted lots of all positions, which bound the gross margin. */
    static final int TOTAL_LOTS = 1;

    static final int CALENDAR_CENTS = 2;
    static final int PRODUCT_COUNT = 3;
    static final int LEGS_END = 4;
    static final int POSITIONS_END = 5;
    static final int HEADER_LENGTH = 6;

    /** Of a leg and of a position. */
    static final int TERM_LENGTH = 4;

    /** The {@link #HEDGE_VERSION} of a formula whose positions have changed. */
    static final int OUTDATED = -1;

    /** The {@link #TOTAL_LOTS} of an account whose amounts exceed an {@code int}. */
    static final int TOO_MANY_LOTS = -1;

    private static final long MAX_GROSS_CENTS = Long.MAX_VALUE / 2;

    private CreditFormula() {}

    /** Returns whether no sum of {@link #computeCredit} can overflow. */
    static boolean isEvaluable(int[] formula, LotMargins margins) {
        return formula[TOTAL_LOTS] != TOO_MANY_LOTS
                && MarginMath.multiplySaturated(formula[TOTAL_LOTS], margins.maxCents) <= MAX_GROSS_CENTS;
    }

    /** {@code scanCents} is scratch space for {@link #PRODUCT_COUNT} values, which are 0 before and after the call. */
    static long computeCredit(int[] formula, LotMargins margins, long[] scanCents) {
        long cents = -formula[CALENDAR_CENTS];
        for (int term = formula[LEGS_END]; term < formula[POSITIONS_END]; term += TERM_LENGTH) {
            long lotMargin = margins.centsByContract[formula[term + 1]];
            scanCents[formula[term]] += formula[term + 2] * lotMargin;
            cents += formula[term + 3] * lotMargin;
        }
        for (int term = HEADER_LENGTH; term < formula[LEGS_END]; term += TERM_LENGTH) {
            cents += MarginMath.computeSpreadCredit(
                    formula[term + 1], formula[term + 2], Math.abs(scanCents[formula[term]]), formula[term + 3]);
        }
        for (int index = 0; index < formula[PRODUCT_COUNT]; index++) {
            cents -= Math.abs(scanCents[index]);
            scanCents[index] = 0;
        }
        return Math.max(0, cents);
    }
}
