package io.tidemark.reference.csv;

import de.siegmar.fastcsv.reader.CsvParseException;
import io.tidemark.protocol.Codes;
import io.tidemark.protocol.Decimals;
import io.tidemark.protocol.Money;
import io.tidemark.protocol.Prices;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.reference.model.Bounds;
import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.zip.GZIPInputStream;

/**
 * Reads every CSV input of the project, without allocating per row.
 *
 * <p>Columns are found by name in any letter case. A byte order mark, title rows, blank rows, padding, and semicolons,
 * tabs or vertical bars as separators are accepted. A file whose name ends in {@code .gz} is decompressed. Every
 * failure is an {@link InvalidInputException} that names the file, and the line and column where there is one.
 *
 * <pre>{@code
 * CsvReader.read(file, List.of("member", "equity"), csv -> {
 *     Column member = csv.getColumn("member");
 *     Column equity = csv.getColumn("equity");
 *     csv.forEachRow(() -> members.add(new Member(member.getString(), equity.getMoney())));
 * });
 * }</pre>
 */
public final class CsvReader {
    static final int BUFFER_SIZE = 1 << 16;

    private final Path file;
    private final CsvHeader header;
    private final NumberParser numberParser;
    private final RowBuffer row = new RowBuffer();
    private final Iterator<RowBuffer> rows;

    /** The number of lines of the file that precede this reader's input. */
    private final long precedingLineCount;

    CsvReader(Path file, InputStream input, List<String> requiredColumns) throws IOException {
        this.file = file;
        byte[] prefix = input.readNBytes(CsvHeader.MAX_PREFIX_LENGTH);
        header = CsvHeader.locate(prefix, requiredColumns);
        List<String> missingColumns = header.findMissing(requiredColumns);
        if (!missingColumns.isEmpty()) {
            throw createError(
                    file, header.lineNumber(), "the header has no column " + String.join(", ", missingColumns));
        }
        precedingLineCount = 0;
        numberParser = new NumberParser(header.separator());
        var wholeInput =
                new BufferedInputStream(new SequenceInputStream(new ByteArrayInputStream(prefix), input), BUFFER_SIZE);
        rows = CsvHeader.parseRows(wholeInput, header.separator(), row);
    }

    private CsvReader(CsvReader first, byte[] block, long precedingLineCount) {
        file = first.file;
        header = first.header;
        // Carriage returns alone are not counted, but no row of a later block may pass for a title row.
        this.precedingLineCount = Math.max(precedingLineCount, header.lineNumber());
        numberParser = first.numberParser.copy();
        rows = CsvHeader.parseRows(new ByteArrayInputStream(block), header.separator(), row);
    }

    /** Opens {@code file}, checks that it has {@code requiredColumns}, passes it to {@code body} and closes it. */
    public static void read(Path file, List<String> requiredColumns, Consumer<CsvReader> body) {
        readStream(file, input -> body.accept(new CsvReader(file, input, requiredColumns)));
    }

    @FunctionalInterface
    interface StreamConsumer {
        void accept(InputStream input) throws IOException;
    }

    /** Passes the decompressed contents of {@code file} to {@code body}. */
    static void readStream(Path file, StreamConsumer body) {
        try (InputStream stored = Files.newInputStream(file);
                InputStream input = isCompressed(file) ? new GZIPInputStream(stored, BUFFER_SIZE) : stored) {
            body.accept(input);
        } catch (NoSuchFileException error) {
            throw new InvalidInputException(file + ": no such file", error);
        } catch (IOException error) {
            throw new InvalidInputException(file + ": cannot be read: " + error, error);
        }
    }

    /** Returns a reader of later lines of the same file. */
    CsvReader openBlock(byte[] block, long precedingLineCount) {
        return new CsvReader(this, block, precedingLineCount);
    }

    NumberParser copyNumberParser() {
        return numberParser.copy();
    }

    /** Adds this block's decimal separator to {@code earlierBlocks}, and throws if they have another one. */
    void mergeDecimalSeparator(NumberParser earlierBlocks) {
        try {
            earlierBlocks.mergeWith(numberParser);
        } catch (InvalidInputException error) {
            throw createError(file, getLineNumber(), String.valueOf(error.getMessage()));
        }
    }

