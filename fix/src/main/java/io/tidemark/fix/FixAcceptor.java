package io.tidemark.fix;

import com.paritytrading.philadelphia.fix44.FIX44MsgTypes;
import io.tidemark.escrow.batch.BatchScheduler;
import io.tidemark.fix.message.InboundMessage;
import io.tidemark.fix.orders.AccountNames;
import io.tidemark.fix.orders.EventRouter;
import io.tidemark.fix.orders.OrderRequests;
import io.tidemark.fix.orders.Reports;
import io.tidemark.fix.session.ConnectionListener;
import io.tidemark.fix.session.FixSender;
import io.tidemark.fix.session.Outages;
import io.tidemark.fix.session.Rejects;
import io.tidemark.fix.session.Resends;
import io.tidemark.fix.session.SequenceResets;
import io.tidemark.fix.session.SessionLifecycle;
import io.tidemark.fix.session.SessionTable;
import io.tidemark.fix.state.FixAction;
import io.tidemark.fix.state.FixSession;
import io.tidemark.fix.state.GatewayLookup;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.base.UserIds;
import io.tidemark.protocol.wire.AccountEventDecoder;
import io.tidemark.protocol.wire.FixInputDecoder;
import io.tidemark.protocol.wire.Flag;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.reference.warning.Warning;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.function.LongFunction;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The FIX 4.4 acceptor of one gateway, as part of its replicated state. The leader only frames, authenticates and logs
 * what it receives, and copies each session's {@code MessageStore} to its socket. Sequence numbers, sent messages and
 * {@code ClOrdID}s are functions of the log, so to a client a failover is an ordinary reconnect.
 */
public final class FixAcceptor {
    /** No gateway sustains more FIX requests. The ids that a recovery skips then fit the range of a move for a backup of up to 200 days. */
    private static final long MIN_MEAN_REQUEST_INTERVAL_US = 16;

    // An entry applies this many messages that waited behind a gap, and more for each input, so that a busy client
    // catches up.
    private static final int WAITING_MESSAGES_PER_ENTRY = 256;
    private static final int WAITING_MESSAGES_PER_INPUT = 2;

    private final SessionTable sessions = new SessionTable();
    private final FixSender sender;
    private final Outages outages = new Outages();
    private final LongFunction<ConnectionListener> connections;
    private final Reports reports;
    private final OrderRequests orderRequests;
    private final EventRouter eventRouter;
    private final SessionLifecycle lifecycle;
    private final FixSessionProtocol protocol;

    private final FixInputDecoder input = new FixInputDecoder();
    private final UnsafeBuffer inputFields = new UnsafeBuffer();
    private final InboundMessage message = new InboundMessage();
    private final AccountEventDecoder event = new AccountEventDecoder();
    private final Queue<FixAction> actions = new ArrayDeque<>();

    /** The session of the latest input, until {@link #pollAction} has applied its waiting messages. */
    private @Nullable FixSession inputSession;

    /** The sessions that follow {@link #inputSession} at the end of an entry. It is empty between entries. */
    private final Queue<FixSession> resumedSessions = new ArrayDeque<>();

    private int waitingMessageBudget;

    /** {@code connections} maps a connection id to its listener. */
    public FixAcceptor(int gateway, GatewayLookup lookup, LongFunction<ConnectionListener> connections) {
        this.connections = connections;
        sender = new FixSender(connections);
        reports = new Reports(gateway, lookup, sessions, sender);
        var accountNames = new AccountNames(lookup);
        var rejects = new Rejects(sender);
        orderRequests = new OrderRequests(
                gateway, lookup, accountNames, reports, rejects, sender.routingFields, sessions.archive, actions);
        eventRouter = new EventRouter(lookup, accountNames, reports);
        var resets = new SequenceResets(sender, sessions.archive);
        var resends = new Resends(resets, sender, connections);
        lifecycle = new SessionLifecycle(lookup, sessions, resets, resends, outages, sender, actions, connections);
        protocol = new FixSessionProtocol(sessions, lifecycle, sender, rejects, orderRequests, resends);
    }

    public void beginEntry(long logTimeNs, long wallTimeUs) {
        sender.beginEntry(logTimeNs, wallTimeUs);
        outages.beginEntry(wallTimeUs);
        waitingMessageBudget = WAITING_MESSAGES_PER_ENTRY;
    }

    public void limitOmittedTime(long maxOmittedNs) {
        outages.limitOmittedTime(maxOmittedNs);
    }

    public void onLeaderChange() {
        outages.onLeaderChange();
        lifecycle.onLeaderChange();
    }

