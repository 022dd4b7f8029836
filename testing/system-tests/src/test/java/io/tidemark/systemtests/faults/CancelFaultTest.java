package io.tidemark.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.OperatorClient;
import io.tidemark.client.core.SessionOptions;
import io.tidemark.client.desk.RiskDesk;
import io.tidemark.protocol.admin.Change;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.admin.Scope;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.server.config.ReplicaDefinition;
import io.tidemark.simulation.process.PartitionProxy;
import io.tidemark.systemtests.TestCluster;
import io.tidemark.systemtests.faults.TightExchange.Trader;
import io.tidemark.workload.history.HistoryRow;
import io.tidemark.workload.history.HistoryType;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The promises of docs/cancels.md under load and faults. Only {@code check-promises} runs these tests. */
@EnabledIfSystemProperty(named = "faultSeconds", matches = "[0-9]+")
class CancelFaultTest {
    private static final long SEED = Long.getLong("faultSeed", 1);
    private static final int FAULT_COUNT = 12;
    private static final long COMMAND_INTERVAL_MS = 150;
    private static final long LOSS_TIMEOUT_US = 1_000_000;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    private final List<TradingBan> bans = new ArrayList<>();
    private FaultRun run;

    @BeforeEach
    void startCluster() throws IOException {
        run = new FaultRun(directory, ~SEED, /* shardCount= */ 2, /* loadFactor= */ 5);
    }

    @AfterEach
    void stopCluster() {
        run.close();
    }

    @Test
    void noOrderTradesAfterACancelAllOrAKillSwitch() throws Exception {
        var isDone = new AtomicBoolean();
        var commands = new FutureTask<Void>(() -> {
            sendCommands(isDone);
            return null;
        });
        new Thread(commands).start();
        try {
            for (int index = 0; index < FAULT_COUNT; index++) {
                run.awaitProgress();
                RandomFaultTest.runRandomFault(run);
            }
        } finally {
            isDone.set(true);
        }
        commands.get();

        List<HistoryRow> history = verifyBans();
        assertThat(countCancels(history, Reason.KILL_SWITCH)).isPositive();
        assertThat(history)
                .as("a cancel that answers no request")
                .anyMatch(row -> row.type() == HistoryType.CANCELLED
                        && row.reason() == Reason.CANCEL_REQUESTED
                        && row.scheduledUs() == HistoryRow.ABSENT);
    }

    @Test
    void lossOfOneReplicaCancelsNoOrderOnDisconnect() throws Exception {
        run.client.reconnect(SessionOptions.CANCEL_ON_DISCONNECT);
        for (Fault fault : Fault.values()) {
            run.awaitProgress();
            int gateway = run.random.nextInt(TightExchange.GATEWAY_COUNT);
            List<ReplicaDefinition> leader =
                    run.cluster.awaitLeaderAndFollowers(gateway).subList(0, 1);
            fault.injectFault(run, leader);
            TimeUnit.MICROSECONDS.sleep(2 * LOSS_TIMEOUT_US);
            run.awaitProgress();
            fault.repairFault(run, leader);
        }

        assertThat(countCancels(verifyBans(), Reason.DISCONNECTED)).isZero();
    }

    @Test
    void cancelOnDisconnectOrdersOfALostGatewayTradeForAtMostOneSecond() throws Exception {
        run.client.reconnect(SessionOptions.CANCEL_ON_DISCONNECT);
        for (Fault fault : List.of(Fault.PAUSE, Fault.KILL, Fault.ISOLATION, Fault.OUTBOUND_PARTITION)) {
            run.awaitProgress();
            int gateway = run.random.nextInt(TightExchange.GATEWAY_COUNT);
            List<ReplicaDefinition> replicas = run.cluster.listReplicas(gateway);
            if (run.cluster.hasSharedProcesses()) {
                cutLinks(replicas, /* isOutboundOnly= */ fault == Fault.OUTBOUND_PARTITION);
            } else {
                fault.injectFault(run, replicas);
            }
            long lostUs = run.client.getTimeUs();
            bans.add(new TradingBan(
                    fault + " of gateway " + gateway,
                    order -> order.account().endsWith("-" + gateway) && order.timeUs() < lostUs,
                    lostUs + LOSS_TIMEOUT_US,
                    Long.MAX_VALUE));
            TimeUnit.MICROSECONDS.sleep(3 * LOSS_TIMEOUT_US);
            (run.cluster.hasSharedProcesses() ? Fault.ISOLATION : fault).repairFault(run, replicas);
        }

        assertThat(countCancels(verifyBans(), Reason.DISCONNECTED)).isPositive();
    }

