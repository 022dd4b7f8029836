package io.tidemark.simulation;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.tidemark.audit.promise.AuditedEvent;
import io.tidemark.engine.Engine;
import io.tidemark.escrow.lender.Pool;
import io.tidemark.escrow.policy.OpeningAllocation;
import io.tidemark.escrow.policy.ResourceIds;
import io.tidemark.gateway.Gateway;
import io.tidemark.ledger.Ledger;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.Role;
import io.tidemark.protocol.admin.CancelRequest;
import io.tidemark.protocol.admin.Change;
import io.tidemark.protocol.admin.FeedMarks;
import io.tidemark.protocol.admin.LedgerFunds;
import io.tidemark.protocol.admin.LedgerRequest;
import io.tidemark.protocol.admin.Page;
import io.tidemark.protocol.admin.Principal;
import io.tidemark.protocol.base.Invariant;
import io.tidemark.protocol.base.MessageSink;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.UserRole;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.replication.LogFactory;
import io.tidemark.replication.ObservedOutbox;
import io.tidemark.replication.Replica;
import io.tidemark.replication.ReplicaConfig;
import io.tidemark.replication.channel.ChannelState;
import io.tidemark.replication.channel.Outbox;
import io.tidemark.replication.entry.ReplicatedState;
import io.tidemark.replication.entry.StateMachine;
import io.tidemark.replication.io.ReplicaIds;
import io.tidemark.replication.log.NodeEnvironment;
import io.tidemark.replication.log.store.CommittedLogReader;
import io.tidemark.replication.simulated.Scheduler;
import io.tidemark.replication.simulated.SimulatedCluster;
import io.tidemark.server.archive.ArchiveConfig;
import io.tidemark.server.archive.Archiver;
import io.tidemark.server.config.tuning.Setting;
import io.tidemark.server.config.tuning.Tuning;
import io.tidemark.server.session.admission.AdmissionControl;
import io.tidemark.server.session.admission.CommandGate;
import io.tidemark.server.session.admission.WindowListener;
import io.tidemark.workload.tape.Tape;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A whole exchange in one thread: the production state machines, logs and channels on a simulated clock, network and
 * disks, and a client of every group. The state that it exposes is the latest committed state of each group.
 */
public final class SimulatedExchange {
    private static final Duration TIMEOUT = Duration.ofMinutes(3);

    private final Exchange exchange;
    private final SimulationConfig config;
    private final GroupLayout layout;
    private final OpeningAllocation opening;
    private final SimulatedCluster<StateMachine> cluster;
    private final List<SimulatedSession> sessions = new ArrayList<>();
    private Tuning tuning = Tuning.DEFAULTS;
    private final List<GroupMonitor> monitors = new ArrayList<>();
    private final List<CommitListener> commitListeners = new ArrayList<>();
    private final List<MessageListener> messageListeners = new ArrayList<>();
    private final List<AuditedEvent> events = new ArrayList<>();
    private final Map<Integer, Archiver> archiversByNode = new HashMap<>();
    private ArchiveConfig archiveConfig = ArchiveConfig.DEFAULT;

    /** Creates the exchange with all nodes stopped. */
    public SimulatedExchange(Exchange exchange, SimulationConfig config) {
        this.exchange = exchange;
        this.config = config;
        ReferenceData referenceData = exchange.referenceData();
        layout = new GroupLayout(referenceData.getGatewayCount(), referenceData.getEngineCount(), config.shardCount());
        opening = new OpeningAllocation(exchange, layout, config.policy());
        cluster = new SimulatedCluster<>(config.seed(), layout.getGroupCount(), this::createReplica);
        long latencyNs = config.roundTripTime().toNanos() / 2;
        cluster.getNetwork().setLatency(latencyNs * 9 / 10, latencyNs / 5);
        for (int group = 0; group < layout.getGroupCount(); group++) {
            sessions.add(createSession(group, latencyNs));
            monitors.add(createMonitor(group));
        }
    }

    /** Sets the gateways' limits on requests in flight. It must precede {@link #start}. */
    public SimulatedExchange setTuning(Tuning tuning) {
        this.tuning = tuning;
        return this;
    }

    /** Starts all nodes, and returns this exchange once every gateway can accept orders. */
    public SimulatedExchange start() {
        cluster.startStoppedNodes();
        waitUntil(
                "every gateway is ready",
                () -> IntStream.range(0, layout.gatewayCount())
                        .allMatch(gateway -> getGateway(gateway).isReady()));
        waitUntil("every group has a leader", () -> monitors.stream().allMatch(monitor -> monitor.getLastIndex() > 0));
        return this;
    }

