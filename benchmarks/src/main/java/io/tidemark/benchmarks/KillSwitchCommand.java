package io.tidemark.benchmarks;

import io.tidemark.cli.CommandFailedException;
import io.tidemark.cli.cluster.ClusterDirectory;
import io.tidemark.cli.desk.ApiClient;
import io.tidemark.client.MemberClient;
import io.tidemark.client.Order;
import io.tidemark.client.OrderEvent;
import io.tidemark.client.core.ClientConfig;
import io.tidemark.client.core.Directory;
import io.tidemark.margin.Bounds;
import io.tidemark.protocol.Money;
import io.tidemark.protocol.admin.Command.NewAccount;
import io.tidemark.protocol.wire.EventType;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.UserRole;
import io.tidemark.server.api.ChangeRoutes;
import io.tidemark.server.config.Tokens;
import java.io.IOException;
import java.io.PrintWriter;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tools.jackson.databind.JsonNode;

/** Times the kill switch as a member sees it. Run {@code tidemark replay} beside it to measure under load. */
@Command(
        name = "kill-switch",
        description =
                "Time the kill switch on a running cluster, with a new member that rests orders on every gateway and engine.")
final class KillSwitchCommand implements Callable<Integer> {
    private static final long FUNDS_CENTS = Money.parse("100000000000");
    private static final int TIMEOUT_SECONDS = 30;

    @Spec
    CommandSpec spec;

    @Option(names = "--data", required = true, paramLabel = "DIR", description = "The cluster's directory.")
    Path dataDirectory;

    @Option(names = "--orders", paramLabel = "N", description = "Resting orders in each round.")
    int orderCount = 1_000;

    @Option(names = "--rounds", paramLabel = "N", description = "How often to engage the switch.")
    int roundCount = 10;

    private final String member = "KILL" + System.currentTimeMillis();
    private final Semaphore cancelEvents = new Semaphore(0);
    private volatile long lastCancelTimeNs;
    private long lastOrderId;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Bounds.checkRange("--orders", orderCount, 1, 50_000);
        ClusterDirectory cluster = ClusterDirectory.open(dataDirectory);
        ApiClient api = ApiClient.create(cluster);
        String token = addMember(api, cluster.topology().layout().gatewayCount());
        ClientConfig config = cluster.createClientConfig(UserRole.OPERATOR).withTokens(List.of(token));
        PrintWriter output = spec.commandLine().getOut();
        output.println("round,orders,last_cancel_ms,response_ms");
        try (MemberClient client = MemberClient.connect(config, this::onEvent)) {
            JsonNode contracts = api.readJson("/exchange").get("contracts");
            for (int round = 1; round <= roundCount; round++) {
                int restingCount = (int) placeOrders(client, contracts)
                        .filter(event -> !event.isRejection())
                        .count();
                long startNs = System.nanoTime();
                setKillSwitch(api, true);
                long responseNs = System.nanoTime() - startNs;
                checkOutcome(client, contracts, restingCount);
                output.printf(
                        Locale.ROOT,
                        "%d,%d,%.1f,%.1f%n",
                        round,
                        restingCount,
                        (lastCancelTimeNs - startNs) / 1e6,
                        responseNs / 1e6);
                setKillSwitch(api, false);
            }
        }
        return ExitCode.OK;
    }

    private String addMember(ApiClient api, int gatewayCount) throws IOException {
        String token = Tokens.generateToken();
        List<NewAccount> accounts = IntStream.range(0, gatewayCount)
                .mapToObj(gateway -> new NewAccount(member + "-" + gateway, member, gateway, null))
                .toList();
        sendChange(api, "POST", "/members", new ChangeRoutes.MemberBody(member, Tokens.hashToken(token)));
        sendChange(api, "POST", "/accounts", new ChangeRoutes.AccountsBody(accounts));
        sendChange(
                api,
                "POST",
                ApiClient.formatPath("members", member, "deposits"),
                new ChangeRoutes.TransferBody(1, FUNDS_CENTS));
        return token;
    }

    /** Bids at the lower price limits, where the orders rest. Returns the responses. */
    private Stream<OrderEvent> placeOrders(MemberClient client, JsonNode contracts) {
        List<Directory.Account> accounts = client.getDirectory().listAccounts();
        List<CompletableFuture<OrderEvent>> responses = new ArrayList<>();
        for (int index = 0; index < orderCount; index++) {
            JsonNode contract = contracts.get(index % contracts.size());
            responses.add(client.placeOrder(Order.createLimit(
                    accounts.get(index % accounts.size()).name(),
                    ++lastOrderId,
                    contract.get("contract").asString(),
                    Side.BUY,
                    1,
                    new BigDecimal(contract.get("lower_limit").asString()))));
        }
        return responses.stream().map(CompletableFuture::join);
    }

    private void checkOutcome(MemberClient client, JsonNode contracts, int restingCount) throws InterruptedException {
        if (restingCount == 0 || !cancelEvents.tryAcquire(restingCount, TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
            throw new CommandFailedException(
                    cancelEvents.availablePermits() + " of " + restingCount + " accepted orders were cancelled");
        }
        if (!placeOrders(client, contracts).allMatch(event -> event.reason() == Reason.KILL_SWITCH)) {
            throw new CommandFailedException("an order was not blocked after the API had answered");
        }
    }

    private void setKillSwitch(ApiClient api, boolean isEngaged) throws IOException {
        sendChange(
                api,
                "PUT",
                ApiClient.formatPath("kill-switches", "member", member),
                new ChangeRoutes.KillSwitchBody(isEngaged));
    }

    private void onEvent(OrderEvent event) {
        if (event.type() == EventType.CANCELLED && event.reason() == Reason.KILL_SWITCH) {
            lastCancelTimeNs = System.nanoTime();
            cancelEvents.release();
        }
    }

    private static void sendChange(ApiClient api, String method, String path, Object body) throws IOException {
        api.sendChange(method, path, UUID.randomUUID().toString(), body);
    }
}
