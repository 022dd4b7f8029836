package io.tidemark.verifier.state;

import io.tidemark.verifier.input.CsvRow;
import io.tidemark.verifier.input.ExchangeFiles;
import io.tidemark.verifier.input.ExchangeFiles.Position;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** An accepted order, as of its latest event. */
public final class AcceptedOrder {
    public final CsvRow acceptance;
    public Position position;
    public boolean isOpening;
    public boolean isAutomaticEffect;
    public final List<OrderUsage> reservations = new ArrayList<>(3);
    public Optional<BigDecimal> limitPrice = Optional.empty();
    public long openLots;
    public long filledLots;

    /** The least and the most that each open lot can have frozen, given the order's events. */
    public long lotFreeze;

    public long maxLotFreeze;

    /** When the request for the current quantity and price was sent, and when its confirmation arrived. */
    public long versionSentUs;

    public long versionConfirmedUs;

    public AcceptedOrder(CsvRow acceptance, ExchangeFiles exchange) {
        this.acceptance = acceptance;
        position = getPosition(acceptance, exchange);
        isOpening = acceptance.hasText("effect", "open");
    }

    /** Returns the position that the order in {@code row} opens or closes. */
    public static Position getPosition(CsvRow row, ExchangeFiles exchange) {
        return new Position(
                row.resolveName("account", exchange.accounts),
                row.resolveName("contract", exchange.contracts),
                row.hasText("side", "buy") == row.hasText("effect", "open"));
    }

    public boolean isBuy() {
        return position.isLong() == isOpening;
    }

    public long getFrozenCents() {
        return Math.multiplyExact(openLots, lotFreeze);
    }

    public long getWeightedLots() {
        return Math.multiplyExact(openLots, position.contract().weight());
    }
}