    /** Continues from the snapshots that a recovery has written to the disks, with new clients. It must precede {@link #start}. */
    public void adoptSnapshots() throws IOException {
        for (int group = 0; group < layout.getGroupCount(); group++) {
            new CommittedLogReader(cluster.getGroupNodes(group).get(0).getDisk())
                    .loadSnapshot(monitors.get(group).getState()::readSnapshot);
            sessions.get(group).ignoreEarlierClients();
        }
    }

    /** Sets the archive settings of the nodes that start from now on. */
    public void setArchiveConfig(ArchiveConfig archiveConfig) {
        this.archiveConfig = archiveConfig;
    }

    /** Returns the archiver of the latest process of a shard's node. */
    public Archiver getArchiver(int node) {
        return Objects.requireNonNull(archiversByNode.get(node));
    }

    public void addCommitListener(CommitListener listener) {
        commitListeners.add(listener);
    }

    public void addMessageListener(MessageListener listener) {
        messageListeners.add(listener);
    }

    /** Adds a {@link SnapshotCheck} to every group. */
    public void enableSnapshotChecks() {
        IntStream.range(0, layout.getGroupCount())
                .forEach(group -> monitors.get(group)
                        .setSnapshotCheck(
                                new SnapshotCheck(layout.getGroupName(group), output -> createState(group, output))));
    }

    public Call sendRequest(SimulatedRequest request) {
        return sessions.get(request.getGroup(getReferenceData(), layout))
                .sendRequest(request, getReferenceData(), layout);
    }

    /** Makes the gateways' clients keep to their windows, as the client library does. It must precede their first requests. */
    public void enableWindows(int burstCount) {
        sessions.subList(0, layout.gatewayCount()).forEach(session -> session.enableWindow(burstCount));
    }

    public void replaceClientId(int gateway) {
        sessions.get(gateway).replaceClientId();
    }

    public void enableCancelOnDisconnect(int gateway) {
        sessions.get(gateway).enableCancelOnDisconnect();
    }

    public boolean cancelsOnDisconnect(int gateway) {
        return sessions.get(gateway).cancelsOnDisconnect();
    }

    /** Makes one attempt to cancel the orders of {@code account} at {@code engine}, or all of the member's if it is null. */
    public void sendCancelAll(int engine, String member, @Nullable String account, Runnable onConfirmed) {
        sendCancelAll(engine, new CancelRequest.CancelAll(member, account), onConfirmed);
    }

    public void sendCancelAll(int engine, CancelRequest.CancelAll request, Runnable onConfirmed) {
        List<byte[]> commands = getEngine(engine).encodeCancelAll(request);
        cluster.findLeader(layout.getEngineGroup(engine)).ifPresent(leader -> {
            if (commands.stream()
                    .allMatch(command -> leader.getReplica().submit(new UnsafeBuffer(command), 0, command.length))) {
                leader.getReplica().addReadBarrier(isCurrent -> {
                    if (isCurrent) {
                        onConfirmed.run();
                    }
                });
                leader.wakeUp();
            }
        });
    }

    /** Submits the batch once to each engine that has a leader, with the time on that leader's clock less {@code age}. */
    public void sendFeedMarks(List<FeedMarks.Mark> marks, Duration age) {
        layout.listGroups(Role.ENGINE)
                .forEach(group -> cluster.findLeader(group).ifPresent(leader -> {
                    var batch = new FeedMarks(leader.getWallTimeUs() - age.toNanos() / 1_000, marks);
                    getEngine(layout.getIndexInRole(group))
                            .encodeFeedMarks(batch)
                            .forEach(command ->
                                    leader.getReplica().submit(new UnsafeBuffer(command), 0, command.length));
                    leader.wakeUp();
                }));
    }

    /** Sends {@code request}, runs until it is answered, and returns {@link Call#getReason}. */
    public Reason executeRequest(SimulatedRequest request) {
        Call call = sendRequest(request);
        waitUntil(request + " is answered", call::isAnswered);
        return call.getReason();
    }

    /** Sends each row at its time, counted from now, and returns the answered calls in row order. */
    public List<Call> playTape(Tape tape) {
        return playTape(tape, row -> {});
    }

    /** Also passes each row to {@code sendListener} at the moment it is sent. */
    public List<Call> playTape(Tape tape, IntConsumer sendListener) {
        Scheduler scheduler = cluster.getScheduler();
        long startNs = scheduler.nanoTime();
        List<Call> calls = new ArrayList<>(tape.getRowCount());
        for (int row = 0; row < tape.getRowCount(); row++) {
            scheduler.runFor(startNs + MICROSECONDS.toNanos(tape.getTimeUs(row)) - scheduler.nanoTime());
            sendListener.accept(row);
            calls.add(sendRequest(TapeRequests.createRequest(tape, row, getReferenceData())));
        }
        waitUntilQuiescent();
        return calls;
    }

