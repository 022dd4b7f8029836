package io.tidemark.workload.history;

import io.tidemark.protocol.Codes;
import io.tidemark.protocol.Prices;
import io.tidemark.reference.csv.CsvWriter;
import io.tidemark.reference.csv.ParallelCsvWriter;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Writes a history file, compressed if its name ends in {@code .gz}. Not thread-safe. */
public final class HistoryWriter implements Closeable {
    static final List<String> COLUMNS = List.of(("time_us,direction,type,account,member,sequence,order_id,trade_id,"
                    + "contract,side,effect,quantity,price,amount,reason,time_in_force,scheduled_us,freeze_price")
            .split(","));

    private static final int BLOCK_ROW_COUNT = 8_192;

    private final ParallelCsvWriter output;
    private List<HistoryRow> rows = new ArrayList<>(BLOCK_ROW_COUNT);

    /** Creates or replaces {@code file}. */
    public HistoryWriter(Path file) throws IOException {
        output = new ParallelCsvWriter(file, COLUMNS);
    }

    public void writeRow(HistoryRow row) throws IOException {
        rows.add(row);
        if (rows.size() == BLOCK_ROW_COUNT) {
            submitBlock();
        }
    }

    @Override
    public void close() throws IOException {
        try (output) {
            submitBlock();
        }
    }

    /** Appends {@code block}, which must not change afterwards. */
    public void writeBlock(List<HistoryRow> block) throws IOException {
        if (!rows.isEmpty()) {
            submitBlock();
        }
        addBlock(block);
    }

    private void submitBlock() throws IOException {
        addBlock(rows);
        rows = new ArrayList<>(BLOCK_ROW_COUNT);
    }

    private void addBlock(List<HistoryRow> block) throws IOException {
        output.addBlock(csv -> {
            for (HistoryRow row : block) {
                formatRow(csv, row);
            }
        });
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
