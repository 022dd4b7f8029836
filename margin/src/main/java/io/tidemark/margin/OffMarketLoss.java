package io.tidemark.margin;

import io.tidemark.protocol.Messages;
import io.tidemark.reference.model.MarginMath;
import io.tidemark.reference.model.MarginTerms;

/** The loss against the mark that an order has to secure. The rules are in docs/formats.md. Amounts are cents per lot. */
public final class OffMarketLoss {
    private static final int OPENING_TOLERANCE_DIVISOR = 2;

    /** Lets a hedge that releases no margin cross the bid-ask spread. */
    private static final int CLOSING_TOLERANCE_DIVISOR = 10;

    private OffMarketLoss() {}

    /** Returns what a lot traded at {@code price} loses at {@code mark}, which is 0 for a gain and for a market order. */
    public static long computeLoss(MarginTerms terms, boolean isBuy, long price, long mark) {
        if (price == Messages.NO_PRICE || (isBuy ? price <= mark : price >= mark)) {
            return 0;
        }
        return -MarginMath.roundDownToCents(-Math.abs(terms.computeLotValue(price) - terms.computeLotValue(mark)));
    }

    /**
     * Returns the worst price on the tick, no worse than {@code price}, at which a lot loses at most {@code maxLoss} at
     * {@code mark}.
     */
    public static long computeProtectionPrice(MarginTerms terms, boolean isBuy, long price, long mark, long maxLoss) {
        if (computeLoss(terms, isBuy, price, mark) <= maxLoss) {
            return price;
        }
        // Lot values are rounded to cents, so a binary search is exact where the inverse formula is not.
        long tickSize = terms.tickSize();
        long securedTick = isBuy ? Math.floorDiv(mark, tickSize) : -Math.floorDiv(-mark, tickSize);
        long unsecuredTick = price / tickSize;
        while (Math.abs(unsecuredTick - securedTick) != 1) {
            long middleTick = (securedTick & unsecuredTick) + ((securedTick ^ unsecuredTick) >> 1);
            if (computeLoss(terms, isBuy, middleTick * tickSize, mark) <= maxLoss) {
                securedTick = middleTick;
            } else {
                unsecuredTick = middleTick;
            }
        }
        return securedTick * tickSize;
    }

    /** Returns the part of {@code loss} that an opening order freezes on top of {@code lotMargin}. */
    public static long computeOpeningExcess(long loss, long lotMargin) {
        return Math.max(0, loss - lotMargin / OPENING_TOLERANCE_DIVISOR);
    }

    /**
     * Returns what a close loses beyond the {@code lotMargin} that it releases. If that margin covers {@code loss}, it returns the negated
     * part of the margin that {@link #computeClosingExcess} leaves over.
     */
    public static long computeUncoveredLoss(long loss, long lotMargin) {
        return (loss > lotMargin ? loss : computeClosingExcess(loss, lotMargin)) - lotMargin;
    }

    /** Returns the loss that a close may have if it freezes none, and uses none of its margin if {@code isMarginRetained}. */
    public static long computeClosingTolerance(long lotMargin, boolean isMarginRetained) {
        return isMarginRetained ? lotMargin / CLOSING_TOLERANCE_DIVISOR : lotMargin;
    }

    /** Returns the part of {@code loss} that a close freezes if it releases no margin. */
    public static long computeClosingExcess(long loss, long lotMargin) {
        return Math.max(0, loss - lotMargin / CLOSING_TOLERANCE_DIVISOR);
    }
}
