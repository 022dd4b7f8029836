package io.tidemark.server.connection;

import io.tidemark.protocol.admin.Principal;
import io.tidemark.protocol.net.Endpoint;
import io.tidemark.protocol.net.FrameSink;
import io.tidemark.protocol.wire.ErrorCode;
import io.tidemark.protocol.wire.LogonAcceptedEncoder;
import io.tidemark.replication.io.ReplicaIds;
import io.tidemark.server.access.Authenticator;
import io.tidemark.server.config.Topology;
import io.tidemark.server.config.address.CurrentAddresses;
import io.tidemark.server.config.tuning.Setting;
import io.tidemark.server.loop.FairExecutor;
import io.tidemark.server.loop.Poller;
import io.tidemark.server.loop.ThrottledLog;
import io.tidemark.server.loop.Worker;
import io.tidemark.server.session.RoleService;
import io.tidemark.server.session.client.ClientOutput;
import io.tidemark.server.session.client.Identity;
import io.tidemark.server.session.client.ProtocolViolationException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.agrona.concurrent.NanoClock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The logged-on connections of a node, and what they share. It is polled after the replica and before them. */
public final class ClientRegistry implements Poller {
    private static final Logger LOG = LoggerFactory.getLogger(ClientRegistry.class);

    private final Topology topology;
    private final CurrentAddresses addresses;
    private final int node;
    private final int idleTimeoutMs;
    private final RoleService service;
    private final Authenticator authenticator;
    private final Executor loop;
    private final FairExecutor codecExecutor;
    private final FairExecutor directoryExecutor;
    private final NanoClock clock;
    private final StatusReporter statusReporter;
    private final ThrottledLog violationLog;
    private final List<AuthenticatedConnection> connections = new ArrayList<>();
    private final Map<Principal, QueryBudget> queryBudgets = new HashMap<>();
    private long checkedTokenVersion;
    private long protocolErrorCount;

    /**
     * {@code worker} handles the JSON of admin calls. The replicas of a process share {@code directoryExecutor}, because a directory
     * can take tens of megabytes.
     */
    public ClientRegistry(
            Topology topology,
            CurrentAddresses addresses,
            int node,
            RoleService service,
            Authenticator authenticator,
            Worker worker,
            FairExecutor directoryExecutor,
            NanoClock clock) {
        this.topology = topology;
        this.addresses = addresses;
        this.node = node;
        this.service = service;
        this.authenticator = authenticator;
        loop = worker.loop();
        codecExecutor = new FairExecutor(worker.background());
        this.directoryExecutor = directoryExecutor;
        this.clock = clock;
        idleTimeoutMs = topology.tuning().getInt(Setting.CLIENT_IDLE_TIMEOUT_MS);
        statusReporter = new StatusReporter(service);
        violationLog = new ThrottledLog(ClientRegistry.class, clock);
    }

    /** Starts the protocol on a new connection. {@code pollRequester} has it polled after this registry, and {@code remoteAddress} is for log messages. */
    public ClientConnection openConnection(FrameSink sink, Runnable pollRequester, String remoteAddress) {
        return new ClientConnection(this, sink, pollRequester, remoteAddress, clock);
    }

    @Override
    public long poll(long nowNs) {
        if (statusReporter.detectChange()) {

            connections.forEach(AuthenticatedConnection::onStatusChange);
            LOG.info("{} in {}", topology.nodes().get(node).name(), statusReporter);
        }
        closeRevokedConnections();
        service.notifySessions();
        return service.submitDeferredCommands() ? nowNs : authenticator.importUsers(nowNs);
    }

    public int getConnectionCount() {
        return connections.size();
    }

    public long getProtocolErrorCount() {
        return protocolErrorCount;
    }

    int getIdleTimeoutMs() {
        return idleTimeoutMs;
    }

    CompletableFuture<Boolean> confirmState(List<String> tokens) {
        return authenticator.confirmState(tokens);
    }

    /**
     * Returns the addresses of the other groups' replicas, those of the shards and engines first, or none unless all {@code tokens} are
     * valid in this replica's state.
     */
    String formatAlternateSeeds(List<String> tokens) {
        if (tokens.stream().anyMatch(token -> authenticator.authenticateToken(token) == null)) {
            return "";
        }
        List<Endpoint> endpoints = addresses.listAddresses();
        return IntStream.iterate(endpoints.size() - 1, other -> other >= 0, other -> other - 1)
                .filter(other -> ReplicaIds.getGroup(other) != ReplicaIds.getGroup(node))
                .mapToObj(other -> endpoints.get(other).toString())
                .collect(Collectors.joining(","));
    }

