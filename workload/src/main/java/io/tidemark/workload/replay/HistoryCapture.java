package io.tidemark.workload.replay;

import io.tidemark.client.core.Directory;
import io.tidemark.workload.history.HistoryRow;
import io.tidemark.workload.history.HistoryWriter;
import io.tidemark.workload.tape.Tape;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import org.agrona.CloseHelper;

/** The history of one replay: a recorder for each thread, merged by time into one file afterwards. */
final class HistoryCapture implements Closeable {
    private record NextRow(HistoryRow row, HistoryRecorder source) {}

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
        Queue<NextRow> nextRows =
                new PriorityQueue<>(Comparator.comparingLong(next -> next.row().timeUs()));
        for (HistoryRecorder recorder : recorders) {
            offerNextRow(nextRows, recorder);
        }
        while (!nextRows.isEmpty()) {
            NextRow earliest = nextRows.remove();
            writer.writeRow(earliest.row());
            offerNextRow(nextRows, earliest.source());
        }
    }

    @Override
    public void close() {
        CloseHelper.closeAll(recorders);
    }

    private void offerNextRow(Queue<NextRow> nextRows, HistoryRecorder recorder) throws IOException {
        if (recorder.hasRows()) {
            nextRows.add(new NextRow(recorder.readRow(startTimeUs, startNs), recorder));
        }
    }
}
