package io.tidemark.protocol.user;

import io.tidemark.protocol.Messages;
import io.tidemark.protocol.base.Invariant;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.base.UserIds;
import io.tidemark.protocol.wire.MemberTokenDecoder;
import io.tidemark.protocol.wire.TokenStatusDecoder;
import io.tidemark.protocol.wire.UserRemovalDecoder;
import io.tidemark.protocol.wire.UserUpdateDecoder;
import io.tidemark.protocol.wire.UsersImportedDecoder;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** All users. Every group has a copy, which only the {@link UserMessages} of shard 0 change, so a logon needs no other group. */
public final class UserStore {
    /** The file revision of a store that has not imported the credentials file yet. */
    public static final int NOT_IMPORTED = -1;

    /** The nodes' revocation files keep the older ones. */
    static final int MAX_REVOKED_HASH_COUNT = 10_000;

    private static final int MAX_REMOVED_NAME_COUNT = 10_000;

    private final Int2ObjectHashMap<User> usersById = new Int2ObjectHashMap<>();
    private final Map<String, User> usersByTokenHash = new HashMap<>();
    private final Map<Integer, Integer> lastNumbersByMember = new TreeMap<>();

    /** Oldest first. */
    private final Set<String> revokedHashes = new LinkedHashSet<>();

    /** By id, oldest first. A user's events can be delivered after its removal. */
    private final Map<Integer, String> removedNames = new LinkedHashMap<>();

    private int fileRevision = NOT_IMPORTED;

    // Of this instance, and so not in snapshots.
    private long changeCount;
    private long revocationCount;

    /** Applies one of the {@link UserMessages}, and returns the user that it has changed or removed as that was before, or null. */
    public @Nullable User applyMessage(DirectBuffer buffer, int offset, IntFunction<String> memberNames) {
        changeCount++;
        int templateId = Messages.getTemplateId(buffer, offset);
        return switch (templateId) {
            case UserUpdateDecoder.TEMPLATE_ID -> {
                User user = UserMessages.decodeUpdate(buffer, offset);
                if (user.role() != AccessRole.MEMBER && !usersById.containsKey(user.id())) {
                    lastNumbersByMember.put(user.getMemberIndex(), (int) UserIds.getNumber(user.id()));
                }
                yield putUser(user);
            }
            case UserRemovalDecoder.TEMPLATE_ID -> {
                User user = usersById.remove(Messages.wrapDecoder(new UserRemovalDecoder(), buffer, offset)
                        .userId());
                revokeHash(Objects.requireNonNull(user).tokenHash());
                removedNames.put(user.id(), user.name());
                if (removedNames.size() > MAX_REMOVED_NAME_COUNT) {
                    removedNames.remove(removedNames.keySet().iterator().next());
                }
                yield user;
            }
            case MemberTokenDecoder.TEMPLATE_ID -> {
                MemberTokenDecoder token = Messages.wrapDecoder(new MemberTokenDecoder(), buffer, offset);
                String name = memberNames.apply(token.member());
                User previous = putUser(User.createForMember(token.member(), name, token.tokenHash()));
                // Until the import, the member's previous token is in the credentials file.
                yield previous != null || isImported()
                        ? previous
                        : User.createForMember(token.member(), name, User.NO_TOKEN);
            }
            case TokenStatusDecoder.TEMPLATE_ID ->
                revokeToken(Messages.wrapDecoder(new TokenStatusDecoder(), buffer, offset)
                        .tokenHash());
            case UsersImportedDecoder.TEMPLATE_ID -> {
                fileRevision = Messages.wrapDecoder(new UsersImportedDecoder(), buffer, offset)
                        .fileRevision();
                yield null;
            }
            default -> throw Invariant.createViolation("the user store has no message with template " + templateId);
        };
    }

    /** Does not allocate. */
    public @Nullable User findById(int userId) {
        return usersById.get(userId);
    }

    /** Returns the name of a user, also of one of the last {@link #MAX_REMOVED_NAME_COUNT} that were removed. */
    public @Nullable String findName(int userId) {
        User user = findById(userId);
        return user == null ? removedNames.get(userId) : user.name();
    }

    /** The time that this lookup takes depends on the hash only, so it reveals nothing about a token. */
    public @Nullable User findByTokenHash(String tokenHash) {
        return usersByTokenHash.get(tokenHash);
    }

    /** Returns the accounts to which {@code userId} is limited, which are none if it was removed, or null for all of its member's. */
    public @Nullable AccountSet findAccounts(int userId) {
        if (UserIds.getNumber(userId) <= 0) {
            return null;
        }
        User user = findById(userId);
        return user == null ? AccountSet.EMPTY : user.accounts();
    }

