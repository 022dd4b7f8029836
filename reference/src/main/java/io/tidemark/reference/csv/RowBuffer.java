package io.tidemark.reference.csv;

import de.siegmar.fastcsv.reader.AbstractBaseCsvCallbackHandler;
import java.util.stream.Stream;

/** The trimmed fields of the parser's current row, in buffers that are reused for every row. */
final class RowBuffer extends AbstractBaseCsvCallbackHandler<RowBuffer> {
    private Field[] fields = {};
    private int usedFieldCount;

    long getLineNumber() {
        return getStartingLineNumber();
    }

    /** Returns the number of fields up to the last one that is not empty. */
    int getUsedFieldCount() {
        return usedFieldCount;
    }

    /** Returns a view that follows the current row. It is empty if the row ends before {@code index}. */
    Field getField(int index) {
        if (index >= fields.length) {
            fields = Stream.concat(Stream.of(fields), Stream.generate(Field::new))
                    .limit(2L * index + 1)
                    .toArray(Field[]::new);
        }
        return fields[index];
    }

    @Override
    protected void handleBegin(long lineNumber) {
        for (int index = 0; index < usedFieldCount; index++) {
            fields[index].length = 0;
        }
        usedFieldCount = 0;
    }

    @Override
    protected void handleField(int index, char[] buffer, int offset, int length, boolean quoted) {
        int start = offset;
        int end = offset + length;
        while (start < end && isBlank(buffer[start])) {
            start++;
        }
        while (start < end && isBlank(buffer[end - 1])) {
            end--;
        }
        if (start < end) {
            Field field = getField(index);
            field.copyFrom(buffer, start, end - start);
            field.isQuoted = quoted;
            field.usage = Usage.IGNORED;
            usedFieldCount = index + 1;
        }
    }

    @Override
    protected RowBuffer buildRecord() {
        return this;
    }

    private static boolean isBlank(char character) {
        return character == ' ' || character == '\t' || character == '\u00a0';
    }

    /** How the handler of the current row has read a field. */
    enum Usage {
        IGNORED,
        TEXT,
        NUMBER
    }

    static final class Field implements CharSequence {
        boolean isQuoted;
        Usage usage = Usage.IGNORED;
        private char[] characters = new char[0];
        private int length;

        void copyFrom(char[] source, int offset, int count) {
            if (count > characters.length) {
                characters = new char[count];
            }
            System.arraycopy(source, offset, characters, 0, count);
            length = count;
        }

        @Override
        public int length() {
            return length;
        }

        @Override
        public char charAt(int index) {
            return characters[index];
        }

        @Override
        public CharSequence subSequence(int start, int end) {
            return new String(characters, start, end - start);
        }

        @Override
        public String toString() {
            return new String(characters, 0, length);
        }
    }
}
