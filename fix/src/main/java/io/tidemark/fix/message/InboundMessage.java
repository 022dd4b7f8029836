package io.tidemark.fix.message;

import com.paritytrading.philadelphia.fix44.FIX44Enumerations.SessionRejectReasonValues;
import com.paritytrading.philadelphia.fix44.FIX44Tags;
import io.tidemark.protocol.Decimals;
import io.tidemark.protocol.base.InvalidInputException;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.Arrays;
import org.agrona.AsciiSequenceView;
import org.agrona.DirectBuffer;

/** Validating access to the fields of one received message at a time. */
public final class InboundMessage {
    /** The result of {@link #getType} for a type of several characters. None of those is supported. */
    static final char OTHER_TYPE = '?';

    /** The longest timestamp, with 0 for any digit. A regular expression took a twentieth of a request's time. */
    private static final String TIMESTAMP_PATTERN = "00000000-00:00:00.000000000000";

    private static final int MAX_SECOND = 60;

    private static final int FRACTION_INDEX = "YYYYMMDD-HH:MM:SS.".length();
    private static final int MICROSECOND_DIGIT_COUNT = 6;

    public final MessageFields fields = new MessageFields();

    public void parse(DirectBuffer encodedFields) {
        fields.parse(encodedFields, 0, encodedFields.capacity());
    }

    public byte[] copyFields() {
        byte[] copy = new byte[fields.getLength()];
        fields.getBuffer().getBytes(0, copy);
        return copy;
    }

    /** Returns whether the leader has logged only the start of the body, because the rest is too long or malformed. */
    public boolean isTruncated() {
        int index = fields.findIndex(FIX44Tags.BodyLength, 0);
        if (index < 0) {
            return false;
        }
        AsciiSequenceView bodyLength = fields.getValue(index);
        int bodyStart = bodyLength.offset() + bodyLength.length() + 1;
        return fields.parseNumber(index) > fields.getLength() - bodyStart;
    }

    public char getType() {
        CharSequence type = fields.findValue(FIX44Tags.MsgType);
        return type != null && type.length() == 1 ? type.charAt(0) : OTHER_TYPE;
    }

    public boolean hasField(int tag) {
        return fields.findIndex(tag, 0) >= 0;
    }

    public boolean hasValue(int tag, String expected) {
        return fields.hasValue(tag, expected);
    }

    /** Returns whether {@code value} is printable ASCII that is short enough to be stored and sent back. */
    public static boolean isId(CharSequence value) {
        boolean isValid = !value.isEmpty() && value.length() <= FixLimits.MAX_ID_LENGTH;
        for (int index = 0; index < value.length() && isValid; index++) {
            isValid = value.charAt(index) >= ' ' && value.charAt(index) <= '~';
        }
        return isValid;
    }

    /** The result is valid until the next message. */
    public CharSequence getId(int tag) throws InvalidFieldException {
        CharSequence value = getValue(tag);
        if (!isId(value)) {
            throw createValueError(tag, "must have at most " + FixLimits.MAX_ID_LENGTH + " printable ASCII characters");
        }
        return value;
    }

    /** Returns a value that is one of the characters of {@code choices}. */
    public char getChoice(int tag, String choices) throws InvalidFieldException {
        CharSequence value = getValue(tag);
        if (value.length() != 1 || choices.indexOf(value.charAt(0)) < 0) {
            throw createValueError(tag, "must be one of " + Arrays.toString(choices.toCharArray()));
        }
        return value.charAt(0);
    }

    /** Returns false if the field is absent. */
    public boolean getFlag(int tag) throws InvalidFieldException {
        return hasField(tag) && getChoice(tag, "YN") == 'Y';
    }

    /** Returns the exact value in units of 10<sup>-scale</sup>. */
    public long getDecimal(int tag, int scale) throws InvalidFieldException {
        CharSequence value = getValue(tag);
        if (value.charAt(0) == '+') {
            throw createFormatError(tag, "must have no plus sign");
        }
        try {
            return Decimals.parse(value, scale);
        } catch (InvalidInputException error) {
            throw createFormatError(tag, "value " + error.getMessage());
        }
    }

    public long getInteger(int tag, long min, long max) throws InvalidFieldException {
        long value = getDecimal(tag, 0);
        if (value < min || value > max) {
            throw createValueError(tag, "must be between " + min + " and " + max);
        }
        return value;
    }

    /** Returns a UTC timestamp as Unix time, without its fraction of a second. */
    public long getEpochSecond(int tag) throws InvalidFieldException {
        CharSequence value = getValue(tag);
        if (!isTimestamp(value)) {
            throw createFormatError(tag, "must have the form YYYYMMDD-HH:MM:SS[.sss]");
        }
        try {
            LocalDate date = LocalDate.of(parseInt(value, 0, 4), parseInt(value, 4, 6), parseInt(value, 6, 8));
            LocalTime minute = LocalTime.of(parseInt(value, 9, 11), parseInt(value, 12, 14));
            return date.toEpochSecond(minute, ZoneOffset.UTC) + parseInt(value, 15, 17);
        } catch (DateTimeException error) {
            throw createFormatError(tag, "must be a valid date and time");
        }
    }

    /** Returns a UTC timestamp as Unix time in microseconds. */
    public long getEpochTimeUs(int tag) throws InvalidFieldException {
        long timeUs = getEpochSecond(tag);
        CharSequence value = getValue(tag);
        for (int index = FRACTION_INDEX; index < FRACTION_INDEX + MICROSECOND_DIGIT_COUNT; index++) {
            timeUs = 10 * timeUs + (index < value.length() ? value.charAt(index) - '0' : 0);
        }
        return timeUs;
    }

    public static InvalidFieldException createValueError(int tag, String problem) {
        return new InvalidFieldException(tag, SessionRejectReasonValues.ValueIsIncorrect, problem);
    }

    private static InvalidFieldException createFormatError(int tag, String problem) {
        return new InvalidFieldException(tag, SessionRejectReasonValues.IncorrectDataFormatForValue, problem);
    }

    private static boolean isTimestamp(CharSequence value) {
        int length = value.length();
        boolean isMatch =
                length == FRACTION_INDEX - 1 || (length > FRACTION_INDEX && length <= TIMESTAMP_PATTERN.length());
        for (int index = 0; index < length && isMatch; index++) {
            char character = value.charAt(index);
            isMatch = TIMESTAMP_PATTERN.charAt(index) == (character >= '0' && character <= '9' ? '0' : character);
        }
        return isMatch && parseInt(value, 15, 17) <= MAX_SECOND;
    }

    private static int parseInt(CharSequence digits, int start, int end) {
        return Integer.parseInt(digits, start, end, 10);
    }

    private CharSequence getValue(int tag) throws InvalidFieldException {
        int index = fields.findIndex(tag, 0);
        if (index < 0) {
            throw new InvalidFieldException(tag, SessionRejectReasonValues.RequiredTagMissing, "is missing");
        }
        if (fields.findIndex(tag, index + 1) >= 0) {
            throw new InvalidFieldException(tag, SessionRejectReasonValues.TagAppearsMoreThanOnce, "is repeated");
        }
        if (fields.getValue(index).isEmpty()) {
            throw new InvalidFieldException(tag, SessionRejectReasonValues.TagSpecifiedWithoutAValue, "is empty");
        }
        return fields.getValue(index);
    }
}
