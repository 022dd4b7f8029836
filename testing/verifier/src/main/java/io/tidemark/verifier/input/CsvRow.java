package io.tidemark.verifier.input;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.zip.GZIPInputStream;

/** One line of a CSV file as the tools write it: commas, no quotes and a header row. */
public record CsvRow(Map<String, Integer> columnIndexes, List<String> fields) {
    /** Streams the rows of {@code file}, which is gzip if its name ends in {@code .gz}. */
    public static void readFile(Path file, Consumer<CsvRow> consumer) throws IOException {
        try (InputStream bytes = Files.newInputStream(file);
                var reader = new BufferedReader(new InputStreamReader(
                        file.toString().endsWith(".gz") ? new GZIPInputStream(bytes, 1 << 16) : bytes,
                        StandardCharsets.UTF_8))) {
            Map<String, Integer> columnIndexes = new HashMap<>();
            long lineNumber = 0;
            for (String line = reader.readLine(); line != null; line = reader.readLine()) {
                lineNumber++;
                try {
                    List<String> fields = splitLine(line);
                    if (columnIndexes.isEmpty()) {
                        indexColumns(fields, columnIndexes);
                    } else if (!fields.stream().allMatch(String::isEmpty)) {
                        consumer.accept(new CsvRow(columnIndexes, fields));
                    }
                } catch (IllegalArgumentException | ArithmeticException error) {
                    throw new IOException(file + ":" + lineNumber + ": " + error.getMessage(), error);
                }
            }
        }
    }

    private static List<String> splitLine(String line) {
        if (line.indexOf('"') >= 0) {
            throw new IllegalArgumentException("the line has a quote, but the verifier reads only unquoted fields");
        }
        List<String> fields = Arrays.asList(line.split(",", -1));
        fields.replaceAll(String::strip);
        return fields;
    }

    private static void indexColumns(List<String> names, Map<String, Integer> columnIndexes) {
        for (int index = 0; index < names.size(); index++) {
            String name = names.get(index).replace("\uFEFF", "").replace(' ', '_');
            columnIndexes.put(name.toLowerCase(Locale.ROOT), index);
        }
    }

    public String getText(String column) {
        int index = columnIndexes.getOrDefault(column, fields.size());
        if (index >= fields.size()) {
            throw new IllegalArgumentException("column " + column + " is missing");
        }
        return fields.get(index);
    }

    /** Returns 0 for an empty field. */
    public long getLong(String column) {
        String text = getText(column);
        return text.isEmpty() ? 0 : Long.parseLong(text);
    }

    public BigDecimal getDecimal(String column) {
        return findDecimal(column).orElseThrow(() -> new IllegalArgumentException("column " + column + " is empty"));
    }

    /** Equal numbers give equal results, whatever their trailing zeros. */
    public Optional<BigDecimal> findDecimal(String column) {
        String text = getText(column);
        return text.isEmpty() ? Optional.empty() : Optional.of(new BigDecimal(text).stripTrailingZeros());
    }

    public long getCents(String column) {
        return getDecimal(column).movePointRight(2).longValueExact();
    }

    /** Returns the entry of {@code table} that {@code column} names. */
    public <T> T resolveName(String column, Map<String, T> table) {
        T value = table.get(getText(column));
        if (value == null) {
            throw new IllegalArgumentException(column + " '" + getText(column) + "' is not in the exchange directory");
        }
        return value;
    }

    public boolean hasText(String column, String expected) {
        return getText(column).equals(expected);
    }

    @Override
    public String toString() {
        return String.join(",", fields);
    }
}
