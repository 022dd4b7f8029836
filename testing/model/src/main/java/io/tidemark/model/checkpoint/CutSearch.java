package io.tidemark.model.checkpoint;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The rules of the production class {@code Checkpoint}, for entries with one record each. */
final class CutSearch {
    enum Kind {
        SEND,
        RECEIVE,
        /** Logs the acknowledgement of the oldest retained message. */
        DROP
    }

    enum Rule {
        AWAIT_MESSAGE,
        AWAIT_ACKNOWLEDGEMENT,
        COMPARE_CONTENT,
        CHECK_SNAPSHOTS,
        REPEAT_UNTIL_BLOCKED
    }

    record Entry(Kind kind, int peer, int amount) {}

    private final List<List<Entry>> logs;
    private final int[] snapshotLengths;
    private final int[] lengths;
    private final @Nullable Rule removedRule;

    CutSearch(List<List<Entry>> logs, int[] snapshotLengths, @Nullable Rule removedRule) {
        this.logs = logs;
        this.snapshotLengths = snapshotLengths;
        this.removedRule = removedRule;
        lengths = snapshotLengths.clone();
    }

    static List<Integer> listAmounts(List<Entry> log, Kind kind, int peer) {
        return log.stream()
                .filter(entry -> entry.kind == kind && entry.peer == peer)
                .map(Entry::amount)
                .toList();
    }

    /** Returns each group's entries, or nothing if a snapshot lies beyond the latest cut. */
    Optional<List<List<Entry>>> findCut() {
        boolean hasApplied;
        do {
            hasApplied = false;
            for (int group = 0; group < lengths.length; group++) {
                while (lengths[group] < logs.get(group).size() && isCaused(group, lengths[group])) {
                    lengths[group]++;
                    hasApplied = true;
                }
            }
        } while (hasApplied && removedRule != Rule.REPEAT_UNTIL_BLOCKED);
        boolean areSnapshotsCaused = IntStream.range(0, lengths.length)
                .allMatch(
                        group -> IntStream.range(0, snapshotLengths[group]).allMatch(index -> isCaused(group, index)));
        return areSnapshotsCaused || removedRule == Rule.CHECK_SNAPSHOTS
                ? Optional.of(IntStream.range(0, lengths.length)
                        .mapToObj(this::getAppliedEntries)
                        .toList())
                : Optional.empty();
    }

    private boolean isCaused(int group, int index) {
        Entry entry = logs.get(group).get(index);
        int position = listAmounts(logs.get(group).subList(0, index), entry.kind, entry.peer)
                .size();
        List<Entry> peerEntries = getAppliedEntries(entry.peer);
        return switch (entry.kind) {
            case SEND -> true;
            case DROP ->
                removedRule == Rule.AWAIT_ACKNOWLEDGEMENT
                        || position
                                < listAmounts(peerEntries, Kind.RECEIVE, group).size();
            case RECEIVE -> {
                List<Integer> sent = listAmounts(peerEntries, Kind.SEND, group);
                yield position < sent.size()
                        ? removedRule == Rule.COMPARE_CONTENT || sent.get(position) == entry.amount
                        : removedRule == Rule.AWAIT_MESSAGE;
            }
        };
    }

    private List<Entry> getAppliedEntries(int group) {
        return logs.get(group).subList(0, lengths[group]);
    }
}
