package io.tidemark.reference;

import io.tidemark.protocol.Decimals;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.reference.codec.ArrayCodec;
import io.tidemark.reference.model.Bounds;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Maps identifiers to dense indexes and back. Three primitive arrays hold it, so the collector has nothing to trace. */
public final class NameTable {
    private final String field;
    private final int maxSize;

    /** Holds the names below index {@link #baseSize}, and no longer changes. The fields below hold the others, and count from 0. */
    private final @Nullable NameTable base;

    private final int baseSize;
    private byte[] characters = new byte[64];
    /** Name {@code i} occupies {@code characters[offsets[i]]} up to {@code characters[offsets[i + 1]]}. */
    private int[] offsets = new int[8];
    /** Open addressing with linear probing, at most half full. A slot holds an index plus 1, or 0 if it is empty. */
    private int[] slots = new int[16];

    private int size;

    /** {@code field} is what error messages call a name, such as "account". */
    public NameTable(String field, int maxSize) {
        this(field, maxSize, null);
    }

    private NameTable(String field, int maxSize, @Nullable NameTable base) {
        this.field = field;
        this.maxSize = maxSize;
        this.base = base;
        baseSize = base == null ? 0 : base.size;
    }

    public int size() {
        return baseSize + size;
    }

    public String getName(int index) {
        return base != null && index < baseSize ? base.getName(index) : getOwnName(index - baseSize);
    }

    private String getOwnName(int index) {
        return new String(characters, offsets[index], offsets[index + 1] - offsets[index], StandardCharsets.US_ASCII);
    }

    /** Returns the index of {@code name} or {@link ReferenceData#NOT_FOUND}, without allocating. */
    public int findIndex(CharSequence name) {
        int ownNumber = slots[findSlot(name)];
        if (ownNumber != 0) {
            return baseSize + ownNumber - 1;
        }
        return base == null ? ReferenceData.NOT_FOUND : base.findIndex(name);
    }

    /** Returns the index of {@code name}, which is validated and appended if it is new. */
    public int findOrAdd(CharSequence name) {
        int index = findIndex(name);
        return index == ReferenceData.NOT_FOUND ? add(name.toString()) : index;
    }

    int requireIndex(CharSequence name) {
        int index = findIndex(name);
        if (index == ReferenceData.NOT_FOUND) {
            throw new InvalidInputException("unknown " + field + " " + Decimals.quote(name));
        }
        return index;
    }

    int add(String name) {
        Bounds.checkIdentifier(field, name);
        int slot = findSlot(name);
        if (slots[slot] != 0 || (base != null && base.findIndex(name) != ReferenceData.NOT_FOUND)) {
            throw new InvalidInputException("duplicate " + field + " '" + name + "'");
        }
        if (size() == maxSize) {
            throw new InvalidInputException(field + " '" + name + "' exceeds the maximum count of " + maxSize);
        }
        int start = offsets[size];
        if (start + name.length() > characters.length) {
            characters = Arrays.copyOf(characters, 2 * start + name.length());
        }
        if (size + 1 == offsets.length) {
            offsets = Arrays.copyOf(offsets, 2 * offsets.length);
        }
        System.arraycopy(name.getBytes(StandardCharsets.US_ASCII), 0, characters, start, name.length());
        offsets[++size] = start + name.length();
        slots[slot] = size;
        if (2 * size > slots.length) {
            slots = new int[2 * slots.length];
            for (int index = 0; index < size; index++) {
                slots[findSlot(getOwnName(index))] = index + 1;
            }
        }
        return size() - 1;
    }

    NameTable copy() {
        NameTable copy = new NameTable(field, maxSize, base);
        copy.characters = characters.clone();
        copy.offsets = offsets.clone();
        copy.slots = slots.clone();
        copy.size = size;
        return copy;
    }

    /** Returns a table to append to, which shares the names of the first table in this one's history. This one must not change any more. */
    NameTable createExtension() {
        return base == null ? new NameTable(field, maxSize, this) : copy();
    }

    /** Returns whether both tables append the same names to the same instance. */
    boolean isSameExtension(NameTable other) {
        return base == other.base
                && Arrays.equals(offsets, 0, size + 1, other.offsets, 0, other.size + 1)
                && Arrays.equals(characters, 0, offsets[size], other.characters, 0, offsets[size]);
    }

    /** The slots are stored too, which makes the hash function part of the format. */
    void writeTo(DataOutput output) throws IOException {
        if (base != null) {
            NameTable allNames = base.copy();
            IntStream.range(0, size).forEach(index -> allNames.add(getOwnName(index)));
            allNames.writeTo(output);
            return;
        }
        ArrayCodec.writeInts(output, offsets, size + 1);
        ArrayCodec.writeInts(output, slots, slots.length);
        output.writeInt(offsets[size]);
        output.write(characters, 0, offsets[size]);
    }

    void restoreFrom(DataInput input) throws IOException {
        offsets = ArrayCodec.readInts(input, maxSize + 1);
        slots = ArrayCodec.readInts(input, 4 * maxSize);
        size = offsets.length - 1;
        characters = new byte[ArrayCodec.readLength(input, size * Bounds.MAX_NAME_LENGTH)];
        input.readFully(characters);
    }

    private int findSlot(CharSequence name) {
        int hash = 0;
        for (int index = 0; index < name.length(); index++) {
            hash = (hash + name.charAt(index)) * 0x9E3779B1;
        }
        int mask = slots.length - 1;
        int slot = (hash ^ (hash >>> 15)) & mask;
        while (slots[slot] != 0 && !hasName(slots[slot] - 1, name)) {
            slot = (slot + 1) & mask;
        }
        return slot;
    }

    private boolean hasName(int index, CharSequence name) {
        int start = offsets[index];
        if (offsets[index + 1] - start != name.length()) {
            return false;
        }
        for (int offset = 0; offset < name.length(); offset++) {
            if (characters[start + offset] != name.charAt(offset)) {
                return false;
            }
        }
        return true;
    }
}
