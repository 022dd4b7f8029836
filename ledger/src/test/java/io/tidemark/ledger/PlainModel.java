package io.tidemark.ledger;

import io.tidemark.ledger.TestExchange.Event;
import io.tidemark.margin.PortfolioCalculator;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.EventType;
import io.tidemark.protocol.wire.Side;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.reference.exchange.PositionStore;
import java.util.stream.IntStream;

/** Computes members' figures from nothing but the opening data, the clients' events and the final marks. */
public final class PlainModel {
    private PlainModel() {}

    /** Returns the exact profit since the opening, in units of 10<sup>-4</sup>, and the requirement in cents. */
    public static Figures computeFigures(Exchange opening, TestExchange exchange, int member) {
        ReferenceData data = exchange.getReferenceData();
        PositionStore positions = opening.createPositionStore(account -> true);
        for (Event event : exchange.events) {
            if (event.type() == EventType.FILLED) {
                positions.applyFill(
                        event.account(),
                        event.contract(),
                        event.side() == Side.BUY,
                        event.effect() == Effect.OPEN,
                        event.quantity(),
                        data.computeLotValue(event.contract(), event.price()));
            }
        }
        PortfolioCalculator calculator = new PortfolioCalculator(data);
        for (int contract = 0; contract < data.getContractCount(); contract++) {
            calculator.setMark(
                    contract, exchange.cluster.getGateway(0).getView().getMark(contract));
        }
        int[] accounts = IntStream.range(0, data.getAccountCount())
                .filter(account -> data.getAccountMember(account) == member)
                .toArray();
        return new Figures(
                IntStream.of(accounts)
                        .mapToLong(account -> calculator.computeProfit(positions, account))
                        .sum(),
                IntStream.of(accounts)
                        .mapToLong(account -> calculator.computeRequirement(positions, account))
                        .sum());
    }

    public record Figures(long profit, long requirement) {}
}