    /** Authenticates {@code tokens}, applies the connection limits and sends {@code LogonAccepted}. */
    AuthenticatedConnection logOn(ClientConnection parent, ClientOutput output, List<String> tokens)
            throws ProtocolViolationException {
        Identity identity = authenticator.authenticateLogon(tokens);
        if (!identity.isApiSession()) {
            checkConnectionLimits(identity);
        }
        output.sendReply(output.beginReply(new LogonAcceptedEncoder())
                .clusterId(topology.clusterId())
                .group(ReplicaIds.getGroup(node))
                .replica(ReplicaIds.getReplica(node))
                .idleTimeoutMs(getIdleTimeoutMs())
                .userRole(identity.getRole()));
        statusReporter.sendStatus(output, identity);
        var connection =
                new AuthenticatedConnection(this, service, statusReporter, parent, output, identity, clock.nanoTime());
        connections.add(connection);
        return connection;
    }

    void removeConnection(AuthenticatedConnection connection) {
        connections.remove(connection);
    }

    /** Ends any other session of {@code clientId}: usually that of a connection whose loss is not detected yet. */
    void replaceSession(long clientId, AuthenticatedConnection successor) throws ProtocolViolationException {
        Identity identity = successor.getIdentity();
        service.checkClientId(clientId, identity.getUserId());
        for (AuthenticatedConnection other : connections) {
            if (other.hasSession(clientId)) {
                if (other.getIdentity().getUserId() != identity.getUserId()
                        || !other.getIdentity().getPrimaryPrincipal().equals(identity.getPrimaryPrincipal())) {
                    throw ProtocolViolationException.createForeignClientId();
                }
                if (successor.mayBeAbandonedFor(other)) {
                    throw new ProtocolViolationException(
                            ErrorCode.IDLE_TIMEOUT,
                            "this connection has been silent, and a newer connection has the session of this clientId");
                }
                other.onSessionReplaced();
                return;
            }
        }
    }

    /** {@code isClosed} is called on another thread. */
    void encodeDirectory(
            Identity identity, boolean omitsAccounts, BooleanSupplier isClosed, Consumer<byte[]> replySink) {
        var writer = new DirectoryWriter(topology, addresses, service.getReferenceData(), identity, omitsAccounts);
        // A cancel-all starts with a short directory, which must not wait behind the same user's long ones.
        directoryExecutor
                .createWorker(List.of(identity.getPrimaryPrincipal(), omitsAccounts), loop)
                .submit(() -> isClosed.getAsBoolean() ? new byte[0] : writer.encodeDirectory(), replySink);
    }

    void startAdminCall(
            Identity identity, long correlationId, byte[] json, Runnable slotRelease, Consumer<byte[]> replySink) {
        new AdminCall(
                        service,
                        codecExecutor.createWorker(identity.getPrimaryPrincipal(), loop),
                        clock,
                        identity,
                        authenticator,
                        getQueryBudget(identity),
                        correlationId,
                        slotRelease,
                        replySink)
                .start(json);
    }

    public QueryBudget getQueryBudget(Identity identity) {
        return queryBudgets.computeIfAbsent(identity.getPrimaryPrincipal(), user -> new QueryBudget());
    }

    void recordProtocolError(String remoteAddress, String message) {
        protocolErrorCount++;
        violationLog.logWarning("closing the connection of client {}: {}", remoteAddress, message);
    }

    /** Members and the other roles are counted separately, so that members cannot lock the operators out. The
     * sessions of the nodes' HTTP API are not counted: a user has one for each process, whatever it does.
     */
    private void checkConnectionLimits(Identity identity) throws ProtocolViolationException {
        List<Identity> sameKind = connections.stream()
                .map(AuthenticatedConnection::getIdentity)
                .filter(other -> !other.isApiSession() && other.isMember() == identity.isMember())
                .toList();
        checkLimit(Setting.MAX_CONNECTIONS, sameKind.size());
        checkLimit(
                Setting.MAX_CONNECTIONS_PER_MEMBER,
                sameKind.stream().filter(identity::sharesMemberWith).count());
    }

    private void checkLimit(Setting setting, long connectionCount) throws ProtocolViolationException {
        if (connectionCount >= topology.tuning().getLong(setting)) {
            throw new ProtocolViolationException(
                    ErrorCode.LIMIT_EXCEEDED, "the node has reached " + setting.getKey() + " = " + connectionCount);
        }
    }

    /** Runs before each frame is handled and before any output, so a change of a user binds its connections once it is applied. */
    void closeRevokedConnections() {
        if (checkedTokenVersion == authenticator.getVersion()) {
            return;
        }
        checkedTokenVersion = authenticator.getVersion();
        for (int i = connections.size() - 1; i >= 0; i--) {
            try {
                authenticator.refreshIdentity(connections.get(i).getIdentity());
            } catch (ProtocolViolationException cause) {
                connections.get(i).onAccessLost(cause);
            }
        }
    }
}
