package io.tidemark.ledger.valuation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.ledger.Ledger;
import io.tidemark.ledger.TestCluster;
import io.tidemark.ledger.TestExchange;
import io.tidemark.ledger.settlement.Settlement;
import io.tidemark.protocol.Role;
import io.tidemark.protocol.admin.Command;
import io.tidemark.reference.exchange.Exchange;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import org.assertj.core.util.introspection.FieldSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
        runUntilClosing(exchange.cluster, 0, 1);
        addFractions(exchange, 156_250);

        upgradeShards(exchange.cluster);
        exchange.cluster.runFor(Duration.ofSeconds(5));

        assertCashIsConserved(exchange, 156_250);
    }

    @Test
    void settlementConservesCashIfOnlyShardZeroSettledBeforeTheUpgrade() {
        TestExchange exchange = TestExchange.createDefault();
        TestCluster cluster = exchange.cluster;
        exchange.sendCommand(Command.Settle.createAtMarks());
        runUntilClosing(cluster, 0, 1);
        addFractions(exchange, 156_250);
        cluster.cutChannel(cluster.layout.getEngineGroup(0), cluster.layout.getShardGroup(1));
        cluster.runFor(Duration.ofMillis(100));

        upgradeShards(cluster);
        cluster.healChannels();
        cluster.runFor(Duration.ofSeconds(5));

        assertCashIsConserved(exchange, 156_250);
    }

    /** Bit n of {@code settledShards} is set if shard n settled before the upgrade. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6})
    void settlementConservesCashIfAnyShardSettlesAfterTheUpgrade(int settledShards) {
        List<String> members = List.of("SMALL", "LARGE", "THIRD");
        long[] profits = {156_275, -78_125, -78_150};
        var exchange = new TestExchange(
                new Exchange(TestExchange.createReferenceData()
                        .addMember("THIRD", "1000")
                        .build()),
                members.size());
        TestCluster cluster = exchange.cluster;
        exchange.sendCommand(Command.Settle.createAtMarks());
        runUntilClosing(cluster, 1, 2);
        for (int shard = 0; shard < members.size(); shard++) {
            int member = shard;
            cluster.changeLedger(
                    shard,
                    ledger -> ledger.getMembers().getMember(member).profit.addProduct(1, profits[member]));
            if ((settledShards >> shard & 1) == 0) {
                cluster.cutChannel(cluster.layout.getEngineGroup(0), cluster.layout.getShardGroup(shard));
            }
        }
        cluster.runFor(Duration.ofMillis(100));
        for (int shard = 0; shard < members.size(); shard++) {
            assertThat(cluster.getLedger(shard).getTradingDay()).isEqualTo(1 + (settledShards >> shard & 1));
        }

        // The engine's marker arrives before any message of another shard.
        cluster.healChannels();
        cluster.layout
                .listGroups(Role.LEDGER)
                .forEach(source ->
                        cluster.layout.listGroups(Role.LEDGER).forEach(target -> cluster.cutChannel(source, target)));
        upgradeShards(cluster);
        cluster.runFor(Duration.ofMillis(100));
        cluster.healChannels();
        cluster.runFor(Duration.ofSeconds(5));
        exchange.executeCommand(Command.Settle.createAtMarks());

        assertThat(members.stream()
                        .mapToLong(member -> exchange.getStatement(member, 1).profit())
                        .sum())
                .isZero();
        assertThat(members)
                .allSatisfy(member ->
                        assertThat(exchange.getStatement(member, 2).profit()).isZero());
    }

    private static void upgradeShards(TestCluster cluster) {
        for (int shard = 0; shard < cluster.layout.shardCount(); shard++) {
            cluster.changeLedger(shard, ProfitFractionsTest::requireCollection);
            cluster.changeLeader(cluster.layout.getShardGroup(shard));
        }
    }

    /** Leaves the state that the frozen release 0.4.0 converts from an earlier one's interrupted settlement. */
    private static void requireCollection(Ledger ledger) {
        Settlement settlement = readField(ledger, "settlement", Settlement.class);
        boolean isCollecting = readField(settlement, "isClosing", Boolean.class)
                && !ledger.getMembers().listMembers().isEmpty();
        try {
            readField(settlement, "fractions", ProfitFractions.class)
                    .readSnapshot(
                            new DataInputStream(new ByteArrayInputStream(new byte[] {(byte) (isCollecting ? 1 : 0)})));
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }

    private static <T> T readField(Object owner, String name, Class<T> type) {
        return FieldSupport.extraction().fieldValue(name, type, owner);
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

    private static void runUntilClosing(TestCluster cluster, int firstShard, int secondShard) {
        for (int step = 0;
                !cluster.getLedger(firstShard).isClosingDay()
                        || !cluster.getLedger(secondShard).isClosingDay();
                step++) {
            assertThat(step).isLessThan(100);
            cluster.runStep();
        }
    }
}
