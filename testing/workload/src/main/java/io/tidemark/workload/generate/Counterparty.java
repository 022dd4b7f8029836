package io.tidemark.workload.generate;

import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.ReferenceDataBuilder;
import io.tidemark.reference.exchange.CarriedImbalance;
import io.tidemark.reference.exchange.CarriedPositions;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.reference.model.Contract;
import io.tidemark.reference.model.LimitScope;
import io.tidemark.reference.model.Member;

/** The member that carries the other side of the population's net positions. It sends no order. */
final class Counterparty {
    /** Of the member and of its account. */
    private static final String NAME = "COUNTERPARTY";

    /** The equity as a multiple of the gross margin, so that no scenario's price move causes a margin call. */
    private static final int EQUITY_FACTOR = 10;

    private Counterparty() {}

    /** Returns {@code exchange} with one more member and account, and as many long as short lots in every contract. */
    static Exchange balancePositions(Exchange exchange) {
        var imbalance = new CarriedImbalance(exchange);
        ReferenceData referenceData = addMember(exchange.referenceData(), imbalance);
        CarriedPositions positions = exchange.positions();
        CarriedPositions.Builder builder = CarriedPositions.builder(referenceData);
        int counterparty = referenceData.requireAccount(NAME);
        for (int account = 0; account < counterparty; account++) {
            for (int row = positions.getStartRow(account); row < positions.getEndRow(account); row++) {
                builder.add(
                        account, positions.getContract(row), positions.getLongLots(row), positions.getShortLots(row));
            }
        }
        for (int contract = 0; contract < referenceData.getContractCount(); contract++) {
            long netLots = imbalance.getNetLots(contract);
            if (netLots != 0) {
                builder.add(counterparty, contract, Math.max(0, -netLots), Math.max(0, netLots));
            }
        }
        return new Exchange(referenceData, builder.build());
    }

    private static ReferenceData addMember(ReferenceData population, CarriedImbalance imbalance) {
        long grossMarginCents = 0;
        long[] weightedLots = new long[population.getProductCount()];
        for (int contract = 0; contract < population.getContractCount(); contract++) {
            Contract definition = population.getContract(contract);
            long lots = Math.abs(imbalance.getNetLots(contract));
            grossMarginCents += lots * population.computeLotMargin(contract, definition.settlementPrice());
            weightedLots[definition.product()] += lots * definition.weight();
        }
        ReferenceDataBuilder builder = population.toBuilder()
                .addMember(new Member(NAME, EQUITY_FACTOR * grossMarginCents))
                .addAccount(NAME, NAME, 0, "");
        for (int product = 0; product < weightedLots.length; product++) {
            builder.setLimit(
                    LimitScope.MEMBER, NAME, population.getProduct(product).name(), weightedLots[product]);
        }
        return builder.build();
    }
}
