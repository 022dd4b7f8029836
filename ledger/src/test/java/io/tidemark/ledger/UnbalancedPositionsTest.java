package io.tidemark.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.Prices;
import io.tidemark.protocol.admin.Change;
import io.tidemark.protocol.admin.Command;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.CarriedPositions;
import io.tidemark.reference.exchange.Exchange;
import java.util.List;
import org.junit.jupiter.api.Test;

class UnbalancedPositionsTest {
    private final ReferenceData referenceData =
            TestExchange.createReferenceData().build();
    private final TestExchange exchange = new TestExchange(new Exchange(
            referenceData,
            CarriedPositions.builder(referenceData)
                    .add("S0", "X1", 2, 0)
                    .add("L", "X1", 0, 5)
                    .add("S0", "X2", 1, 0)
                    .add("L", "X2", 0, 1)
                    .build()));

    @Test
    void everySettlementNamesTheImbalanceUntilItsContractHasExpired() {
        assertThat(settleDay(List.of())).contains("X1 -3").doesNotContain("X2");
        assertThat(settleDay(List.of(new Command.Expiry("X1", Prices.parse("100")))))
                .contains("X1 -3");
        assertThat(settleDay(List.of())).isEmpty();
    }

    private String settleDay(List<Command.Expiry> expiries) {
        Change change = exchange.executeCommand(
                new Command.Settle(null, List.of(), null, /* allowMissingPrices= */ true, expiries));
        assertThat(change.status()).as(change.detail()).isEqualTo(Change.Status.COMPLETED);
        return change.detail();
    }
}
