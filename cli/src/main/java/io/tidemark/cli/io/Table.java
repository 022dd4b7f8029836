package io.tidemark.cli.io;

import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.StringJoiner;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Prints JSON objects as aligned columns. */
public final class Table {
    /** {@code field} is a JSON field's name, and in upper case the heading. */
    private record Column(String field, boolean isRightAligned, Function<JsonNode, String> formatter) {
        static Column createText(String field) {
            return new Column(field, false, row -> formatCell(row.get(field)));
        }

        /** Shows an integer or a decimal string exactly, with thousands separators. */
        static Column createNumber(String field) {
            return new Column(field, true, row -> groupThousands(formatCell(row.get(field))));
        }
    }

    private final List<Column> columns = new ArrayList<>();

    public Table addText(String... fields) {
        Stream.of(fields).map(Column::createText).forEach(columns::add);
        return this;
    }

    public Table addNumbers(String... fields) {
        Stream.of(fields).map(Column::createNumber).forEach(columns::add);
        return this;
    }

    public Table addComputed(String heading, Function<JsonNode, String> formatter) {
        columns.add(new Column(heading, false, formatter));
        return this;
    }

    public void printRows(Iterable<JsonNode> rows, PrintWriter output) {
        List<List<String>> lines = new ArrayList<>();
        lines.add(columns.stream()
                .map(column -> column.field().toUpperCase(Locale.ROOT))
                .toList());
        rows.forEach(row -> lines.add(
                columns.stream().map(column -> column.formatter().apply(row)).toList()));
        int[] widths = IntStream.range(0, columns.size())
                .map(index -> lines.stream()
                        .mapToInt(line -> line.get(index).length())
                        .max()
                        .orElseThrow())
                .toArray();
        // Neither println, which flushes, nor a format string: they took half of the time for 150,000 rows.
        lines.forEach(line -> output.write(alignCells(line, widths) + System.lineSeparator()));
        output.flush();
    }

    private String alignCells(List<String> cells, int[] widths) {
        var line = new StringJoiner("  ");
        for (int index = 0; index < widths.length; index++) {
            String cell = cells.get(index);
            String padding = " ".repeat(widths[index] - cell.length());
            line.add(columns.get(index).isRightAligned() ? padding + cell : cell + padding);
        }
        return line.toString().stripTrailing();
    }

    private static String formatCell(JsonNode value) {
        return value.isNull() ? "" : value.asString();
    }

    private static String groupThousands(String decimal) {
        var text = new StringBuilder(decimal);
        int firstDigit = decimal.startsWith("-") ? 1 : 0;
        int end = decimal.contains(".") ? decimal.indexOf('.') : decimal.length();
        for (int index = end - 3; index > firstDigit; index -= 3) {
            text.insert(index, ',');
        }
        return text.toString();
    }
}
