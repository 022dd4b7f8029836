package io.tidemark.workload.replay;

import io.tidemark.client.core.Directory;
import io.tidemark.workload.history.HistoryMerge;
import io.tidemark.workload.history.HistoryWriter;
import io.tidemark.workload.tape.Tape;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import org.agrona.CloseHelper;

/** The history of one replay: a recorder for each thread, merged by time into one file afterwards. */
final class HistoryCapture implements Closeable {
    private final List<HistoryRecorder> recorders = new ArrayList<>();
    private final Directory directory;
    private final Path spillDirectory;
    private long startTimeUs;
    private long startNs;

    HistoryCapture(Directory directory, Path spillDirectory) {
        this.directory = directory;
        this.spillDirectory = spillDirectory;
    }

    /** The recorders share a third of the heap, in proportion to their {@code rowCount}. */
    HistoryRecorder addRecorder(Tape tape, ReplayOptions options, int rowCount) throws IOException {
        long maxMemoryBytes = Runtime.getRuntime().maxMemory() / 3 / Math.max(1, tape.getRowCount()) * rowCount;
        var recorder = new HistoryRecorder(tape, options, directory, spillDirectory, rowCount, maxMemoryBytes);
        recorders.add(recorder);
        return recorder;
    }

    void setStart(Instant startTime, long startNs) {
        this.startNs = startNs;
        startTimeUs = ChronoUnit.MICROS.between(Instant.EPOCH, startTime);
    }

    void writeTo(HistoryWriter writer) throws IOException {
        HistoryMerge.mergeSources(recorders.stream().map(this::createSource).toList(), writer);
    }

    @Override
    public void close() {
        CloseHelper.closeAll(recorders);
    }

    private HistoryMerge.Source createSource(HistoryRecorder recorder) {
        return () -> recorder.hasRows() ? recorder.readRow(startTimeUs, startNs) : null;
    }
}
