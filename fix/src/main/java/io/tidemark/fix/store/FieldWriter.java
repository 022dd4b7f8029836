package io.tidemark.fix.store;

import com.paritytrading.philadelphia.FIXMessage;
import com.paritytrading.philadelphia.FIXTimestamp;
import io.tidemark.fix.message.RoutingFields;
import io.tidemark.protocol.Prices;
import java.nio.ByteBuffer;

/** Encodes the fields of one message at a time, in the order in which they are added. */
public final class FieldWriter {
    public static final int MAX_VALUE_LENGTH = 256;

    private static final int MAX_FIELD_COUNT = 32;

    private final FIXMessage message = new FIXMessage(MAX_FIELD_COUNT, MAX_VALUE_LENGTH + 1);
    private final ByteBuffer buffer = ByteBuffer.allocate(MessageStore.MAX_BODY_LENGTH);
    private final StringBuilder priceText = new StringBuilder();
    private final FIXTimestamp timestamp = new FIXTimestamp();
    private long timestampMs;
    private String routing = RoutingFields.NONE;

    /** Discards the fields of the previous message. */
    public FieldWriter begin() {
        message.reset();
        return setRouting(RoutingFields.NONE);
    }

    /** The encoded {@code routing} fields precede all others, and so continue the header. */
    public FieldWriter setRouting(String routing) {
        this.routing = routing;
        return this;
    }

    public FieldWriter addText(int tag, CharSequence value) {
        message.addField(tag).setString(value);
        return this;
    }

    public FieldWriter addChar(int tag, char value) {
        message.addField(tag).setChar(value);
        return this;
    }

    public FieldWriter addInteger(int tag, long value) {
        message.addField(tag).setInt(value);
        return this;
    }

    public FieldWriter addPrice(int tag, long price) {
        priceText.setLength(0);
        return addText(tag, Prices.append(priceText, price));
    }

    public FieldWriter addTimestamp(int tag, long unixTimeMs) {
        if (unixTimeMs != timestampMs) {
            timestampMs = unixTimeMs;
            timestamp.setEpochMilli(unixTimeMs);
        }
        message.addField(tag).setTimestampMillis(timestamp);
        return this;
    }

    /** Returns the encoded fields. The buffer is valid until the next call. */
    public ByteBuffer encode() {
        buffer.clear();
        for (int index = 0; index < routing.length(); index++) {
            buffer.put((byte) routing.charAt(index));
        }
        message.put(buffer);
        return buffer.flip();
    }
}
