package io.tidemark.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.admin.ArchiveQuery.Fill;
import io.tidemark.protocol.admin.ContractStatus;
import io.tidemark.protocol.admin.ExchangeInfo;
import io.tidemark.protocol.admin.Statement;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Side;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Derives a member's statements from its fills and the settlement prices, as its back office would. */
final class StatementModel {
    private record Position(String account, String contract, boolean isLong) {}

    private final Map<Position, Long> lotsByPosition = new HashMap<>();

    /** The opening equity, plus the value sold, less the value bought. */
    private BigDecimal proceeds;

    StatementModel(BigDecimal openingEquity) {
        proceeds = openingEquity;
    }

    /** {@code contracts} has the prices of the statement's settlement. */
    void checkDay(Statement statement, List<Fill> fills, Map<String, ExchangeInfo.ContractInfo> contracts) {
        for (Fill fill : fills) {
            boolean isBuy = fill.side() == Side.BUY;
            boolean isOpening = fill.effect() == Effect.OPEN;
            ExchangeInfo.ContractInfo contract = contracts.get(fill.contract());
            lotsByPosition.merge(
                    new Position(fill.account(), fill.contract(), isBuy == isOpening),
                    isOpening ? fill.quantity() : -fill.quantity(),
                    Long::sum);
            proceeds = proceeds.add(
                    computeValue(contract, fill.decimalPrice(), isBuy ? -fill.quantity() : fill.quantity()));
            if (fill.tradeId() == 0) {
                assertThat(contract.status()).isEqualTo(ContractStatus.EXPIRED);
                assertThat(fill.price()).isEqualTo(contract.settlementPrice());
            }
        }
        lotsByPosition.values().removeIf(lots -> lots == 0);

        BigDecimal cash = proceeds;
        for (Map.Entry<Position, Long> entry : lotsByPosition.entrySet()) {
            ExchangeInfo.ContractInfo contract = contracts.get(entry.getKey().contract());
            assertThat(contract.status()).as("status of %s", entry).isNotEqualTo(ContractStatus.EXPIRED);
            cash = cash.add(computeValue(
                    contract,
                    contract.decimalSettlementPrice(),
                    entry.getKey().isLong() ? entry.getValue() : -entry.getValue()));
        }
        assertThat(statement.decimalClosingCash())
                .as("closing cash of %s", statement)
                .isEqualByComparingTo(cash);
        assertThat(statement.fillCount()).isEqualTo(fills.size());
        assertThat(statement.positions().stream()
                        .mapToLong(line -> line.longLots() + line.shortLots())
                        .sum())
                .isEqualTo(sumLots());
    }

    long sumLots() {
        return lotsByPosition.values().stream().mapToLong(Long::longValue).sum();
    }

    private static BigDecimal computeValue(ExchangeInfo.ContractInfo contract, BigDecimal price, long lots) {
        return price.multiply(contract.decimalMultiplier())
                .setScale(2, RoundingMode.HALF_UP)
                .multiply(BigDecimal.valueOf(lots));
    }
}
