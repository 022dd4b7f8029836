package io.tidemark.recovery.checkpoint;

import io.tidemark.engine.Engine;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.Role;
import io.tidemark.protocol.admin.Change;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * What any of the logs holds beyond a checkpoint. That includes entries which may never have been committed.
 *
 * @param fills by trade id and side
 * @param changes the transfers, commands and marks, by time. They include the commands that are in progress at the checkpoint
 * @param revokedHashes of all tokens that any of the logs has revoked
 * @param endTimeUs the latest time of such an entry, or 0 if there is none
 */
public record LostInterval(List<LostFill> fills, List<Change> changes, Set<String> revokedHashes, long endTimeUs) {
    /** Advances the states of {@code checkpoint}, which is of no use afterwards. */
    public static LostInterval read(Checkpoint checkpoint) throws IOException {
        GroupLayout layout = checkpoint.factory.layout();
        long[] maxTradeIds = layout.listGroups(Role.ENGINE)
                .mapToLong(group -> ((Engine) checkpoint.groups.get(group).readStateMachine()).getTradeCount()
                        * layout.engineCount())
                .toArray();
        List<LostInterval> parts = GroupTasks.mapGroups(
                layout.getGroupCount(), group -> new LogTail(checkpoint, group, maxTradeIds).readTail());
        return new LostInterval(
                parts.stream()
                        .flatMap(part -> part.fills.stream())
                        .distinct()
                        .sorted(Comparator.comparingLong(LostFill::tradeId).thenComparing(LostFill::side))
                        .toList(),
                parts.stream()
                        .flatMap(part -> part.changes.stream())
                        .sorted(Comparator.comparingLong(Change::timeUs))
                        .toList(),
                parts.stream().flatMap(part -> part.revokedHashes.stream()).collect(Collectors.toSet()),
                parts.stream().mapToLong(LostInterval::endTimeUs).max().orElse(0));
    }
}
