package io.tidemark.server;

import io.tidemark.margin.Exchange;
import io.tidemark.protocol.Role;
import io.tidemark.protocol.admin.AdminJson;
import io.tidemark.replication.NodeEnvironment;
import io.tidemark.replication.NodeIds;
import io.tidemark.replication.Replica;
import io.tidemark.replication.io.FileDisk;
import io.tidemark.replication.log.ReplicatedLog;
import io.tidemark.replication.log.store.ZeroFiles;
import io.tidemark.server.api.ApiRouter;
import io.tidemark.server.api.StaticFiles;
import io.tidemark.server.api.UserSessions;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.config.NodeCredentials;
import io.tidemark.server.config.Topology;
import io.tidemark.server.fix.FixListener;
import io.tidemark.server.http.HttpListener;
import io.tidemark.server.http.LoopCaller;
import io.tidemark.server.http.MonitoringRoutes;
import io.tidemark.server.http.Router;
import io.tidemark.server.loop.EventLoop;
import io.tidemark.server.loop.Poller;
import io.tidemark.server.loop.TcpListener;
import io.tidemark.server.loop.Worker;
import io.tidemark.server.peer.PeerIdentity;
import io.tidemark.server.peer.TcpNetwork;
import io.tidemark.server.session.Authenticator;
import io.tidemark.server.session.ClientRegistry;
import io.tidemark.server.session.GatewayService;
import io.tidemark.server.session.RoleService;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import javax.crypto.spec.SecretKeySpec;
import javax.net.ssl.SSLContext;
import org.agrona.CloseHelper;
import org.agrona.concurrent.SystemEpochMicroClock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One replica of one group, with its listeners. This class wires the parts together and owns their resources. */
public final class Node implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Node.class);
    private static final long HANDOVER_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(500);

    private final Deque<AutoCloseable> resources = new ArrayDeque<>();
    private final NodeSettings settings;
    private final Topology topology;
    private final NodeConfig config;
    private final @Nullable SSLContext tlsContext;
    private final EventLoop loop;
    private final TcpNetwork network;
    private final RoleService service;
    private final Authenticator authenticator;
    private long stopTimeNs = Poller.NO_DEADLINE;

    /** Loads the opening data, locks and opens the data directory, and binds the listeners. */
    public Node(NodeSettings settings) throws IOException {
        this.settings = settings;
        topology = settings.topology();
        config = settings.node();
        tlsContext = topology.createNodeTlsContext(config);
        NodeCredentials credentials = NodeCredentials.read(topology.nodeCredentialsFile());
        long openingDigest = settings.computeOpeningDigest(NodeSettings.STATE_MACHINE_VERSION);
        try {
            addResource(lockDataDirectory(settings));
            AdminJson.warmUp(topology.layout().getRole(config.getGroup()));
            if (tlsContext != null) {
                TlsWarmUp.runHandshake(tlsContext);
            }
            loop = addResource(new EventLoop(settings.usesBusyWait()));
            network = createNetwork(credentials, openingDigest);
            service = openService();
            network.setListener(service.getReplica());
            authenticator = new Authenticator(credentials, service);
            startListeners();
        } catch (IOException | RuntimeException e) {
            close();
            throw e;
        }
    }

    /** Writes the zeros of a new log, which the constructor otherwise does. Blocks. */
    public static void preallocateLog(NodeSettings settings, int accountCount) throws IOException {
        try (DataDirectoryLock lock = lockDataDirectory(settings);
                var disk = new FileDisk(settings.node().dataDirectory(), () -> {})) {
            ZeroFiles.createFiles(disk, settings.createLogConfig(accountCount));
        }
    }

    /** Runs the event loop on the calling thread until a requested stop is complete. Any exception is fatal. */
    public void run() throws IOException {
        LOG.info("{} listens on {}, TLS {}", config.name(), config.listEndpoints(), tlsContext == null ? "off" : "on");
        loop.run();
        LOG.info("{} has stopped", config.name());
    }

    /** Makes {@link #run} return, after a leader has handed its group over. Any thread may call. */
    public void requestStop() {
        loop.execute(() -> {
            stopTimeNs = loop.nanoTime() + (service.getReplica().isLeader() ? HANDOVER_TIMEOUT_NS : 0);
            service.getReplica().startHandover();
        });
    }

    @Override
    public void close() {
        while (!resources.isEmpty()) {
            CloseHelper.close(error -> LOG.warn("cannot release a resource", error), resources.pop());
        }
    }

    private static DataDirectoryLock lockDataDirectory(NodeSettings settings) throws IOException {
        return new DataDirectoryLock(
                settings.node().dataDirectory(),
                settings.describeOwner(NodeSettings.STATE_MACHINE_VERSION),
                settings.describeOwner(NodeSettings.PREVIOUS_STATE_MACHINE_VERSION));
    }

    private <R extends AutoCloseable> R addResource(R resource) {
        resources.push(resource);
        return resource;
    }

    private TcpNetwork createNetwork(NodeCredentials credentials, long openingDigest) {
        var secret = new SecretKeySpec(credentials.getPeerSecret(), "HmacSHA256");
        var identity =
                new PeerIdentity(config.id(), topology.nodes().size(), topology.clusterId(), openingDigest, secret);
        return new TcpNetwork(
                identity, topology.nodes().stream().map(NodeConfig::address).toList(), tlsContext, loop);
    }

    private RoleService openService() throws IOException {
        Exchange exchange = Exchange.readBinaryFile(topology.exchangeFile());
        FileDisk disk = addResource(new FileDisk(config.dataDirectory(), loop::wakeUp, settings.usesBusyWait()));
        var environment = new NodeEnvironment(loop, new SystemEpochMicroClock(), network, disk, new SplittableRandom());
        if (topology.layout().getRole(config.getGroup()) == Role.LEDGER) {
            Files.createDirectories(config.getArchiveDirectory());
            disk.syncDirectory();
        }
        return RoleService.open(
                settings.createServiceContext(exchange, environment),
                Worker.create("event-archive", loop),
                addResource(new FileDisk(config.getArchiveDirectory(), loop::wakeUp)));
    }

    /** The pollers run in this order so that a commit reaches its clients, and then other groups, in one iteration. */
    private void startListeners() throws IOException {
        Worker worker = Worker.create("codec", loop);
        var clients = new ClientRegistry(topology, config.id(), service, authenticator, worker, loop);
        var nodeListener = new NodeListener(loop, tlsContext, network, clients);
        Replica<?> replica = service.getReplica();
        loop.addPoller(nowNs -> {
            long deadlineNs = replica.poll();
            loop.deferSocketsUntil(replica.getPacedUntilNs());
            return deadlineNs;
        });
        loop.addPoller(clients);
        loop.addPoller(nodeListener);
        if (config.fixAddress() != null && service instanceof GatewayService gateway) {
            loop.addPoller(new FixListener(
                    loop, config.getBindAddress(config.fixAddress()), tlsContext, gateway, authenticator));
        }
        loop.addPoller(network);
        loop.addPoller(new CredentialsReloader(topology.nodeCredentialsFile(), authenticator, worker));
        loop.addPoller(this::pollStop);
        loop.setIdleTask(replica::applySpeculatively);
        TcpListener.listen(loop, config.getBindAddress(config.address()), nodeListener);
        addResource(new HttpListener(config.getBindAddress(config.httpAddress()), tlsContext, createRouter(clients)));
    }

    private Router createRouter(ClientRegistry clients) {
        LoopCaller caller = new LoopCaller(loop);
        Router router = new Router(
                token -> caller.readOnLoop(() -> Optional.ofNullable(authenticator.authenticateToken(token))));
        new MonitoringRoutes(loop, service, network, clients, config.getArchiveDirectory())
                .addRoutes(router, settings.getMetricsAccess());
        ApiRouter.addRoutes(router, addResource(new UserSessions(topology, config, tlsContext)));
        StaticFiles.addRoutes(router);
        return router;
    }

    private long pollStop(long nowNs) {
        if (stopTimeNs != Poller.NO_DEADLINE) {
            int leader = service.getReplica().getLeaderReplica();
            if (nowNs >= stopTimeNs
                    || (leader != ReplicatedLog.NO_LEADER && leader != NodeIds.getReplica(config.id()))) {
                loop.stop();
            }
        }
        return stopTimeNs;
    }
}
