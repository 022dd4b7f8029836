package io.tidemark.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.Role;
import io.tidemark.protocol.admin.Command;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class ProfitFractionsTest {
    /** The two members are on different shards. The amounts are in units of 10^-4, as release 0.1.0 left them. */
    @ParameterizedTest
    @ValueSource(longs = {1, 50, -50, 156_250, -99})
    void settlementConservesCashDespiteFractionsOfACent(long profit) {
        TestExchange exchange = TestExchange.createDefault();
        addFractions(exchange, profit);

        exchange.executeCommand(Command.Settle.createAtMarks());

        assertCashIsConserved(exchange, profit);
    }

    @Test
    void settlementThatTheFirstReleaseBeganConservesCash() {
        TestExchange exchange = TestExchange.createDefault();
        exchange.sendCommand(Command.Settle.createAtMarks());
        while (!exchange.cluster.getLedger(0).isClosingDay()
                || !exchange.cluster.getLedger(1).isClosingDay()) {
            assertThat(exchange.cluster.runStep()).isTrue();
        }
        addFractions(exchange, 156_250);

        exchange.cluster.layout.listGroups(Role.LEDGER).forEach(exchange.cluster::changeLeader);
        exchange.cluster.runFor(Duration.ofSeconds(5));

        assertCashIsConserved(exchange, 156_250);
    }

    @Test
    @ExpectedToFail(
            value = "B174: a fraction that reaches shard 0 after its settlement goes to the next day",
            withExceptions = AssertionError.class)
    void settlementConservesCashIfOnlyShardZeroSettledBeforeTheUpgrade() {
        TestExchange exchange = TestExchange.createDefault();
        TestCluster cluster = exchange.cluster;
        exchange.sendCommand(Command.Settle.createAtMarks());
        for (int step = 0; step < 100 && !cluster.getLedger(1).isClosingDay(); step++) {
            cluster.runStep();
        }
        addFractions(exchange, 156_250);
        cluster.cutChannel(cluster.layout.getEngineGroup(0), cluster.layout.getShardGroup(1));
        cluster.runFor(Duration.ofMillis(100));

        cluster.layout.listGroups(Role.LEDGER).forEach(cluster::changeLeader);
        cluster.healChannels();
        cluster.runFor(Duration.ofSeconds(5));

        assertCashIsConserved(exchange, 156_250);
    }

    private static void addFractions(TestExchange exchange, long profit) {
        exchange.cluster.changeLedger(
                0, ledger -> ledger.getMembers().getMember(0).profit.addProduct(1, profit));
        exchange.cluster.changeLedger(
                1, ledger -> ledger.getMembers().getMember(1).profit.addProduct(-1, profit));
    }

    private static void assertCashIsConserved(TestExchange exchange, long profit) {
        assertThat(exchange.getStatement("SMALL", 1).profit())
                .isEqualTo(-exchange.getStatement("LARGE", 1).profit())
                .isBetween(Math.floorDiv(profit, 100), Math.floorDiv(profit, 100) + 1);
    }
}
