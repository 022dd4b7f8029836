package io.tidemark.reference;

import io.tidemark.protocol.base.Snapshots;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.agrona.collections.Int2IntHashMap;

/** The accounts whose group differs from the one with which they were added, and those whose group is changing. */
final class GroupChanges {
    private static final int UNCHANGED = -2;

    private final Int2IntHashMap groupsByAccount = new Int2IntHashMap(UNCHANGED);
    private final Int2IntHashMap targetsByAccount = new Int2IntHashMap(UNCHANGED);

    GroupChanges copy() {
        var copy = new GroupChanges();
        groupsByAccount.forEachInt(copy.groupsByAccount::put);
        targetsByAccount.forEachInt(copy.targetsByAccount::put);
        return copy;
    }

    boolean isEmpty() {
        return groupsByAccount.isEmpty() && targetsByAccount.isEmpty();
    }

    int getGroup(int account, int originalGroup) {
        int group = groupsByAccount.isEmpty() ? UNCHANGED : groupsByAccount.get(account);
        return group == UNCHANGED ? originalGroup : group;
    }

    boolean isChanging(int account) {
        return !targetsByAccount.isEmpty() && targetsByAccount.containsKey(account);
    }

    void beginChange(int account, int group) {
        targetsByAccount.put(account, group);
    }

    void moveAccount(int account) {
        groupsByAccount.put(account, targetsByAccount.get(account));
    }

    void endChange(int account) {
        targetsByAccount.remove(account);
    }

    void writeTo(DataOutput output) throws IOException {
        for (Int2IntHashMap groups : List.of(groupsByAccount, targetsByAccount)) {
            // The map reuses its iterators, which other threads must not share.
            Map<Integer, Integer> sorted = new TreeMap<>();
            groups.forEachInt(sorted::put);
            Snapshots.writeEach(output, sorted.entrySet(), entry -> {
                output.writeInt(entry.getKey());
                output.writeInt(entry.getValue());
            });
        }
    }

    void restoreFrom(DataInput input) throws IOException {
        for (Int2IntHashMap groups : List.of(groupsByAccount, targetsByAccount)) {
            Snapshots.readEach(input, () -> groups.put(input.readInt(), input.readInt()));
        }
    }
}
