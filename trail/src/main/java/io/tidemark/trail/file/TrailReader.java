package io.tidemark.trail.file;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.luben.zstd.ZstdInputStream;
import io.tidemark.protocol.Decimals;
import io.tidemark.protocol.base.InvalidInputException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Searches a trail, to which a recorder may be appending. */
public final class TrailReader {
    /** A page ends behind the frame with which it has this many rows. */
    private static final int MIN_PAGE_ROW_COUNT = 1_000;

    private static final long MICROS_PER_DAY = TimeUnit.DAYS.toMicros(1);

    /** A date, and the number of its frames that earlier pages have covered. */
    private static final Pattern CURSOR = Pattern.compile("([0-9]{1,7})-([0-9]{1,9})");

    private final Path directory;
    private final Checkpoint checkpoint;

    /** Fails unless a recorder of {@code clusterId} has written to {@code directory}. */
    public TrailReader(Path directory, long clusterId) throws IOException {
        this.directory = directory;
        checkpoint = Checkpoint.read(directory)
                .filter(stored -> stored.clusterId() == clusterId)
                .orElseThrow(() -> new IOException(
                        "this node has no order trail of its cluster; run 'tidemark record' on the directory '"
                                + TrailLayout.DIRECTORY_NAME + "' beside its topology file"));
    }

    public OrderHistory readHistory(OrderHistory.Query query) throws IOException {
        long firstDay = query.from().toEpochDay();
        int skippedFrameCount = 0;
        if (query.cursor() != null) {
            Matcher cursor = CURSOR.matcher(query.cursor());
            if (!cursor.matches() || Long.parseLong(cursor.group(1)) < firstDay) {
                throw new InvalidInputException(
                        "cursor: " + Decimals.quote(query.cursor()) + " is not from a page of these dates");
            }
            firstDay = Long.parseLong(cursor.group(1));
            skippedFrameCount = Integer.parseInt(cursor.group(2));
        }
        List<TrailRow> rows = new ArrayList<>();
        String nextCursor = null;
        for (long day = firstDay; day <= query.to().toEpochDay() && nextCursor == null; day++) {
            int frameCount =
                    searchDate(query, LocalDate.ofEpochDay(day), day == firstDay ? skippedFrameCount : 0, rows);
            nextCursor = rows.size() >= MIN_PAGE_ROW_COUNT ? day + "-" + frameCount : null;
        }
        long completeUntilUs = checkpoint.gateways().stream()
                .mapToLong(Checkpoint.Progress::completeUntilUs)
                .min()
                .orElse(0);
        return new OrderHistory(
                rows, nextCursor, query.from().toString(), query.to().toString(), completeUntilUs, listGaps(query));
    }

    /** Adds to {@code rows} until the page is full, and returns the number of frames that it has passed. */
    private int searchDate(OrderHistory.Query query, LocalDate date, int skippedFrameCount, List<TrailRow> rows)
            throws IOException {
        int part = TrailLayout.getPart(query.account());
        String dataName = TrailLayout.getDataFile(date, part);
        String indexName = TrailLayout.getIndexFile(date, part);
        if (readCommittedLength(dataName) == 0 && readCommittedLength(indexName) == 0) {
            return 0;
        }
        long orderHash = FrameIndex.hashOrder(query.account(), query.orderId());
        int frameCount = 0;
        try (FileChannel indexFile = FileChannel.open(directory.resolve(indexName));
                FileChannel dataFile = FileChannel.open(directory.resolve(dataName))) {
            var index = new FrameIndex(indexFile, readCommittedLength(indexName));
            while (rows.size() < MIN_PAGE_ROW_COUNT && index.nextFrame()) {
                if (frameCount++ >= skippedFrameCount && index.mayContainOrder(orderHash)) {
                    ByteBuffer frame = FrameIndex.readFully(
                            dataFile, index.getFrameOffset(), ByteBuffer.allocate(index.getFrameLength()));
                    searchFrame(query, frame.array(), rows);
                }
            }
        } catch (IOException error) {
            String cause = error instanceof NoSuchFileException ? "it or its index is missing" : error.getMessage();
            throw new IOException("cannot read " + dataName + " of the order trail: " + cause, error);
        }
        return frameCount;
    }

    private static void searchFrame(OrderHistory.Query query, byte[] frame, List<TrailRow> rows) throws IOException {
        String key = "," + query.account() + "," + query.orderId() + ",";
        try (var input = new ZstdInputStream(new ByteArrayInputStream(frame))) {
            new String(input.readAllBytes(), UTF_8)
                    .lines()
                    .filter(line -> line.contains(key))
                    .map(TrailRow::parseLine)
                    .filter(row -> row.account().equals(query.account()) && row.orderId() == query.orderId())
                    .forEach(rows::add);
        }
    }

    private List<Gap> listGaps(OrderHistory.Query query) throws IOException {
        int length = (int) readCommittedLength(TrailLayout.GAP_FILE);
        if (length == 0) {
            return List.of();
        }
        return Files.readString(directory.resolve(TrailLayout.GAP_FILE), StandardCharsets.ISO_8859_1)
                .substring(0, length)
                .lines()
                .skip(1)
                .map(Gap::parseLine)
                .filter(gap -> gap.toTimeUs() / MICROS_PER_DAY >= query.from().toEpochDay()
                        && gap.fromTimeUs() / MICROS_PER_DAY <= query.to().toEpochDay())
                .toList();
    }

    /** After a power loss, a file can have garbage behind that length until the recorder restarts. */
    private long readCommittedLength(String name) throws IOException {
        Path file = directory.resolve(name);
        return Files.exists(file)
                ? Math.min(Files.size(file), checkpoint.committedLengths().getOrDefault(name, Long.MAX_VALUE))
                : 0;
    }
}
