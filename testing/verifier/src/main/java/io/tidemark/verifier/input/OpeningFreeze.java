package io.tidemark.verifier.input;

import io.tidemark.verifier.input.ExchangeFiles.Contract;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Optional;

/**
 * What one lot of an opening order freezes, as far as an event shows it: the margin at {@code freeze_price}, plus the loss
 * against the mark beyond half of that margin.
 *
 * @param isExact false if the gateway's mark, which the event does not show, may have added a loss to {@code minCents}
 */
public record OpeningFreeze(long minCents, boolean isExact) {
    public static OpeningFreeze fromEvent(CsvRow event, Contract contract) {
        BigDecimal freezePrice = event.getDecimal("freeze_price");
        long lotMargin = contract.computeLotMargin(freezePrice);
        Optional<BigDecimal> limitPrice = event.findDecimal("price");
        if (limitPrice.isEmpty()) {
            return new OpeningFreeze(lotMargin, /* isExact= */ true);
        }
        int direction = event.hasText("side", "buy") ? 1 : -1;
        if (limitPrice.get().compareTo(freezePrice) == 0) {
            // The mark is no farther from zero than the limit price.
            return new OpeningFreeze(lotMargin, direction * freezePrice.signum() <= 0);
        }
        long loss = direction * (computeLotCents(contract, limitPrice.get()) - computeLotCents(contract, freezePrice));
        return new OpeningFreeze(lotMargin + Math.max(0, loss - lotMargin / 2), /* isExact= */ true);
    }

    public boolean allowsAmount(long cents, long lots) {
        return cents % lots == 0 && (isExact ? cents / lots == minCents : cents / lots >= minCents);
    }

    private static long computeLotCents(Contract contract, BigDecimal price) {
        return price.multiply(contract.multiplier())
                .movePointRight(2)
                .setScale(0, RoundingMode.HALF_UP)
                .longValueExact();
    }
}
