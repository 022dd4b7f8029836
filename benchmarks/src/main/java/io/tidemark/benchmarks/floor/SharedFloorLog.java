package io.tidemark.benchmarks.floor;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.sun.nio.file.ExtendedOpenOption;
import java.io.IOException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import org.agrona.BitUtil;
import org.agrona.BufferUtil;

/** One log for all replicas of a host. One thread writes and syncs whatever has arrived during the previous sync. */
final class SharedFloorLog implements DurableLog {
    private static final int PAGE_LENGTH = 4_096;
    private static final int FILE_LENGTH = 128 << 20;
    private static final int MAX_BATCH_LENGTH = 8 << 20;

    private final ByteBuffer bytes = BufferUtil.allocateDirectAligned(MAX_BATCH_LENGTH, PAGE_LENGTH);
    private final Semaphore copyCredit = new Semaphore(0);
    private final int amplification;
    private long pendingLength;
    private long startedCount;
    private long syncedCount;

    /**
     * @param amplification the bytes written for each byte of a request
     * @param copyLength unless 0, half as much again is written to a second file, in synced pieces of this length
     */
    SharedFloorLog(Path directory, int amplification, int copyLength, boolean isDirect) throws IOException {
        this.amplification = amplification;
        FileChannel file = createFile(directory.resolve("shared-log"), isDirect);
        startThread(() -> writeBatches(file));
        if (copyLength > 0) {
            FileChannel copy = FileChannel.open(directory.resolve("copy"), CREATE, WRITE);
            startThread(() -> {
                for (long offset = 0; ; offset += copyLength) {
                    copyCredit.acquire(copyLength);
                    copy.write(bytes.slice(0, copyLength), offset % (8L * FILE_LENGTH));
                    copy.force(false);
                }
            });
        }
    }

    static void startThread(Callable<?> work) {
        new Thread(new FutureTask<>(work)).start();
    }

    /** Returns the log of a replica in another process, which sends its batches to {@link #serveReplicas}. */
    static DurableLog connectToDaemon(Path socketFile) {
        SocketChannel[] daemon = {null};
        ByteBuffer length = ByteBuffer.allocateDirect(Integer.BYTES);
        return batch -> {
            while (daemon[0] == null) {
                try {
                    daemon[0] = SocketChannel.open(UnixDomainSocketAddress.of(socketFile));
                } catch (IOException notListening) {
                    LockSupport.parkNanos(10_000_000);
                }
            }
            // Only the length is sent, as if the bytes were in shared memory.
            daemon[0].write(length.clear().putInt(0, batch.remaining()));
            batch.position(batch.limit());
            daemon[0].read(length.clear());
        };
    }

    void serveReplicas(Path socketFile) throws IOException {
        ServerSocketChannel listener =
                ServerSocketChannel.open(StandardProtocolFamily.UNIX).bind(UnixDomainSocketAddress.of(socketFile));
        startThread(() -> {
            while (true) {
                SocketChannel replica = listener.accept();
                startThread(() -> {
                    ByteBuffer length = ByteBuffer.allocateDirect(Integer.BYTES);
                    while (replica.read(length.clear()) > 0) {
                        appendDurably(bytes.slice(0, length.getInt(0)));
                        replica.write(length.clear());
                    }
                    return null;
                });
            }
        });
    }

    @Override
    public synchronized void appendDurably(ByteBuffer batch) throws IOException {
        pendingLength += (long) amplification * batch.remaining();
        batch.position(batch.limit());
        long syncNumber = startedCount + 1;
        if (startedCount == syncedCount) {
            notifyAll();
        }
        try {
            while (syncedCount < syncNumber) {
                wait();
            }
        } catch (InterruptedException interrupt) {
            throw new IOException(interrupt);
        }
    }

    private Void writeBatches(FileChannel file) throws IOException, InterruptedException {
        for (long offset = 0; ; ) {
            int length = takeBatch();
            offset = offset + length > FILE_LENGTH ? 0 : offset;
            offset += file.write(bytes.slice(0, length), offset);
            file.force(false);
            synchronized (this) {
                syncedCount++;
                notifyAll();
            }
        }
    }

    private synchronized int takeBatch() throws InterruptedException {
        while (pendingLength == 0) {
            wait();
        }
        int length = (int) Math.min(pendingLength, MAX_BATCH_LENGTH);
        copyCredit.release(length * 3 / 2);
        pendingLength = 0;
        startedCount++;
        return BitUtil.align(length, PAGE_LENGTH);
    }

    private FileChannel createFile(Path path, boolean isDirect) throws IOException {
        FileChannel file = isDirect
                ? FileChannel.open(path, CREATE, WRITE, ExtendedOpenOption.DIRECT)
                : FileChannel.open(path, CREATE, WRITE);
        for (long offset = 0; offset < FILE_LENGTH; ) {
            offset += file.write(bytes.slice(0, isDirect ? MAX_BATCH_LENGTH : PAGE_LENGTH), offset);
        }
        file.force(true);
        return file;
    }
}
