package io.tidemark.simulation.siteloss;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.Prices;
import io.tidemark.protocol.admin.Change;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.TimeInForce;
import io.tidemark.recovery.checkpoint.Checkpoint;
import io.tidemark.recovery.checkpoint.LostFill;
import io.tidemark.recovery.checkpoint.LostInterval;
import io.tidemark.recovery.checkpoint.RecoveryEntry;
import io.tidemark.recovery.checkpoint.StoredLog;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.replication.io.ReplicaIds;
import io.tidemark.replication.simulated.SimulatedNode;
import io.tidemark.simulation.SimulatedExchange;
import io.tidemark.simulation.SimulatedRequest;
import io.tidemark.simulation.SimulationConfig;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Account 0 trades through gateway 0, and account 1 through gateway 1. */
class CheckpointTest {
    private static final int GATEWAY = 0;
    private static final int ENGINE = 2;
    private static final long PRICE = 100 * Prices.ONE;

    private static final Exchange BOOKS = new Exchange(ReferenceData.builder()
            .addProduct("P", "0.1", "0", 1_000, 1_000)
            .addContract("C", "P", 0, "10", "1", "100", "50", "150", "0", 1)
            .addMember("BUYER", "1000000")
            .addMember("SELLER", "100000")
            .addAccount("B", "BUYER", 0, "")
            .addAccount("S", "SELLER", 1, "")
            .build());

    private final SimulatedExchange exchange = startExchange();

    @Test
    void otherMessageAtTheSamePositionEndsTheCheckpoint() throws IOException {
        SimulatedExchange diverged = startExchange();
        long commonIndex = exchange.getAppliedIndex(ENGINE);
        placeOrder(exchange, 0, Side.BUY, PRICE);
        placeOrder(diverged, 0, Side.BUY, PRICE - Prices.ONE);
        List.of(exchange, diverged).forEach(cluster -> cluster.runFor(Duration.ofMillis(5)));
        assertThat(exchange.getEngine(0).getLiveOrderCount()).isEqualTo(1);
        long indexWithOrder = exchange.getAppliedIndex(ENGINE);
        List.of(exchange, diverged).forEach(cluster -> cluster.runFor(Duration.ofSeconds(3)));

        Checkpoint checkpoint = findCheckpoint(group -> listLogs(group == GATEWAY ? diverged : exchange, group));

        assertThat(checkpoint.getIndex(ENGINE)).isBetween(commonIndex, indexWithOrder - 1);
    }

    @Test
    void killedGatewayHoldsNoCheckpointBack() throws IOException {
        placeOrder(exchange, 0, Side.BUY, PRICE);
        exchange.runFor(Duration.ofMillis(5));
        exchange.getCluster().getGroupNodes(GATEWAY).forEach(SimulatedNode::crashProcess);
        exchange.runFor(Duration.ofSeconds(20));

        Checkpoint checkpoint = findCheckpoint(group -> listLogs(exchange, group));

        assertThat(checkpoint.getIndex(ENGINE)).isGreaterThanOrEqualTo(exchange.getAppliedIndex(ENGINE));
    }

    @Test
    void tradeThatOnlyAGatewayOrAShardHoldsIsReported() throws IOException {
        placeOrder(exchange, 0, Side.BUY, PRICE);
        exchange.runFor(Duration.ofSeconds(1));
        for (int group = 0; group < exchange.getLayout().getGroupCount(); group++) {
            exchange.getCluster().getGroupNodes(group).get(0).crashProcess();
        }
        exchange.runFor(Duration.ofSeconds(1));
        placeOrder(exchange, 1, Side.SELL, PRICE);
        exchange.runFor(Duration.ofSeconds(1));
        var purchase = new LostFill(1, "B", "C", Side.BUY, Effect.OPEN, 1, PRICE, Reason.NONE);
        var sale = new LostFill(1, "S", "C", Side.SELL, Effect.OPEN, 1, PRICE, Reason.NONE);

        assertThat(readLostFills(GATEWAY)).containsExactly(purchase);
        assertThat(readLostFills(ENGINE)).containsExactlyInAnyOrder(purchase, sale);
        assertThat(readLostFills(exchange.getLayout().getShardGroup(0))).containsExactlyInAnyOrder(purchase, sale);
    }

    /** B1080. One source has entries that the shard has lost, and the other has the later term that replaced them. */
    @Test
    void logOfAReplacedHistoryHidesNoFillOfTheLaterTerm() throws IOException {
        SimulatedExchange common = startExchange();
        SimulatedExchange diverged = startExchange();
        int shardGroup = exchange.getLayout().getShardGroup(0);
        for (SimulatedExchange cluster : List.of(exchange, diverged)) {
            placeOrder(cluster, 0, Side.BUY, PRICE - 10 * Prices.ONE);
            cluster.runFor(Duration.ofMillis(100));
        }
        diverged.getCluster().findLeader(shardGroup).orElseThrow().crashProcess();
        diverged.runFor(Duration.ofSeconds(1));
        exchange.runFor(Duration.ofSeconds(1));
        enterTrades(exchange, /* tradeCount= */ 1, /* quantity= */ 1, PRICE);
        enterTrades(diverged, /* tradeCount= */ 20, /* quantity= */ 2, PRICE - Prices.ONE);
        List<StoredLog> shardLogs = Stream.of(exchange, diverged)
                .flatMap(cluster -> listLogs(cluster, shardGroup).stream())
                .toList();

        assertThat(readShardFills(common, shardLogs))
                .hasSize(40)
                .isEqualTo(readShardFills(common, listLogs(diverged, shardGroup)));
    }

