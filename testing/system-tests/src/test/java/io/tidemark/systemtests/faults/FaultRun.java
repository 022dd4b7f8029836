package io.tidemark.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.OperatorClient;
import io.tidemark.client.Order;
import io.tidemark.client.core.ClientConfig;
import io.tidemark.client.core.NodeStatus;
import io.tidemark.client.desk.MemberFigures;
import io.tidemark.client.desk.RiskDesk;
import io.tidemark.protocol.Role;
import io.tidemark.protocol.admin.AdminRequest;
import io.tidemark.protocol.admin.Change;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.TransferType;
import io.tidemark.protocol.wire.UserRole;
import io.tidemark.reference.csv.ExchangeWriter;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.server.config.ReplicaDefinition;
import io.tidemark.systemtests.TestCluster;
import io.tidemark.systemtests.faults.TightExchange.Trader;
import io.tidemark.verifier.Verifier;
import io.tidemark.verifier.report.Findings;
import io.tidemark.verifier.report.Promise;
import io.tidemark.workload.history.HistoryReader;
import io.tidemark.workload.history.HistoryRow;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;

/** A {@link FaultyCluster} under {@link RandomTrading}, and the checks that follow each fault. */
final class FaultRun implements AutoCloseable {
    /** The bound of docs/gateway.md, from a mark's arrival at a gateway. */
    private static final long RESERVE_RESIZE_TIME_MS = 1_000;

    /** From a gateway to an engine, then to a shard, and back to a gateway. Polls keep the engines' channels from ever being empty. */
    private static final int MAX_HOP_COUNT = 3;

    final FaultyCluster cluster;
    final RecordingClient client;
    final Depositor depositor;
    final SplittableRandom random;
    private final Path directory;
    private final Path exchangeDirectory;
    private final Path historyFile;
    private final RandomTrading trading;
    private final OperatorClient operator;

    /** {@code loadFactor} 1 is about 400 requests/s. */
    FaultRun(Path directory, long seed, int shardCount, int loadFactor) throws IOException {
        this(directory, seed, shardCount, loadFactor, FaultyCluster.findNodeCount());
    }

    FaultRun(Path directory, long seed, int shardCount, int loadFactor, @Nullable Integer nodeCount)
            throws IOException {
        this.directory = directory;
        exchangeDirectory = Files.createDirectories(directory.resolve("exchange"));
        historyFile = directory.resolve("history.csv");
        random = new SplittableRandom(seed);
        Exchange exchange = TightExchange.createExchange();
        ExchangeWriter.write(exchange, exchangeDirectory);
        cluster = new FaultyCluster(directory.resolve("data"), exchange, shardCount, nodeCount);
        Map<String, String> tokens =
                cluster.commands.getDirectory().readCredentials().getTokens(UserRole.MEMBER);
        ClientConfig config = cluster.commands.createOperatorConfig();
        client = new RecordingClient(
                config,
                Stream.concat(Stream.of(Trader.values()).map(Trader::name), Stream.of(TightExchange.DEPOSITOR))
                        .map(tokens::get)
                        .toList(),
                historyFile);
        depositor = new Depositor(client);
        trading = new RandomTrading(client, random.nextLong(), loadFactor);
        operator = OperatorClient.connect(config);
    }

    /** Trades, and returns once every gateway, every engine and the ledger have done new work. The trading goes on. */
    void awaitProgress() throws Exception {
        client.resetProgress();
        trading.setActive(true);
        waitUntil("every group makes progress", client::hasProgress);
    }

    /** Injects {@code fault} into a minority of each group, which must not stop the trading, and repairs it. */
    void tradeThroughFault(Fault fault, List<ReplicaDefinition> nodes) throws Exception {
        fault.injectFault(this, nodes);
        awaitProgress();
        fault.repairFault(this, nodes);
    }

    void awaitUnansweredRequests(int count) throws Exception {
        waitUntil(count + " requests are unanswered", () -> client.countUnansweredRequests() >= count);
    }

