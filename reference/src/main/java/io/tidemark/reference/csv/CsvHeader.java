package io.tidemark.reference.csv;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;

/** The header row of a file: its field separator, its line and its normalized column names. */
record CsvHeader(char separator, long lineNumber, List<String> names) {
    /** The header must lie within this many bytes of the start of the file. */
    static final int MAX_PREFIX_LENGTH = 1 << 16;

    private static final int MAX_TITLE_ROW_COUNT = 20;
    private static final int MAX_FIELD_LENGTH = 1 << 20;
    private static final List<Character> SEPARATORS = List.of(',', ';', '\t', '|');

    /** Returns the separator and the row of {@code prefix} that give the most of {@code requiredColumns}. */
    static CsvHeader locate(byte[] prefix, List<String> requiredColumns) {
        CsvHeader best = new CsvHeader(',', 1, List.of());
        for (char separator : SEPARATORS) {
            try {
                Iterator<RowBuffer> rows = parseRows(new ByteArrayInputStream(prefix), separator, new RowBuffer());
                for (int index = 0; index <= MAX_TITLE_ROW_COUNT && rows.hasNext(); index++) {
                    CsvHeader candidate = fromRow(separator, rows.next());
                    if (candidate.findMissing(requiredColumns).size()
                            < best.findMissing(requiredColumns).size()) {
                        best = candidate;
                    }
                }
            } catch (CsvParseException wrongSeparator) {
                // Quoted fields parse only with the right separator. A real syntax error is reported with its row.
            }
        }
        return best;
    }

    static Iterator<RowBuffer> parseRows(InputStream input, char separator, RowBuffer row) {
        return de.siegmar.fastcsv.reader.CsvReader.builder()
                .fieldSeparator(separator)
                .detectBomHeader(true)
                .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
                .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
                .allowUnclosedQuote(false)
                .maxBufferSize(MAX_FIELD_LENGTH)
                .build(row, input)
                .iterator();
    }

    List<String> findMissing(List<String> requiredColumns) {
        return requiredColumns.stream().filter(name -> !names.contains(name)).toList();
    }

    private static CsvHeader fromRow(char separator, RowBuffer row) {
        List<String> names = IntStream.range(0, row.getUsedFieldCount())
                .mapToObj(index ->
                        row.getField(index).toString().toLowerCase(Locale.ROOT).replaceAll("[\\s-]+", "_"))
                .toList();
        return new CsvHeader(separator, row.getLineNumber(), names);
    }
}
