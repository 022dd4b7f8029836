package io.tidemark.margin;

import io.tidemark.protocol.Messages;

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

    /** Returns the part of {@code loss} that an opening order freezes on top of {@code lotMargin}. */
    public static long computeOpeningExcess(long loss, long lotMargin) {
        return Math.max(0, loss - lotMargin / OPENING_TOLERANCE_DIVISOR);
    }

    /** Returns the part of {@code loss} that a close freezes if it releases no margin. */
    public static long computeClosingExcess(long loss, long lotMargin) {
        return Math.max(0, loss - lotMargin / CLOSING_TOLERANCE_DIVISOR);
    }
}