    /** B1002: the recovery's fence or its outage rejects such a command. */
    @Test
    void commandThatIsInProgressAtTheCheckpointIsReported() throws IOException {
        int shardGroup = exchange.getLayout().getShardGroup(0);
        exchange.getCluster().blockGroupLink(shardGroup, ENGINE);
        exchange.sendRequest(new SimulatedRequest.OperatorCommand(
                "trade",
                new Command.EnterTrade(
                        "C",
                        1,
                        PRICE,
                        new Command.TradeSide("B", Effect.OPEN),
                        new Command.TradeSide("S", Effect.OPEN))));
        exchange.runFor(Duration.ofMillis(100));
        assertThat(exchange.getLedger(0).getChange("trade").status()).isEqualTo(Change.Status.IN_PROGRESS);

        LostInterval lost = LostInterval.read(findCheckpoint(group -> listLogs(exchange, group)));

        assertThat(lost.changes()).extracting(Change::key).containsExactly("trade");
    }

    @Test
    @ExpectedToFail("B1003: a checkpoint needs a log of every gateway")
    void gatewayThatIsLostWithItsDisksPreventsNoBackup() throws IOException {
        exchange.getCluster().getGroupNodes(GATEWAY).forEach(SimulatedNode::crashProcess);
        assertThat(exchange.executeRequest(
                        new SimulatedRequest.OperatorCommand("move", new Command.MoveAllAccounts(GATEWAY, 1))))
                .isEqualTo(Reason.NONE);
        long engineIndex = exchange.getAppliedIndex(ENGINE);
        exchange.runFor(Duration.ofSeconds(1));

        Checkpoint checkpoint = findCheckpoint(group -> group == GATEWAY ? List.of() : listLogs(exchange, group));

        assertThat(checkpoint.getIndex(ENGINE)).isGreaterThanOrEqualTo(engineIndex);
    }

    /** B940. */
    @Test
    void grantInTransitLetsNoOrderTrade() throws IOException {
        placeOrder(exchange, 0, Side.BUY, PRICE - Prices.ONE);
        placeOrder(exchange, 1, Side.SELL, PRICE);
        exchange.runFor(Duration.ofSeconds(1));
        exchange.getCluster().blockGroupLink(exchange.getLayout().getShardGroup(0), ENGINE);
        // This needs more of the position limit than the slices of the gateway and the engine.
        exchange.sendRequest(new SimulatedRequest.Replace(0, 1, 700, PRICE));
        exchange.runFor(Duration.ofMillis(50));
        assertThat(exchange.getEngine(0).getTradeCount()).isZero();
        Checkpoint checkpoint = findCheckpoint(group -> listLogs(exchange, group));
        var recovered = new SimulatedExchange(BOOKS, exchange.getConfig());

        RecoveryEntry.writeSnapshots(
                checkpoint,
                checkpoint.getWallTimesUs().getMax(),
                group -> List.of(
                        recovered.getCluster().getGroupNodes(group).get(0).getDisk()));

        recovered.adoptSnapshots();
        assertThat(recovered.getEngine(0).getTradeCount())
                .as("only the skipped ids")
                .isEqualTo(1L << 32);
    }

    /** Of the other groups, only the replica that was killed before the trade survives. */
    private List<LostFill> readLostFills(int completeGroup) throws IOException {
        return LostInterval.read(
                        findCheckpoint(group -> listLogs(exchange, group).subList(0, group == completeGroup ? 3 : 1)))
                .fills();
    }

    /** The other groups have the logs of {@code cluster}. */
    private List<LostFill> readShardFills(SimulatedExchange cluster, List<StoredLog> shardLogs) throws IOException {
        int shardGroup = cluster.getLayout().getShardGroup(0);
        return LostInterval.read(findCheckpoint(group -> group == shardGroup ? shardLogs : listLogs(cluster, group)))
                .fills();
    }

    private Checkpoint findCheckpoint(IntFunction<List<StoredLog>> logs) throws IOException {
        return Checkpoint.find(SiteLossCheck.createFactory(exchange), logs);
    }

    private static List<StoredLog> listLogs(SimulatedExchange cluster, int group) {
        return cluster.getCluster().getGroupNodes(group).stream()
                .map(node -> StoredLog.createForReplica(node.openLogView(), ReplicaIds.getReplica(node.getId())))
                .toList();
    }

    private static void placeOrder(SimulatedExchange cluster, int account, Side side, long price) {
        assertThat(cluster.executeRequest(
                        new SimulatedRequest.NewOrder(account, 1, 0, side, Effect.OPEN, 1, price, TimeInForce.DAY)))
                .isEqualTo(Reason.NONE);
    }

    private static void enterTrades(SimulatedExchange cluster, int tradeCount, int quantity, long price) {
        for (int orderId = 2; orderId < 2 + tradeCount; orderId++) {
            for (Side side : List.of(Side.BUY, Side.SELL)) {
                cluster.executeRequest(new SimulatedRequest.NewOrder(
                        side == Side.BUY ? 0 : 1, orderId, 0, side, Effect.OPEN, quantity, price, TimeInForce.DAY));
            }
            cluster.runFor(Duration.ofMillis(50));
        }
    }

    private static SimulatedExchange startExchange() {
        var started = new SimulatedExchange(BOOKS, SimulationConfig.withSeed(1).withShardCount(1)).start();
        started.runFor(Duration.ofSeconds(1));
        return started;
    }
}
