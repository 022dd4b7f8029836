package io.tidemark.audit.log;

import io.tidemark.audit.promise.Tasks;
import io.tidemark.replication.PredecessorFactory;
import io.tidemark.replication.io.Disk;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Replays the logs of all groups, in parallel, through a {@link ClusterChecker}. It writes nothing. */
public final class LogAudit {
    private static final int MAX_ATTEMPT_COUNT = 5;

    private LogAudit() {}

    /** The number of entries replayed, and a note for each replica that was missing, unreadable or behind. */
    public record Coverage(long entryCount, List<String> notes) {}

    /**
     * Runs every check. Of several violations, it throws the first one of the group with the lowest number.
     *
     * @param disks gives the directory of a node id, unless it is missing
     */
    public static Coverage run(ClusterChecker checker, IntFunction<Optional<Disk>> disks) {
        return run(checker, group -> PredecessorFactory.NONE, disks);
    }

    /** Runs every check on logs that the previous release may have written. {@code predecessors} is indexed by group. */
    public static Coverage run(
            ClusterChecker checker, IntFunction<PredecessorFactory> predecessors, IntFunction<Optional<Disk>> disks) {
        ExecutorService executor =
                Executors.newFixedThreadPool(Runtime.getRuntime().availableProcessors());
        try {
            List<CompletableFuture<Coverage>> replays = IntStream.range(
                            0, checker.getLayout().getGroupCount())
                    .mapToObj(group -> CompletableFuture.supplyAsync(
                            () -> replayGroup(() -> new GroupReplay(checker, group, predecessors.apply(group), disks)),
                            executor))
                    .toList();
            List<Coverage> groups = replays.stream().map(Tasks::awaitResult).toList();
            checker.checkFinalState();
            return new Coverage(
                    groups.stream().mapToLong(Coverage::entryCount).sum(),
                    groups.stream().flatMap(group -> group.notes().stream()).toList());
        } finally {
            executor.shutdownNow();
        }
    }

    /** A running replica may trim the files that a replay starts from. The next attempt starts from later ones. */
    private static Coverage replayGroup(Supplier<GroupReplay> replays) {
        for (int attempt = 1; ; attempt++) {
            try {
                return replays.get().replayGroup();
            } catch (UncheckedIOException error) {
                if (attempt == MAX_ATTEMPT_COUNT) {
                    throw error;
                }
            }
        }
    }
}
