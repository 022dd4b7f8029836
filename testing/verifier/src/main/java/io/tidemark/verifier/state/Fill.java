package io.tidemark.verifier.state;

import io.tidemark.verifier.input.ExchangeFiles.Position;
import java.math.BigDecimal;
import java.util.List;

/**
 * One side of a trade.
 *
 * @param orderSentUs when the filled version of the order was sent; the trade cannot be earlier
 * @param orderConfirmedUs when that version was confirmed; from then on the lots were either frozen or filled
 * @param endedUses the part of the order's reservations that the fill consumed
 */
public record Fill(
        long tradeId,
        Position position,
        boolean isOpening,
        long lots,
        BigDecimal price,
        boolean isAtLimitPrice,
        long orderSentUs,
        long orderConfirmedUs,
        long receivedUs,
        List<TrackedResource.Use> endedUses) {
    public boolean isBuy() {
        return position.isLong() == isOpening;
    }

    @Override
    public String toString() {
        return "trade %d: %s %s %d %s at %s"
                .formatted(
                        tradeId,
                        position.account().name(),
                        isBuy() ? "buys" : "sells",
                        lots,
                        position.contract().name(),
                        price.toPlainString());
    }
}