    /** A signal to shared processes would stop every group, so {@code replicas} lose their links, also to each other. */
    private void cutLinks(List<ReplicaDefinition> replicas, boolean isOutboundOnly) {
        List<Integer> ids = replicas.stream().map(ReplicaDefinition::id).toList();
        run.cluster.setPartition((source, target) -> isOutboundOnly
                ? ids.contains(source) && target != PartitionProxy.CLIENT
                : ids.contains(source) || ids.contains(target));
    }

    private void sendCommands(AtomicBoolean isDone) throws Exception {
        var random = new SplittableRandom(SEED);
        try (var operator = OperatorClient.connect(run.cluster.commands.createOperatorConfig())) {
            var desk = new RiskDesk(operator);
            for (int index = 0; !isDone.get(); index++) {
                String member = List.of(Trader.values())
                        .get(random.nextInt(Trader.values().length))
                        .name();
                if (random.nextInt(4) == 0) {
                    blockMember(desk, member, index);
                } else {
                    cancelAllOrders(desk, member);
                }
                Thread.sleep(COMMAND_INTERVAL_MS);
            }
        }
    }

    private void cancelAllOrders(RiskDesk desk, String member) {
        long sentUs = run.client.getTimeUs();
        try {
            desk.cancelAllOrders(member, null);
        } catch (IOException error) {
            System.out.println("A cancel-all promised nothing, because it failed: " + error.getMessage());
            return;
        }
        bans.add(new TradingBan(
                "cancel-all of " + member,
                order -> order.member().equals(member) && order.timeUs() < sentUs,
                run.client.getTimeUs(),
                Long.MAX_VALUE));
    }

    private void blockMember(RiskDesk desk, String member, int index) throws Exception {
        completeCommand(desk, "kill-" + index, new Command.SetKillSwitch(Scope.MEMBER, member, true));
        long blockedUs = run.client.getTimeUs();
        Thread.sleep(COMMAND_INTERVAL_MS);
        bans.add(new TradingBan(
                "kill switch of " + member, order -> order.member().equals(member), blockedUs, run.client.getTimeUs()));
        completeCommand(desk, "release-" + index, new Command.SetKillSwitch(Scope.MEMBER, member, false));
    }

    private static void completeCommand(RiskDesk desk, String key, Command command) throws Exception {
        TestCluster.waitUntil(command + " is complete", () -> {
            try {
                return desk.executeCommand(key, command).status() == Change.Status.COMPLETED;
            } catch (IOException error) {
                System.out.println("Repeating " + key + " after: " + error.getMessage());
                return false;
            }
        });
    }

    /** Checks all other promises too, and returns the history. */
    private List<HistoryRow> verifyBans() throws Exception {
        run.checkPromises();
        List<HistoryRow> history = run.readHistory();
        List<TradingBan.TimedFill> fills = TradingBan.listFills(history);
        for (TradingBan ban : bans) {
            assertThat(ban.listViolations(fills))
                    .as("trades after the %s at %d, in %s", ban.description(), ban.startUs(), directory)
                    .isEmpty();
        }
        System.out.println(bans.size() + " bans hold for " + fills.size() + " fills");
        return history;
    }

    private static long countCancels(List<HistoryRow> history, Reason reason) {
        return history.stream()
                .filter(row -> row.type() == HistoryType.CANCELLED && row.reason() == reason)
                .count();
    }
}