    public void runFor(Duration duration) {
        cluster.getScheduler().runFor(duration.toNanos());
    }

    /** Runs until {@code condition} holds, and fails after three simulated minutes. */
    public void waitUntil(String description, BooleanSupplier condition) {
        if (!cluster.getScheduler().runUntil(condition, TIMEOUT.toNanos())) {
            throw Invariant.createViolation(description + " within " + TIMEOUT.toSeconds() + " s");
        }
    }

    /** Runs until every request is answered, no message is in transit and every event has been received. */
    public void waitUntilQuiescent() {
        for (SimulatedSession session : sessions) {
            if (!cluster.getScheduler().runUntil(session::isIdle, TIMEOUT.toNanos())) {
                throw Invariant.createViolation("every request is answered: "
                        + session.listUnansweredCalls().get(0));
            }
        }
        waitUntil("every message is delivered", this::areChannelsEmpty);
        runFor(config.roundTripTime());
    }

    /** Returns all received events in order of arrival. The list grows as the exchange runs. */
    public List<AuditedEvent> getEvents() {
        return Collections.unmodifiableList(events);
    }

    /** Like {@link #getEvents}, with each account's events in sequence. A lost gateway sends its last ones after those of the account's next gateway. */
    public List<AuditedEvent> listEventsInSequence() {
        Map<Integer, Iterator<AuditedEvent>> sortedByAccount = events.stream()
                .sorted(Comparator.comparingLong(AuditedEvent::sequence))
                .collect(Collectors.groupingBy(
                        AuditedEvent::account, Collectors.collectingAndThen(Collectors.toList(), List::iterator)));
        return events.stream()
                .map(event -> Objects.requireNonNull(sortedByAccount.get(event.account()))
                        .next())
                .toList();
    }

    public Exchange getOpeningBooks() {
        return exchange;
    }

    public SimulationConfig getConfig() {
        return config;
    }

    public GroupLayout getLayout() {
        return layout;
    }

    public SimulatedCluster<StateMachine> getCluster() {
        return cluster;
    }

    public ReferenceData getReferenceData() {
        return getLedger(LedgerRequest.AUTHORITY_SHARD).getReferenceData();
    }

    public ReplicatedState<StateMachine> getState(int group) {
        return monitors.get(group).getState();
    }

    public StateMachine getStateMachine(int group) {
        return getState(group).getStateMachine();
    }

    /** Returns the index of the latest entry that {@link #getStateMachine} includes. */
    public long getAppliedIndex(int group) {
        return monitors.get(group).getLastIndex();
    }

    public Gateway getGateway(int gateway) {
        return (Gateway) getStateMachine(gateway);
    }

    public Engine getEngine(int engine) {
        return (Engine) getStateMachine(layout.getEngineGroup(engine));
    }

    public Ledger getLedger(int shard) {
        return (Ledger) getStateMachine(layout.getShardGroup(shard));
    }

    public Pool getPool(long resource) {
        return getLedger(layout.getOwnerShard(ResourceIds.getOwner(resource))).peekPool(resource);
    }

    public LedgerFunds getLedgerFunds(int member) {
        var query =
                new LedgerRequest.ListFunds(getReferenceData().getMember(member).name(), Page.Cursor.START);
        return getLedger(layout.getOwnerShard(member)).listFunds(query).rows().get(0);
    }

    public long getFrozenFunds(int member) {
        return IntStream.range(0, layout.gatewayCount())
                .mapToLong(gateway -> getGateway(gateway).getView().getFrozenFunds(member))
                .sum();
    }

    /** Returns recorded equity less frozen and collected margin. It is exact while no message is in transit. */
    public long getAvailableFunds(int member) {
        LedgerFunds funds = getLedgerFunds(member);
        return funds.recordedEquity() - funds.collected() - funds.blocked() - getFrozenFunds(member);
    }

    private boolean areChannelsEmpty() {
        for (int source = 0; source < monitors.size(); source++) {
            ChannelState channels = monitors.get(source).getState().getChannels();
            for (int group = 0; group < monitors.size(); group++) {
                if (channels.getSentPosition(group)
                        != monitors.get(group).getState().getChannels().getReceivedPosition(source)) {
                    return false;
                }
            }
        }
        return true;
    }

