package io.tidemark.protocol.request;

import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.Reason;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The results of the latest marks, mass cancels and refused requests, which a client cannot recover from the account events. They
 * are replicated state, so that any later leader can answer the retransmission of a request that is already applied.
 *
 * <p>When the table is full, the member with the most results loses its older half, so no member can evict a result of
 * one that has fewer. All operators count as one member.
 */
public final class RecentResults {
    public static final int MAX_RESULT_COUNT = 32_768;

    /** Clients choose their first request id, so the request ids of two clients may overlap. */
    private record RequestKey(long clientId, long requestId) implements Comparable<RequestKey> {
        /** Lets a hash map keep colliding keys in a tree. */
        @Override
        public int compareTo(RequestKey other) {
            return clientId == other.clientId
                    ? Long.compare(requestId, other.requestId)
                    : Long.compare(clientId, other.clientId);
        }
    }

    private final Map<Integer, Map<RequestKey, Reason>> resultsByMember = new TreeMap<>();
    private int resultCount;

    /** {@code member} is the owner of {@code clientId}. */
    void addResult(int member, long clientId, long requestId, Reason reason) {
        if (resultCount == MAX_RESULT_COUNT) {
            evictResultsOfLargestMember();
        }
        Map<RequestKey, Reason> results = resultsByMember.computeIfAbsent(member, key -> new LinkedHashMap<>());
        if (results.put(new RequestKey(clientId, requestId), reason) == null) {
            resultCount++;
        }
    }

    @Nullable
    Reason findResult(int member, long clientId, long requestId) {
        return resultsByMember.getOrDefault(member, Map.of()).get(new RequestKey(clientId, requestId));
    }

    void writeSnapshot(DataOutput output) throws IOException {
        Snapshots.writeEach(output, resultsByMember.entrySet(), results -> {
            output.writeInt(results.getKey());
            Snapshots.writeEach(output, results.getValue().entrySet(), result -> {
                Snapshots.writeLongs(
                        output, result.getKey().clientId(), result.getKey().requestId());
                output.writeShort(result.getValue().value());
            });
        });
    }

    void readSnapshot(DataInput input) throws IOException {
        Snapshots.readEach(input, () -> {
            int member = input.readInt();
            Snapshots.readEach(
                    input, () -> addResult(member, input.readLong(), input.readLong(), Reason.get(input.readShort())));
        });
    }

    private void evictResultsOfLargestMember() {
        Map<RequestKey, Reason> largest = Collections.max(resultsByMember.values(), Comparator.comparingInt(Map::size));
        int evictedCount = (largest.size() + 1) / 2;
        largest.keySet().stream().limit(evictedCount).toList().forEach(largest::remove);
        resultCount -= evictedCount;
        resultsByMember.values().removeIf(Map::isEmpty);
    }
}
