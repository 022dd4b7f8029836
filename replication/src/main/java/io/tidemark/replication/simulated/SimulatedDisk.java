package io.tidemark.replication.simulated;

import io.tidemark.replication.io.Disk;
import io.tidemark.replication.io.DiskFile;
import io.tidemark.replication.io.StorageException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * An in-memory directory with injectable faults. It outlives the processes that use it.
 *
 * <p>A task takes effect at the end of a random latency. A crash runs each task in progress up to a random file operation,
 * so every intermediate state of a multi-step update is reachable.
 */
public final class SimulatedDisk implements Disk {
    private static final int RECENT_FILE_COUNT = 3;
    /** Independent of the disk's speed. */
    private static final long APPLY_LATENCY_NS = 500_000;

    private static final int MAX_OPERATIONS_BEFORE_CRASH = 12;

    private final Scheduler scheduler;
    private final RandomGenerator random;
    private final Map<String, SimulatedFile> files = new TreeMap<>();
    private final Map<String, SimulatedFile> durableFiles = new TreeMap<>();
    private final List<Runnable> unsyncedDirectoryChanges = new ArrayList<>();
    private final Map<Queue, ArrayDeque<Task>> queues = new EnumMap<>(Queue.class);
    private final ArrayDeque<Task> logTasks = new ArrayDeque<>();
    private final ArrayDeque<Task> finishedTasks = new ArrayDeque<>();
    private final Deque<SimulatedFile> recentlySyncedFiles = new ArrayDeque<>();
    private Runnable wakeUp = () -> {};
    private long minLatencyNs = 100_000;
    private long maxLatencyNs = 500_000;
    private long applyLatencyNs = APPLY_LATENCY_NS;
    private long capacityBytes = Long.MAX_VALUE;
    private Predicate<String> isUnwritable = name -> false;
    private boolean areWritesFailing;
    private boolean isNextSyncFailing;
    private long remainingOperationCount = Long.MAX_VALUE;
    private long crashCount;
    private long busyUntilNs;
    private boolean wasDamaged;
    private long syncCount;
    private long writeCount;
    private long readOnlyOpenCount;
    private int openFileCount;
    private int maxOpenFileCount;
    private @Nullable IOException failure;

    public SimulatedDisk(Scheduler scheduler, RandomGenerator random) {
        this.scheduler = scheduler;
        this.random = random;
    }

    /** Sets the callback that runs when {@link #pollCompletions} has work. */
    public void setWakeUp(Runnable wakeUp) {
        this.wakeUp = wakeUp;
    }

    /** Sets the range of the duration of each task that starts from now on. */
    public void setLatency(long minLatencyNs, long maxLatencyNs) {
        this.minLatencyNs = minLatencyNs;
        this.maxLatencyNs = maxLatencyNs;
    }

    /** Sets the duration of each task of {@link Queue#APPLY} that starts from now on. */
    public void setApplyLatency(long applyLatencyNs) {
        this.applyLatencyNs = applyLatencyNs;
    }

    public void resetApplyLatency() {
        applyLatencyNs = APPLY_LATENCY_NS;
    }

    /** Makes every write fail that would grow the total size of the files beyond {@code capacityBytes}. */
    public void setCapacity(long capacityBytes) {
        this.capacityBytes = capacityBytes;
    }

    /** Makes every write fail, as one into a hole of a sparse file does on a full disk. */
    public void setWritesFailing(boolean areWritesFailing) {
        this.areWritesFailing = areWritesFailing;
    }

    /** Makes {@link #openFile} fail for the names that match {@code isUnwritable}, as if they had a full disk of their own. */
    public void setUnwritableFiles(Predicate<String> isUnwritable) {
        this.isUnwritable = isUnwritable;
    }

    /** Makes the next file sync fail. Part of that file's unsynced data is never written, but may stay readable. */
    public void failNextSync() {
        isNextSyncFailing = true;
    }

    public void cancelSyncFailure() {
        isNextSyncFailing = false;
    }

    /** Returns the largest number of files that were open at once since the last crash. */
    public int getMaxOpenFileCount() {
        return maxOpenFileCount;
    }

    public long getReadOnlyOpenCount() {
        return readOnlyOpenCount;
    }

    public long getSyncCount() {
        return syncCount;
    }

    public long getWriteCount() {
        return writeCount;
    }

    /** Returns whether some file would still contain {@code bytes} after a power loss. */
    public boolean hasSynced(byte[] bytes) {
        return durableFiles.values().stream().anyMatch(file -> file.hasSynced(bytes));
    }

