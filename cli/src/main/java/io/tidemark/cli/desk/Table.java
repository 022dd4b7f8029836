package io.tidemark.cli.desk;

import java.io.PrintWriter;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Prints JSON objects as aligned columns. */
public final class Table {
    /** {@code field} is a JSON field's name, and in upper case the heading. */
    private record Column(String field, boolean isRightAligned, Function<JsonNode, String> formatter) {
        static Column createText(String field) {
            return new Column(field, false, row -> row.get(field).asString());
        }

        /** Shows an integer or a decimal string exactly, with thousands separators. */
        static Column createNumber(String field) {
            return new Column(field, true, row -> {
                var value = new BigDecimal(row.get(field).asString());
                return String.format(Locale.ROOT, "%,." + value.scale() + "f", value);
            });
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

    Table addComputed(String heading, Function<JsonNode, String> formatter) {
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
        String format = IntStream.range(0, columns.size())
                .mapToObj(index -> {
                    int width = lines.stream()
                            .mapToInt(line -> line.get(index).length())
                            .max()
                            .orElseThrow();
                    return (columns.get(index).isRightAligned() ? "%" : "%-") + width + "s";
                })
                .collect(Collectors.joining("  "));
        lines.forEach(line -> output.println(format.formatted(line.toArray()).stripTrailing()));
    }
}