    private void onCommit(int group, DirectBuffer buffer, int offset, int length) {
        commitListeners.forEach(listener -> listener.onCommit(group, buffer, offset, length));
        if (layout.getRole(group) == Role.GATEWAY) {
            sessions.get(group).onEntryApplied(getGateway(group));
        } else if (group == layout.getShardGroup(LedgerRequest.AUTHORITY_SHARD)) {
            respondToOperatorCommands(sessions.get(group));
        }
    }

    private void respondToOperatorCommands(SimulatedSession session) {
        for (Call call : session.listUnansweredCalls()) {
            if (call.getRequest() instanceof SimulatedRequest.OperatorCommand command) {
                Change change = getLedger(LedgerRequest.AUTHORITY_SHARD).findChange(command.key());
                if (change != null && change.status() != Change.Status.IN_PROGRESS) {
                    session.respondToCall(
                            call, change.status() == Change.Status.COMPLETED ? Reason.NONE : Reason.INVALID_FIELD);
                }
            }
        }
    }

    private SimulatedSession createSession(int group, long latencyNs) {
        Role role = layout.getRole(group);
        return new SimulatedSession(
                group,
                role,
                cluster,
                latencyNs,
                events::add,
                (leader, listener) -> role == Role.GATEWAY
                        ? openGate(leader, group, listener)
                        : (buffer, offset, length, requestCount, flags, nowNs) ->
                                leader.submit(buffer, offset, length));
    }

    private CommandGate openGate(Replica<?> leader, int gateway, @Nullable WindowListener listener) {
        boolean hasShedRecently = IntStream.range(
                        0, getGateway(gateway).getReferenceData().getMemberCount())
                .anyMatch(getGateway(gateway)::hasShedRecently);
        return new AdmissionControl(
                        leader, user -> hasShedRecently, gateway, tuning.getInt(Setting.MAX_REQUESTS_IN_FLIGHT))
                .openGate(
                        new Principal("simulated", UserRole.MEMBER),
                        listener,
                        cluster.getScheduler().nanoTime());
    }

    private GroupMonitor createMonitor(int group) {
        var output = new OutputDigest(sessions.get(group));
        MessageSink observer = (destination, buffer, offset, length) ->
                messageListeners.forEach(listener -> listener.onMessage(group, destination, buffer, offset));
        var state = new ReplicatedState<>(
                layout.getGroupCount(),
                outbox -> createStateMachine(group, new ObservedOutbox(outbox, observer), output));
        return new GroupMonitor(group, layout, state, output, this::onCommit);
    }

    private ReplicatedState<StateMachine> createState(int group, OutputDigest output) {
        return new ReplicatedState<>(layout.getGroupCount(), outbox -> createStateMachine(group, outbox, output));
    }

    private Replica<StateMachine> createReplica(int node, NodeEnvironment environment) {
        int group = ReplicaIds.getGroup(node);
        var output = new OutputDigest(null);
        LogFactory monitoredLog = (logNode, logEnvironment, host) -> config.logFactory()
                .openLog(logNode, logEnvironment, monitors.get(group).monitorHost(host, output));
        ReplicaConfig replicaConfig =
                config.replicaTuning().apply(ReplicaConfig.createDefault(node, layout.getGroupCount(), monitoredLog));
        var replica = new Replica<>(replicaConfig, outbox -> createStateMachine(group, outbox, output), environment);
        replica.setLeadershipListener(isLeader -> sessions.get(group).scheduleRetry());
        if (layout.getRole(group) == Role.LEDGER) {
            var archiver = new Archiver(
                    node,
                    archiveConfig,
                    replica,
                    () -> ((Ledger) replica.getStateMachine()).getArchive(),
                    environment.disk(),
                    environment);
            replica.setExtension(archiver);
            archiversByNode.put(node, archiver);
        } else if (layout.getRole(group) == Role.ENGINE) {
            IntStream.range(0, config.shardCount()).map(layout::getShardGroup).forEach(replica::relayCongestion);
        }
        return replica;
    }

    private StateMachine createStateMachine(int group, Outbox channels, OutputDigest output) {
        int index = layout.getIndexInRole(group);
        Outbox outbox = new ObservedOutbox(channels, output);
        return switch (layout.getRole(group)) {
            case GATEWAY -> new Gateway(index, layout, exchange, opening, config.policy(), outbox, output);
            case ENGINE -> new Engine(index, layout, exchange, opening, config.policy(), outbox, output);
            case LEDGER -> new Ledger(index, layout, exchange, opening, config.policy(), outbox, output);
        };
    }
}
