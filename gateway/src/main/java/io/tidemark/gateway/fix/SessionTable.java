package io.tidemark.gateway.fix;

import io.tidemark.protocol.base.Snapshots;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.ObjIntConsumer;
import java.util.function.ToIntFunction;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** The FIX sessions of a gateway, and the memory that they share. */
final class SessionTable {
    /** One eviction takes this fraction of what a session retains. */
    private static final int EVICTION_DIVISOR = 256;

    final ClOrdIdArchive archive = new ClOrdIdArchive(FixLimits.MAX_ARCHIVED_ID_COUNT);

    private final SessionPools pools = new SessionPools();
    private final List<FixSession> sessions = new ArrayList<>();
    private final Int2ObjectHashMap<List<FixSession>> sessionsByMember = new Int2ObjectHashMap<>();
    private final Long2ObjectHashMap<FixSession> sessionsByConnection = new Long2ObjectHashMap<>();
    private long lastClientId;

    boolean isEmpty() {
        return sessionsByMember.isEmpty();
    }

    List<FixSession> getSessions() {
        return sessions;
    }

    List<FixSession> getSessions(int member) {
        List<FixSession> memberSessions = sessionsByMember.get(member);
        return memberSessions == null ? List.of() : memberSessions;
    }

    @Nullable
    FixSession findByConnection(long connectionId) {
        return sessionsByConnection.get(connectionId);
    }

    /**
     * Returns the session, which is created on first use. At a limit it replaces the member's session that has been idle
     * longest, and returns null if each of them has a connection or a live order.
     */
    @Nullable
    FixSession findOrCreate(int member, String senderCompId, String targetCompId) {
        for (FixSession session : getSessions(member)) {
            if (session.senderCompId.equals(senderCompId) && session.targetCompId.equals(targetCompId)) {
                return session;
            }
        }
        int memberLimit = sessions.size() < FixLimits.MAX_SESSION_COUNT
                ? FixLimits.MAX_SESSIONS_PER_MEMBER
                : FixLimits.GUARANTEED_SESSIONS_PER_MEMBER;
        boolean isAtLimit = getSessions(member).size() >= memberLimit;
        if (isAtLimit && !removeIdleSession(member)) {
            return null;
        }
        FixSession session = new FixSession(--lastClientId, member, senderCompId, targetCompId, pools);
        if (isAtLimit) {
            archive.onSessionCreated(session);
        }
        addSession(session);
        return session;
    }

    void setConnection(FixSession session, long connectionId) {
        sessionsByConnection.remove(session.connectionId);
        session.connectionId = connectionId;
        if (session.isConnected()) {
            sessionsByConnection.put(connectionId, session);
        }
    }

    /** Evicts from the sessions that retain the most, so that a busy one cannot displace the history of a quiet one. */
    void enforceRetention() {
        evictExcess(
                FixLimits.MAX_STORED_BYTES,
                session -> session.store.getByteCount(),
                (session, count) -> session.store.evictBytes(count));
        evictExcess(FixLimits.MAX_RETIRED_ID_COUNT, session -> session.orders.getRetiredIdCount(), this::archiveIds);
    }

    void enforceOutOfOrderLimit() {
        evictExcess(
                FixLimits.MAX_OUT_OF_ORDER_BYTES,
                session -> session.inbound.getWaitingByteCount(),
                (session, count) -> session.inbound.dropWaitingBytes(count));
    }

    void writeSnapshot(DataOutput output) throws IOException {
        output.writeLong(lastClientId);
        Snapshots.writeEach(output, sessions, session -> session.writeSnapshot(output));
    }

    void readSnapshot(DataInput input) throws IOException {
        lastClientId = input.readLong();
        Snapshots.readEach(input, () -> addSession(FixSession.readSnapshot(input, pools)));
    }

    private void archiveIds(FixSession session, int count) {
        for (int remaining = count; remaining > 0; remaining--) {
            ClOrdId id = session.orders.getOldestRetiredId();
            if (id.getOrder().tradingDay == archive.getTradingDay()) {
                archive.addId(session, id);
            }
            session.orders.evictOldestId();
        }
    }

    private void addSession(FixSession session) {
        sessions.add(session);
        sessionsByMember
                .computeIfAbsent(session.member, member -> new ArrayList<>())
                .add(session);
        setConnection(session, session.connectionId);
    }

    private boolean removeIdleSession(int member) {
        Optional<FixSession> idleSession = getSessions(member).stream()
                .filter(session -> !session.isConnected() && session.orders.getLiveOrderCount() == 0)
                .min(Comparator.comparingLong(session -> session.lastReceiveTimeNs));
        idleSession.ifPresent(session -> {
            archive.onSessionRemoved(session);
            session.store.reset();
            sessions.remove(session);
            getSessions(member).remove(session);
        });
        return idleSession.isPresent();
    }

    private void evictExcess(int limit, ToIntFunction<FixSession> usage, ObjIntConsumer<FixSession> eviction) {
        long totalUsage = 0;
        for (int index = 0; index < sessions.size(); index++) {
            totalUsage += usage.applyAsInt(sessions.get(index));
        }
        while (totalUsage > limit) {
            FixSession largest = findLargest(usage);
            int previousUsage = usage.applyAsInt(largest);
            eviction.accept(largest, Math.max(1, previousUsage / EVICTION_DIVISOR));
            totalUsage -= previousUsage - usage.applyAsInt(largest);
        }
    }

    private FixSession findLargest(ToIntFunction<FixSession> usage) {
        FixSession largest = sessions.get(0);
        for (int index = 1; index < sessions.size(); index++) {
            if (usage.applyAsInt(sessions.get(index)) > usage.applyAsInt(largest)) {
                largest = sessions.get(index);
            }
        }
        return largest;
    }
}