    /** Returns an error in the form {@code FILE:LINE: problem}. */
    public static InvalidInputException createError(Path file, long lineNumber, String problem) {
        return new InvalidInputException(file + ":" + lineNumber + ": " + problem);
    }

    /** Runs {@code rowHandler} on each data row, and adds the file and line to its {@link InvalidInputException}. */
    public void forEachRow(Runnable rowHandler) {
        var splitNumbers = new SplitNumberCheck(file, header.names());
        try {
            while (rows.hasNext()) {
                int fieldCount = rows.next().getUsedFieldCount();
                if (fieldCount == 0 || getLineNumber() <= header.lineNumber()) {
                    continue;
                }
                if (fieldCount > header.names().size()) {
                    throw new InvalidInputException("the row has " + fieldCount + " fields, but the header has "
                            + header.names().size());
                }
                rowHandler.run();
                if (header.separator() == ',') {
                    splitNumbers.addRow(row, getLineNumber());
                }
            }
        } catch (InvalidInputException error) {
            throw createError(file, getLineNumber(), String.valueOf(error.getMessage()));
        } catch (CsvParseException | UncheckedIOException error) {
            Throwable cause = error.getCause() == null ? error : error.getCause();
            throw createError(file, getLineNumber(), "cannot be parsed: " + cause.getMessage());
        }
        splitNumbers.checkAllRows();
    }

    public long getLineNumber() {
        return precedingLineCount + row.getLineNumber();
    }

    /** Returns the names of the header, as {@link #getColumn} takes them. */
    public List<String> getColumnNames() {
        return header.names();
    }

    /** Returns the column with the lower-case {@code name}. One that the file lacks is empty in every row. */
    public Column getColumn(String name) {
        int index = header.names().indexOf(name);
        if (index != header.names().lastIndexOf(name)) {
            throw createError(file, header.lineNumber(), "the header has column " + name + " more than once");
        }
        return new Column(name, index < 0 ? new RowBuffer.Field() : row.getField(index));
    }

    static boolean isCompressed(Path file) {
        return file.toString().endsWith(".gz");
    }

    /** A view of one column in the current row. */
    public final class Column {
        private final String name;
        private final RowBuffer.Field field;

        private Column(String name, RowBuffer.Field field) {
            this.name = name;
            this.field = field;
        }

        public boolean isEmpty() {
            return field.length() == 0;
        }

        /** Returns the trimmed field, which is valid until the next row. */
        public CharSequence getText() {
            field.usage = RowBuffer.Usage.TEXT;
            return field;
        }

        public String getString() {
            return getText().toString();
        }

        /** Returns the field in units of 10<sup>-scale</sup>. */
        public long getDecimal(int scale) {
            if (isEmpty()) {
                throw new InvalidInputException(name + " is empty");
            }
            field.usage = RowBuffer.Usage.NUMBER;
            try {
                return numberParser.parse(field, scale);
            } catch (InvalidInputException error) {
                throw new InvalidInputException(name + " " + error.getMessage(), error);
            }
        }

        public long getLong() {
            return getDecimal(0);
        }

        public int getInt() {
            long value = getLong();
            Bounds.checkRange(name, value, Integer.MIN_VALUE, Integer.MAX_VALUE);
            return (int) value;
        }

        /** Returns the field in cents. */
        public long getMoney() {
            return getDecimal(Money.SCALE);
        }

        public long getPrice() {
            return getDecimal(Prices.SCALE);
        }

        /** Returns the one of {@code choices} whose name equals the field in any letter case. */
        public <E extends Enum<E>> E getChoice(List<E> choices) {
            RowBuffer.Field text = field;
            for (int choice = 0; choice < choices.size(); choice++) {
                if (equalsUpperCase(text, choices.get(choice).name())) {
                    return choices.get(choice);
                }
            }
            throw new InvalidInputException(name + " " + Decimals.quote(text) + " must be one of "
                    + choices.stream().map(Codes::getCode).collect(Collectors.joining(", ")));
        }

        private static boolean equalsUpperCase(RowBuffer.Field text, String upperCase) {
            boolean equal = text.length() == upperCase.length();
            for (int offset = 0; equal && offset < text.length(); offset++) {
                equal = Character.toUpperCase(text.charAt(offset)) == upperCase.charAt(offset);
            }
            return equal;
        }
    }
}
