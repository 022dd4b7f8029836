package io.tidemark.workload.history;

import io.tidemark.margin.csv.CsvWriter;
import io.tidemark.protocol.Codes;
import io.tidemark.protocol.Prices;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/**
 * Writes a history file. Blocks of rows are formatted and compressed in parallel, so a file whose name ends in {@code
 * .gz} consists of several gzip members. Not thread-safe.
 */
public final class HistoryWriter implements Closeable {
    static final List<String> COLUMNS = List.of(("time_us,direction,type,account,member,sequence,order_id,trade_id,"
                    + "contract,side,effect,quantity,price,amount,reason,time_in_force,scheduled_us,freeze_price")
            .split(","));

    private static final int BLOCK_ROW_COUNT = 8_192;
    private static final int MAX_PENDING_BLOCK_COUNT = 32;

    private final Path file;
    private final OutputStream output;
    private final Queue<CompletableFuture<byte[]>> pendingBlocks = new ArrayDeque<>();
    private List<HistoryRow> rows = new ArrayList<>(BLOCK_ROW_COUNT);
    private List<String> unwrittenHeader = COLUMNS;

    /** Creates or replaces {@code file}. */
    public HistoryWriter(Path file) throws IOException {
        this.file = file;
        output = Files.newOutputStream(file);
    }

    public void writeRow(HistoryRow row) throws IOException {
        rows.add(row);
        if (rows.size() == BLOCK_ROW_COUNT) {
            submitBlock();
            writeBlocks(MAX_PENDING_BLOCK_COUNT);
        }
    }

    @Override
    public void close() throws IOException {
        try (output) {
            submitBlock();
            writeBlocks(0);
        }
    }

    private void submitBlock() {
        List<String> header = unwrittenHeader;
        List<HistoryRow> block = rows;
        pendingBlocks.add(CompletableFuture.supplyAsync(() -> encodeBlock(header, block)));
        unwrittenHeader = List.of();
        rows = new ArrayList<>(BLOCK_ROW_COUNT);
    }

    private void writeBlocks(int maxPendingCount) throws IOException {
        while (pendingBlocks.size() > maxPendingCount) {
            output.write(pendingBlocks.remove().join());
        }
    }

    private byte[] encodeBlock(List<String> header, List<HistoryRow> block) {
        var bytes = new ByteArrayOutputStream();
        try (CsvWriter csv = CsvWriter.createPart(file, bytes, header)) {
            for (HistoryRow row : block) {
                formatRow(csv, row);
            }
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
        return bytes.toByteArray();
    }

    private static void formatRow(CsvWriter csv, HistoryRow row) throws IOException {
        csv.addLong(row.timeUs()).addText(row.type().getDirection()).addText(Codes.getCode(row.type()));
        csv.addText(row.account()).addText(row.member());
        addNumber(csv, row.sequence(), 0);
        addNumber(csv, row.orderId(), 0);
        addNumber(csv, row.tradeId(), 0);
        csv.addText(row.contract()).addText(Codes.getCode(row.side())).addText(Codes.getCode(row.effect()));
        addNumber(csv, row.quantity(), 0);
        addNumber(csv, row.price(), Prices.SCALE);
        if (row.amount() == HistoryRow.ABSENT) {
            csv.addEmpty(1);
        } else {
            csv.addMoney(row.amount());
        }
        csv.addText(Codes.getCode(row.reason())).addText(Codes.getCode(row.timeInForce()));
        addNumber(csv, row.scheduledUs(), 0);
        addNumber(csv, row.freezePrice(), Prices.SCALE);
        csv.endRow();
    }

    private static void addNumber(CsvWriter csv, long value, int scale) {
        if (value == HistoryRow.ABSENT) {
            csv.addEmpty(1);
        } else {
            csv.addDecimal(value, scale);
        }
    }
}
