package io.tidemark.server.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.SessionProtocol;
import io.tidemark.protocol.admin.AdminCodec;
import io.tidemark.protocol.admin.AdminJson;
import io.tidemark.protocol.admin.AdminRequest;
import io.tidemark.protocol.admin.Change;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.admin.LedgerRequest;
import io.tidemark.protocol.admin.Principal;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.protocol.user.AccessRole;
import io.tidemark.protocol.user.Tokens;
import io.tidemark.protocol.wire.AdminReplyDecoder;
import io.tidemark.protocol.wire.AdminStatus;
import io.tidemark.protocol.wire.UserRole;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.replication.Replica;
import io.tidemark.replication.entry.StateMachine;
import io.tidemark.replication.io.Disk;
import io.tidemark.replication.log.LogConfig;
import io.tidemark.replication.log.NodeEnvironment;
import io.tidemark.replication.simulated.SimulatedCluster;
import io.tidemark.replication.simulated.SimulatedNode;
import io.tidemark.server.NodeSettings;
import io.tidemark.server.access.Authenticator;
import io.tidemark.server.access.RevocationFile;
import io.tidemark.server.config.ClusterFiles;
import io.tidemark.server.config.ClusterPlan;
import io.tidemark.server.config.NodeCredentials;
import io.tidemark.server.config.Topology;
import io.tidemark.server.config.UserCredentials;
import io.tidemark.server.config.address.CurrentAddresses;
import io.tidemark.server.config.tuning.Tuning;
import io.tidemark.server.connection.ClientRegistry;
import io.tidemark.server.events.ReplayerCache;
import io.tidemark.server.loop.FairExecutor;
import io.tidemark.server.loop.Worker;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The session layer of two gateways, an engine and a shard, over real replicas on a simulated clock, network and disk. */
public final class SimulatedServers {
    public static final int GATEWAY = 0;
    static final int ENGINE = 2;
    public static final int LEDGER = 3;
    public static final int ALPHA_ACCOUNT = 0;
    public static final int BETA_ACCOUNT = 1;
    static final int ALPHA_ACCOUNT_ON_OTHER_GATEWAY = 2;

    private static final long STEP_NS = 500_000;
    private static final Exchange EXCHANGE = new Exchange(ReferenceData.builder()
            .addProduct("ES", "0.05", "0", 10_000_000, 10_000_000)
            .addContract("ESH7", "ES", 0, "1", "1", "100", "50", "150", "1", 1)
            .addMember("ALPHA", "100000000")
            .addMember("BETA", "100000000")
            .addAccount("A1", "ALPHA", 0, "")
            .addAccount("B1", "BETA", 0, "")
            .addAccount("A2", "ALPHA", 1, "")
            .build());

    public record Server(RoleService service, Authenticator authenticator, ClientRegistry registry) {}

    private final Topology topology;
    private final UserCredentials credentials;
    private final Path directory;
    private final NodeCredentials originalFile;
    private final Map<Integer, NodeCredentials> filesByNode = new HashMap<>();
    private final SimulatedCluster<StateMachine> cluster;
    private final Map<Integer, Server> servers = new TreeMap<>();
    private final List<TestClient> clients = new ArrayList<>();
    private final int replayerCount;
    private long backgroundTaskNs;
    private long backgroundEndNs;
    private boolean isArchiveStalled;
    private boolean isHeapFull;

    public SimulatedServers(Path directory, Map<String, String> settings) throws IOException {
        this(directory, settings, /* replayerCount= */ 1);
    }

    SimulatedServers(Path directory, Map<String, String> settings, int replayerCount) throws IOException {
        this.replayerCount = replayerCount;
        Map<String, String> allSettings = new HashMap<>(settings);
        var plan = ClusterPlan.createLocal(
                new GroupLayout(2, 1, 1), ClusterPlan.DEFAULT_BASE_PORT, Tuning.parse(allSettings));
        topology = ClusterFiles.generate(directory, plan, EXCHANGE);
        credentials = UserCredentials.read(directory.resolve(ClusterFiles.USER_CREDENTIALS_FILE));
        this.directory = directory;
        originalFile = NodeCredentials.read(topology.nodeCredentialsFile());
        cluster = new SimulatedCluster<>(1, topology.layout().getGroupCount(), this::startServer);
        cluster.startStoppedNodes();
        runUntil(() -> servers.values().stream()
                .allMatch(server -> server.service().isReady()
                        && server.service().getView().getUsers().isImported()));
    }

