package io.tidemark.server.loop;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.sun.jna.Native;
import com.sun.jna.NativeLong;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Keeps the threads of the commit path on cores of their own. Otherwise Linux often wakes one of them behind another, while
 * other cores are idle (journal/thread-placement.md). The nodes of one user claim cores by locking bytes of one file.
 */
public final class CorePinning {
    private static final double MAX_PINNED_SHARE = 0.6;
    private static final int MIN_CORE_COUNT = 8;
    private static final int MASK_WORD_COUNT = 64;
    private static final int CURRENT_THREAD = 0;

    /** The cores of one process: one for each pinned loop, and that of its write-ahead log. */
    public record Cores(List<Integer> loopCores, int logCore) {}

    /** The locks last as long as their channel is reachable. */
    private record Claim(FileChannel lockFile, BitSet sharedCores) {}

    private static volatile @Nullable Claim claim;

    private CorePinning() {}

    /**
     * Claims cores for one process until it ends. Returns none if too few are free, or if a CPU quota shows that the cores are shared.
     *
     * @param processCount the number of the cluster's processes on this host
     */
    public static Optional<Cores> claimCores(int loopCount, int processCount) {
        int coreCount = Runtime.getRuntime().availableProcessors();
        if (!hasEnoughCores(loopCount * processCount)) {
            return Optional.empty();
        }
        try {
            BitSet cores = readAffinity();
            return cores.cardinality() == coreCount ? lockCores(cores, loopCount, processCount) : Optional.empty();
        } catch (IOException | UnsatisfiedLinkError error) {
            LoggerFactory.getLogger(CorePinning.class).warn("cannot pin threads to cores: {}", error.toString());
            return Optional.empty();
        }
    }

    /** Returns whether this host can give {@code loopCount} loops a core each. */
    public static boolean hasEnoughCores(int loopCount) {
        int coreCount = Runtime.getRuntime().availableProcessors();
        return coreCount >= MIN_CORE_COUNT && loopCount <= MAX_PINNED_SHARE * coreCount;
    }

    public static void pinCurrentThread(int core) {
        var cores = new BitSet();
        cores.set(core);
        writeAffinity(CURRENT_THREAD, cores);
    }

    /**
     * Moves the threads named {@code threadName} and the JVM's compilers off the cores that the nodes of this host have claimed. A node must not call it,
     * because closing the lock file would release its claim.
     */
    public static synchronized void avoidClaimedCores(String threadName) throws IOException {
        BitSet cores = readAffinity();
        try (FileChannel lockFile = openLockFile()) {
            for (int core : cores.stream().toArray()) {
                cores.set(core, lockFile.tryLock(core, 1, /* shared= */ false) != null);
            }
        }
        forEachThread((name, threadId) -> {
            if (name.equals(threadName) || name.contains(" CompilerThre")) {
                writeAffinity(threadId, cores);
            }
        });
    }

    /** Moves a new thread off the core that it has inherited from a pinned one. */
    static void unpinCurrentThread() {
        Claim current = claim;
        if (current != null) {
            writeAffinity(CURRENT_THREAD, current.sharedCores());
        }
    }

    private static Optional<Cores> lockCores(BitSet allowedCores, int loopCount, int processCount) throws IOException {
        FileChannel lockFile = openLockFile();
        var sharedCores = (BitSet) allowedCores.clone();
        int diskCore = findDiskInterruptCore(Files.readAllLines(Path.of("/proc/softirqs")))
                .orElse(-1);
        // The logs of all nodes share that core, so a completed request wakes no second one.
        boolean hasDiskCore = diskCore >= 0
                && allowedCores.get(diskCore)
                && lockFile.tryLock(diskCore, 1, /* shared= */ true) != null;
        if (hasDiskCore) {
            sharedCores.clear(diskCore);
        }
        int threadCount = hasDiskCore ? loopCount : loopCount + 1;
        List<Integer> claimedCores = new ArrayList<>();
        for (int i = 0; i < threadCount * processCount; i++) {
            int core = sharedCores.length() - 1;
            sharedCores.clear(core);
            if (claimedCores.size() < threadCount && lockFile.tryLock(core, 1, /* shared= */ false) != null) {
                claimedCores.add(core);
            }
        }
        if (claimedCores.size() < threadCount) {
            lockFile.close();
            return Optional.empty();
        }
        claim = new Claim(lockFile, sharedCores);
        confineThreads(sharedCores, claimedCores);
        return Optional.of(
                new Cores(claimedCores.subList(0, loopCount), hasDiskCore ? diskCore : claimedCores.get(loopCount)));
    }

    /** Returns the core that completes most disk requests, as for a disk with one queue. A loop runs far slower there. */
    static OptionalInt findDiskInterruptCore(List<String> softirqLines) {
        long[] counts = softirqLines.stream()
                .map(String::strip)
                .filter(line -> line.startsWith("BLOCK:"))
                .flatMap(line -> Arrays.stream(line.split(" +")).skip(1))
                .mapToLong(Long::parseLong)
                .toArray();
        long totalCount = Arrays.stream(counts).sum();
        return IntStream.range(0, counts.length)
                .filter(core -> counts[core] > totalCount / 2)
                .findFirst();
    }

    /** A collection stops the pinned threads, so its own threads may use their cores. */
    private static void confineThreads(BitSet sharedCores, List<Integer> claimedCores) throws IOException {
        var pauseCores = (BitSet) sharedCores.clone();
        claimedCores.forEach(pauseCores::set);
        forEachThread((name, threadId) ->
                writeAffinity(threadId, name.matches("GC Thread#\\d+|VM Thread") ? pauseCores : sharedCores));
    }

    private static void forEachThread(ObjIntConsumer<String> nameAndIdConsumer) throws IOException {
        try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
            for (Path thread : threads) {
                nameAndIdConsumer.accept(
                        readThreadName(thread),
                        Integer.parseInt(thread.getFileName().toString()));
            }
        }
    }

    private static FileChannel openLockFile() throws IOException {
        Path path = Path.of(System.getProperty("java.io.tmpdir"), "tidemark-cores-" + System.getProperty("user.name"));
        return FileChannel.open(path, CREATE, READ, WRITE, LinkOption.NOFOLLOW_LINKS);
    }

    private static String readThreadName(Path thread) {
        try {
            return Files.readString(thread.resolve("comm")).strip();
        } catch (IOException threadHasEnded) {
            return "";
        }
    }

    private static BitSet readAffinity() {
        long[] mask = new long[MASK_WORD_COUNT];
        Libc.sched_getaffinity(CURRENT_THREAD, new NativeLong(MASK_WORD_COUNT * Long.BYTES), mask);
        return BitSet.valueOf(mask);
    }

    /** A failure, as after the process has been given other cores, leaves the thread where it is. */
    private static void writeAffinity(int threadId, BitSet cores) {
        long[] mask = Arrays.copyOf(cores.toLongArray(), MASK_WORD_COUNT);
        Libc.sched_setaffinity(threadId, new NativeLong(MASK_WORD_COUNT * Long.BYTES), mask);
    }

    private static final class Libc {
        static {
            Native.register("c");
        }

        static native int sched_getaffinity(int threadId, NativeLong maskLength, long[] mask);

        static native int sched_setaffinity(int threadId, NativeLong maskLength, long[] mask);
    }
}
