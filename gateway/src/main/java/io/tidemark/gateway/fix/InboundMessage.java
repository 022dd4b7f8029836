package io.tidemark.gateway.fix;

import com.paritytrading.philadelphia.FIXMessage;
import com.paritytrading.philadelphia.FIXValue;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.SessionRejectReasonValues;
import io.tidemark.protocol.Decimals;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.protocol.base.Invariant;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.agrona.DirectBuffer;

/** Validating access to the fields of one received message at a time. */
final class InboundMessage {
    /** The result of {@link #getType} for a type of several characters. None of those is supported. */
    static final char OTHER_TYPE = '?';

    private final FIXMessage message = new FIXMessage(FixLimits.MAX_FIELD_COUNT, FixLimits.MAX_VALUE_LENGTH + 1);
    private final byte[] bytes = new byte[FixLimits.MAX_MESSAGE_LENGTH];
    private final ByteBuffer view = ByteBuffer.wrap(bytes);
    private int length;

    /** The leader has parsed the same fields before it logged them. */
    void parse(DirectBuffer fields) {
        length = fields.capacity();
        fields.getBytes(0, bytes, 0, length);
        try {
            boolean isParsed = message.get(view.clear().limit(length));
            Invariant.check(isParsed, "a logged FIX message is well-formed");
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }

    byte[] copyFields() {
        return Arrays.copyOf(bytes, length);
    }

    char getType() {
        FIXValue type = message.getMsgType();
        return type != null && type.length() == 1 ? type.charAt(0) : OTHER_TYPE;
    }

    boolean hasField(int tag) {
        return message.indexOf(tag) >= 0;
    }

    boolean hasValue(int tag, String expected) {
        FIXValue value = message.valueOf(tag);
        return value != null && value.contentEquals(expected);
    }

    /** Returns printable ASCII that is short enough to be stored and sent back. It is valid until the next message. */
    CharSequence getId(int tag) throws InvalidFieldException {
        FIXValue value = getValue(tag);
        boolean isValid = value.length() <= FixLimits.MAX_ID_LENGTH;
        for (int index = 0; index < value.length(); index++) {
            isValid &= value.byteAt(index) >= ' ' && value.byteAt(index) <= '~';
        }
        if (!isValid) {
            throw createValueError(tag, "must have at most " + FixLimits.MAX_ID_LENGTH + " printable ASCII characters");
        }
        return value;
    }

    /** Returns a value that is one of the characters of {@code choices}. */
    char getChoice(int tag, String choices) throws InvalidFieldException {
        FIXValue value = getValue(tag);
        if (value.length() != 1 || choices.indexOf(value.charAt(0)) < 0) {
            throw createValueError(tag, "must be one of " + Arrays.toString(choices.toCharArray()));
        }
        return value.charAt(0);
    }

    /** Returns false if the field is absent. */
    boolean getFlag(int tag) throws InvalidFieldException {
        return hasField(tag) && getChoice(tag, "YN") == 'Y';
    }

    /** Returns the exact value in units of 10<sup>-scale</sup>. */
    long getDecimal(int tag, int scale) throws InvalidFieldException {
        try {
            return Decimals.parse(getValue(tag), scale);
        } catch (InvalidInputException error) {
            throw new InvalidFieldException(
                    tag, SessionRejectReasonValues.IncorrectDataFormatForValue, "value " + error.getMessage());
        }
    }

    long getInteger(int tag, long min, long max) throws InvalidFieldException {
        long value = getDecimal(tag, 0);
        if (value < min || value > max) {
            throw createValueError(tag, "must be between " + min + " and " + max);
        }
        return value;
    }

    static InvalidFieldException createValueError(int tag, String problem) {
        return new InvalidFieldException(tag, SessionRejectReasonValues.ValueIsIncorrect, problem);
    }

    private FIXValue getValue(int tag) throws InvalidFieldException {
        int index = message.indexOf(tag);
        if (index < 0) {
            throw new InvalidFieldException(tag, SessionRejectReasonValues.RequiredTagMissing, "is missing");
        }
        if (message.indexOf(tag, index + 1) >= 0) {
            throw new InvalidFieldException(tag, SessionRejectReasonValues.TagAppearsMoreThanOnce, "is repeated");
        }
        if (message.valueAt(index).isEmpty()) {
            throw new InvalidFieldException(tag, SessionRejectReasonValues.TagSpecifiedWithoutAValue, "is empty");
        }
        return message.valueAt(index);
    }
}
