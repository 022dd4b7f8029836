package io.tidemark.protocol.request;

import io.tidemark.protocol.Messages;
import io.tidemark.protocol.base.KeyedHash;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.base.UserIds;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.RequestBatchDecoder;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.agrona.DirectBuffer;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Replicated state that applies each request of a {@code RequestBatch} once, however often the client sends it.
 *
 * <p>A {@code clientId} belongs to the user that used it first. The table is bounded: when it is full, the member with
 * the most clients without a session loses the least recently active half of those, so no member can evict one that has fewer. A
 * later batch of an evicted client is dropped, unless it starts at the {@code clientId}. A client therefore repeats its first batch
 * only while {@link #getEvictionCount} is unchanged.
 */
public final class RequestDeduplicator {
    public static final int MAX_CLIENT_COUNT = 16_384;

    /** Receives the requests that have not been applied before. */
    @FunctionalInterface
    public interface RequestHandler {
        void onRequest(long requestId, DirectBuffer buffer, int offset);
    }

    private static final class Client {
        final long clientId;
        final int userId;
        long nextRequestId;
        long lastUseNumber;
        boolean hasSession;

        Client(long clientId, int userId, long nextRequestId, long lastUseNumber) {
            this.clientId = clientId;
            this.userId = userId;
            this.nextRequestId = nextRequestId;
            this.lastUseNumber = lastUseNumber;
        }

        int getMember() {
            return UserIds.getMember(userId);
        }
    }

    private final RequestBatchDecoder batch = new RequestBatchDecoder();

    /** By {@link KeyedHash#mixValue} of the client id. */
    private final Long2ObjectHashMap<Client> clients = new Long2ObjectHashMap<>();

    private final RecentResults results = new RecentResults();

    /** The event position at the latest eviction of each member's clients. */
    private final Map<Integer, Long> evictionPositionsByMember = new TreeMap<>();

    private final LongSupplier eventPositionSource;
    private long useCount;
    private long evictionCount;

    /** For a group without events. */
    public RequestDeduplicator() {
        this(() -> 0);
    }

    public RequestDeduplicator(LongSupplier eventPositionSource) {
        this.eventPositionSource = eventPositionSource;
    }

    /** Applies a well-formed batch, unless it leaves a gap in the request ids or has another user's client id. */
    public void applyBatch(DirectBuffer buffer, int offset, int length, RequestHandler handler) {
        long clientId = Messages.wrapDecoder(batch, buffer, offset).clientId();
        long requestId = batch.firstRequestId();
        if (requestId > getNextRequestId(clientId) || !claimClientId(clientId, batch.member())) {
            return;
        }
        Client client = clients.get(KeyedHash.mixValue(clientId));
        int position = offset + Messages.getFixedLength(buffer, offset);
        for (; position < offset + length; position += Messages.getFixedLength(buffer, position), requestId++) {
            if (requestId == client.nextRequestId) {
                client.nextRequestId++;
                handler.onRequest(requestId, buffer, position);
            }
        }
    }

    /** Returns the id of the client's first request that is not applied yet. */
    public long getNextRequestId(long clientId) {
        Client client = clients.get(KeyedHash.mixValue(clientId));
        return client == null ? clientId : client.nextRequestId;
    }

    /** Keeps the result of a request that has no account event. Does nothing for a client that sends no batches, or is evicted. */
    public void recordResult(long clientId, long requestId, Reason reason) {
        Client client = clients.get(KeyedHash.mixValue(clientId));
        if (client != null) {
            results.addResult(client.getMember(), clientId, requestId, reason);
        }
    }

    public @Nullable Reason findResult(long clientId, long requestId) {
        return results.findResult(getOwner(clientId), clientId, requestId);
    }

    /** Returns the member that owns {@code clientId}, or -1 if it is unused or an operator's. */
    public int getOwner(long clientId) {
        Client client = clients.get(KeyedHash.mixValue(clientId));
        return client == null ? -1 : client.getMember();
    }

    /** Returns whether {@code clientId} is unused or belongs to {@code userId}. */
    public boolean canUseClientId(long clientId, int userId) {
        Client client = clients.get(KeyedHash.mixValue(clientId));
        return client == null || client.userId == userId;
    }

    /** Records a use of {@code clientId} in a session of {@code userId}, or returns false if it belongs to another user. */
    public boolean claimClientId(long clientId, int userId) {
        Client client = getOrAddClient(clientId, userId);
        if (client.userId != userId) {
            return false;
        }
        recordUse(client, /* hasSession= */ true);
        return true;
    }

    /** Notes the start or the end of a session. Does nothing for an unknown client. */
    public void setHasSession(long clientId, boolean hasSession) {
        Client client = clients.get(KeyedHash.mixValue(clientId));
        if (client != null) {
            recordUse(client, hasSession);
        }
    }

    /** Ends all sessions, as a change of leader does. Their clients become the most recently active. */
    public void endSessions() {
        listClientsByActivity(client -> client.hasSession)
                .forEach(client -> recordUse(client, /* hasSession= */ false));
    }

    public long getEvictionCount() {
        return evictionCount;
    }

    /** Returns whether a client of {@code member} was evicted at or after {@code eventPosition}. */
    public boolean hasEvictedSince(int member, long eventPosition) {
        return evictionPositionsByMember.getOrDefault(member, Long.MIN_VALUE) >= eventPosition;
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        output.writeLong(useCount);
        output.writeLong(evictionCount);
        Snapshots.writeEach(output, listClientsByActivity(client -> true), client -> {
            output.writeLong(client.clientId);
            output.writeInt(client.userId);
            output.writeLong(client.nextRequestId);
            output.writeLong(client.lastUseNumber);
            output.writeBoolean(client.hasSession);
        });
        results.writeSnapshot(output);
        Snapshots.writeEach(output, evictionPositionsByMember.entrySet(), entry -> {
            output.writeInt(entry.getKey());
            output.writeLong(entry.getValue());
        });
    }

    public void readSnapshot(DataInput input) throws IOException {
        useCount = input.readLong();
        evictionCount = input.readLong();
        Snapshots.readEach(input, () -> {
            Client client = new Client(input.readLong(), input.readInt(), input.readLong(), input.readLong());
            client.hasSession = input.readBoolean();
            clients.put(KeyedHash.mixValue(client.clientId), client);
        });
        results.readSnapshot(input);
        Snapshots.readEach(input, () -> evictionPositionsByMember.put(input.readInt(), input.readLong()));
    }

    private Client getOrAddClient(long clientId, int userId) {
        Client client = clients.get(KeyedHash.mixValue(clientId));
        if (client == null) {
            if (clients.size() == MAX_CLIENT_COUNT) {
                evictClientsOfLargestMember();
            }
            client = new Client(clientId, userId, clientId, 0);
            clients.put(KeyedHash.mixValue(clientId), client);
        }
        return client;
    }

    private void recordUse(Client client, boolean hasSession) {
        client.lastUseNumber = ++useCount;
        client.hasSession = hasSession;
    }

    /** An engine does not log the end of a session, so all of its clients may seem to have one. */
    private void evictClientsOfLargestMember() {
        evictionCount++;
        boolean hasIdleClient = clients.values().stream().anyMatch(client -> !client.hasSession);
        Map<Integer, List<Client>> clientsByMember =
                listClientsByActivity(client -> !hasIdleClient || !client.hasSession).stream()
                        .collect(Collectors.groupingBy(Client::getMember, LinkedHashMap::new, Collectors.toList()));
        List<Client> largest = Collections.max(clientsByMember.values(), Comparator.comparingInt(List::size));
        evictionPositionsByMember.put(largest.get(0).getMember(), eventPositionSource.getAsLong());
        largest.subList(0, (largest.size() + 1) / 2).forEach(idle -> clients.remove(KeyedHash.mixValue(idle.clientId)));
    }

    private List<Client> listClientsByActivity(Predicate<Client> filter) {
        return clients.values().stream()
                .filter(filter)
                .sorted(Comparator.comparingLong(client -> client.lastUseNumber))
                .toList();
    }
}
