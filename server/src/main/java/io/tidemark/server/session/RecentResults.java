package io.tidemark.server.session;

import io.tidemark.protocol.wire.Reason;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The results of the latest marks and mass cancels, which a client cannot recover from the account events. Every replica
 * records them, so that a new leader can answer the retransmission of a request that is already applied.
 */
final class RecentResults {
    private static final int MAX_RESULT_COUNT = 16_384;

    private final Map<Long, Reason> reasonsByRequestId = new LinkedHashMap<>();

    void addResult(long requestId, Reason reason) {
        reasonsByRequestId.put(requestId, reason);
        if (reasonsByRequestId.size() > MAX_RESULT_COUNT) {
            reasonsByRequestId.remove(reasonsByRequestId.keySet().iterator().next());
        }
    }

    @Nullable
    Reason findResult(long requestId) {
        return reasonsByRequestId.get(requestId);
    }
}
