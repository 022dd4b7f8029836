package io.tidemark.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.admin.AdminRequest;
import io.tidemark.protocol.admin.CancelRequest;
import io.tidemark.protocol.admin.LeaderTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class EngineCancelsTest implements AdminCaller {
    private static final int REACHABLE_ENGINE = 1;
    private static final LeaderTime TIME = new LeaderTime(1, 0);

    private final CompletableFuture<LeaderTime> partitionEnd = new CompletableFuture<>();
    private final List<Integer> cancellingEngines = new ArrayList<>();
    private boolean isAbandoned;

    @Override
    public GroupLayout getLayout() {
        return new GroupLayout(1, 2, 1);
    }

    @Override
    @SuppressWarnings("unchecked") // Each branch gives the result type of its request.
    public <R> CompletableFuture<R> call(int group, AdminRequest<R> request, Duration timeout) {
        if (request instanceof CancelRequest.CancelAll) {
            cancellingEngines.add(group);
            return (CompletableFuture<R>) CompletableFuture.completedFuture(List.<Integer>of());
        }
        return (CompletableFuture<R>)
                (group == REACHABLE_ENGINE ? CompletableFuture.completedFuture(TIME) : partitionEnd);
    }

    @Test
    void engineThatReturnsAfterTheAbandonmentGetsNoCancel() {
        var result = EngineCancels.cancelAllUnlessAbandoned(this, "M", null, () -> {
            if (isAbandoned) {
                throw new IllegalStateException("abandoned");
            }
        });

        isAbandoned = true;
        partitionEnd.complete(TIME);

        assertThat(cancellingEngines).containsExactly(REACHABLE_ENGINE);
        assertThat(result).isCompletedExceptionally();
    }
}
