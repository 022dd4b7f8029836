package io.tidemark.protocol.base;

import io.tidemark.protocol.wire.NewOrderDecoder;
import io.tidemark.protocol.wire.PlaceOrderDecoder;
import io.tidemark.protocol.wire.SelfMatchAction;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/** An order's self-match id and action as one {@code int}: the id, negated if the incoming order is cancelled. */
public final class SelfMatchKeys {
    public static final int NONE = 0;

    // The bits of a byte in a snapshot.
    private static final int FLAG_BIT = 1;
    private static final int KEY_BIT = 2;

    private SelfMatchKeys() {}

    public static int createKey(int id, boolean cancelsIncoming) {
        return cancelsIncoming ? -id : id;
    }

    public static int readKey(NewOrderDecoder order) {
        return createKey(
                Math.max(NONE, order.selfMatchId()),
                order.selfMatchActionRaw() == SelfMatchAction.CANCEL_INCOMING.value());
    }

    /** A message of an earlier release has none. */
    public static int readKey(PlaceOrderDecoder order) {
        return order.selfMatchKey() == PlaceOrderDecoder.selfMatchKeyNullValue() ? NONE : order.selfMatchKey();
    }

    public static int getId(int key) {
        return Math.abs(key);
    }

    public static boolean cancelsIncoming(int key) {
        return key < 0;
    }

    /** Writes {@code key} in the byte of another field and behind it, so that an order without one has the bytes of a boolean. */
    public static void writeWithFlag(DataOutput output, boolean flag, int key) throws IOException {
        output.writeByte((flag ? FLAG_BIT : 0) | (key == NONE ? 0 : KEY_BIT));
        if (key != NONE) {
            output.writeInt(key);
        }
    }

    public static boolean getFlag(byte firstByte) {
        return (firstByte & FLAG_BIT) != 0;
    }

    /** Reads what follows the first byte of {@link #writeWithFlag}. */
    public static int readKey(DataInput input, byte firstByte) throws IOException {
        return (firstByte & KEY_BIT) == 0 ? NONE : input.readInt();
    }
}
