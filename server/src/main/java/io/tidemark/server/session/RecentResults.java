package io.tidemark.server.session;

import io.tidemark.protocol.wire.Reason;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The results of the latest marks and mass cancels, which a client cannot recover from the account events. Every replica
 * records them, so that a new leader can answer the retransmission of a request that is already applied.
 *
 * <p>When the table is full, the member with the most results loses its older half, so no member can evict a result of
 * one that has fewer. All operators count as one member.
 */
final class RecentResults {
    static final int MAX_RESULT_COUNT = 32_768;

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

    private final Map<Integer, Map<RequestKey, Reason>> resultsByMember = new HashMap<>();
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

    private void evictResultsOfLargestMember() {
        Map<RequestKey, Reason> largest = Collections.max(resultsByMember.values(), Comparator.comparingInt(Map::size));
        int evictedCount = (largest.size() + 1) / 2;
        largest.keySet().stream().limit(evictedCount).toList().forEach(largest::remove);
        resultCount -= evictedCount;
    }
}