    /** Like {@link #hasSynced}, but searches only what the latest syncs covered. */
    public boolean hasSyncedRecently(byte[] bytes) {
        for (SimulatedFile file : recentlySyncedFiles) {
            if (file.hasSyncedRecently(bytes) && durableFiles.containsValue(file)) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether a fault has ever destroyed synced data. */
    public boolean wasDamaged() {
        return wasDamaged;
    }

    public long getUsedBytes() {
        return files.values().stream().mapToLong(SimulatedFile::getSize).sum();
    }

    /** Ends the process as {@code kill -9} does: its tasks stop, and its unsynced writes stay in the page cache. */
    public void crashProcess() {
        queues.values().forEach(this::abortTasks);
        abortTasks(logTasks);
        remainingOperationCount = Long.MAX_VALUE;
        queues.clear();
        finishedTasks.clear();
        failure = null;
        crashCount++;
        openFileCount = 0;
        maxOpenFileCount = 0;
    }

    /** Ends the process, and discards none, some or all of the unsynced sectors and directory changes. */
    public void losePower() {
        crashProcess();
        double survivalProbability = random.nextBoolean() ? 0 : random.nextDouble();
        unsyncedDirectoryChanges.stream()
                .filter(change -> random.nextDouble() < survivalProbability)
                .forEach(Runnable::run);
        replaceFiles(new TreeMap<>(durableFiles));
        files.values().forEach(file -> file.losePower(random, survivalProbability));
    }

    /** Ends the process and deletes all files. */
    public void wipe() {
        wasDamaged = true;
        crashProcess();
        replaceFiles(Map.of());
    }

    /** Returns a new disk with what a power loss would leave at worst. */
    SimulatedDisk copySyncedState() {
        Map<String, SimulatedFile> copies = new TreeMap<>();
        durableFiles.forEach((name, file) -> copies.put(name, file.copySyncedState()));
        var copy = new SimulatedDisk(scheduler, random);
        copy.replaceFiles(copies);
        return copy;
    }

    public Backup createBackup() {
        return new Backup(copyFiles(files));
    }

    /** Ends the process and rolls the directory back to {@code backup}. */
    public void restoreBackup(Backup backup) {
        wasDamaged = true;
        crashProcess();
        replaceFiles(copyFiles(backup.files));
    }

    /** Inverts one random bit of one random file. */
    public void flipRandomBit() {
        damageRandomFile(file -> file.flipBit(random.nextInt(file.getSize()), random.nextInt(Byte.SIZE)));
    }

    public void flipBit(String name, int position) {
        wasDamaged = true;
        Objects.requireNonNull(files.get(name), name).flipBit(position, random.nextInt(Byte.SIZE));
    }

    /** Removes a random suffix of one random file. */
    public void truncateRandomFile() {
        damageRandomFile(file -> file.truncate(random.nextInt(file.getSize())));
    }

    @Override
    public List<String> listFiles() {
        return List.copyOf(files.keySet());
    }

    @Override
    public DiskFile openFile(String name) throws IOException {
        countOperation();
        if (isUnwritable.test(name)) {
            throw new IOException("No space left on device");
        }
        if (!files.containsKey(name)) {
            SimulatedFile file = new SimulatedFile();
            files.put(name, file);
            unsyncedDirectoryChanges.add(() -> durableFiles.put(name, file));
        }
        return new OpenFile(getFile(name));
    }

    @Override
    public DiskFile openReadOnlyFile(String name) throws IOException {
        readOnlyOpenCount++;
        return new OpenFile(getFile(name));
    }

    @Override
    public void renameFile(String sourceName, String targetName) throws IOException {
        countOperation();
        SimulatedFile file = getFile(sourceName);
        files.remove(sourceName);
        files.put(targetName, file);
        unsyncedDirectoryChanges.add(() -> {
            durableFiles.values().remove(file);
            durableFiles.put(targetName, file);
        });
    }

    @Override
    public void deleteFile(String name) throws IOException {
        countOperation();
        files.remove(name);
        unsyncedDirectoryChanges.add(() -> durableFiles.remove(name));
    }

    @Override
    public void syncDirectory() throws IOException {
        countOperation();
        replaceFiles(new TreeMap<>(files));
    }

    /** Delays the tasks that start from now on, as other writes of {@code durationNs} would. */
    public void addBusyTime(long durationNs) {
        busyUntilNs = Math.max(busyUntilNs, scheduler.nanoTime()) + durationNs;
    }

    @Override
    public void submitTask(Queue queue, Task task) {
        if (queue == Queue.APPLY) {
            long initialCrashCount = crashCount;
            scheduler.schedule(applyLatencyNs, () -> {
                if (crashCount == initialCrashCount) {
                    runTask(task);
                    wakeUp.run();
                }
            });
            return;
        }
        ArrayDeque<Task> tasks = queues.computeIfAbsent(queue, key -> new ArrayDeque<>());
        tasks.add(task);
        if (tasks.size() == 1) {
            startFirstTask(tasks);
        }
    }

    @Override
    public void pollCompletions() {
        if (failure != null) {
            throw new StorageException(this, failure);
        }
        while (!finishedTasks.isEmpty()) {
            finishedTasks.remove().onComplete();
        }
    }

    @Override
    public String toString() {
        return "the simulated disk";
    }

    /** Runs {@code task} on the thread of the write-ahead log, which waits for no queue. At most one may be in progress. */
    void submitLogTask(Task task) {
        logTasks.add(task);
        startFirstTask(logTasks);
    }

    private void abortTasks(ArrayDeque<Task> tasks) {
        if (!tasks.isEmpty()) {
            remainingOperationCount = random.nextInt(MAX_OPERATIONS_BEFORE_CRASH);
            runTask(tasks.remove());
            tasks.clear();
        }
    }

    private void startFirstTask(ArrayDeque<Task> tasks) {
        long initialCrashCount = crashCount;
        long waitNs = Math.max(0, busyUntilNs - scheduler.nanoTime());
        scheduler.schedule(waitNs + random.nextLong(minLatencyNs, maxLatencyNs + 1), () -> {
            if (crashCount == initialCrashCount) {
                runTask(tasks.remove());
                if (!tasks.isEmpty()) {
                    startFirstTask(tasks);
                }
                wakeUp.run();
            }
        });
    }

    private void runTask(Task task) {
        try {
            task.run();
            finishedTasks.add(task);
        } catch (IOException e) {
            failure = e;
        }
    }

    private void countOperation() throws IOException {
        if (remainingOperationCount-- <= 0) {
            throw new IOException("the process has crashed");
        }
    }

    private SimulatedFile getFile(String name) throws NoSuchFileException {
        SimulatedFile file = files.get(name);
        if (file == null) {
            throw new NoSuchFileException(name);
        }
        return file;
    }

    private void replaceFiles(Map<String, SimulatedFile> newFiles) {
        files.clear();
        files.putAll(newFiles);
        durableFiles.clear();
        durableFiles.putAll(newFiles);
        unsyncedDirectoryChanges.clear();
    }

    private void damageRandomFile(Consumer<SimulatedFile> damage) {
        wasDamaged = true;
        List<SimulatedFile> candidates =
                files.values().stream().filter(file -> file.getSize() > 0).toList();
        if (!candidates.isEmpty()) {
            damage.accept(candidates.get(random.nextInt(candidates.size())));
        }
    }

    private static Map<String, SimulatedFile> copyFiles(Map<String, SimulatedFile> source) {
        Map<String, SimulatedFile> copies = new TreeMap<>();
        source.forEach((name, file) -> copies.put(name, file.copy()));
        return copies;
    }

    /** A copy of all files at one instant. */
    public static final class Backup {
        private final Map<String, SimulatedFile> files;

        private Backup(Map<String, SimulatedFile> files) {
            this.files = files;
        }
    }

    private final class OpenFile implements DiskFile {
        private final SimulatedFile file;
        private boolean isClosed;

        OpenFile(SimulatedFile file) {
            this.file = file;
            maxOpenFileCount = Math.max(maxOpenFileCount, ++openFileCount);
        }

        @Override
        public long getSize() throws IOException {
            checkOpen();
            return file.getSize();
        }

        @Override
        public int read(long position, ByteBuffer target) throws IOException {
            checkOpen();
            return file.read(position, target);
        }

        @Override
        public void write(long position, ByteBuffer source) throws IOException {
            writeCount++;
            checkOpen();
            countOperation();
            long growthBytes = position + source.remaining() - file.getSize();
            if (areWritesFailing || (growthBytes > 0 && getUsedBytes() + growthBytes > capacityBytes)) {
                throw new IOException("No space left on device");
            }
            file.write(position, source);
        }

        @Override
        public void sync() throws IOException {
            checkOpen();
            countOperation();
            if (isNextSyncFailing) {
                isNextSyncFailing = false;
                if (random.nextBoolean()) {
                    file.failSync(random);
                } else {
                    file.losePower(random, 0.5);
                }
                throw new IOException("Input/output error");
            }
            syncCount++;
            recentlySyncedFiles.remove(file);
            recentlySyncedFiles.addFirst(file);
            if (recentlySyncedFiles.size() > RECENT_FILE_COUNT) {
                recentlySyncedFiles.removeLast();
            }
            file.sync();
        }

        @Override
        public void close() {
            openFileCount -= isClosed ? 0 : 1;
            isClosed = true;
        }

        private void checkOpen() throws ClosedChannelException {
            if (isClosed) {
                throw new ClosedChannelException();
            }
        }
    }
}
