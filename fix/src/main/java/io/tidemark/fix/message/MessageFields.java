package io.tidemark.fix.message;

import com.paritytrading.philadelphia.fix44.FIX44Tags;
import java.util.Arrays;
import org.agrona.AsciiSequenceView;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A copy of one message at a time, split into fields. Only the length of the message limits their number and length.
 * Philadelphia's parser has a fixed capacity for each value, and ends a data field at its first separator.
 */
public final class MessageFields {
    public static final byte SEPARATOR = 1;

    /** The longest body with its {@code BeginString} and {@code BodyLength}. */
    public static final int CAPACITY = FixLimits.MAX_MESSAGE_LENGTH + FixLimits.MAX_PREFIX_LENGTH;

    private static final int MAX_FIELD_COUNT = CAPACITY / "1=|".length();

    private final byte[] bytes = new byte[CAPACITY];
    private final UnsafeBuffer buffer = new UnsafeBuffer(bytes);
    private final int[] tags = new int[MAX_FIELD_COUNT];
    private final AsciiSequenceView[] values = new AsciiSequenceView[MAX_FIELD_COUNT];
    private int fieldCount;
    private int length;

    /** Keeps the fields that precede the first malformed or incomplete one, and returns whether there is none. */
    public boolean parse(DirectBuffer source, int offset, int sourceLength) {
        source.getBytes(offset, bytes, 0, sourceLength);
        fieldCount = 0;
        length = 0;
        while (length < sourceLength) {
            if (!parseField(sourceLength)) {
                return false;
            }
        }
        return true;
    }

    /** Returns the encoded fields, which end at {@link #getLength}. */
    public DirectBuffer getBuffer() {
        return buffer;
    }

    public int getLength() {
        return length;
    }

    public int getFieldCount() {
        return fieldCount;
    }

    public int getTag(int index) {
        return tags[index];
    }

    /** The value is valid until the next message. */
    public AsciiSequenceView getValue(int index) {
        return values[index];
    }

    /** Returns the index of the first field with {@code tag} from {@code firstIndex} on, or -1. */
    public int findIndex(int tag, int firstIndex) {
        for (int index = firstIndex; index < fieldCount; index++) {
            if (tags[index] == tag) {
                return index;
            }
        }
        return -1;
    }

    public @Nullable CharSequence findValue(int tag) {
        int index = findIndex(tag, 0);
        return index < 0 ? null : values[index];
    }

    public boolean hasValue(int tag, String expected) {
        CharSequence value = findValue(tag);
        return value != null && expected.contentEquals(value);
    }

    /** Overwrites the credentials, which must not reach the log. */
    public void maskSecrets() {
        for (int index = 0; index < fieldCount; index++) {
            int tag = tags[index];
            if (tag == FIX44Tags.Password || tag == FIX44Tags.NewPassword || tag == FIX44Tags.RawData) {
                int offset = values[index].offset();
                Arrays.fill(bytes, offset, offset + values[index].length(), (byte) '*');
            }
        }
    }

    /** Applies {@link #parseDigits} to the value of a field. */
    public int parseNumber(int index) {
        return parseDigits(buffer, values[index].offset(), values[index].offset() + values[index].length());
    }

    /** Returns the value of decimal digits, at most {@code Integer.MAX_VALUE}, or -1 if the range is not a number. */
    public static int parseDigits(DirectBuffer text, int start, int end) {
        long value = start < end ? 0 : -1;
        for (int index = start; index < end; index++) {
            int digit = text.getByte(index) - '0';
            if (digit < 0 || digit > 9) {
                return -1;
            }
            value = Math.min(10 * value + digit, Integer.MAX_VALUE);
        }
        return (int) value;
    }

    /** Returns the index of {@code value} from {@code start} on, or {@code end}. */
    private int findByte(int value, int start, int end) {
        int index = start;
        while (index < end && bytes[index] != value) {
            index++;
        }
        return index;
    }

    private boolean parseField(int end) {
        boolean isNegative = bytes[length] == '-';
        int tagEnd = findByte('=', length, end);
        int tag = parseDigits(buffer, isNegative ? length + 1 : length, tagEnd);
        if (tag < 0 || tagEnd == end) {
            return false;
        }
        int valueStart = tagEnd + 1;
        int dataLength = getDataLength(tag);
        long valueEnd = dataLength < 0 ? findByte(SEPARATOR, valueStart, end) : (long) valueStart + dataLength;
        if (valueEnd >= end || bytes[(int) valueEnd] != SEPARATOR) {
            return false;
        }
        if (values[fieldCount] == null) {
            values[fieldCount] = new AsciiSequenceView();
        }
        values[fieldCount].wrap(buffer, valueStart, (int) valueEnd - valueStart);
        tags[fieldCount++] = isNegative ? -tag : tag;
        length = (int) valueEnd + 1;
        return true;
    }

    /** Returns the length that the previous field gives to the data field {@code tag}, or -1. */
    private int getDataLength(int tag) {
        boolean isDataField = fieldCount > 0 && Dictionary.isDataField(tags[fieldCount - 1], tag);
        return isDataField ? parseNumber(fieldCount - 1) : -1;
    }
}
