package io.tidemark.reference;

import io.tidemark.reference.codec.ArrayCodec;
import io.tidemark.reference.model.Bounds;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The accounts and account groups. An account's fields are adjacent, so an order reads one cache line of them. An
 * {@linkplain #createExtension extension} shares the opening accounts, so an addition takes no time or memory for those.
 */
final class AccountTable {
    private static final int MEMBER = 0;
    private static final int GATEWAY = 1;
    private static final int GROUP = 2;
    private static final int STRIDE = 3;

    final NameTable names;
    final NameTable groupNames;
    /** The first {@link #baseLength} fields. It is null unless this is an extension. */
    private final int @Nullable [] baseFields;

    private final int baseLength;
    private int[] fields;

    AccountTable() {
        names = new NameTable("account", Bounds.MAX_ACCOUNT_COUNT);
        groupNames = new NameTable("group", Bounds.MAX_ACCOUNT_COUNT);
        baseFields = null;
        baseLength = 0;
        fields = new int[0];
    }

    private AccountTable(AccountTable source) {
        names = source.names.createExtension();
        groupNames = source.groupNames.createExtension();
        boolean isFirstExtension = source.baseFields == null;
        baseFields = isFirstExtension ? source.fields : source.baseFields;
        baseLength = isFirstExtension ? source.names.size() * STRIDE : source.baseLength;
        fields = isFirstExtension ? new int[0] : source.fields.clone();
    }

    int getMember(int account) {
        return getField(account * STRIDE + MEMBER);
    }

    int getGateway(int account) {
        return getField(account * STRIDE + GATEWAY);
    }

    int getGroup(int account) {
        return getField(account * STRIDE + GROUP);
    }

    /** Appends an account, and its group if {@code groupName} is new. An empty name means no group. */
    void add(String name, int member, int gateway, String groupName) {
        int start = names.add(name) * STRIDE - baseLength;
        int group = findOrAddGroup(groupName);
        if (start == fields.length) {
            fields = Arrays.copyOf(fields, 2 * start + STRIDE);
        }
        fields[start + MEMBER] = member;
        fields[start + GATEWAY] = gateway;
        fields[start + GROUP] = group;
    }

    int findOrAddGroup(String name) {
        return name.isEmpty() ? ReferenceData.NO_GROUP : groupNames.findOrAdd(name);
    }

    /** Returns a table with the same accounts to append to. This one must not change any more. */
    AccountTable createExtension() {
        return new AccountTable(this);
    }

    /** Returns whether both tables are the same instance, or append the same accounts to the same instance. */
    boolean isSameExtension(AccountTable other) {
        int length = names.size() * STRIDE - baseLength;
        return this == other
                || (names.isSameExtension(other.names)
                        && groupNames.isSameExtension(other.groupNames)
                        && Arrays.equals(fields, 0, length, other.fields, 0, length));
    }

    void writeTo(DataOutput output) throws IOException {
        names.writeTo(output);
        groupNames.writeTo(output);
        int[] allFields = new int[names.size() * STRIDE];
        Arrays.setAll(allFields, this::getField);
        ArrayCodec.writeInts(output, allFields, allFields.length);
    }

    /** Writes the groups that were appended to an extension of {@code base}. A change of groups can create one that no addition names. */
    void writeAddedGroups(AccountTable base, DataOutput output) throws IOException {
        output.writeInt(groupNames.size() - base.groupNames.size());
        for (int group = base.groupNames.size(); group < groupNames.size(); group++) {
            output.writeUTF(groupNames.getName(group));
        }
    }

    /** Returns an extension with the stored groups, or this table if there are none. */
    AccountTable readAddedGroups(DataInput input) throws IOException {
        int addedCount = ArrayCodec.readLength(input, Bounds.MAX_ACCOUNT_COUNT);
        AccountTable table = addedCount == 0 ? this : createExtension();
        for (int index = 0; index < addedCount; index++) {
            table.findOrAddGroup(input.readUTF());
        }
        return table;
    }

    /** Writes the accounts that were appended to an extension of {@code base}. */
    void writeAdditions(AccountTable base, DataOutput output) throws IOException {
        output.writeInt(base.names.size());
        output.writeInt(names.size() - base.names.size());
        for (int account = base.names.size(); account < names.size(); account++) {
            output.writeUTF(names.getName(account));
            output.writeInt(getMember(account));
            output.writeInt(getGateway(account));
            output.writeUTF(getGroup(account) == ReferenceData.NO_GROUP ? "" : groupNames.getName(getGroup(account)));
        }
    }

    /** Returns an extension with the stored additions, or this table if there are none. */
    AccountTable readAdditions(DataInput input) throws IOException {
        int baseCount = input.readInt();
        if (baseCount != names.size()) {
            throw new IOException(
                    "snapshot is of an exchange that opened with " + baseCount + " accounts, expected " + names.size());
        }
        int addedCount = ArrayCodec.readLength(input, Bounds.MAX_ACCOUNT_COUNT);
        AccountTable table = addedCount == 0 ? this : createExtension();
        for (int index = 0; index < addedCount; index++) {
            table.add(input.readUTF(), input.readInt(), input.readInt(), input.readUTF());
        }
        return table;
    }

    void restoreFrom(DataInput input) throws IOException {
        names.restoreFrom(input);
        groupNames.restoreFrom(input);
        fields = ArrayCodec.readInts(input, names.size() * STRIDE);
    }

    private int getField(int index) {
        return baseFields != null && index < baseLength ? baseFields[index] : fields[index - baseLength];
    }
}
