package io.tidemark.fix.session;

import io.tidemark.fix.message.FixLimits;
import io.tidemark.fix.state.ClOrdIdArchive;
import io.tidemark.fix.state.FixSession;
import io.tidemark.fix.state.SessionOrders;
import io.tidemark.fix.state.SessionPools;
import io.tidemark.fix.store.MessageQueue;
import io.tidemark.fix.store.StoredMessage;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.base.UserIds;
import io.tidemark.protocol.user.UserStore;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ObjIntConsumer;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** The FIX sessions of a gateway, and the memory that they share. */
public final class SessionTable {
    /** One eviction takes this fraction of what a session retains. */
    private static final int EVICTION_DIVISOR = 256;

    private static final int MIN_RETENTION_PERCENT = 1;
    /** A check of the limits visits every session, so it waits for one message for this many of them. The limits can be exceeded by those messages. */
    private static final int SESSIONS_PER_MESSAGE = 2;

    // Beyond the first limit on a gateway, a client whose unconfirmed messages exceed the second gets a TestRequest at
    // once.
    private static final int CONFIRMATION_THRESHOLD_BYTES = FixLimits.MAX_RECENT_BYTES / 4;
    private static final int SESSION_CONFIRMATION_THRESHOLD_BYTES = 2 * MessageQueue.CHUNK_LENGTH;

    public final ClOrdIdArchive archive = new ClOrdIdArchive();

    private final SessionPools pools = new SessionPools();
    private final List<FixSession> sessions = new ArrayList<>();
    private final Int2ObjectHashMap<List<FixSession>> sessionsByMember = new Int2ObjectHashMap<>();
    private final Long2ObjectHashMap<FixSession> sessionsByConnection = new Long2ObjectHashMap<>();

    /** The sessions, and replaced ones, of which only the sequence numbers and the {@code ClOrdIdHistory} remain. */
    private final List<FixSession> historyOwners = new ArrayList<>();

    /** For each member, the latest request time of its replaced sessions that have been removed for good. */
    private final NavigableMap<Integer, Long> resendCutoffTimesUs = new TreeMap<>();

    private final StoredMessage evictedMessage = new StoredMessage();
    private final ObjIntConsumer<FixSession> recentEviction = this::evictRecentBytes;
    private final ObjIntConsumer<FixSession> retiredIdEviction = this::evictRetiredIds;
    private final ObjIntConsumer<FixSession> filledIdEviction = this::evictFilledIds;
    private int[] usages = {};
    private long lastClientId;
    /** The messages since the latest check of the limits. */
    private int uncheckedMessageCount;

    // Of the limits in FixLimits, as far as the replicas' memory allows.
    private int idPercent = 100;
    private int fillPercent = 100;

    public boolean isEmpty() {
        return sessionsByMember.isEmpty();
    }

    public List<FixSession> getSessions() {
        return sessions;
    }

    public List<FixSession> getSessions(int member) {
        List<FixSession> memberSessions = sessionsByMember.get(member);
        return memberSessions == null ? List.of() : memberSessions;
    }

    public @Nullable FixSession findByConnection(long connectionId) {
        return sessionsByConnection.get(connectionId);
    }

    public FixSession getByClientId(long clientId) {
        return sessions.stream()
                .filter(session -> session.clientId == clientId)
                .findAny()
                .orElseThrow();
    }

