package io.tidemark.audit.log;

import io.tidemark.audit.promise.Tasks;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.replication.entry.PredecessorFactory;
import io.tidemark.replication.io.Disk;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Replays the logs of all groups, in parallel, through a {@link ClusterChecker}. It writes nothing. */
public final class LogAudit {
    private static final int MAX_ATTEMPT_COUNT = 5;

    private LogAudit() {}

    /**
     * What was replayed.
     *
     * @param notes one for each replica that was missing, unreadable or behind
     * @param completenessCheck throws a violation if a log lacks entries whose messages another group has applied. It can advance
     *     the checker's state, so it runs after everything that reads that state
     */
    public record Coverage(long entryCount, List<String> notes, boolean isMajorityProven, Runnable completenessCheck) {}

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
        List<GroupReplay> groups = Tasks.mapInParallel(
                checker.getLayout().getGroupCount(),
                group -> replayGroup(() -> new GroupReplay(checker, group, predecessors.apply(group), disks)));
        long uncheckedCount =
                groups.stream().filter(GroupReplay::isOfEarlierRelease).count();
        if (uncheckedCount > 0) {
            throw new InvalidInputException("an earlier release wrote the logs of " + uncheckedCount
                    + " groups, and this release checks only its own entries."
                    + " Audit the data with the release that wrote it");
        }
        checker.checkFinalState();
        return new Coverage(
                groups.stream().mapToLong(GroupReplay::getEntryCount).sum(),
                groups.stream().flatMap(group -> group.getNotes().stream()).toList(),
                groups.stream().allMatch(GroupReplay::isMajorityProven),
                () -> checkCompleteness(groups));
    }

    private static void checkCompleteness(List<GroupReplay> groups) {
        long[][] receivedPositionsBySender = IntStream.range(0, groups.size())
                .mapToObj(sender -> groups.stream()
                        .mapToLong(receiver -> receiver.getReceivedPosition(sender))
                        .toArray())
                .toArray(long[][]::new);
        for (int sender = 0; sender < groups.size(); sender++) {
            groups.get(sender).checkCompleteness(receivedPositionsBySender[sender]);
        }
    }

    /** A running replica may trim the files that a replay starts from. The next attempt starts from later ones. */
    private static GroupReplay replayGroup(Supplier<GroupReplay> replays) {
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
