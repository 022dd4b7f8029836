package io.tidemark.protocol;

import static org.agrona.BufferUtil.NATIVE_BYTE_ORDER;

import java.nio.ByteOrder;
import java.util.Objects;
import org.agrona.BitUtil;
import org.agrona.BufferUtil;
import org.agrona.DirectBuffer;
import org.agrona.UnsafeApi;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A buffer that wraps only byte arrays, for the order path. The accessors that SBE calls check the same bounds as those
 * of the superclass, in fewer instructions ({@code journal/gateway-speed.md}).
 */
public final class HeapBuffer extends UnsafeBuffer {
    /** The compiler would remove a load whose value is not stored. */
    @SuppressWarnings("UnusedVariable")
    private int loadedValues;

    public HeapBuffer(byte[] bytes) {
        super(bytes);
    }

    @Override
    public long getLong(int index, ByteOrder order) {
        long value = UnsafeApi.getLong(getArray(), toOffset(index, Long.BYTES));
        return order == NATIVE_BYTE_ORDER ? value : Long.reverseBytes(value);
    }

    @Override
    public void putLong(int index, long value, ByteOrder order) {
        long nativeValue = order == NATIVE_BYTE_ORDER ? value : Long.reverseBytes(value);
        UnsafeApi.putLong(getArray(), toOffset(index, Long.BYTES), nativeValue);
    }

    @Override
    public int getInt(int index, ByteOrder order) {
        int value = UnsafeApi.getInt(getArray(), toOffset(index, Integer.BYTES));
        return order == NATIVE_BYTE_ORDER ? value : Integer.reverseBytes(value);
    }

    @Override
    public void putInt(int index, int value, ByteOrder order) {
        int nativeValue = order == NATIVE_BYTE_ORDER ? value : Integer.reverseBytes(value);
        UnsafeApi.putInt(getArray(), toOffset(index, Integer.BYTES), nativeValue);
    }

    @Override
    public short getShort(int index, ByteOrder order) {
        short value = UnsafeApi.getShort(getArray(), toOffset(index, Short.BYTES));
        return order == NATIVE_BYTE_ORDER ? value : Short.reverseBytes(value);
    }

    @Override
    public void putShort(int index, short value, ByteOrder order) {
        short nativeValue = order == NATIVE_BYTE_ORDER ? value : Short.reverseBytes(value);
        UnsafeApi.putShort(getArray(), toOffset(index, Short.BYTES), nativeValue);
    }

    @Override
    public byte getByte(int index) {
        return UnsafeApi.getByte(getArray(), toOffset(index, Byte.BYTES));
    }

    @Override
    public void putByte(int index, byte value) {
        UnsafeApi.putByte(getArray(), toOffset(index, Byte.BYTES), value);
    }

    /** The superclass calls {@code Unsafe.copyMemory}, which takes three native calls in code from the quick compiler. */
    @Override
    public void putBytes(int index, DirectBuffer source, int sourceIndex, int length) {
        if (source instanceof HeapBuffer heapSource) {
            int sourceArrayIndex = heapSource.toArrayIndex(sourceIndex, length);
            System.arraycopy(heapSource.byteArray, sourceArrayIndex, byteArray, toArrayIndex(index, length), length);
        } else {
            super.putBytes(index, source, sourceIndex, length);
        }
    }

    /**
     * Loads the part of a range that is within the buffer into the processor's cache, before it is written. The loads
     * overlap, whereas each store that misses the cache would hold up all later ones.
     */
    public void prefetchRange(int index, int length) {
        int endIndex = Math.min(index + length, capacity);
        int sum = 0;
        for (int lineIndex = index; lineIndex < endIndex; lineIndex += BitUtil.CACHE_LINE_LENGTH) {
            sum += getByte(lineIndex);
        }
        loadedValues = sum;
    }

    private int toArrayIndex(int index, int length) {
        return (int) (toOffset(index, length) - BufferUtil.ARRAY_BASE_OFFSET);
    }

    /** An access with a base that may be null may alias any memory, so the compiler would reload every field after it. */
    private byte[] getArray() {
        return Objects.requireNonNull(byteArray);
    }

    /** Unlike {@code checkFromIndexSize}, {@code checkIndex} is an intrinsic, and the compiler merges adjacent ones. */
    private long toOffset(int index, int length) {
        return addressOffset + Objects.checkIndex(index, capacity - length + 1);
    }
}