    /**
     * Returns the session, which is created on first use. At a limit it replaces the longest idle session of this user or of a removed
     * one, and returns null if none of them is replaceable.
     */
    public @Nullable FixSession findOrCreate(int userId, String senderCompId, String targetCompId, UserStore users) {
        int member = UserIds.getMember(userId);
        for (FixSession session : getSessions(member)) {
            if (session.hasName(userId, senderCompId, targetCompId)) {
                return session;
            }
        }
        int memberLimit = sessions.size() < FixLimits.MAX_SESSION_COUNT
                ? FixLimits.MAX_SESSIONS_PER_MEMBER
                : FixLimits.GUARANTEED_SESSIONS_PER_MEMBER;
        boolean isAtUserLimit = getSessions(member).stream()
                        .filter(other -> other.userId == userId)
                        .count()
                >= FixLimits.MAX_SESSIONS_PER_USER;
        Predicate<FixSession> isCandidate = other -> other.userId == userId
                ? isReplaceable(other)
                : !isAtUserLimit && users.isRemoved(other.userId) && isIdle(other);
        if ((isAtUserLimit || getSessions(member).size() >= memberLimit) && !removeIdleSession(member, isCandidate)) {
            return null;
        }
        FixSession session = historyOwners.stream()
                .filter(owner -> owner.hasName(userId, senderCompId, targetCompId))
                .findAny()
                .orElse(null);
        if (session == null) {
            session = new FixSession(--lastClientId, userId, senderCompId, targetCompId, pools);
            session.raiseResendCutoff(resendCutoffTimesUs.getOrDefault(member, FixSession.NO_TIME));
        } else {
            historyOwners.remove(session);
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

    public void endEntry(FixSender sender) {
        uncheckedMessageCount += sender.getEntryMessageCount();
        if (uncheckedMessageCount >= Math.max(1, sessions.size() / SESSIONS_PER_MESSAGE)) {
            uncheckedMessageCount = 0;
            requestConfirmations(sender);
            enforceRetention();
        }
    }

    /** Keeps what live clients have read but not confirmed small, or it would displace messages that are not yet sent. */
    private void requestConfirmations(FixSender sender) {
        if (sumUsage(sessions, session -> session.store.getRecentByteCount()) <= CONFIRMATION_THRESHOLD_BYTES
                || sumUsage(sessions, SessionTable::countUnconfirmedRecentBytes) <= CONFIRMATION_THRESHOLD_BYTES) {
            return;
        }
        for (int index = 0; index < sessions.size(); index++) {
            FixSession session = sessions.get(index);
            if (session.isConnected()
                    && session.delivery.testRequestSeqNum <= session.delivery.confirmedSeqNum
                    && !session.delivery.isAwaitingFirstMessage
                    && countUnconfirmedRecentBytes(session) > SESSION_CONFIRMATION_THRESHOLD_BYTES) {
                sender.sendTestRequest(session);
            }
        }
    }

    /**
     * Evicts confirmed messages first. Then evicts from the sessions that retain the most, so that a busy one cannot
     * displace the history of a quiet one.
     */
    public void enforceRetention() {
        evictConfirmedFirst(
                FixLimits.MAX_RECENT_BYTES,
                session -> session.store.getRecentByteCount(),
                SessionTable::countConfirmedRecentBytes,
                recentEviction);
        evictExcess(
                sessions,
                FixLimits.MAX_CONFIRMED_FILL_BYTES,
                SessionTable::countConfirmedFillBytes,
                SessionTable::evictOlderFillBytes);
        evictConfirmedFirst(
                scaleLimit(FixLimits.MAX_FILL_BYTES, fillPercent),
                session -> session.store.countOlderFillBytes(session.store.getNextSeqNum()),
                SessionTable::countConfirmedFillBytes,
                SessionTable::evictOlderFillBytes);
        evictExcess(
                sessions,
                scaleLimit(FixLimits.MAX_RETIRED_ID_COUNT, idPercent),
                session -> session.orders.getRetiredIdCount(),
                retiredIdEviction);
        evictExcess(
                sessions,
                scaleLimit(FixLimits.MAX_FILLED_ID_COUNT, idPercent),
                session -> session.orders.getFilledIdCount(),
                filledIdEviction);
        evictExcess(
                historyOwners,
                scaleLimit(FixLimits.MAX_ARCHIVED_ID_COUNT, idPercent),
                session -> session.history.getEntryCount(),
                (session, count) -> session.history.evictEntries());
    }

    public void setRetention(int newIdPercent, int newFillPercent) {
        boolean isLower = newIdPercent < idPercent || newFillPercent < fillPercent;
        idPercent = newIdPercent;
        fillPercent = newFillPercent;
        if (isLower) {
            enforceRetention();
            enforceOutOfOrderLimit();
            pools.clearPools();
        }
    }

    public void startNextDay() {
        sessions.forEach(session -> evictFilledIds(session, session.orders.getFilledIdCount()));
        archive.startNextDay(historyOwners);
        removeOldestReplacedSessions();
    }

    public void enforceOutOfOrderLimit() {
        evictExcess(
                sessions,
                scaleLimit(FixLimits.MAX_OUT_OF_ORDER_BYTES, idPercent),
                session -> session.inbound.getWaitingByteCount(),
                (session, count) -> session.inbound.dropWaitingBytes(count));
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        output.writeLong(lastClientId);
        Snapshots.writeEach(output, historyOwners, session -> {
            session.writeSnapshot(output);
            output.writeBoolean(!isReplaced(session));
        });
        Snapshots.writeEach(output, resendCutoffTimesUs.entrySet(), entry -> {
            output.writeInt(entry.getKey());
            output.writeLong(entry.getValue());
        });
        output.writeInt(idPercent);
        output.writeInt(fillPercent);
        output.writeInt(uncheckedMessageCount);
    }

    public void readSnapshot(DataInput input) throws IOException {
        lastClientId = input.readLong();
        Snapshots.readEach(input, () -> {
            FixSession session = FixSession.readSnapshot(input, pools);
            if (input.readBoolean()) {
                addSession(session);
            } else {
                historyOwners.add(session);
            }
        });
        Snapshots.readEach(input, () -> resendCutoffTimesUs.put(input.readInt(), input.readLong()));
        idPercent = input.readInt();
        fillPercent = input.readInt();
        uncheckedMessageCount = input.readInt();
    }

    private static int scaleLimit(int limit, int percent) {
        return (int) ((long) limit * Math.max(MIN_RETENTION_PERCENT, percent) / 100);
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

    private boolean removeIdleSession(int member, Predicate<FixSession> isCandidate) {
        long replacedCount = historyOwners.stream()
                .filter(owner -> owner.member == member && isReplaced(owner) && hasHistory(owner))
                .count();
        if (replacedCount >= FixLimits.MAX_REPLACED_SESSIONS_PER_MEMBER) {
            return false;
        }
        Optional<FixSession> idleSession = getSessions(member).stream()
                .filter(isCandidate)
                .min(Comparator.comparingLong(session -> session.lastReceiveTimeNs));
        idleSession.ifPresent(session -> {
            evictRetiredIds(session, session.orders.getRetiredIdCount());
            evictFilledIds(session, session.orders.getFilledIdCount());
            session.orders = new SessionOrders(pools);
            // One number stands for the reports that a drop copy will miss, so that it gets a gap notice.
            if (session.isDropCopy) {
                session.delivery.lastReportSeqNum = session.store.getNextSeqNum();
            }
            session.store.evictAllMessages(session.isDropCopy ? 1 : 0);
            sessions.remove(session);
            getSessions(member).remove(session);
            historyOwners.remove(session);
            historyOwners.add(session);
            removeOldestReplacedSessions();
        });
        return idleSession.isPresent();
    }

    /** A client that continues a removed session is then a new one, and none of its old requests may be applied again. */
    private void removeOldestReplacedSessions() {
        int excessCount = historyOwners.size() - sessions.size() - FixLimits.MAX_REPLACED_SESSION_COUNT;
        if (excessCount <= 0) {
            return;
        }
        Set<FixSession> removedSessions = historyOwners.stream()
                .filter(owner -> !hasHistory(owner) && isReplaced(owner))
                .limit(excessCount)
                .collect(Collectors.toSet());
        for (FixSession session : removedSessions) {
            session.raiseResendCutoff(session.lastRequestTimeUs);
            resendCutoffTimesUs.merge(session.member, session.resendCutoffTimeUs, Math::max);
        }
        historyOwners.removeAll(removedSessions);
    }

    private boolean isReplaced(FixSession session) {
        return !getSessions(session.member).contains(session);
    }

    private static boolean hasHistory(FixSession session) {
        return !session.history.hasAllFingerprints()
                || session.history.getEntryCount() > 0
                || session.hasUnknownHistory;
    }

    /** A session that has or may get undelivered fills stays until it has been absent for a whole trading day. */
    private boolean isReplaceable(FixSession session) {
        boolean awaitsFills = session.isDropCopy || session.delivery.lastFillSeqNum > session.delivery.confirmedSeqNum;
        return isIdle(session) && (!awaitsFills || session.lastReceiveTradingDay + 1 < archive.getTradingDay());
    }

    private static boolean isIdle(FixSession session) {
        return !session.isConnected() && session.orders.getLiveOrderCount() == 0 && session.massCancels.isEmpty();
    }

    private static int countConfirmedRecentBytes(FixSession session) {
        return session.store.countRecentBytes(session.delivery.confirmedSeqNum);
    }

    private static int countUnconfirmedRecentBytes(FixSession session) {
        return session.store.getRecentByteCount() - countConfirmedRecentBytes(session);
    }

    private static int countConfirmedFillBytes(FixSession session) {
        return session.store.countOlderFillBytes(session.delivery.confirmedSeqNum);
    }

    private static void evictOlderFillBytes(FixSession session, int byteCount) {
        session.store.evictOlderFillBytes(byteCount);
    }

    private void evictConfirmedFirst(
            int limit,
            ToIntFunction<FixSession> usage,
            ToIntFunction<FixSession> confirmedUsage,
            ObjIntConsumer<FixSession> eviction) {
        long excess = sumUsage(sessions, usage) - limit;
        if (excess > 0) {
            long confirmedLimit = sumUsage(sessions, confirmedUsage) - excess;
            evictExcess(sessions, Math.max(0, confirmedLimit), confirmedUsage, eviction);
            if (confirmedLimit < 0) {
                evictExcess(sessions, limit, usage, eviction);
            }
        }
    }

    private static long sumUsage(List<FixSession> sessions, ToIntFunction<FixSession> usage) {
        long totalUsage = 0;
        for (int index = 0; index < sessions.size(); index++) {
            totalUsage += usage.applyAsInt(sessions.get(index));
        }
        return totalUsage;
    }

    private void evictExcess(
            List<FixSession> sessions,
            long limit,
            ToIntFunction<FixSession> usage,
            ObjIntConsumer<FixSession> eviction) {
        usages = usages.length < sessions.size() ? new int[2 * sessions.size()] : usages;
        long totalUsage = 0;
        for (int index = 0; index < sessions.size(); index++) {
            usages[index] = usage.applyAsInt(sessions.get(index));
            totalUsage += usages[index];
        }
        while (totalUsage > limit) {
            int index = findLargestUsage(sessions.size());
            eviction.accept(sessions.get(index), Math.max(1, usages[index] / EVICTION_DIVISOR));
            totalUsage -= usages[index];
            usages[index] = usage.applyAsInt(sessions.get(index));
            totalUsage += usages[index];
        }
    }

    private int findLargestUsage(int sessionCount) {
        int largestIndex = 0;
        int largestUsage = usages[0];
        for (int index = 1; index < sessionCount; index++) {
            if (usages[index] > largestUsage) {
                largestIndex = index;
                largestUsage = usages[index];
            }
        }
        return largestIndex;
    }
}
