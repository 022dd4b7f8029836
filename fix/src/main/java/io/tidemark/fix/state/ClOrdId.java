package io.tidemark.fix.state;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;

import io.tidemark.fix.message.RoutingFields;
import java.util.Arrays;
import org.agrona.BitUtil;
import org.jspecify.annotations.Nullable;

/** A reusable {@code ClOrdID}, with the request that introduced it. Two are equal if their texts are. */
public final class ClOrdId implements CharSequence {
    private static final int CAPACITY_ALIGNMENT = 16;
    private static final byte[] NO_CHARACTERS = {};

    public long requestId;

    /** The {@link RoutingFields} of the reports that name this id. */
    public String routing = RoutingFields.NONE;

    @Nullable
    FixOrder order;

    private byte[] characters = NO_CHARACTERS;
    private int length;
    private int hash;

    /** Copies {@code text}, which is ASCII. */
    public ClOrdId setText(CharSequence text) {
        length = text.length();
        if (length > characters.length) {
            characters = new byte[BitUtil.align(length, CAPACITY_ALIGNMENT)];
        }
        long mixed = 0;
        for (int index = 0; index < length; index++) {
            characters[index] = (byte) text.charAt(index);
            mixed = KeyScrambler.scrambleKey(mixed + characters[index]);
        }
        hash = (int) mixed;
        return this;
    }

    public FixOrder getOrder() {
        return requireNonNull(order);
    }

    @Override
    public int length() {
        return length;
    }

    @Override
    public char charAt(int index) {
        return (char) characters[index];
    }

    @Override
    public CharSequence subSequence(int start, int end) {
        return toString().substring(start, end);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof ClOrdId id
                && hash == id.hash
                && Arrays.equals(characters, 0, length, id.characters, 0, id.length);
    }

    @Override
    public int hashCode() {
        return hash;
    }

    @Override
    public String toString() {
        return new String(characters, 0, length, US_ASCII);
    }
}
