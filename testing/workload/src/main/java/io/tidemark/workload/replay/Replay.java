package io.tidemark.workload.replay;

import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.workload.replay.driver.ConnectionPlan;
import io.tidemark.workload.replay.driver.ReplayOptions;
import io.tidemark.workload.replay.driver.ReplayTarget;
import io.tidemark.workload.replay.report.ReplayReport;
import io.tidemark.workload.tape.Tape;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One open-loop run of a tape: each row is sent at its time, whether or not earlier rows have been answered. */
public final class Replay {
    public static final String THREAD_NAME = "tidemark-replay";

    /** Lets every thread see the start time before it is due. */
    private static final Duration START_DELAY = Duration.ofMillis(20);

    private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration MAX_DURATION = Duration.ofDays(7);

    /** Is called on the thread of {@link #run} at the start and then once a second. */
    @FunctionalInterface
    public interface ProgressListener {
        ProgressListener NONE = (elapsedSeconds, answeredCount) -> {};

        void onProgress(long elapsedSeconds, long answeredCount) throws IOException;
    }

    private final CompletableFuture<Long> start = new CompletableFuture<>();
    private final CompletableFuture<Long> drainDeadline = new CompletableFuture<>();
    private final CompletableFuture<Boolean> workerFailure = new CompletableFuture<>();
    private final List<ReplayWorker> workers = new ArrayList<>();
    private final ReplayTarget target;
    private final ReplayOptions options;
    private final @Nullable HistoryCapture history;

    Replay(Tape tape, ReplayTarget target, ReplayOptions options, @Nullable HistoryCapture history) throws IOException {
        this.target = target;
        this.options = options;
        this.history = history;
        long durationNs = tape.getRowCount() == 0 ? 0 : options.getScheduledNs(tape, tape.getRowCount() - 1);
        if (durationNs > MAX_DURATION.toNanos()) {
            throw new InvalidInputException("at speed " + options.speed() + " the tape lasts more than "
                    + MAX_DURATION.toDays() + " days; time_us counts from the start of the replay");
        }
        var plan = new ConnectionPlan(tape, target, options);
        int threadCount =
                options.threadCount() > 0 ? options.threadCount() : selectThreadCount(plan.getRowCount(), durationNs);
        for (ConnectionPlan.Share share : plan.splitConnections(threadCount)) {
            HistoryRecorder recorder = history == null ? null : history.addRecorder(tape, options, share.rows.length);
            workers.add(new ReplayWorker(tape, target, options, share.connections.toIntArray(), share.rows, recorder));
        }
    }

    /** Plays {@code tape} against any target. {@link ClusterReplay} plays it against a Tidemark cluster. */
    public static ReplayReport playTape(Tape tape, ReplayTarget target, ReplayOptions options)
            throws IOException, InterruptedException {
        return new Replay(tape, target, options, null).run(ProgressListener.NONE);
    }

    ReplayReport run(ProgressListener progress) throws IOException, InterruptedException {
        // Empties the young generation. The run then allocates too little to fill it again.
        System.gc();
        ExecutorService threads = Executors.newCachedThreadPool(task -> new Thread(task, THREAD_NAME));
        try {
            List<Future<ReplayReport>> results = workers.stream()
                    .map(worker -> threads.submit(() -> runWorker(worker)))
                    .toList();
            combineWorkers(worker -> worker.connected).get();
            reportProgressUntilPlayed(startWorkers(), progress);
            if (workers.stream().allMatch(worker -> worker.played.join())) {
                target.awaitQuiescence();
            }
            drainDeadline.complete(System.nanoTime() + DRAIN_TIMEOUT.toNanos());
            ReplayReport report = new ReplayReport();
            for (Future<ReplayReport> result : results) {
                report.addAll(result.get());
            }
            return report;
        } catch (ExecutionException error) {
            if (error.getCause() instanceof IOException cause) {
                throw cause;
            }
            throw new CompletionException(error);
        } finally {
            start.cancel(false);
            drainDeadline.cancel(false);
            threads.shutdown();
        }
    }

    /** Leaves three quarters of the cores to a cluster on the same machine. */
    private int selectThreadCount(int rowCount, long durationNs) {
        double requestsPerSecond = rowCount / Math.max(1, durationNs / 1e9);
        int neededCount = (int) Math.ceil(requestsPerSecond / target.getRequestsPerSecondPerThread());
        return Math.max(1, Math.min(neededCount, Runtime.getRuntime().availableProcessors() / 4));
    }

    private ReplayReport runWorker(ReplayWorker worker) throws IOException {
        try {
            return worker.run(start, drainDeadline);
        } catch (IOException | RuntimeException | Error error) {
            workerFailure.completeExceptionally(error);
            throw error;
        }
    }

    /** Returns the start as a value of {@code System.nanoTime}. */
    private long startWorkers() {
        Instant now = Instant.now();
        long nowNs = System.nanoTime();
        Instant startTime = Objects.requireNonNullElse(options.startTime(), now.plus(START_DELAY));
        Duration delay = Duration.between(now, startTime);
        if (delay.isNegative() || delay.compareTo(MAX_DURATION) > 0) {
            throw new InvalidInputException("start time " + startTime + " must be within " + MAX_DURATION.toDays()
                    + " days after " + now + ", when the replay was ready");
        }
        long startNs = nowNs + delay.toNanos();
        if (history != null) {
            history.setStart(startTime, startNs);
        }
        start.complete(startNs);
        return startNs;
    }

    private void reportProgressUntilPlayed(long startNs, ProgressListener progress)
            throws IOException, InterruptedException, ExecutionException {
        Future<?> played = combineWorkers(worker -> worker.played);
        for (long second = 0; ; second++) {
            try {
                played.get(startNs + TimeUnit.SECONDS.toNanos(second) - System.nanoTime(), TimeUnit.NANOSECONDS);
                return;
            } catch (TimeoutException nextSecond) {
                progress.onProgress(
                        second,
                        workers.stream()
                                .mapToLong(ReplayWorker::getAnsweredCount)
                                .sum());
            }
        }
    }

    /** Returns a future that completes when {@code stage} has completed for all workers, or one worker has failed. */
    private Future<?> combineWorkers(Function<ReplayWorker, CompletableFuture<?>> stage) {
        return CompletableFuture.anyOf(
                workerFailure,
                CompletableFuture.allOf(workers.stream().map(stage).toArray(CompletableFuture<?>[]::new)));
    }
}
