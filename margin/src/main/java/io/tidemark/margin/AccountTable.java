package io.tidemark.margin;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;

/** The accounts and account groups. An account's fields are adjacent, so an order reads one cache line of them. */
final class AccountTable {
    private static final int MEMBER = 0;
    private static final int GATEWAY = 1;
    private static final int GROUP = 2;
    private static final int STRIDE = 3;

    final NameTable names;
    final NameTable groupNames;
    private int[] fields;

    AccountTable() {
        this(
                new NameTable("account", Bounds.MAX_ACCOUNT_COUNT),
                new NameTable("group", Bounds.MAX_ACCOUNT_COUNT),
                new int[0]);
    }

    private AccountTable(NameTable names, NameTable groupNames, int[] fields) {
        this.names = names;
        this.groupNames = groupNames;
        this.fields = fields;
    }

    int getMember(int account) {
        return fields[account * STRIDE + MEMBER];
    }

    int getGateway(int account) {
        return fields[account * STRIDE + GATEWAY];
    }

    int getGroup(int account) {
        return fields[account * STRIDE + GROUP];
    }

    /** Appends an account, and its group if {@code groupName} is new. An empty name means no group. */
    void add(String name, int member, int gateway, String groupName) {
        int start = names.add(name) * STRIDE;
        int group = groupName.isEmpty() ? ReferenceData.NO_GROUP : groupNames.findOrAdd(groupName);
        if (start == fields.length) {
            fields = Arrays.copyOf(fields, 2 * start + STRIDE);
        }
        fields[start + MEMBER] = member;
        fields[start + GATEWAY] = gateway;
        fields[start + GROUP] = group;
    }

    AccountTable copy() {
        return new AccountTable(names.copy(), groupNames.copy(), fields.clone());
    }

    void writeTo(DataOutput output) throws IOException {
        names.writeTo(output);
        groupNames.writeTo(output);
        ArrayCodec.writeInts(output, fields, names.size() * STRIDE);
    }

    /** Writes the accounts that were appended to a copy of {@code base}. */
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

    /** Returns a copy with the stored additions, or this table if there are none. */
    AccountTable readAdditions(DataInput input) throws IOException {
        int baseCount = input.readInt();
        if (baseCount != names.size()) {
            throw new IOException(
                    "snapshot is of an exchange that opened with " + baseCount + " accounts, expected " + names.size());
        }
        int addedCount = ArrayCodec.readLength(input, Bounds.MAX_ACCOUNT_COUNT);
        AccountTable table = addedCount == 0 ? this : copy();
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
}
