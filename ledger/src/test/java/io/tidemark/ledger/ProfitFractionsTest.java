package io.tidemark.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.admin.Command;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ProfitFractionsTest {
    /** The two members are on different shards. The amounts are in units of 10^-4, as release 0.1.0 left them. */
    @ParameterizedTest
    @ValueSource(longs = {1, 50, -50, 156_250, -99})
    void settlementConservesCashDespiteFractionsOfACent(long profit) {
        TestExchange exchange = TestExchange.createDefault();
        exchange.cluster.changeLedger(
                0, ledger -> ledger.getMembers().getMember(0).profit.addProduct(1, profit));
        exchange.cluster.changeLedger(
                1, ledger -> ledger.getMembers().getMember(1).profit.addProduct(-1, profit));

        exchange.executeCommand(Command.Settle.createAtMarks());

        assertThat(exchange.getStatement("SMALL", 1).profit())
                .isEqualTo(-exchange.getStatement("LARGE", 1).profit())
                .isBetween(Math.floorDiv(profit, 100), Math.floorDiv(profit, 100) + 1);
    }
}
