package io.tidemark.workload.tape;

import io.tidemark.protocol.Codes;
import io.tidemark.reference.csv.CsvWriter;
import io.tidemark.reference.csv.ParallelCsvWriter;
import java.io.IOException;
import java.nio.file.Path;

/** Writes {@code tape.csv}. */
public final class TapeWriter {
    private static final int BLOCK_ROW_COUNT = 16_384;

    private TapeWriter() {}

    /** Creates or replaces {@code file}, compressed if its name ends in {@code .gz}. */
    public static void write(Tape tape, Path file) throws IOException {
        try (var output = new ParallelCsvWriter(file, TapeReader.COLUMNS)) {
            for (int nextRow = 0; nextRow < tape.getRowCount(); nextRow += BLOCK_ROW_COUNT) {
                int startRow = nextRow;
                output.addBlock(csv -> writeBlock(tape, startRow, csv));
            }
        }
    }

    private static void writeBlock(Tape tape, int startRow, CsvWriter csv) throws IOException {
        for (int row = startRow; row < Math.min(tape.getRowCount(), startRow + BLOCK_ROW_COUNT); row++) {
            writeRow(tape, row, csv);
        }
    }

    private static void writeRow(Tape tape, int row, CsvWriter csv) throws IOException {
        Action action = tape.getAction(row);
        csv.addLong(tape.getTimeUs(row)).addText(Codes.getCode(action));
        switch (action) {
            case NEW -> addOrder(tape, row, csv);
            case CANCEL -> addOrderKey(tape, row, csv).addEmpty(7);
            case REPLACE ->
                addOrderKey(tape, row, csv)
                        .addEmpty(3)
                        .addLong(tape.getQuantity(row))
                        .addPrice(tape.getPrice(row))
                        .addEmpty(2);
            case DEPOSIT, WITHDRAW ->
                csv.addEmpty(1)
                        .addText(tape.getMemberNames().getName(tape.getMember(row)))
                        .addLong(tape.getOrderId(row))
                        .addEmpty(6)
                        .addMoney(tape.getAmountCents(row));
            case MARK ->
                csv.addEmpty(3)
                        .addText(tape.getContractNames().getName(tape.getContract(row)))
                        .addEmpty(3)
                        .addPrice(tape.getPrice(row))
                        .addEmpty(2);
        }
        csv.endRow();
    }

    private static void addOrder(Tape tape, int row, CsvWriter csv) {
        addOrderKey(tape, row, csv)
                .addText(tape.getContractNames().getName(tape.getContract(row)))
                .addText(Codes.getCode(tape.getSide(row)))
                .addText(Codes.getCode(tape.getEffect(row)))
                .addLong(tape.getQuantity(row));
        if (tape.getPrice(row) == Tape.MARKET_PRICE) {
            csv.addEmpty(1);
        } else {
            csv.addPrice(tape.getPrice(row));
        }
        csv.addText(Codes.getCode(tape.getTimeInForce(row))).addEmpty(1);
    }

    private static CsvWriter addOrderKey(Tape tape, int row, CsvWriter csv) {
        return csv.addText(tape.getAccountNames().getName(tape.getAccount(row)))
                .addEmpty(1)
                .addLong(tape.getOrderId(row));
    }
}
