package io.tidemark.server.session;

import io.tidemark.protocol.Messages;
import io.tidemark.protocol.SessionProtocol;
import io.tidemark.protocol.base.UserIds;
import io.tidemark.protocol.user.Permission;
import io.tidemark.protocol.wire.ErrorCode;
import io.tidemark.protocol.wire.OrderWindowEncoder;
import io.tidemark.protocol.wire.SessionOpenedDecoder;
import io.tidemark.server.events.EarlierClientSink;
import io.tidemark.server.events.EventStream;
import io.tidemark.server.events.UserNameSink;
import io.tidemark.server.session.admission.CommandGate;
import io.tidemark.server.session.client.Client;
import io.tidemark.server.session.client.ProtocolViolationException;
import io.tidemark.server.session.client.Session;
import io.tidemark.server.warning.ExcessFilter;
import io.tidemark.server.warning.WarningSubscription;
import java.util.BitSet;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** A client's order requests to a gateway, and the events of its members. */
final class GatewaySession implements Session {
    /** A drop copy of the whole exchange, such as the recorder, gets every event, which would add a write to each iteration of the event loop. */
    private static final long EXCHANGE_SEND_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(20);

    private final GatewayService service;
    private final Client client;
    private final CommandGate gate;
    private final BatchIntake intake;
    private final OrderWindowEncoder window = new OrderWindowEncoder();
    private final ExpandableArrayBuffer windowBuffer = new ExpandableArrayBuffer();
    private final long firstRequestId;
    private final AcceptLatencyRecorder latencyRecorder;
    private final EventStream.Subscription events;
    private final @Nullable WarningSubscription warnings;

    /** Whether the client cannot check {@code evictionCount} itself, and may have missed the response to its first request. */
    private final boolean mayRepeatEvictedRequest;

    private final LongPredicate hasSentEvents;

    GatewaySession(GatewayService service, Client client) {
        this.service = service;
        this.client = client;
        long clientId = client.options().clientId();
        firstRequestId = service.getGateway().getNextRequestId(clientId);
        gate = service.openGate(
                client.identity().getPrimaryPrincipal(),
                client.options().usesWindow() && canTrade() ? this::sendWindow : null);
        intake = new BatchIntake(
                service,
                client,
                gate,
                () -> service.getGateway().getNextRequestId(clientId),
                new OrderChecker(service, client.identity()));
        latencyRecorder = new AcceptLatencyRecorder(service.getAcceptLatency(), intake.getFirstUnsubmittedId());
        long resumePosition = client.options().resumePosition();
        long position = resumePosition == SessionProtocol.LATEST_POSITION ? service.getEventPosition() : resumePosition;
        events = service.getEventStream()
                .subscribe(
                        position,
                        client.identity().getPrimaryPrincipal(),
                        client.identity(),
                        new ExcessFilter(
                                client.options().schemaVersion() <= EarlierClientSink.MAX_SCHEMA_VERSION
                                        ? new EarlierClientSink(client.output())
                                        : new UserNameSink(client.output(), service::getGateway),
                                client.identity(),
                                client.options().schemaVersion()),
                        client.output()::requestPoll,
                        latencyRecorder);
        events.setSendIntervalNs(
                client.options().isDropCopy() && !client.identity().isMember() ? EXCHANGE_SEND_INTERVAL_NS : 0);
        hasSentEvents = events::hasSentEvents;
        warnings = client.options().receivesWarnings()
                ? new WarningSubscription(service.getGateway(), client.identity(), client.output())
                : null;
        long evictionCount = service.getGateway()
                .getClientEvictionCount(UserIds.getMember(client.identity().getUserId()), resumePosition);
        mayRepeatEvictedRequest = client.options().schemaVersion() < SessionOpenedDecoder.evictionCountSinceVersion()
                && evictionCount > 0
                && position < service.getEventPosition()
                && intake.getFirstUnsubmittedId() == clientId;
        client.output().sendSessionOpened(intake.getFirstUnsubmittedId(), position, evictionCount);
        if (cancelsOnDisconnect()) {
            service.reportConnected(clientId, client.identity().getUserId());
        } else if (canTrade()) {
            // Ends an earlier session of this clientId that had the option.
            service.reportDisconnected(clientId, client.identity().getUserId(), /* hasSession= */ true);
        }
    }

    @Override
    public boolean onRequest(UnsafeBuffer buffer, int offset, int length, long nowNs)
            throws ProtocolViolationException {
        if (client.options().isDropCopy()) {
            throw new ProtocolViolationException(ErrorCode.NOT_AUTHORIZED, "a drop-copy session may send no request");
        }
        if (mayRepeatEvictedRequest) {
            throw ProtocolViolationException.createUnexpected(
                    "the group may have evicted this clientId after applying its first requests; use a new one with a later resumePosition");
        }
        if (events.isLagging()) {
            return false;
        }
        // No order may precede the command that registers its client for cancel on disconnect.
        boolean isComplete = !service.hasDeferredCommands() && intake.offerBatch(buffer, offset, length, nowNs);
        latencyRecorder.onSubmitted(intake.getFirstUnsubmittedId(), nowNs);
        return isComplete;
    }

    @Override
    public long poll(long nowNs) {
        // The heartbeat causes a poll every 100 ms, so a change needs no request for one.
        if (warnings != null) {
            warnings.sendChanges();
        }
        long deadlineNs = Math.min(intake.poll(nowNs), events.poll(nowNs));
        intake.sendHeldResults(hasSentEvents);
        return deadlineNs;
    }

    @Override
    public long getQueuedByteCount() {
        return events.getQueuedByteCount() + gate.getQueuedByteCount();
    }

    @Override
    public void onHeartbeat() {
        events.sendPosition();
    }

    @Override
    public void close(boolean isDisconnect) {
        intake.close();
        events.close();
        if (isDisconnect && canTrade()) {
            service.reportDisconnected(
                    client.options().clientId(), client.identity().getUserId(), /* hasSession= */ false);
        }
    }

    private boolean sendWindow(long endRequestCount, BitSet closedGroups) {
        var rows = Messages.wrapEncoder(window, windowBuffer, 0)
                .endRequestId(firstRequestId + endRequestCount)
                .closedGroupsCount(closedGroups.cardinality());
        for (int group = closedGroups.nextSetBit(0); group >= 0; group = closedGroups.nextSetBit(group + 1)) {
            rows.next().group(group);
        }
        return client.output().send(windowBuffer, 0, Messages.HEADER_LENGTH + window.encodedLength());
    }

    private boolean cancelsOnDisconnect() {
        return client.options().cancelsOnDisconnect() && canTrade();
    }

    private boolean canTrade() {
        return !client.options().isDropCopy()
                && Permission.TRADE.isGrantedTo(client.identity().getPrimaryUser());
    }
}
