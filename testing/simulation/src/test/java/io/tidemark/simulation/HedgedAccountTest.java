package io.tidemark.simulation;

import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Side;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.CarriedPositions;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.workload.history.HistoryType;
import java.util.function.Consumer;

/**
 * Account 0 starts with the positions of a subclass, and its member with $5,000. X1 and X2 are months of one product on different
 * engines, with a lot margin of $100. Y is unrelated, with one of $10,000. All accounts are in one group, so no trade moves a mark.
 */
abstract class HedgedAccountTest extends ScriptedTest {
    static final int X1 = 0;
    static final int X2 = 1;
    static final int Y = 2;

    HedgedAccountTest(Consumer<CarriedPositions.Builder> positions) {
        this("5000", positions);
    }

    HedgedAccountTest(String equity, Consumer<CarriedPositions.Builder> positions) {
        super(createExchange(equity, positions));
    }

    SimulatedRequest.NewOrder createClose(int contract, Side side, long quantity, String price) {
        return createOrder(0, contract, side, Effect.CLOSE, quantity, price);
    }

    SimulatedRequest.NewOrder createCounterOrder(int contract, Side side, long quantity, String price) {
        return createOrder(COUNTERPARTY, contract, side, Effect.OPEN, quantity, price);
    }

    long countFilledLots(int account) {
        return exchange.getEvents().stream()
                .filter(event -> event.account() == account && event.type() == HistoryType.FILLED)
                .mapToLong(event -> event.quantity())
                .sum();
    }

    private static Exchange createExchange(String equity, Consumer<CarriedPositions.Builder> positions) {
        ReferenceData referenceData = ReferenceData.builder()
                .addProduct("P", "0.1", "0", 1_000_000, 1_000_000)
                .addProduct("Q", "0.1", "0", 1_000_000, 1_000_000)
                .addContract("X1", "P", 0, "10", "0.01", "100", "50", "150", "0", 1)
                .addContract("X2", "P", 1, "10", "0.01", "100", "50", "150", "0", 1)
                .addContract("Y", "Q", 0, "1000", "0.01", "100", "50", "150", "0", 1)
                .addMember("M0", equity)
                .addMember("M1", "100000000")
                .addAccount("A0", "M0", 0, "G")
                .addAccount("A1", "M0", 1, "G")
                .addAccount("A2", "M0", 2, "G")
                .addAccount("A3", "M1", 2, "G")
                .build();
        CarriedPositions.Builder builder = CarriedPositions.builder(referenceData);
        positions.accept(builder);
        return new Exchange(referenceData, builder.build());
    }
}
