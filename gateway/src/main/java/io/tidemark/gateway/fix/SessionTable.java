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

    final ClOrdIdArchive archive = new ClOrdIdArchive();

    private final SessionPools pools = new SessionPools();
    private final List<FixSession> sessions = new ArrayList<>();
    private final Int2ObjectHashMap<List<FixSession>> sessionsByMember = new Int2ObjectHashMap<>();
    private final Long2ObjectHashMap<FixSession> sessionsByConnection = new Long2ObjectHashMap<>();

    /** The sessions, and those that were replaced today, of which only the {@link ClOrdIdHistory} remains. */
    private final List<FixSession> historyOwners = new ArrayList<>();

    private final StoredMessage evictedMessage = new StoredMessage();
    private final ObjIntConsumer<FixSession> recentEviction = this::evictRecentBytes;
    private final ObjIntConsumer<FixSession> retiredIdEviction = this::evictRetiredIds;
    private final ObjIntConsumer<FixSession> filledIdEviction = this::evictFilledIds;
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
     * longest, and returns null if none of them is replaceable.
     */
    @Nullable
    FixSession findOrCreate(int member, String senderCompId, String targetCompId) {
        for (FixSession session : getSessions(member)) {
            if (session.hasName(member, senderCompId, targetCompId)) {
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
        FixSession replaced = historyOwners.stream()
                .filter(owner -> owner.hasName(member, senderCompId, targetCompId))
                .findAny()
                .orElse(null);
        long clientId = replaced == null ? --lastClientId : replaced.clientId;
        var session = new FixSession(clientId, member, senderCompId, targetCompId, pools);
        if (replaced != null) {
            session.history = replaced.history;
            session.hasUnknownHistory = replaced.hasUnknownHistory;
            historyOwners.remove(replaced);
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
                sessions, FixLimits.MAX_RECENT_BYTES, session -> session.store.getRecentByteCount(), recentEviction);
        evictExcess(
                sessions,
                FixLimits.MAX_CONFIRMED_FILL_BYTES,
                session -> session.store.countOlderFillBytes(session.delivery.confirmedSeqNum),
                (session, count) -> session.store.evictOlderFillBytes(count));
        evictExcess(
                sessions,
                FixLimits.MAX_FILL_BYTES,
                session -> session.store.countOlderFillBytes(session.store.getNextSeqNum()),
                (session, count) -> session.store.evictOlderFillBytes(count));
        evictExcess(
                sessions,
                FixLimits.MAX_RETIRED_ID_COUNT,
                session -> session.orders.getRetiredIdCount(),
                retiredIdEviction);
        evictExcess(
                sessions,
                FixLimits.MAX_FILLED_ID_COUNT,
                session -> session.orders.getFilledIdCount(),
                filledIdEviction);
        evictExcess(
                historyOwners,
                FixLimits.MAX_ARCHIVED_ID_COUNT,
                session -> session.history.getEntryCount(),
                (session, count) -> session.history.evictEntries());
    }

    void startNextDay() {
        sessions.forEach(session -> evictFilledIds(session, session.orders.getFilledIdCount()));
        historyOwners.retainAll(sessions);
        archive.startNextDay(sessions);
    }

    void enforceOutOfOrderLimit() {
        evictExcess(
                sessions,
                FixLimits.MAX_OUT_OF_ORDER_BYTES,
                session -> session.inbound.getWaitingByteCount(),
                (session, count) -> session.inbound.dropWaitingBytes(count));
    }

    void writeSnapshot(DataOutput output) throws IOException {
        output.writeLong(lastClientId);
        Snapshots.writeEach(output, historyOwners, session -> {
            session.writeSnapshot(output);
            output.writeBoolean(getSessions(session.member).contains(session));
        });
    }

    void readSnapshot(DataInput input) throws IOException {
        lastClientId = input.readLong();
        Snapshots.readEach(input, () -> {
            FixSession session = FixSession.readSnapshot(input, pools);
            if (input.readBoolean()) {
                addSession(session);
            } else {
                historyOwners.add(session);
            }
        });
    }

    private void evictRecentBytes(FixSession session, int byteCount) {
        session.store.evictRecentBytes(byteCount, evictedMessage);
    }

    private void evictRetiredIds(FixSession session, int count) {
        for (int remaining = count; remaining > 0; remaining--) {
            session.orders.evictRetiredId(archive.getTradingDay(), id -> archive.addId(session, id));
        }
    }

    private void evictFilledIds(FixSession session, int count) {
        for (int remaining = count; remaining > 0; remaining--) {
            session.orders.evictFilledId(id -> archive.addId(session, id));
        }
    }

    private void addSession(FixSession session) {
        sessions.add(session);
        historyOwners.add(session);
        sessionsByMember
                .computeIfAbsent(session.member, member -> new ArrayList<>())
                .add(session);
        setConnection(session, session.connectionId);
    }

    private boolean removeIdleSession(int member) {
        if (historyOwners.stream().filter(owner -> owner.member == member).count()
                >= getSessions(member).size() + FixLimits.MAX_REPLACED_SESSIONS_PER_MEMBER) {
            return false;
        }
        Optional<FixSession> idleSession = getSessions(member).stream()
                .filter(this::isReplaceable)
                .min(Comparator.comparingLong(session -> session.lastReceiveTimeNs));
        idleSession.ifPresent(session -> {
            evictRetiredIds(session, session.orders.getRetiredIdCount());
            evictFilledIds(session, session.orders.getFilledIdCount());
            if (session.history.hasAllFingerprints()
                    && session.history.getEntryCount() == 0
                    && !session.hasUnknownHistory) {
                historyOwners.remove(session);
            }
            session.store.reset();
            sessions.remove(session);
            getSessions(member).remove(session);
        });
        return idleSession.isPresent();
    }

    /** A session that has or may get undelivered fills stays until it has been absent for a whole trading day. */
    private boolean isReplaceable(FixSession session) {
        boolean awaitsFills = session.isDropCopy || session.delivery.lastFillSeqNum > session.delivery.confirmedSeqNum;
        return !session.isConnected()
                && session.orders.getLiveOrderCount() == 0
                && (!awaitsFills || session.lastReceiveTradingDay + 1 < archive.getTradingDay());
    }

    private static void evictExcess(
            List<FixSession> sessions,
            int limit,
            ToIntFunction<FixSession> usage,
            ObjIntConsumer<FixSession> eviction) {
        long totalUsage = 0;
        for (int index = 0; index < sessions.size(); index++) {
            totalUsage += usage.applyAsInt(sessions.get(index));
        }
        while (totalUsage > limit) {
            FixSession largest = findLargest(sessions, usage);
            int previousUsage = usage.applyAsInt(largest);
            eviction.accept(largest, Math.max(1, previousUsage / EVICTION_DIVISOR));
            totalUsage -= previousUsage - usage.applyAsInt(largest);
        }
    }

    private static FixSession findLargest(List<FixSession> sessions, ToIntFunction<FixSession> usage) {
        FixSession largest = sessions.get(0);
        for (int index = 1; index < sessions.size(); index++) {
            if (usage.applyAsInt(sessions.get(index)) > usage.applyAsInt(largest)) {
                largest = sessions.get(index);
            }
        }
        return largest;
    }
}
