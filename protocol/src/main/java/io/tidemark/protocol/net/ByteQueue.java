package io.tidemark.protocol.net;

import io.tidemark.protocol.HeapBuffer;
import java.nio.ByteBuffer;
import org.agrona.BitUtil;
import org.agrona.concurrent.UnsafeBuffer;

/** A contiguous FIFO of bytes that grows on demand. Its owner bounds what it appends. */
@SuppressWarnings("ByteBufferBackingArray") // Every buffer here comes from ByteBuffer.allocate.
final class ByteQueue {
    private static final int INITIAL_CAPACITY = 4_096;

    /** A larger array is released once it is empty, so that one long frame does not pin its memory. */
    private static final int MAX_RETAINED_CAPACITY = 4 << 20;

    /** The JDK copies all of a heap buffer to native memory for each system call, however little the socket takes. */
    private static final int MAX_TRANSFER_LENGTH = 256 << 10;

    private ByteBuffer view = ByteBuffer.allocate(INITIAL_CAPACITY);
    private final HeapBuffer buffer = new HeapBuffer(view.array());
    private int head;
    private int tail;

    UnsafeBuffer getBuffer() {
        return buffer;
    }

    int getHead() {
        return head;
    }

    int getTail() {
        return tail;
    }

    int getLength() {
        return tail - head;
    }

    int getCapacity() {
        return buffer.capacity();
    }

    /** Makes room for {@code length} bytes at the tail. May move the content. */
    void reserve(int length) {
        if (buffer.capacity() - tail >= length) {
            return;
        }
        int requiredCapacity = getLength() + length;
        ByteBuffer target = requiredCapacity <= buffer.capacity()
                ? view
                : ByteBuffer.allocate(BitUtil.findNextPositivePowerOfTwo(requiredCapacity));
        System.arraycopy(view.array(), head, target.array(), 0, getLength());
        tail -= head;
        head = 0;
        setStorage(target);
    }

    /** Doubles an array that a read has filled, so that the next burst takes fewer system calls. */
    void growIfFull() {
        if (tail == buffer.capacity() && tail < MAX_TRANSFER_LENGTH) {
            reserve(buffer.capacity());
        }
    }

    void advanceTail(int length) {
        tail += length;
    }

    void advanceHead(int length) {
        head += length;
        if (head == tail) {
            head = 0;
            tail = 0;
            if (buffer.capacity() > MAX_RETAINED_CAPACITY) {
                setStorage(ByteBuffer.allocate(INITIAL_CAPACITY));
            }
        }
    }

    /** Returns the first bytes of the content, for one write. */
    ByteBuffer viewContent() {
        return view.limit(Math.min(tail, head + MAX_TRANSFER_LENGTH)).position(head);
    }

    /** Returns the space at the tail, for one read. */
    ByteBuffer viewFreeSpace() {
        return view.limit(Math.min(buffer.capacity(), tail + MAX_TRANSFER_LENGTH))
                .position(tail);
    }

    private void setStorage(ByteBuffer storage) {
        view = storage;
        buffer.wrap(storage.array());
    }
}