    /** Waits until the ledger has reclaimed one more epoch than {@code earlierCount}. */
    void awaitReclaim(long earlierCount) throws Exception {
        waitUntil("the lost gateway's credit is reclaimed", () -> countReclaims() > earlierCount);
    }

    long countReclaims() {
        return operator.call(cluster.layout.getShardGroup(0), new AdminRequest.GetCounters(), TestCluster.TIMEOUT)
                .join()
                .getValue("reclaims_total");
    }

    /** Copies the disks of running nodes as a snapshot of their volumes would. */
    void saveDisks(List<ReplicaDefinition> nodes) throws Exception {
        cluster.sendSignal("STOP", nodes);
        for (Path original : cluster.listDirectories(nodes)) {
            Disks.replaceWithCopy(original, directory.resolve(original.getFileName()));
        }
        cluster.sendSignal("CONT", nodes);
    }

    void restoreDisks(List<ReplicaDefinition> nodes) throws IOException {
        for (Path original : cluster.listDirectories(nodes)) {
            Disks.replaceWithCopy(directory.resolve(original.getFileName()), original);
        }
    }

    /** Stops trading, waits until nothing is under way, and returns the output of {@code members --json}. */
    String awaitIdleFigures() throws Exception {
        trading.setActive(false);
        while (true) {
            awaitDelivery();
            long eventCount = client.getEventCount();
            // A mark that follows the last trade tells the verifier at which prices the positions are valued.
            client.sendMarks(TightExchange.SETTLEMENT_PRICE);
            awaitDelivery();
            waitUntil(
                    "nothing is in doubt or in shortfall",
                    () -> listMembers().stream().allMatch(FaultRun::isSettled));
            String figures = cluster.commands.runCommand("members", "--json").assertSuccess();
            awaitDelivery();
            if (client.getEventCount() == eventCount) {
                return figures;
            }
        }
    }

    /** Like {@link #awaitIdleFigures}, once the gateways have also resized the close reserves for the last marks. */
    String awaitResizedFigures() throws Exception {
        awaitIdleFigures();
        Thread.sleep(RESERVE_RESIZE_TIME_MS);
        // This repeats the same marks, and so changes no reserve.
        return awaitIdleFigures();
    }

    /** Checks the whole history so far with the verifier, the audit and the archive, and then that no credit has vanished. */
    Findings checkPromises() throws Exception {
        cluster.awaitAllReady();
        awaitProgress();
        String figures = awaitIdleFigures();
        client.flushHistory();
        var verifier = new Verifier(exchangeDirectory, Duration.ZERO);
        verifier.readHistory(historyFile);
        verifier.checkFigures(figures);
        if (depositor.hasSentRequests()) {
            verifier.checkDepositTime();
        }
        Findings findings = verifier.finishVerification();
        assertThat(findings.listViolatedPromises())
                .as("%s%n%s", historyFile, findings.formatReport())
                .isEmpty();
        assertThat(findings.getNotes()).isEmpty();
        assertThat(findings.listUncheckedPromises())
                .as("promises without a check")
                .isEqualTo(depositor.hasSentRequests() ? List.of() : List.of(Promise.DEPOSIT_USABLE));
        cluster.commands.runCommand("audit", "--history", historyFile).assertSuccess();
        ArchiveComparison.verifyArchive(new RiskDesk(operator), readHistory());

        trading.cancelAllOrders();
        awaitDelivery();
        checkLastLotIsUsable(Trader.MEMBER_LIMIT);
        checkLastLotIsUsable(Trader.GROUP_LIMIT_A, Trader.GROUP_LIMIT_B);
        // Those orders are accepted before their engine cancels them, which raises the available funds again.
        waitUntil("no margin is frozen", () -> listMembers().stream().allMatch(member -> member.frozen() == 0));
        checkLastCentIsWithdrawable();
        return findings;
    }

    List<HistoryRow> readHistory() {
        client.flushHistory();
        List<HistoryRow> rows = new ArrayList<>();
        HistoryReader.read(historyFile, rows::add);
        return rows;
    }

