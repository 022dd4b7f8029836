package io.tidemark.server.session;

import io.tidemark.fix.session.ConnectionListener;
import io.tidemark.gateway.Gateway;
import io.tidemark.gateway.lifecycle.GatewayListener;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.admin.AdminRequest;
import io.tidemark.protocol.admin.GatewayActivity;
import io.tidemark.protocol.admin.GroupView;
import io.tidemark.protocol.admin.Principal;
import io.tidemark.protocol.wire.ClientConnectedEncoder;
import io.tidemark.protocol.wire.ClientDisconnectedEncoder;
import io.tidemark.protocol.wire.FixDisconnectEncoder;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.reference.ReferenceData;
import io.tidemark.replication.LogReplayer;
import io.tidemark.replication.Replica;
import io.tidemark.replication.channel.Outbox;
import io.tidemark.replication.entry.PredecessorFactory;
import io.tidemark.server.config.tuning.Setting;
import io.tidemark.server.events.EventRing;
import io.tidemark.server.events.EventStream;
import io.tidemark.server.events.GapOnlyEventStore;
import io.tidemark.server.events.LogEventStore;
import io.tidemark.server.events.ReplayerCache;
import io.tidemark.server.loop.LatencyHistogram;
import io.tidemark.server.loop.Worker;
import io.tidemark.server.session.admission.AdmissionControl;
import io.tidemark.server.session.admission.CommandGate;
import io.tidemark.server.session.admission.WindowListener;
import io.tidemark.server.session.client.Client;
import io.tidemark.server.session.client.ProtocolViolationException;
import io.tidemark.server.session.client.Session;
import io.tidemark.upgrade.EventConverter;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.concurrent.EpochMicroClock;
import org.agrona.concurrent.NanoClock;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** A gateway, whose sessions carry members' orders and their events. */
public final class GatewayService extends RoleService {
    private final LatencyHistogram acceptLatency = new LatencyHistogram();
    private final EventRing ring;
    private final EventStream eventStream;
    private final Replica<Gateway> replica;
    private final AdmissionControl admissionControl;
    private final NanoClock clock;
    private final EpochMicroClock wallClock;
    private final Long2ObjectHashMap<ConnectionListener> fixConnections = new Long2ObjectHashMap<>();

    /** The latest connect or disconnect for which the log had no room, by client id or negated FIX connection id. */
    private final Map<Long, byte[]> deferredCommands = new LinkedHashMap<>();

    GatewayService(ServiceContext context, Worker archiveWorker, ReplayerCache<LogReplayer<Gateway>> replayers) {
        super(context);
        clock = context.environment().clock();
        wallClock = context.environment().wallClock();
        BiFunction<Outbox, GatewayListener, Gateway> factory = (outbox, listener) -> new Gateway(
                context.getIndexInRole(),
                context.layout(),
                context.exchange(),
                context.opening(),
                context.policy(),
                outbox,
                listener);
        ring = new EventRing(context.tuning().getInt(Setting.EVENT_RING_CAPACITY));
        Function<GatewayListener, PredecessorFactory> predecessors = listener ->
                context.previousReleases().createFactory(getGroup(), new EventConverter(listener::onAccountEvent));
        var archive = new LogEventStore(
                context.environment().disk(), context.layout().getGroupCount(), factory, predecessors, replayers);
        eventStream = new EventStream(
                ring,
                archive,
                replayers::canOpenReplayer,
                new GapOnlyEventStore(this::getReplica),
                archiveWorker,
                snapshotIndex -> getReplica().requestHistoryRepair(snapshotIndex));
        var output = new GatewayOutput(this, ring);
        replica = context.openReplica(outbox -> factory.apply(outbox, output), predecessors.apply(output));
        admissionControl = new AdmissionControl(
                replica,
                user -> getGateway().hasShedRecently(getReferenceData().findMember(user.name())),
                getGroup(),
                context.tuning().getInt(Setting.MAX_REQUESTS_IN_FLIGHT));
    }

    @Override
    public Replica<Gateway> getReplica() {
        return replica;
    }

