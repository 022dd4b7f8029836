package io.tidemark.replication.io;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.stream.Stream;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;

/** A directory of the file system. Each queue but that of applies has its own thread while it is in use. */
public final class FileDisk implements Disk, AutoCloseable {
    private static final long IDLE_THREAD_TIMEOUT_SECONDS = 10;

    private final Path directory;
    private final @Nullable Lock syncLock;
    private final TaskRunner[] runners;
    private final Set<DiskFile> openFiles = ConcurrentHashMap.newKeySet();

    /**
     * Wraps an existing directory.
     *
     * @param wakeUp called on a background thread when {@link #pollCompletions} has work
     */
    public FileDisk(Path directory, Runnable wakeUp) {
        this(directory, wakeUp, /* syncLock= */ null, Thread::new, Runnable::run);
    }

    /** {@code syncLock}, if present, is held during each {@link DiskFile#sync}. */
    public FileDisk(
            Path directory,
            Runnable wakeUp,
            @Nullable Lock syncLock,
            ThreadFactory threadFactory,
            Executor applyExecutor) {
        this.syncLock = syncLock;
        this.directory = directory;
        runners = Stream.of(Queue.values())
                .map(queue -> new TaskRunner(
                        queue == Queue.APPLY ? applyExecutor : createExecutor(queue, threadFactory), wakeUp))
                .toArray(TaskRunner[]::new);
    }

    @Override
    public List<String> listFiles() throws IOException {
        try (Stream<Path> paths = Files.list(directory)) {
            return paths.map(path -> path.getFileName().toString()).sorted().toList();
        }
    }

    @Override
    public DiskFile openFile(String name) throws IOException {
        FileChannel channel = FileChannel.open(directory.resolve(name), CREATE, READ, WRITE);
        return addFile(channel, new DirectWriter(directory.resolve(name), channel));
    }

    @Override
    public DiskFile openReadOnlyFile(String name) throws IOException {
        return addFile(FileChannel.open(directory.resolve(name), READ), /* writer= */ null);
    }

    @Override
    public void renameFile(String sourceName, String targetName) throws IOException {
        Files.move(directory.resolve(sourceName), directory.resolve(targetName), StandardCopyOption.ATOMIC_MOVE);
    }

    @Override
    public void deleteFile(String name) throws IOException {
        Files.deleteIfExists(directory.resolve(name));
    }

    @Override
    public void syncDirectory() throws IOException {
        try (FileChannel channel = FileChannel.open(directory, READ)) {
            channel.force(true);
        }
    }

    @Override
    @SuppressWarnings("EnumOrdinal") // An array is iterated without allocation.
    public void submitTask(Queue queue, Task task) {
        runners[queue.ordinal()].submitTask(task);
    }

    @Override
    public void pollCompletions() {
        try {
            for (TaskRunner runner : runners) {
                runner.pollCompletions();
            }
        } catch (IOException e) {
            throw new StorageException(this, e);
        }
    }

    /** Waits for the running tasks, discards the queued ones and closes all files. */
    @Override
    public void close() {
        Stream.of(runners).forEach(TaskRunner::stop);
        try {
            for (DiskFile file : openFiles) {
                file.close();
            }
        } catch (IOException e) {
            throw new StorageException(this, e);
        }
    }

    @Override
    public String toString() {
        return directory.toString();
    }

    /** The executor needs no shutdown, because its thread ends when it is idle. */
    private static Executor createExecutor(Queue queue, ThreadFactory threadFactory) {
        return new ThreadPoolExecutor(
                0, 1, IDLE_THREAD_TIMEOUT_SECONDS, TimeUnit.SECONDS, new LinkedBlockingQueue<>(), task -> {
                    Thread thread = threadFactory.newThread(task);
                    thread.setName("task-" + queue.name().toLowerCase(Locale.ROOT));
                    thread.setDaemon(true);
                    return thread;
                });
    }

    private DiskFile addFile(FileChannel channel, @Nullable DirectWriter writer) {
        DiskFile file = new ChannelFile(channel, writer);
        openFiles.add(file);
        return file;
    }

    private final class ChannelFile implements DiskFile {
        private final FileChannel channel;
        private final @Nullable DirectWriter writer;

        ChannelFile(FileChannel channel, @Nullable DirectWriter writer) {
            this.writer = writer;
            this.channel = channel;
        }

        @Override
        public long getSize() throws IOException {
            return channel.size();
        }

        @Override
        public int read(long position, ByteBuffer target) throws IOException {
            int totalLength = 0;
            while (target.hasRemaining()) {
                int length = channel.read(target, position + totalLength);
                if (length < 0) {
                    break;
                }
                totalLength += length;
            }
            return totalLength;
        }

        @Override
        public void write(long position, ByteBuffer source) throws IOException {
            long nextPosition = position;
            while (source.hasRemaining()) {
                nextPosition += requireNonNull(writer, "the file is read-only").writePrefix(nextPosition, source);
            }
        }

        @Override
        public void sync() throws IOException {
            if (syncLock == null) {
                channel.force(false);
                return;
            }
            syncLock.lock();
            try {
                channel.force(false);
            } finally {
                syncLock.unlock();
            }
        }

        @Override
        public void syncUrgently() throws IOException {
            channel.force(false);
        }

        @Override
        public void close() throws IOException {
            openFiles.remove(this);
            CloseHelper.closeAll(writer, channel);
        }
    }
}