    /** {@code account} belongs to the member of {@code userId}. Takes constant time, and does not allocate. */
    public boolean hasAccount(int userId, int account) {
        AccountSet accounts = findAccounts(userId);
        return accounts == null || accounts.containsAccount(account);
    }

    /** A member's own token is never removed, and is absent only before the import. */
    public boolean isRemoved(int userId) {
        return UserIds.getNumber(userId) > 0 && !usersById.containsKey(userId);
    }

    /** Does not allocate. */
    public boolean canTrade(int userId) {
        User user = findById(userId);
        return user == null ? !isRemoved(userId) : Permission.TRADE.isGrantedTo(user);
    }

    /** Lists the selected users by member index and number. Those of the exchange come last. */
    public List<User> listUsers(Predicate<User> filter) {
        return usersById.values().stream()
                .filter(filter)
                .sorted(Comparator.comparingInt(User::getMemberIndex).thenComparingInt(User::id))
                .toList();
    }

    /** Returns the unused ids of {@code member}, starting behind its latest, so that a new user inherits no removed user's sessions. */
    public IntStream streamFreeIds(int member) {
        int lastNumber = lastNumbersByMember.getOrDefault(member, 0);
        return IntStream.range(lastNumber, lastNumber + UserIds.MAX_NUMBER)
                .map(count -> UserIds.createId(member, count % UserIds.MAX_NUMBER + 1))
                .filter(id -> !usersById.containsKey(id));
    }

    public boolean isRevoked(String tokenHash) {
        return revokedHashes.contains(tokenHash);
    }

    /** Returns whether {@code tokenHash} is in use or revoked. */
    public boolean isKnown(String tokenHash) {
        return isRevoked(tokenHash) || usersByTokenHash.containsKey(tokenHash);
    }

    /** Returns the revision of the latest credentials file that was imported, or {@link #NOT_IMPORTED}. */
    public int getFileRevision() {
        return fileRevision;
    }

    public boolean isImported() {
        return fileRevision != NOT_IMPORTED;
    }

    /** Returns a count that grows with each change of this instance. */
    public long getChangeCount() {
        return changeCount;
    }

    public long getRevocationCount() {
        return revocationCount;
    }

    /** Lists the hashes that were revoked since {@link #getRevocationCount} returned {@code earlierCount}. */
    public List<String> listRevokedHashes(long earlierCount) {
        return revokedHashes.stream()
                .skip(Math.max(0, revokedHashes.size() - (revocationCount - earlierCount)))
                .toList();
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        Snapshots.writeEach(output, listUsers(user -> true), user -> user.writeTo(output));
        Snapshots.writeEach(output, revokedHashes, output::writeUTF);
        Snapshots.writeEach(output, lastNumbersByMember.entrySet(), entry -> {
            output.writeInt(entry.getKey());
            output.writeInt(entry.getValue());
        });
        output.writeInt(fileRevision);
        Snapshots.writeEach(output, removedNames.entrySet(), entry -> {
            output.writeInt(entry.getKey());
            output.writeUTF(entry.getValue());
        });
    }

    public void readSnapshot(DataInput input) throws IOException {
        Snapshots.readEach(input, () -> putUser(User.readFrom(input)));
        Snapshots.readEach(input, () -> revokeHash(input.readUTF()));
        Snapshots.readEach(input, () -> lastNumbersByMember.put(input.readInt(), input.readInt()));
        fileRevision = input.readInt();
        Snapshots.readEach(
                input, () -> removedNames.put(input.readInt(), input.readUTF().intern()));
        changeCount++;
    }

    private @Nullable User putUser(User user) {
        User previous = usersById.put(user.id(), user);
        if (previous != null && !previous.tokenHash().equals(user.tokenHash())) {
            revokeHash(previous.tokenHash());
        }
        if (user.hasToken()) {
            usersByTokenHash.put(user.tokenHash(), user);
        }
        return previous;
    }

    private @Nullable User revokeToken(String tokenHash) {
        User user = findByTokenHash(tokenHash);
        revokeHash(tokenHash);
        return user == null ? null : putUser(user.withTokenHash(User.NO_TOKEN));
    }

    private void revokeHash(String tokenHash) {
        usersByTokenHash.remove(tokenHash);
        if (!tokenHash.equals(User.NO_TOKEN) && revokedHashes.add(tokenHash.intern())) {
            revocationCount++;
        }
        if (revokedHashes.size() > MAX_REVOKED_HASH_COUNT) {
            revokedHashes.remove(revokedHashes.iterator().next());
        }
    }
}
