package io.tidemark.protocol.user;

import io.tidemark.protocol.Codes;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.base.UserIds;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The holder of a token.
 *
 * @param id see {@link UserIds}
 * @param member null for an operator or a read-only user
 * @param name unique within the member. A member's own token has the member's name
 * @param accounts null for all of the member's accounts, later ones too
 * @param tokenHash {@link #NO_TOKEN} if the token was revoked without a replacement
 */
public record User(
        int id,
        @Nullable String member,
        String name,
        AccessRole role,
        @Nullable AccountSet accounts,
        String tokenHash) {
    public static final String NO_TOKEN = "";

    /** Returns the user of a member's own token. */
    public static User createForMember(int member, String name, String tokenHash) {
        return new User(member, name, name, AccessRole.MEMBER, /* accounts= */ null, tokenHash);
    }

    public User withTokenHash(String newHash) {
        return new User(id, member, name, role, accounts, newHash);
    }

    /** Returns the member's index, or {@link UserIds#NO_MEMBER}. */
    public int getMemberIndex() {
        return UserIds.getMember(id);
    }

    /** Returns the name that the history records, such as {@code admin}, {@code ACME} or {@code ACME/alice}. */
    public String getQualifiedName() {
        return member == null || role == AccessRole.MEMBER ? name : member + "/" + name;
    }

    public boolean hasToken() {
        return !tokenHash.equals(NO_TOKEN);
    }

    /** {@code account} belongs to a member that this user may read. Takes constant time, and does not allocate. */
    public boolean hasAccount(int account) {
        return accounts == null || accounts.containsAccount(account);
    }

    /** Returns text such as {@code trader ACME/alice}, for messages. */
    @Override
    public String toString() {
        return Codes.getCode(role) + " " + getQualifiedName();
    }

    /** The importers of earlier releases call this too. */
    public void writeTo(DataOutput output) throws IOException {
        output.writeInt(id);
        output.writeUTF(Objects.requireNonNullElse(member, ""));
        output.writeUTF(name);
        output.writeUTF(role.name());
        output.writeBoolean(accounts != null);
        if (accounts != null) {
            Snapshots.writeEach(output, accounts.streamAccounts().boxed().toList(), output::writeInt);
        }
        output.writeUTF(tokenHash);
    }

    /** Interns the strings, because every replica of a process holds every user. */
    static User readFrom(DataInput input) throws IOException {
        int id = input.readInt();
        String member = input.readUTF().intern();
        String name = input.readUTF().intern();
        AccessRole role = AccessRole.valueOf(input.readUTF());
        AccountSet accounts = null;
        if (input.readBoolean()) {
            IntStream.Builder indexes = IntStream.builder();
            Snapshots.readEach(input, () -> indexes.add(input.readInt()));
            accounts = new AccountSet(indexes.build());
        }
        return new User(
                id,
                member.isEmpty() ? null : member,
                name,
                role,
                accounts,
                input.readUTF().intern());
    }
}