    /** Applies a {@code FixInput}. Of what a connection sent after its logout or its refused logon, only a Heartbeat counts. */
    public void onInput(DirectBuffer buffer, int offset) {
        long connectionId = Messages.wrapDecoder(input, buffer, offset).connectionId();
        connections.apply(connectionId).onInputApplied();
        input.wrapFields(inputFields);
        message.parse(inputFields);
        FixSession session = sessions.findByConnection(connectionId);
        if (input.isLogon() == Flag.TRUE) {
            session = lifecycle.logOn(connectionId, input.member(), message);
        } else if (session != null && message.getType() == FIX44MsgTypes.Logon) {
            lifecycle.onRepeatedLogon(session, message);
        } else if (session == null && message.getType() == FIX44MsgTypes.Heartbeat) {
            onHeartbeatAfterLogout(UserIds.getMember(input.member()), connectionId);
        }
        if (session != null && session.connectionId == connectionId) {
            inputSession = session;
            waitingMessageBudget += WAITING_MESSAGES_PER_INPUT;
            protocol.onMessage(session, message);
        }
    }

    /**
     * Returns the next action, which the caller executes before the next call. Call it until it returns null after {@link
     * #onInput}, {@link #onDisconnect} and {@link #endEntry}.
     */
    public @Nullable FixAction pollAction() {
        while (actions.isEmpty() && inputSession != null) {
            if (waitingMessageBudget == 0 && inputSession.inbound.mayHaveExpectedMessage()) {
                lifecycle.limitDeadline(sender.getLogTimeNs() + BatchScheduler.MIN_INTERVAL_NS);
                inputSession = resumedSessions.poll();
            } else if (protocol.tryApplyWaitingMessage(inputSession, message)) {
                waitingMessageBudget--;
            } else {
                inputSession = resumedSessions.poll();
            }
        }
        return actions.poll();
    }

    /** {@code reason} is null if {@link #onMassCancelConfirmed} will follow. */
    public void onMassCancelResult(long requestId, @Nullable Reason reason) {
        orderRequests.onMassCancelResult(Objects.requireNonNull(inputSession), requestId, reason);
    }

    public void onMassCancelConfirmed(long clientId, long requestId) {
        orderRequests.sendMassCancelReport(sessions.getByClientId(clientId), requestId, Reason.NONE);
    }

    private void onHeartbeatAfterLogout(int member, long connectionId) {
        for (FixSession session : sessions.getSessions(member)) {
            if (session.delivery.logoutConnectionId == connectionId) {
                protocol.onHeartbeatAfterLogout(session, message);
            }
        }
    }

    public void onDisconnect(long connectionId) {
        FixSession session = sessions.findByConnection(connectionId);
        if (session != null) {
            lifecycle.onDisconnected(session);
        }
    }

    /** Receives each {@code AccountEvent} of the gateway. */
    public void onAccountEvent(int member, DirectBuffer buffer, int offset) {
        if (sessions.isEmpty()) {
            return;
        }
        List<FixSession> memberSessions = sessions.getSessions(member);
        if (!memberSessions.isEmpty()) {
            eventRouter.routeEvent(memberSessions, Messages.wrapDecoder(event, buffer, offset));
        }
    }

    public void onWarning(Warning warning) {
        lifecycle.warnings.onChange(warning);
    }

    public boolean hasSessions() {
        return !sessions.isEmpty();
    }

    /** Sets the percentages of the full limits on ids and on older fills, and evicts what exceeds them. */
    public void setRetention(int idPercent, int fillPercent) {
        sessions.setRetention(idPercent, fillPercent);
    }

    /** Returns the lowest id of an order or a request so far. */
    public long getLastRequestId() {
        return orderRequests.getLastRequestId();
    }

    /** Continues below {@code lastUsedId}, because an account has arrived whose earlier orders have ids down to that. */
    public void skipRequestIds(long lastUsedId) {
        orderRequests.skipRequestIds(lastUsedId);
    }

    /** Skips the ids that this gateway may have issued in the {@code skippedCount} microseconds that a recovery has lost. */
    public void onRecovery(long skippedCount) {
        orderRequests.skipRequestIds(orderRequests.getLastRequestId() - skippedCount / MIN_MEAN_REQUEST_INTERVAL_US);
        reports.skipLocalIds(skippedCount);
    }

    public void onDayClosed() {
        sessions.startNextDay();
        orderRequests.onDayClosed(sender.getWallTimeMs());
    }

    public void endEntry() {
        if (lifecycle.runTimers()) {
            sessions.getSessions().stream()
                    .filter(session -> session.inbound.mayHaveExpectedMessage())
                    .forEach(resumedSessions::add);
            inputSession = resumedSessions.poll();
        }
        sessions.endEntry(sender);
    }

    public long getNextDeadlineNs() {
        return lifecycle.getNextDeadlineNs();
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        sessions.writeSnapshot(output);
        lifecycle.writeSnapshot(output);
        orderRequests.writeSnapshot(output);
        sessions.archive.writeSnapshot(output);
        reports.writeSnapshot(output);
        outages.writeSnapshot(output);
        lifecycle.warnings.writeSnapshot(output);
    }

    public void readSnapshot(DataInput snapshot) throws IOException {
        sessions.readSnapshot(snapshot);
        lifecycle.readSnapshot(snapshot);
        orderRequests.readSnapshot(snapshot);
        sessions.archive.readSnapshot(snapshot);
        reports.readSnapshot(snapshot);
        outages.readSnapshot(snapshot);
        lifecycle.warnings.readSnapshot(snapshot);
    }
}
