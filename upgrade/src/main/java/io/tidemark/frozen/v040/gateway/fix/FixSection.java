package io.tidemark.frozen.v040.gateway.fix;

import static io.tidemark.upgrade.reflect.PrivateFields.getField;

import io.tidemark.protocol.base.Snapshots;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Converts the FIX acceptor: each id and mass cancel gets empty routing fields, and one time replaces the applied requests. */
public final class FixSection {
    private static final String NO_ROUTING_FIELDS = "";

    private FixSection() {}

    public static void writeSnapshot(FixAcceptor acceptor, DataOutput output) throws IOException {
        SessionTable sessions = getField(acceptor, "sessions", SessionTable.class);
        writeSessions(sessions, output);
        getField(acceptor, "lifecycle", SessionLifecycle.class).writeSnapshot(output);
        getField(acceptor, "orderRequests", OrderRequests.class).writeSnapshot(output);
        sessions.archive.writeSnapshot(output);
        getField(acceptor, "reports", Reports.class).writeSnapshot(output);
        getField(acceptor, "outages", Outages.class).writeSnapshot(output);
    }

    private static void writeSessions(SessionTable sessions, DataOutput output) throws IOException {
        output.writeLong(getField(sessions, "lastClientId", Long.class));
        List<?> historyOwners = getField(sessions, "historyOwners", List.class);
        Snapshots.writeEach(output, historyOwners, owner -> {
            var session = (FixSession) owner;
            writeSession(session, output);
            output.writeBoolean(sessions.getSessions(session.member).contains(session));
        });
        Map<?, ?> cutoffTimesUs = getField(sessions, "resendCutoffTimesUs", Map.class);
        Snapshots.writeEach(output, cutoffTimesUs.entrySet(), entry -> {
            output.writeInt((Integer) entry.getKey());
            output.writeLong((Long) entry.getValue());
        });
        output.writeInt(getField(sessions, "idPercent", Integer.class));
        output.writeInt(getField(sessions, "fillPercent", Integer.class));
        output.writeInt(/* uncheckedMessageCount */ 0);
    }

    private static void writeSession(FixSession session, DataOutput output) throws IOException {
        output.writeLong(session.clientId);
        output.writeInt(session.member);
        output.writeUTF(session.senderCompId);
        output.writeUTF(session.targetCompId);
        session.inbound.writeSnapshot(output);
        session.store.writeSnapshot(output);
        writeOrders(session.orders, output);
        output.writeLong(session.connectionId);
        output.writeBoolean(session.isDropCopy);
        Snapshots.writeLongs(output, session.heartbeatIntervalNs, session.lastReceiveTimeNs, session.lastSendTimeNs);
        output.writeBoolean(session.hasSentTestRequest);
        session.delivery.writeSnapshot(output);
        output.writeInt(session.sequenceTradingDay);
        Snapshots.writeLongs(output, session.sequenceEpochDay, session.resetChargeEndNs);
        output.writeBoolean(session.hasUnknownHistory);
        output.writeInt(session.lastReceiveTradingDay);
        long requestTimeUs = findLastRequestTimeUs(session.appliedRequests);
        // The session may have rewound its inbound sequence, so that its client resends requests that it has applied.
        long cutoffTimeUs = Math.max(session.resendCutoffTimeUs, requestTimeUs);
        Snapshots.writeLongs(output, Math.max(session.lastSendingTimeUs, requestTimeUs), requestTimeUs, cutoffTimeUs);
        session.history.writeSnapshot(output);
        output.writeLong(session.knownOutageCount);
        Snapshots.writeEach(output, session.massCancels.entrySet(), entry -> {
            output.writeLong(entry.getKey());
            output.writeUTF(entry.getValue().clOrdId());
            output.writeUTF(NO_ROUTING_FIELDS);
            output.writeChar(entry.getValue().type());
        });
    }

    private static long findLastRequestTimeUs(AppliedRequests requests) {
        List<?> ranges = getField(requests, "ranges", List.class);
        return ranges.stream()
                .map(range -> getField(range, "lastTimeUs", Long.class))
                .reduce(requests.mergedTimeUs, Math::max);
    }

    private static void writeOrders(SessionOrders orders, DataOutput output) throws IOException {
        Map<?, ?> unansweredIds = getField(orders, "unansweredIds", Map.class);
        Map<?, ?> liveOrders = getField(orders, "liveOrders", Map.class);
        Set<Long> unansweredRequestIds = unansweredIds.values().stream()
                .map(id -> ((ClOrdId) id).requestId)
                .collect(Collectors.toSet());
        List<ClOrdId> activeIds = Stream.concat(
                        unansweredIds.values().stream().map(ClOrdId.class::cast),
                        liveOrders.values().stream().map(order -> ((FixOrder) order).getClOrdId()))
                .distinct()
                .sorted(Comparator.comparingLong(id -> id.requestId))
                .toList();
        writeIds(getField(orders, "filledIds", Collection.class), unansweredRequestIds, output);
        writeIds(getField(orders, "retiredIds", Collection.class), unansweredRequestIds, output);
        writeIds(activeIds, unansweredRequestIds, output);
    }

    private static void writeIds(Collection<?> ids, Set<Long> unansweredRequestIds, DataOutput output)
            throws IOException {
        Snapshots.writeEach(output, ids, element -> {
            var id = (ClOrdId) element;
            id.getOrder().writeSnapshot(output);
            output.writeUTF(NO_ROUTING_FIELDS);
            output.writeUTF(id.toString());
            output.writeLong(id.requestId);
            output.writeUTF(NO_ROUTING_FIELDS);
            output.writeBoolean(unansweredRequestIds.contains(id.requestId));
        });
    }
}