    public SimulatedCluster<StateMachine> getCluster() {
        return cluster;
    }

    public UserCredentials getCredentials() {
        return credentials;
    }

    public Server getServer(int node) {
        return servers.get(node);
    }

    /** Returns the token of a user of the credentials file, or of one from {@link #addUser}. */
    public String getToken(String name) {
        return Stream.of(UserRole.values())
                .map(role -> credentials.getTokens(role).get(name))
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(name);
    }

    /** From now on all workers share one simulated thread, on which each task takes {@code duration}. */
    void setBackgroundTaskDuration(Duration duration) {
        backgroundTaskNs = duration.toNanos();
    }

    /** From now on no heap has room for a copy of a gateway. */
    void fillHeaps() {
        isHeapFull = true;
    }

    /** From now on no task of an archive volume completes. */
    void stallArchives() {
        isArchiveStalled = true;
    }

    /** Restarts the replicas of {@code group} with a credentials file of {@code revision}, in which {@code user} has {@code token}. */
    void restartWithFile(int group, int revision, Principal user, String token) throws IOException {
        Path file = directory.resolve("edited.toml");
        NodeCredentials.generate(credentials.withToken(user, token)).write(file);
        Files.writeString(file, Files.readString(file).replace("revision = 0", "revision = " + revision));
        for (SimulatedNode<StateMachine> node : cluster.getGroupNodes(group)) {
            filesByNode.put(node.getId(), NodeCredentials.read(file));
        }
        restartGroup(group);
    }

    /** Restarts one replica at a time, and then lets the leader import its files. */
    void restartGroup(int group) {
        for (SimulatedNode<StateMachine> node : cluster.getGroupNodes(group)) {
            node.crashProcess();
            servers.remove(node.getId());
            cluster.startStoppedNodes();
            runUntil(() -> servers.get(node.getId()).service().isReady());
        }
        runFor(Duration.ofSeconds(1));
    }

    /** Each replica has a host of its own. */
    Path getRevocationFile(int node) {
        return directory.resolve("host-" + node).resolve(RevocationFile.FILE_NAME);
    }

