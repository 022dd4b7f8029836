package io.tidemark.workload.history;

import io.tidemark.protocol.Codes;
import io.tidemark.protocol.Money;
import io.tidemark.protocol.Prices;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.TimeInForce;
import io.tidemark.reference.NameTable;
import io.tidemark.reference.csv.CsvReader;
import io.tidemark.reference.csv.CsvReader.Column;
import io.tidemark.reference.csv.ParallelCsvReader;
import io.tidemark.reference.model.Bounds;
import io.tidemark.workload.tape.TapeReader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/** Streams the rows of a history file. Equal names share one {@code String}. */
public final class HistoryReader {
    private static final List<HistoryType> TYPES = List.of(HistoryType.values());
    private static final List<Reason> REASONS = List.of(Reason.values());

    private final NameTable nameTable = new NameTable("name", 3 * Bounds.MAX_ACCOUNT_COUNT);
    private final List<String> names = new ArrayList<>();
    private final List<Column> columns;
    private int nextColumnIndex;

    private HistoryReader(CsvReader csv) {
        columns = HistoryWriter.COLUMNS.stream().map(csv::getColumn).toList();
    }

    /** Passes each row to {@code consumer}, or throws an {@link InvalidInputException} that names the line. */
    public static void read(Path file, Consumer<HistoryRow> consumer) {
        CsvReader.read(file, HistoryWriter.COLUMNS, csv -> {
            HistoryReader reader = new HistoryReader(csv);
            csv.forEachRow(() -> consumer.accept(reader.readRow()));
        });
    }

    static <T> void readBatches(Path file, Function<List<HistoryRow>, T> mapper, Consumer<T> consumer) {
        ParallelCsvReader.read(file, HistoryWriter.COLUMNS, mapper.compose(HistoryReader::readRows), consumer);
    }

    private static List<HistoryRow> readRows(CsvReader csv) {
        List<HistoryRow> rows = new ArrayList<>();
        HistoryReader reader = new HistoryReader(csv);
        csv.forEachRow(() -> rows.add(reader.readRow()));
        return rows;
    }

    /** Reads the fields in the order of {@link HistoryWriter#COLUMNS}. */
    private HistoryRow readRow() {
        nextColumnIndex = 0;
        return new HistoryRow(
                takeColumn().getLong(),
                readDirectionAndType(),
                /* account= */ readName(),
                /* member= */ readName(),
                /* sequence= */ readNumber(0),
                /* orderId= */ readNumber(0),
                /* tradeId= */ readNumber(0),
                /* contract= */ readName(),
                readChoice(TapeReader.SIDES, Side.NULL_VAL),
                readChoice(TapeReader.EFFECTS, Effect.NULL_VAL),
                /* quantity= */ readNumber(0),
                /* price= */ readNumber(Prices.SCALE),
                /* amount= */ readNumber(Money.SCALE),
                readChoice(REASONS, Reason.NONE),
                readChoice(TapeReader.TIMES_IN_FORCE, TimeInForce.NULL_VAL),
                /* scheduledUs= */ readNumber(0),
                /* freezePrice= */ readNumber(Prices.SCALE));
    }

    private HistoryType readDirectionAndType() {
        CharSequence direction = takeColumn().getText();
        HistoryType type = takeColumn().getChoice(TYPES);
        if (!type.getDirection().contentEquals(direction)) {
            throw new InvalidInputException(
                    "direction must be '" + type.getDirection() + "' for type '" + Codes.getCode(type) + "'");
        }
        return type;
    }

    private String readName() {
        Column column = takeColumn();
        if (column.isEmpty()) {
            return "";
        }
        int index = nameTable.findOrAdd(column.getText());
        if (index == names.size()) {
            names.add(column.getString());
        }
        return names.get(index);
    }

    private long readNumber(int scale) {
        Column column = takeColumn();
        return column.isEmpty() ? HistoryRow.ABSENT : column.getDecimal(scale);
    }

    private <E extends Enum<E>> E readChoice(List<E> choices, E absentValue) {
        Column column = takeColumn();
        return column.isEmpty() ? absentValue : column.getChoice(choices);
    }

    private Column takeColumn() {
        return columns.get(nextColumnIndex++);
    }
}
