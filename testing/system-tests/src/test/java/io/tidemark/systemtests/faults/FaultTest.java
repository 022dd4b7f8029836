package io.tidemark.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.MemberClient;
import io.tidemark.client.OperatorClient;
import io.tidemark.client.Order;
import io.tidemark.client.OrderEvent;
import io.tidemark.client.core.ClientConfig;
import io.tidemark.client.core.SessionOptions;
import io.tidemark.client.desk.MemberFigures;
import io.tidemark.client.desk.RiskDesk;
import io.tidemark.protocol.admin.GatewayQuery.OpenOrder;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import io.tidemark.server.config.ReplicaDefinition;
import io.tidemark.simulation.process.PartitionProxy;
import io.tidemark.simulation.process.PartitionProxy.Partition;
import io.tidemark.systemtests.TestCluster;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.IntUnaryOperator;
import java.util.stream.LongStream;
import org.agrona.CloseHelper;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.DisabledIf;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * Faults of real processes under load. The tests share one cluster and one history. Each starts with the trading under way
 * and ends with {@link FaultRun#checkPromises}.
 */
class FaultTest {
    private static final int GATEWAY = 0;
    private static final int FLOOD_BATCH_SIZE = 10_000;

    /** Longer than the fastest sync of a slow disk. */
    private static final long SLOW_HOP_MS = 20;

    /** An order takes at least 14 bytes of log, so this many push every earlier entry out of the retention budget. */
    private static final int FLOOD_ORDER_COUNT = FaultyCluster.LOG_RETENTION_KIB * 1_024 / 14;

    private static final BigDecimal MIN_FLOATING_LOT_MARGIN = BigDecimal.valueOf(50);

    /** {@code ON_SUCCESS} would delete a static directory after a failure in {@link #checkPromises}. */
    @TempDir(cleanup = CleanupMode.NEVER)
    static Path directory;

    private static FaultRun run;
    private static boolean hasFailed;

    @RegisterExtension
    static final AfterEachCallback FAILURE_RECORDER =
            context -> hasFailed |= context.getExecutionException().isPresent();

    @BeforeEach
    void startTrading() throws Exception {
        if (run == null) {
            run = new FaultRun(
                    Files.createTempDirectory(directory, "run"),
                    /* seed= */ 1,
                    /* shardCount= */ 1,
                    /* loadFactor= */ 1);
        }
        run.awaitProgress();
    }

    @AfterEach
    void checkPromises() throws Exception {
        try {
            run.checkPromises();
        } catch (Exception | AssertionError failure) {
            stopCluster();
            throw failure;
        }
    }

    @AfterAll
    static void deleteFilesUnlessFailed() {
        stopCluster();
        if (hasFailed) {
            System.out.println("The histories and logs are kept in " + directory);
        } else {
            Disks.deleteDirectory(directory);
        }
    }

    private static void stopCluster() {
        CloseHelper.close(run);
        run = null;
    }

    @ParameterizedTest
    @EnumSource(names = {"KILL", "PAUSE", "ISOLATION", "PEER_PARTITION", "INBOUND_PARTITION", "OUTBOUND_PARTITION"})
    void tradingContinuesWithoutAllLeadersAndThenWithoutAFollowerOfEachGroup(Fault fault) throws Exception {
        run.tradeThroughFault(fault, selectReplicas(group -> 0));
        run.tradeThroughFault(fault, selectReplicas(group -> 1));
    }

    @Test
    void tradingContinuesWithoutTheLinksBetweenAllLeaders() throws Exception {
        // With shared processes, the link is that between the first gateway's leader and one of its followers.
        List<ReplicaDefinition> ends = run.cluster.hasSharedProcesses()
                ? run.cluster.awaitLeaderAndFollowers(GATEWAY).subList(0, 2)
                : selectReplicas(group -> 0);
        List<Integer> endIds = run.cluster.listAffectedNodes(ends).stream()
                .map(ReplicaDefinition::id)
                .toList();
        long reclaimCount = run.countReclaims();

        run.cluster.setPartition((source, target) -> endIds.contains(source) && endIds.contains(target));
        // The first wait can be satisfied by events that were under way before the cut.
        run.awaitProgress();
        run.awaitProgress();
        run.awaitIdleFigures();

        assertThat(run.countReclaims()).isEqualTo(reclaimCount);
        run.cluster.setPartition(Partition.NONE);
    }

    /** The requests are applied but their responses are lost, so the client sends them again, to new leaders. */
    @Test
    void requestsWhoseAnswersAreLostApplyOnce() throws Exception {
        List<ReplicaDefinition> leaders = selectReplicas(group -> 0);
        run.cluster.setPartition((source, target) -> target == PartitionProxy.CLIENT);
        run.awaitUnansweredRequests(300);
        Fault.PAUSE.injectFault(run, leaders);
        run.cluster.discardStalledBytes();
        run.cluster.setPartition(Partition.NONE);

        run.awaitProgress();
        Fault.PAUSE.repairFault(run, leaders);
    }

    /** The standby is far behind when the leader loses its copy of the delivered entries. */
    @Test
    void deliveredEventsSurviveTheLossOfTheLeadersDisk() throws Exception {
        int gateway = FaultyCluster.DISTANT_GROUP;
        List<ReplicaDefinition> leader;
        run.cluster.setDistantDelayMs(SLOW_HOP_MS);
        try {
            // Only a new term measures the network again.
            run.tradeThroughFault(
                    Fault.PAUSE, run.cluster.awaitLeaderAndFollowers(gateway).subList(0, 1));
            leader = run.cluster.awaitLeaderAndFollowers(gateway).subList(0, 1);
            run.awaitProgress();
            Fault.DELETED_DISK.injectFault(run, leader);
        } finally {
            run.cluster.setDistantDelayMs(FaultyCluster.DISTANT_DELAY_MS);
        }
        run.awaitProgress();
        Fault.DELETED_DISK.repairFault(run, leader);
    }

    /** Depends on the speed of the machine, so only {@code check-promises} runs it. */
    @Test
    @EnabledIfSystemProperty(named = "faultSeconds", matches = "[0-9]+")
    void depositIsUsableAfterOneSecondAcrossALedgerFailover() throws Exception {
        run.depositor.sendUnfundedOrders();
        List<ReplicaDefinition> leader = run.cluster
                .awaitLeaderAndFollowers(run.cluster.layout.getShardGroup(0))
                .subList(0, 1);
        Fault.KILL.injectFault(run, leader);
        run.depositor.useDeposit();
        Fault.KILL.repairFault(run, leader);
    }

    /** Each group gets another fault, because starting a process is the slowest step. */
    @Test
    @EnabledIf("hasProcessForEachReplica")
    void replicasWithFailedDisksAreRebuiltAndThenCompleteAMajority() throws Exception {
        List<Fault> faults =
                List.of(Fault.OLD_DISK, Fault.DAMAGED_DISK, Fault.FULL_DISK, Fault.DAMAGED_DISK, Fault.DELETED_DISK);
        List<ReplicaDefinition> rebuiltNodes = selectReplicas(group -> group % 2);
        for (ReplicaDefinition node : rebuiltNodes) {
            faults.get(node.getGroup()).injectFault(run, List.of(node));
        }
        run.awaitProgress();
        run.cluster.commands.startMissingNodes();

        List<ReplicaDefinition> otherNodes = new ArrayList<>();
        for (ReplicaDefinition rebuilt : rebuiltNodes) {
            List<ReplicaDefinition> replicas = run.cluster.awaitLeaderAndFollowers(rebuilt.getGroup());
            replicas.remove(rebuilt);
            otherNodes.add(replicas.get(0));
        }
        run.tradeThroughFault(Fault.PAUSE, otherNodes);
    }

    @ParameterizedTest
    @EnumSource(names = {"OLD_DISK", "DAMAGED_DISK", "FULL_DISK", "DELETED_DISK"})
    @DisabledIf("hasProcessForEachReplica")
    void sharedProcessWithAFailedDiskIsRebuiltAndThenCompletesAMajority(Fault fault) throws Exception {
        List<ReplicaDefinition> replicas = run.cluster.awaitLeaderAndFollowers(GATEWAY);
        run.tradeThroughFault(fault, replicas.subList(0, 1));
        run.tradeThroughFault(Fault.PAUSE, replicas.subList(1, 2));
    }

    /** A and B acknowledge orders that C lacks. Both die, and B returns with an old disk. */
    @Test
    void replicaWithAnOldDiskFormsNoMajorityWithOneThatIsBehind() throws Exception {
        List<ReplicaDefinition> replicas = run.cluster.awaitLeaderAndFollowers(GATEWAY);
        ReplicaDefinition replicaA = replicas.get(0);
        ReplicaDefinition replicaB = replicas.get(1);
        run.saveDisks(List.of(replicaB));
        Fault.ISOLATION.injectFault(run, List.of(replicas.get(2)));
        run.awaitProgress();

        Fault.KILL.injectFault(run, List.of(replicaA, replicaB));
        run.restoreDisks(List.of(replicaB));
        run.cluster.discardStalledBytes();
        run.cluster.setPartition(Partition.NONE);
        run.cluster.startNode(replicaB);

        assertGroupStaysWithoutLeader(replicaB);
        run.cluster.startNode(replicaA);
    }

    @Test
    @EnabledIf("canAffordManyRestarts")
    void survivorsRestartWithoutALostNodeOnlyOnceItIsDeclared() throws Exception {
        List<ReplicaDefinition> replicas = run.cluster.awaitLeaderAndFollowers(run.cluster.layout.getShardGroup(0));
        ReplicaDefinition lostNode = replicas.get(0);
        List<ReplicaDefinition> survivors = replicas.subList(1, 3);
        Fault.DELETED_DISK.injectFault(run, List.of(lostNode));
        Fault.KILL.injectFault(run, List.of(survivors.get(0)));
        run.cluster.startNode(survivors.get(0));
        assertGroupStaysWithoutLeader(survivors.get(0));

        Fault.TERMINATE.injectFault(run, survivors);
        for (ReplicaDefinition survivor : survivors) {
            run.cluster.startNode(
                    survivor,
                    "--lost-node",
                    run.cluster.listProcesses(List.of(lostNode)).get(0).name());
        }
        run.awaitProgress();
        run.cluster.startNode(lostNode);
    }

    @Test
    void leaderRebuildsBothFollowers() throws Exception {
        int engine = run.cluster.layout.getEngineGroup(0);
        if (run.cluster.hasSharedProcesses()) {
            moveAllLeadersToLeaderOf(engine);
        }
        List<ReplicaDefinition> followers =
                run.cluster.awaitLeaderAndFollowers(engine).subList(1, 3);
        Fault.DELETED_DISK.injectFault(run, followers);
        Fault.DELETED_DISK.repairFault(run, followers);
    }

    @Test
    void wholeClusterIsKilledAndLosesNothing() throws Exception {
        Fault.KILL.injectFault(run, run.cluster.listNodes());
        run.cluster.commands.startMissingNodes();
    }

    @ParameterizedTest
    @EnumSource(names = {"PAUSE", "OUTBOUND_PARTITION"})
    void lostGatewayIsReclaimedAndSpendsNothingTwiceWhenItReturns(Fault fault) throws Exception {
        long reclaimCount = run.countReclaims();
        List<ReplicaDefinition> replicas = run.cluster.listReplicas(GATEWAY);
        if (run.cluster.hasSharedProcesses()) {
            // A signal would stop every group, so the gateway's replicas lose their links, also to each other.
            List<Integer> ids = replicas.stream().map(ReplicaDefinition::id).toList();
            run.cluster.setPartition((source, target) -> fault == Fault.PAUSE
                    ? ids.contains(source) || ids.contains(target)
                    : ids.contains(source) && target != PartitionProxy.CLIENT);
            run.awaitReclaim(reclaimCount);
            Fault.ISOLATION.repairFault(run, replicas);
        } else {
            fault.injectFault(run, replicas);
            run.awaitReclaim(reclaimCount);
            fault.repairFault(run, replicas);
        }
    }

    /** Restarts the replicas {@code a}, {@code b} and {@code c} of all groups in turn, as if they were three hosts. */
    @Test
    @EnabledIf("canAffordManyRestarts")
    void rollingRestartKeepsTrading() throws Exception {
        for (String suffix : List.of("-a", "-b", "-c")) {
            run.tradeThroughFault(
                    Fault.TERMINATE,
                    run.cluster.listNodes().stream()
                            .filter(node -> node.name().endsWith(suffix))
                            .toList());
            run.cluster
                    .commands
                    .runCommand("cluster", "status", "--wait", TestCluster.TIMEOUT.toSeconds())
                    .assertSuccess();
        }
    }

    @Test
    @EnabledIf("canAffordManyRestarts")
    void backupRestoresEveryOrderAndBalance() throws Exception {
        List<ReplicaDefinition> nodes = run.cluster.listNodes();
        String figures = run.awaitResizedFigures();
        List<OpenOrder> orders = listAllOrders();
        run.saveDisks(nodes);
        try (var operator = OperatorClient.connect(run.cluster.commands.createOperatorConfig())) {
            assertThat(operator.depositFunds(TightExchange.FLOODER, 1, BigDecimal.ONE)
                            .get())
                    .isEqualTo(Reason.NONE);
        }

        Fault.KILL.injectFault(run, nodes);
        run.restoreDisks(nodes);
        run.cluster.commands.startMissingNodes();
        run.client.reconnect(SessionOptions.TRADING);

        JsonNode restored = new JsonMapper()
                .readTree(run.cluster.commands.runCommand("members", "--json").assertSuccess());
        JsonNode expected = new JsonMapper().readTree(figures);
        for (int member = 0; member < expected.size(); member++) {
            if (expected.get(member).get("member").asString().startsWith("SPECULATOR")) {
                removeReserveFigures((ObjectNode) expected.get(member), (ObjectNode) restored.get(member));
            }
        }
        assertThat(restored).isEqualTo(expected);
        assertThat(listAllOrders()).isNotEmpty().isEqualTo(orders);
    }

    /** Each row has the order's own freeze. */
    private List<OpenOrder> listAllOrders() throws Exception {
        try (var operator = OperatorClient.connect(run.cluster.commands.createOperatorConfig())) {
            var desk = new RiskDesk(operator);
            List<OpenOrder> orders = new ArrayList<>();
            for (MemberFigures member : desk.listMembers()) {
                orders.addAll(desk.listOrders(member.member(), null));
            }
            return orders;
        }
    }

    /**
     * A close reserve is an upper bound, which stale marks or a fence can make a gateway compute again. Only the speculators hold hedges
     * with credit. Their {@code frozen} may differ by less than a lot margin, and the figures that it lowers accordingly.
     */
    private static void removeReserveFigures(ObjectNode expected, ObjectNode restored) {
        BigDecimal release = removeDifference(expected, restored, "frozen").negate();
        assertThat(release.abs()).isLessThan(MIN_FLOATING_LOT_MARGIN);
        assertThat(removeDifference(expected, restored, "available")).isEqualByComparingTo(release);
        assertThat(removeDifference(expected, restored, "withdrawable"))
                .isBetween(release.min(BigDecimal.ZERO), release.max(BigDecimal.ZERO));
    }

    private static BigDecimal removeDifference(ObjectNode expected, ObjectNode restored, String field) {
        return new BigDecimal(restored.remove(field).asString())
                .subtract(new BigDecimal(expected.remove(field).asString()));
    }

    /** One member floods the gateway and does not read its drop copy, while a follower falls behind the retained log. */
    @Test
    void floodAndSlowClientBlockNobodyAndAFollowerCatchesUp() throws Exception {
        List<ReplicaDefinition> replicas = run.cluster.awaitLeaderAndFollowers(GATEWAY);
        List<ReplicaDefinition> follower = replicas.subList(1, 2);
        ClientConfig config = run.cluster.commands.createMemberConfig(TightExchange.FLOODER);
        CompletableFuture<Boolean> isReading = new CompletableFuture<>();
        Queue<Long> sequences = new ConcurrentLinkedQueue<>();
        try (var slowClient = MemberClient.connect(config, SessionOptions.DROP_COPY, event -> {
                    isReading.join();
                    sequences.add(event.sequence());
                });
                var flooder = MemberClient.connect(config, event -> {})) {
            try {
                Fault.KILL.injectFault(run, follower);
                sendFlood(flooder, 1);
                CompletableFuture<Void> secondFlood =
                        CompletableFuture.runAsync(() -> sendFlood(flooder, FLOOD_ORDER_COUNT + 1));
                run.awaitProgress();
                Fault.KILL.repairFault(run, follower);
                secondFlood.join();
            } finally {
                isReading.complete(true);
            }
            TestCluster.waitUntil(
                    "the slow client has every event",
                    () -> sequences.size() >= 2 * FLOOD_ORDER_COUNT
                            || slowClient.getTermination().isDone());
        }
        assertThat(List.copyOf(sequences))
                .isEqualTo(LongStream.rangeClosed(1, 2L * FLOOD_ORDER_COUNT)
                        .boxed()
                        .toList());
        run.tradeThroughFault(Fault.PAUSE, replicas.subList(0, 1));
    }

    /** The operators' procedures start 35 JVMs, which takes 100 s on two cores. There only {@code check-promises} runs them. */
    static boolean canAffordManyRestarts() {
        return Runtime.getRuntime().availableProcessors() > 2 || Long.getLong("faultSeconds") != null;
    }

    /** Some tests need a fault that hits one group and spares the others. */
    static boolean hasProcessForEachReplica() {
        return FaultyCluster.findNodeCount() == null;
    }

    /** The loss of two shared disks hits every group, and only a leader can rebuild two replicas. */
    private static void moveAllLeadersToLeaderOf(int group) throws Exception {
        TestCluster.waitUntil("one process leads every group", () -> {
            for (ReplicaDefinition follower :
                    run.cluster.awaitLeaderAndFollowers(group).subList(1, 3)) {
                run.tradeThroughFault(Fault.PAUSE, List.of(follower));
                List<Long> pids = run.cluster.queryLeaders().values().stream()
                        .map(leader -> leader.pid())
                        .toList();
                if (pids.size() == run.cluster.layout.getGroupCount()
                        && pids.stream().distinct().count() == 1) {
                    return true;
                }
            }
            return false;
        });
    }

    private static void sendFlood(MemberClient flooder, long firstOrderId) {
        long endOrderId = firstOrderId + FLOOD_ORDER_COUNT;
        for (long batchStart = firstOrderId; batchStart < endOrderId; batchStart += FLOOD_BATCH_SIZE) {
            List<CompletableFuture<OrderEvent>> responses = LongStream.range(
                            batchStart, Math.min(batchStart + FLOOD_BATCH_SIZE, endOrderId))
                    .mapToObj(orderId -> flooder.placeOrder(
                            Order.createMarket(TightExchange.FLOODER, orderId, "FIXED-0", Side.BUY, 1)))
                    .toList();
            assertThat(responses).allMatch(response -> response.join().isRejection());
        }
    }

    /** Returns one replica of each group. {@code rankOfGroup} gives 0 for the leader, and 1 or 2 for a follower. */
    private static List<ReplicaDefinition> selectReplicas(IntUnaryOperator rankOfGroup) throws Exception {
        List<ReplicaDefinition> nodes = new ArrayList<>();
        for (int group = 0; group < run.cluster.layout.getGroupCount(); group++) {
            nodes.add(run.cluster.awaitLeaderAndFollowers(group).get(rankOfGroup.applyAsInt(group)));
        }
        // The processes of all of them would be a majority.
        return run.cluster.hasSharedProcesses() ? nodes.subList(0, 1) : nodes;
    }

    /** Watches for several election timeouts. A slow machine can only make this miss a bug, not report a false one. */
    private static void assertGroupStaysWithoutLeader(ReplicaDefinition restartedNode) throws Exception {
        run.cluster.awaitResponse(restartedNode);
        for (int i = 0; i < 15; i++) {
            Thread.sleep(100);
            assertThat(run.cluster.queryLeaders()).doesNotContainKey(restartedNode.getGroup());
        }
    }
}
