package io.tidemark.verifier;

import io.tidemark.verifier.ExchangeFiles.Position;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** An accepted order, as of its latest event. */
final class AcceptedOrder {
    final CsvRow acceptance;
    Position position;
    boolean isOpening;
    boolean isAutomaticEffect;
    final List<OrderUsage> reservations = new ArrayList<>(3);
    Optional<BigDecimal> limitPrice = Optional.empty();
    long openLots;
    long filledLots;

    /** The least and the most that each open lot can have frozen, given the order's events. */
    long lotFreeze;

    long maxLotFreeze;

    /** When the request for the current quantity and price was sent, and when its confirmation arrived. */
    long versionSentUs;

    long versionConfirmedUs;

    AcceptedOrder(CsvRow acceptance, ExchangeFiles exchange) {
        this.acceptance = acceptance;
        position = getPosition(acceptance, exchange);
        isOpening = acceptance.hasText("effect", "open");
    }

    /** Returns the position that the order in {@code row} opens or closes. */
    static Position getPosition(CsvRow row, ExchangeFiles exchange) {
        return new Position(
                row.resolveName("account", exchange.accounts),
                row.resolveName("contract", exchange.contracts),
                row.hasText("side", "buy") == row.hasText("effect", "open"));
    }

    boolean isBuy() {
        return position.isLong() == isOpening;
    }

    long getFrozenCents() {
        return Math.multiplyExact(openLots, lotFreeze);
    }

    long getWeightedLots() {
        return Math.multiplyExact(openLots, position.contract().weight());
    }
}
