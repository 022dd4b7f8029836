package io.tidemark.protocol.request;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.Messages;
import io.tidemark.protocol.wire.CancelOrderEncoder;
import io.tidemark.protocol.wire.RequestBatchEncoder;
import java.util.ArrayList;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class RequestDeduplicatorTest {
    private static final int MEMBER = 0;
    private static final int OTHER_MEMBER = 1;

    private final RequestDeduplicator deduplicator = new RequestDeduplicator();
    private final List<Long> appliedIds = new ArrayList<>();

    @Test
    void overlappingBatchesApplyEachRequestOnceAndAGapIsDropped() {
        applyBatch(100, 100, 2);
        applyBatch(100, 105, 1);
        applyBatch(100, 101, 3);
        assertThat(appliedIds).containsExactly(100L, 101L, 102L, 103L);
    }

    @Test
    void fullTableEvictsIdleClientsOnly() {
        applyBatch(10, 10, 1);
        for (int client = 0; client < RequestDeduplicator.MAX_CLIENT_COUNT; client++) {
            applyBatch(1_000_000 + client, 1_000_000 + client, 1);
            applyBatch(20, 20, 1);
        }
        appliedIds.clear();
        applyBatch(10, 11, 1);
        applyBatch(20, 20, 2);
        assertThat(appliedIds).containsExactly(21L);
    }

    @Test
    void memberThatFillsTheTableEvictsOnlyItsOwnClients() {
        applyBatch(OTHER_MEMBER, 10, 10, 1);
        for (int client = 0; client < 2 * RequestDeduplicator.MAX_CLIENT_COUNT; client++) {
            applyBatch(1_000_000 + client, 1_000_000 + client, 1);
        }

        assertThat(deduplicator.getNextRequestId(10)).isEqualTo(11);
        assertThat(deduplicator.getNextRequestId(1_000_000)).isEqualTo(1_000_000);
    }

    @Test
    void batchWithAnotherMembersClientIdIsDropped() {
        applyBatch(MEMBER, 10, 10, 1);
        applyBatch(OTHER_MEMBER, 10, 11, 5);
        applyBatch(MEMBER, 10, 11, 1);

        assertThat(appliedIds).containsExactly(10L, 11L);
    }

    private void applyBatch(int clientId, int firstRequestId, int requestCount) {
        applyBatch(MEMBER, clientId, firstRequestId, requestCount);
    }

    private void applyBatch(int member, int clientId, int firstRequestId, int requestCount) {
        UnsafeBuffer buffer = new UnsafeBuffer(new byte[256]);
        int length = Messages.wrapEncoder(new RequestBatchEncoder(), buffer, 0)
                .clientId(clientId)
                .firstRequestId(firstRequestId)
                .member(member)
                .limit();
        for (int index = 0; index < requestCount; index++) {
            length = Messages.wrapEncoder(new CancelOrderEncoder(), buffer, length)
                    .limit();
        }
        deduplicator.applyBatch(buffer, 0, length, (requestId, request, offset) -> appliedIds.add(requestId));
    }
}
