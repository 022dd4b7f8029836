package io.tidemark.reference.csv;

import io.tidemark.protocol.Decimals;
import io.tidemark.protocol.Money;
import io.tidemark.protocol.Prices;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;

/** Writes CSV field by field, formatting numbers without allocating. Not thread-safe. */
public final class CsvWriter implements Closeable {
    private final OutputStream output;
    private final StringBuilder buffer = new StringBuilder();
    private boolean atRowStart = true;

    /** Writes the header row {@code columns}, unless empty, to {@code output}, which {@link #close} closes. */
    public CsvWriter(OutputStream output, List<String> columns) {
        this.output = output;
        if (!columns.isEmpty()) {
            buffer.append(String.join(",", columns)).append('\n');
        }
    }

    /** Creates or replaces {@code file}, compressed if its name ends in {@code .gz}. */
    public static CsvWriter create(Path file, List<String> columns) throws IOException {
        return createPart(file, Files.newOutputStream(file), columns);
    }

    /** Writes a part of {@code file} to {@code stored}. Parts may be concatenated; only the first has columns. */
    static CsvWriter createPart(Path file, OutputStream stored, List<String> columns) throws IOException {
        return new CsvWriter(CsvReader.isCompressed(file) ? new FastGzipOutputStream(stored) : stored, columns);
    }

    /** Adds an identifier or a code. Text that would need quoting, or could be a formula, is refused. */
    public CsvWriter addText(String text) {
        for (int index = 0; index < text.length(); index++) {
            char character = text.charAt(index);
            if ((character < '-' && character != '\'') || character == '=' || character == '@') {
                throw new IllegalArgumentException(Decimals.quote(text) + " is not an identifier or a code");
            }
        }
        startField().append(text);
        return this;
    }

    public CsvWriter addLong(long value) {
        startField().append(value);
        return this;
    }

    public CsvWriter addDecimal(long value, int scale) {
        return addDecimal(value, scale, /* minDecimalCount= */ 0);
    }

    public CsvWriter addDecimal(long value, int scale, int minDecimalCount) {
        Decimals.append(startField(), value, scale, minDecimalCount);
        return this;
    }

    public CsvWriter addMoney(long cents) {
        Money.append(startField(), cents);
        return this;
    }

    public CsvWriter addPrice(long price) {
        return addDecimal(price, Prices.SCALE);
    }

    public CsvWriter addEmpty(int fieldCount) {
        for (int index = 0; index < fieldCount; index++) {
            startField();
        }
        return this;
    }

    public void endRow() throws IOException {
        buffer.append('\n');
        atRowStart = true;
        if (buffer.length() >= CsvReader.BUFFER_SIZE) {
            writeBuffer();
        }
    }

    @Override
    public void close() throws IOException {
        try (output) {
            writeBuffer();
        }
    }

    private StringBuilder startField() {
        if (!atRowStart) {
            buffer.append(',');
        }
        atRowStart = false;
        return buffer;
    }

    private void writeBuffer() throws IOException {
        output.write(buffer.toString().getBytes(StandardCharsets.UTF_8));
        buffer.setLength(0);
    }

    private static final class FastGzipOutputStream extends GZIPOutputStream {
        FastGzipOutputStream(OutputStream output) throws IOException {
            super(output, CsvReader.BUFFER_SIZE);
            def.setLevel(Deflater.BEST_SPEED);
        }
    }
}
