package io.tidemark.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.admin.AdminRequest;
import io.tidemark.protocol.admin.CancelRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class EngineCancelsTest implements AdminCaller {
    private static final int REACHABLE_ENGINE = 1;

    private final CompletableFuture<List<Integer>> partitionEnd = new CompletableFuture<>();
    private final List<Integer> cancellingEngines = new ArrayList<>();
    private boolean isAbandoned;

    @Override
    public GroupLayout getLayout() {
        return new GroupLayout(1, 2, 1);
    }

    @Override
    @SuppressWarnings("unchecked") // Every request of a cancel-all has this result.
    public <R> CompletableFuture<R> call(int group, AdminRequest<R> request, Duration timeout) {
        if (request instanceof CancelRequest.CancelAll) {
            cancellingEngines.add(group);
        }
        return (CompletableFuture<R>)
                (group == REACHABLE_ENGINE ? CompletableFuture.completedFuture(List.<Integer>of()) : partitionEnd);
    }

    @Test
    void engineThatReturnsAfterTheAbandonmentGetsNoCancel() {
        var result = EngineCancels.cancelAllUnlessAbandoned(this, "M", null, () -> {
            if (isAbandoned) {
                throw new IllegalStateException("abandoned");
            }
        });

        isAbandoned = true;
        partitionEnd.complete(List.of());

        assertThat(cancellingEngines).containsExactly(REACHABLE_ENGINE);
        assertThat(result).isCompletedExceptionally();
    }
}
