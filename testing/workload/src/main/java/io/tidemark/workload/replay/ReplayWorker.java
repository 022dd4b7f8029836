package io.tidemark.workload.replay;

import io.tidemark.protocol.wire.AccountEventDecoder;
import io.tidemark.protocol.wire.EventType;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.workload.replay.driver.ReplayOptions;
import io.tidemark.workload.replay.driver.ReplayTarget;
import io.tidemark.workload.replay.driver.ReplayTarget.Driver;
import io.tidemark.workload.replay.report.LatencyDistribution;
import io.tidemark.workload.replay.report.LatencyKind;
import io.tidemark.workload.replay.report.ReplayReport;
import io.tidemark.workload.replay.report.ReplayReport.Count;
import io.tidemark.workload.tape.Action;
import io.tidemark.workload.tape.Tape;
import java.io.IOException;
import java.util.BitSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.collections.IntArrayQueue;
import org.jspecify.annotations.Nullable;

/** One thread of a replay: sends the rows of its connections when they are due, and records the responses. */
final class ReplayWorker implements ReplayTarget.Listener {
    private static final long IDLE_POLL_NS = TimeUnit.MILLISECONDS.toNanos(5);
    /** Bounds the time between two polls while the thread is behind its schedule. */
    private static final int MAX_ROWS_PER_POLL = 4_096;

    final CompletableFuture<Boolean> connected = new CompletableFuture<>();
    /** Completes with whether every request was answered. */
    final CompletableFuture<Boolean> played = new CompletableFuture<>();

    private final ReplayReport report = new ReplayReport();
    private final LatencyDistribution sendLatency = report.getLatency(LatencyKind.SEND);
    private final AtomicLong answeredCount = new AtomicLong();
    private final Tape tape;
    private final ReplayTarget target;
    private final ReplayOptions options;
    private final int[] connections;
    private final int[] rows;
    private final @Nullable HistoryRecorder history;
    private final BitSet answeredRows;
    /** By connection, the rows that are due but met back pressure. */
    private final IntArrayQueue[] backlogs;

    private int backlogRowCount;
    private int nextRowIndex;
    private long startNs;

    ReplayWorker(
            Tape tape,
            ReplayTarget target,
            ReplayOptions options,
            int[] connections,
            int[] rows,
            @Nullable HistoryRecorder history) {
        this.tape = tape;
        this.target = target;
        this.options = options;
        this.connections = connections;
        this.rows = rows;
        this.history = history;
        answeredRows = new BitSet(tape.getRowCount());
        backlogs = Stream.generate(IntArrayQueue::new)
                .limit(target.getConnectionCount())
                .toArray(IntArrayQueue[]::new);
        report.addCount(Count.REQUESTS, rows.length);
        report.addCount(
                Count.ORDERS,
                IntStream.of(rows)
                        .parallel()
                        .filter(row -> tape.getAction(row) == Action.NEW)
                        .count());
    }

    /** Both futures give a value of {@code System.nanoTime}. Cancelling {@code drainDeadline} aborts the run. */
    ReplayReport run(CompletableFuture<Long> start, CompletableFuture<Long> drainDeadline) throws IOException {
        try (Driver driver = target.openDriver(connections, this)) {
            connected.complete(true);
            pollUntil(driver, start::isDone);
            startNs = start.join();
            while (nextRowIndex < rows.length && !drainDeadline.isDone()) {
                playDueRows(driver);
            }
            awaitResponses(driver, drainDeadline);
            played.complete(getAnsweredCount() == rows.length);
            pollUntil(driver, drainDeadline::isDone);
            pollUntil(driver, () -> System.nanoTime() - drainDeadline.join() >= 0 || driver.isDrained());
        }
        report.addCount(Count.UNANSWERED, rows.length - getAnsweredCount());
        return report;
    }

    /** Any thread may call. */
    long getAnsweredCount() {
        return answeredCount.get();
    }

    @Override
    public void onEvent(int row, AccountEventDecoder event) {
        long nowNs = System.nanoTime();
        EventType type = event.eventType();
        if (row != NO_ROW) {
            recordResponse(row, type == EventType.CANCELLED ? Reason.NONE : event.reason(), nowNs);
        } else if (type == EventType.FILLED && event.reason() != Reason.EXPIRED) {
            report.addCount(Count.FILLS, 1);
        }
        if (history != null) {
            history.recordEvent(nowNs, row, event);
        }
    }

    @Override
    public void onResult(int row, Reason reason) {
        long nowNs = System.nanoTime();
        if (recordResponse(row, reason, nowNs) && history != null) {
            history.recordResult(nowNs, row, reason);
        }
    }

    private boolean recordResponse(int row, Reason reason, long nowNs) {
        if (answeredRows.get(row)) {
            return false;
        }
        answeredRows.set(row);
        answeredCount.lazySet(answeredCount.get() + 1);
        report.recordResponse(tape.getAction(row), reason, options.getScheduledNs(tape, row), nowNs - startNs);
        return true;
    }

    private void playDueRows(Driver driver) throws IOException {
        long nowNs = System.nanoTime();
        if (backlogRowCount > 0) {
            sendBacklogs(driver, nowNs);
        }
        long waitNs = IDLE_POLL_NS;
        int endIndex = Math.min(rows.length, nextRowIndex + MAX_ROWS_PER_POLL);
        for (; nextRowIndex < endIndex; nextRowIndex++) {
            int row = rows[nextRowIndex];
            waitNs = Math.min(IDLE_POLL_NS, getSendNs(row) - (nowNs - startNs));
            if (waitNs > 0) {
                break;
            }
            int connection = target.getConnection(row);
            if (!backlogs[connection].isEmpty() || !trySendRow(driver, connection, row, nowNs)) {
                backlogs[connection].addInt(row);
                backlogRowCount++;
            }
        }
        driver.poll(nowNs + waitNs);
    }

    /** Rounds the scheduled time up to a multiple of the send interval. */
    private long getSendNs(int row) {
        long scheduledNs = options.getScheduledNs(tape, row);
        long intervalNs = options.sendInterval().toNanos();
        return intervalNs == 0 ? scheduledNs : scheduledNs + Math.floorMod(-scheduledNs, intervalNs);
    }

    private void sendBacklogs(Driver driver, long nowNs) throws IOException {
        for (int connection : connections) {
            IntArrayQueue backlog = backlogs[connection];
            while (!backlog.isEmpty() && trySendRow(driver, connection, backlog.peekInt(), nowNs)) {
                backlog.removeInt();
                backlogRowCount--;
            }
        }
    }

    private boolean trySendRow(Driver driver, int connection, int row, long nowNs) throws IOException {
        if (!driver.sendRow(connection, row)) {
            return false;
        }
        sendLatency.recordLatency(options.getScheduledNs(tape, row), nowNs - startNs);
        if (history != null) {
            history.recordSent(nowNs, row);
        }
        return true;
    }

    private void awaitResponses(Driver driver, Future<?> abortSignal) throws IOException {
        long lastResponseNs = System.nanoTime();
        while (getAnsweredCount() < rows.length
                && System.nanoTime() - lastResponseNs
                        < options.responseTimeout().toNanos()
                && !abortSignal.isDone()) {
            long previousCount = getAnsweredCount();
            playDueRows(driver);
            if (getAnsweredCount() != previousCount) {
                lastResponseNs = System.nanoTime();
            }
        }
    }

    private static void pollUntil(Driver driver, BooleanSupplier condition) throws IOException {
        while (!condition.getAsBoolean()) {
            driver.poll(System.nanoTime() + IDLE_POLL_NS);
        }
    }
}