    @Override
    public void close() {
        CloseHelper.closeAll(trading, client, operator, cluster);
    }

    /** {@code traders} share one position limit. */
    private void checkLastLotIsUsable(Trader... traders) throws Exception {
        Trader trader = traders[0];
        long freeLots = TightExchange.POSITION_LIMIT
                - Stream.of(traders)
                        .mapToLong(holder -> client.getHeldLots(holder.name()))
                        .sum();
        waitUntil(
                "the free lots of " + trader + " are usable", () -> freeLots == 0 || isOrderAccepted(trader, freeLots));
    }

    /** On a busy machine the credit may take longer than the park timeout, but it must not be denied. */
    private boolean isOrderAccepted(Trader trader, long quantity) {
        String account = trader.getAccountName(random.nextInt(TightExchange.GATEWAY_COUNT));
        Order order = Order.createMarket(
                account, trading.allocateId(), trader.getContractName(0), trader.openingSide, quantity);
        Reason reason = client.sendOrder(order).get();
        assertThat(reason).as("%s", order).isIn(Reason.NONE, Reason.CREDIT_UNAVAILABLE, Reason.ENGINE_UNAVAILABLE);
        return reason == Reason.NONE;
    }

    /** A {@code SetMark} confirms no move that the lead has made just before it, so only the desk's confirmation frees every cent. */
    private void checkLastCentIsWithdrawable() throws Exception {
        Change confirmation =
                new RiskDesk(operator).executeCommand(UUID.randomUUID().toString(), new Command.ConfirmMarks(null));
        assertThat(confirmation.status()).isEqualTo(Change.Status.COMPLETED);
        awaitDelivery();
        List<MemberFigures> members =
                listMembers().stream().filter(member -> member.available() > 0).toList();
        assertThat(transferAvailable(TransferType.WITHDRAW, members, 1)).containsOnly(Reason.INSUFFICIENT_FUNDS);
        assertThat(transferAvailable(TransferType.WITHDRAW, members, 0)).containsOnly(Reason.NONE);
        assertThat(transferAvailable(TransferType.DEPOSIT, members, 0)).containsOnly(Reason.NONE);
    }

    private List<Reason> transferAvailable(TransferType type, List<MemberFigures> members, long extraCents) {
        List<Supplier<Reason>> responses = members.stream()
                .map(member -> client.sendTransfer(
                        type, member.member(), trading.allocateId(), member.available() + extraCents))
                .toList();
        return responses.stream().map(Supplier::get).toList();
    }

    private List<MemberFigures> listMembers() throws IOException {
        return new RiskDesk(operator).listMembers();
    }

    private static boolean isSettled(MemberFigures member) {
        return member.inDoubt() == 0
                && (member.frozen() == 0 || member.frozen() + member.requirement() <= member.markedEquity());
    }

    private void awaitDelivery() throws Exception {
        waitUntil("every request is answered", () -> client.countUnansweredRequests() == 0);
        for (int hop = 0; hop < MAX_HOP_COUNT; hop++) {
            long startNs = System.nanoTime();
            waitUntil("every message and event is delivered", () -> {
                long elapsedNs = System.nanoTime() - startNs;
                Map<Integer, NodeStatus> leaders = cluster.queryLeaders();
                return leaders.size() == cluster.layout.getGroupCount()
                        && leaders.values().stream().allMatch(leader -> leader.hasDeliveredAllOlderThan(elapsedNs))
                        && cluster.layout
                                .listGroups(Role.GATEWAY)
                                .allMatch(gateway -> client.getEventPosition(gateway)
                                        >= leaders.get(gateway).eventPosition());
            });
        }
    }

    private void waitUntil(String description, Callable<Boolean> condition) throws Exception {
        TestCluster.waitUntil(description + " (files in " + directory + ")", () -> {
            trading.checkIsRunning();
            return condition.call();
        });
    }
}