    private RevocationFile openRevocationFile(int node) {
        try {
            Files.createDirectories(getRevocationFile(node).getParent());
            return new RevocationFile(getRevocationFile(node), Runnable::run);
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }

    /** Adds a user whose token is its name. Without {@code accounts} it has all. */
    public void addUser(@Nullable String member, String name, AccessRole role, String... accounts) {
        Change change = executeCommand(new Command.AddUser(
                member, name, role, accounts.length == 0 ? null : List.of(accounts), Tokens.hashToken(name)));
        assertThat(change.status()).as(change.detail()).isEqualTo(Change.Status.COMPLETED);
    }

    public int awaitLeader(int group) {
        runUntil(() -> cluster.findLeader(group).isPresent());
        return cluster.findLeader(group).orElseThrow().getId();
    }

    public void pauseFollowers(int group) {
        int leader = awaitLeader(group);
        cluster.getGroupNodes(group).stream()
                .filter(node -> node.getId() != leader)
                .forEach(SimulatedNode::pauseProcess);
    }

    public void resumeNodes() {
        cluster.getNodes().forEach(SimulatedNode::resumeProcess);
    }

    /** Returns the result of {@code command} once it is no longer in progress. */
    public Change executeCommand(Command command) {
        return executeCommand("admin", "key-" + clients.size(), command);
    }

    Change executeCommand(String user, String key, Command command) {
        Change change = callGroup(LEDGER, user, new LedgerRequest.Submit(key, command));
        for (long deadlineNs = getTimeNs() + TimeUnit.SECONDS.toNanos(30);
                change.status() == Change.Status.IN_PROGRESS; ) {
            assertThat(getTimeNs()).as("simulated time").isLessThan(deadlineNs);
            change = callGroup(LEDGER, user, new LedgerRequest.GetChange(key));
        }
        return change;
    }

    /** Returns the result of {@code request}, or throws an {@link InvalidInputException} with the error. */
    <R> R callGroup(int group, String user, AdminRequest<R> request) {
        TestClient client = logOn(awaitLeader(group), user);
        client.send(AdminCodec.encodeCall(1, request));
        AdminReplyDecoder reply = client.awaitFrame(new AdminReplyDecoder());
        client.connection.onDisconnected();
        byte[] body = new byte[reply.bodyLength()];
        reply.getBody(body, 0, body.length);
        if (reply.status() != AdminStatus.OK) {
            throw new InvalidInputException(new String(body, StandardCharsets.UTF_8));
        }
        return AdminJson.readResult(body, request);
    }

    TestClient connect(int node) {
        TestClient client = new TestClient(this, servers.get(node).registry(), (clients.size() + 1L) << 32);
        clients.add(client);
        return client;
    }

    public TestClient logOn(int node, String... names) {
        TestClient client = connect(node);
        client.send(TestFrames.encodeLogon(
                SessionProtocol.VERSION, Stream.of(names).map(this::getToken).toArray(String[]::new)));
        return client;
    }

    /** Logs on to the leader of {@code group} and opens a session from the first event. */
    public TestClient openSession(int group, String... names) {
        return logOn(awaitLeader(group), names).openSession(session -> {});
    }

    public void runFor(Duration duration) {
        long endNs = getTimeNs() + duration.toNanos();
        runUntil(() -> getTimeNs() >= endNs);
    }

    public void runUntil(BooleanSupplier condition) {
        long deadlineNs = getTimeNs() + TimeUnit.SECONDS.toNanos(30);
        while (!condition.getAsBoolean()) {
            assertThat(getTimeNs()).as("simulated time").isLessThan(deadlineNs);
            cluster.getNodes().forEach(SimulatedNode::wakeUp);
            cluster.getScheduler().runFor(STEP_NS);
            servers.values().forEach(server -> server.registry().poll(getTimeNs()));
            clients.forEach(client -> client.poll(getTimeNs()));
        }
    }

    public long getTimeNs() {
        return cluster.getScheduler().nanoTime();
    }

    private void runBackgroundTask(Runnable task) {
        if (backgroundTaskNs == 0) {
            task.run();
        } else {
            backgroundEndNs = Math.max(backgroundEndNs, getTimeNs()) + backgroundTaskNs;
            cluster.getScheduler().schedule(backgroundEndNs - getTimeNs(), task);
        }
    }

    private Disk createArchiveDisk(Disk disk) {
        InvocationHandler handler = (proxy, method, arguments) -> {
            try {
                return isArchiveStalled && method.getName().equals("submitTask")
                        ? null
                        : method.invoke(disk, arguments);
            } catch (InvocationTargetException error) {
                throw error.getTargetException();
            }
        };
        return (Disk) Proxy.newProxyInstance(Disk.class.getClassLoader(), new Class<?>[] {Disk.class}, handler);
    }

    @SuppressWarnings("unchecked") // The cluster only reads the state machine.
    private Replica<StateMachine> startServer(int node, NodeEnvironment environment) {
        var worker = new Worker(
                this::runBackgroundTask, task -> cluster.getScheduler().schedule(0, task));
        var settings = new NodeSettings(topology, topology.nodes().get(node), LogConfig.NO_REPLICA);
        RoleService service = RoleService.open(
                settings.createServiceContext(
                        EXCHANGE,
                        NodeSettings.createOpeningAllocation(topology, EXCHANGE),
                        topology.createPreviousReleases(),
                        environment),
                worker,
                new ReplayerCache<>(replayerCount, Duration.ZERO, () -> !isHeapFull),
                createArchiveDisk(environment.disk()));
        var authenticator =
                new Authenticator(filesByNode.getOrDefault(node, originalFile), openRevocationFile(node), service);
        servers.put(
                node,
                new Server(
                        service,
                        authenticator,
                        new ClientRegistry(
                                topology,
                                new CurrentAddresses(topology),
                                node,
                                service,
                                authenticator,
                                worker,
                                new FairExecutor(worker.background()),
                                cluster.getScheduler())));
        return (Replica<StateMachine>) service.getReplica();
    }
}
