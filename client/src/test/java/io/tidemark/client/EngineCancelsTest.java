package io.tidemark.client;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.admin.AdminRequest;
import io.tidemark.protocol.admin.CancelRequest;
import io.tidemark.protocol.admin.LeaderTime;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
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
        var result = EngineCancels.cancelAllUnlessAbandoned(this, new CallLimiter(), "M", null, () -> {
            if (isAbandoned) {
                throw new IllegalStateException("abandoned");
            }
        });

        isAbandoned = true;
        partitionEnd.complete(TIME);

        assertThat(cancellingEngines).containsExactly(REACHABLE_ENGINE);
        assertThat(result).isCompletedExceptionally();
    }

    @Test
    void concurrentCancelsDoNotExpireBehindEachOthersQueries() {
        var engine = new SerialEngine();
        var limiter = new CallLimiter();
        var results = IntStream.range(0, 240)
                .mapToObj(index -> EngineCancels.cancelAllUnlessAbandoned(engine, limiter, "M", "A" + index, () -> {}))
                .toList();

        while (!engine.calls.isEmpty()) {
            engine.calls.remove().run();
        }

        assertThat(results).allMatch(CompletableFuture::isDone);
        assertThat(engine.expiredCount).isZero();
    }

    /** Serves one call in 5 ms, as a node does for a member. */
    private static final class SerialEngine implements AdminCaller {
        final Queue<Runnable> calls = new ArrayDeque<>();
        LeaderTime time = TIME;
        int expiredCount;

        @Override
        public GroupLayout getLayout() {
            return new GroupLayout(1, 1, 1);
        }

        @Override
        @SuppressWarnings("unchecked") // Each branch gives the result type of its request.
        public <R> CompletableFuture<R> call(int group, AdminRequest<R> request, Duration timeout) {
            var result = new CompletableFuture<Object>();
            calls.add(() -> {
                time = time.addDuration(Duration.ofMillis(5));
                if (request instanceof CancelRequest.CancelAll cancel) {
                    expiredCount += requireNonNull(cancel.deadline()).isExpiredAt(time) ? 1 : 0;
                    result.complete(List.of());
                } else {
                    result.complete(time);
                }
            });
            return (CompletableFuture<R>) result;
        }
    }
}