    @Override
    public ReferenceData getReferenceData() {
        return getGateway().getReferenceData();
    }

    @Override
    public GroupView getView() {
        return getGateway().getView();
    }

    @Override
    public boolean isReady() {
        return super.isReady() && getGateway().isReady();
    }

    /** A fenced gateway lacks a lease. */
    @Override
    public boolean hasCompletedChanges() {
        return getGateway().isReady();
    }

    /** Returns the gate of a new connection of {@code sender}. {@code listener} is null for a client that knows no window. */
    public CommandGate openGate(Principal sender, @Nullable WindowListener listener) {
        return admissionControl.openGate(sender, listener, getNowNs());
    }

    public long getWaitingRequestCount() {
        return admissionControl.getWaitingRequestCount();
    }

    public LatencyHistogram getAcceptLatency() {
        return acceptLatency;
    }

    public boolean hasFixSessions() {
        return getGateway().hasFixSessions();
    }

    public long getNowNs() {
        return clock.nanoTime();
    }

    public long getWallTimeMs() {
        return TimeUnit.MICROSECONDS.toMillis(wallClock.microTime());
    }

    /** Passes the gateway's decisions about {@code connectionId} to {@code listener}. */
    public void addFixConnection(long connectionId, ConnectionListener listener) {
        fixConnections.put(connectionId, listener);
    }

    /** Forgets the connection and logs its end. */
    public void removeFixConnection(long connectionId) {
        fixConnections.remove(connectionId);
        deferredCommands.put(
                -connectionId,
                Messages.encode(new FixDisconnectEncoder(), command -> command.connectionId(connectionId)));
    }

    @Override
    Object readResult(AdminRequest<?> request) {
        Object result = super.readResult(request);
        return result instanceof GatewayActivity activity
                ? new GatewayActivity(activity.counters(), acceptLatency.listBuckets())
                : result;
    }

    @Override
    @Nullable
    Reason findResult(long clientId, long requestId) {
        return getGateway().findResult(clientId, requestId);
    }

    ConnectionListener getFixConnection(long connectionId) {
        return fixConnections.getOrDefault(connectionId, ConnectionListener.ABSENT);
    }

    Gateway getGateway() {
        return replica.getStateMachine();
    }

    EventStream getEventStream() {
        return eventStream;
    }

    @Override
    public long getEventPosition() {
        return getGateway().getEventPosition();
    }

    @Override
    public Session openSession(Client client) {
        ring.continueAt(getEventPosition());
        return new GatewaySession(this, client);
    }

    @Override
    public void checkClientId(long clientId, int userId) throws ProtocolViolationException {
        if (!getGateway().canUseClientId(clientId, userId)) {
            throw ProtocolViolationException.createForeignClientId();
        }
    }

    void reportConnected(long clientId, int userId) {
        deferredCommands.put(
                clientId,
                Messages.encode(
                        new ClientConnectedEncoder(),
                        command -> command.clientId(clientId).member(userId)));
        submitDeferredCommands();
    }

    void reportDisconnected(long clientId, int userId, boolean hasSession) {
        deferredCommands.put(
                clientId,
                Messages.encode(
                        new ClientDisconnectedEncoder(),
                        command -> command.clientId(clientId).member(userId).hasSession(Messages.toFlag(hasSession))));
        submitDeferredCommands();
    }

    @Override
    public void notifySessions() {
        eventStream.notifySubscriptions();
    }

    public boolean hasDeferredCommands() {
        return !deferredCommands.isEmpty();
    }

    /** A former leader drops them: after a leader change the gateway itself disconnects whoever does not return. */
    @Override
    public boolean submitDeferredCommands() {
        if (deferredCommands.isEmpty()) {
            return false;
        }
        int initialCount = deferredCommands.size();
        for (Iterator<byte[]> commands = deferredCommands.values().iterator(); commands.hasNext(); ) {
            byte[] command = commands.next();
            if (!replica.isLeader() || replica.submit(new UnsafeBuffer(command), 0, command.length)) {
                commands.remove();
            }
        }
        return deferredCommands.size() < initialCount;
    }
}
