package io.tidemark.protocol.admin;

import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.MessageWriter;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.Role;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.Flag;
import io.tidemark.protocol.wire.TokenStatusDecoder;
import io.tidemark.protocol.wire.TokenStatusEncoder;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** A group's replicated record of the token hashes that credentials files have listed or commands have set. A revocation is permanent. */
public final class TokenRegistry {
    /** The hash that follows the last token of a file. */
    public static final String END_OF_LIST = "";

    /** The SHA-256 hash of no bytes, which a shell computes from an unset variable. */
    public static final String EMPTY_TOKEN_HASH = "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855";

    private final Map<String, Boolean> isRevokedByHash = new TreeMap<>();
    private final Map<Integer, String> hashesByMember = new TreeMap<>();
    private final Map<String, SortedSet<Integer>> membersByHash = new TreeMap<>();
    private InheritedTokens inheritedTokens = InheritedTokens.NONE;
    private long changeCount;

    public static byte[] encodeCommand(String tokenHash, boolean isRevoked) {
        return Messages.encode(
                new TokenStatusEncoder(),
                status -> status.revoked(Messages.toFlag(isRevoked)).tokenHash(tokenHash));
    }

    /**
     * Applies a {@code TokenStatus} in a group of {@code role}. A new revocation goes from each gateway or engine to all shards, and
     * from each shard to all gateways and engines, so it reaches every group while one shard runs.
     */
    public void applyStatus(DirectBuffer buffer, int offset, GroupLayout layout, Role role, MessageWriter writer) {
        TokenStatusDecoder status = Messages.wrapDecoder(new TokenStatusDecoder(), buffer, offset);
        String hash = status.tokenHash();
        boolean isNewRevocation = status.revoked() == Flag.TRUE && !isRevoked(hash);
        isRevokedByHash.merge(hash, isNewRevocation, Boolean::logicalOr);
        changeCount++;
        for (int group = 0; isNewRevocation && group < layout.getGroupCount(); group++) {
            if ((layout.getRole(group) == Role.LEDGER) != (role == Role.LEDGER)) {
                writer.send(
                        group,
                        writer.begin(new TokenStatusEncoder())
                                .revoked(Flag.TRUE)
                                .tokenHash(hash));
            }
        }
    }

    /** Gives {@code member} a token, and revokes the one that an earlier command has set. */
    public void setMemberHash(int member, String tokenHash) {
        String previousHash = hashesByMember.put(member, tokenHash);
        if (previousHash != null && !previousHash.equals(tokenHash)) {
            isRevokedByHash.put(previousHash, true);
            membersByHash.getOrDefault(previousHash, new TreeSet<>()).remove(member);
        }
        membersByHash.computeIfAbsent(tokenHash, unused -> new TreeSet<>()).add(member);
        changeCount++;
    }

    /** Returns the token hash that a command set for {@code member}, or null. */
    public @Nullable String findMemberHash(int member) {
        return hashesByMember.get(member);
    }

    /** Returns the members for which a command set {@code tokenHash}. Only the data of an earlier release can have several. */
    public List<Integer> listMembers(String tokenHash) {
        return List.copyOf(membersByHash.getOrDefault(tokenHash, Collections.emptySortedSet()));
    }

    public InheritedTokens getInheritedTokens() {
        return inheritedTokens;
    }

    public List<String> listRevokedHashes() {
        return isRevokedByHash.keySet().stream().filter(this::isRevoked).toList();
    }

    /** Returns a count that grows with each change of this instance. It is not replicated. */
    public long getChangeCount() {
        return changeCount;
    }

    /** Returns whether every token of at least one file has been recorded. */
    public boolean isComplete() {
        return isKnown(END_OF_LIST);
    }

    public boolean isKnown(String tokenHash) {
        return isRevokedByHash.containsKey(tokenHash);
    }

    public boolean isRevoked(String tokenHash) {
        return isRevokedByHash.getOrDefault(tokenHash, false);
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        Snapshots.writeEach(output, isRevokedByHash.entrySet(), entry -> {
            output.writeUTF(entry.getKey());
            output.writeBoolean(entry.getValue());
        });
        writeHashes(output, hashesByMember);
        writeHashes(output, inheritedTokens.hashesByMember());
        output.writeLong(inheritedTokens.changeTimeUs());
    }

    public void readSnapshot(DataInput input) throws IOException {
        Snapshots.readEach(input, () -> isRevokedByHash.put(input.readUTF(), input.readBoolean()));
        Snapshots.readEach(input, () -> setMemberHash(input.readInt(), input.readUTF()));
        Map<Integer, String> inheritedHashes = new TreeMap<>();
        Snapshots.readEach(input, () -> inheritedHashes.put(input.readInt(), input.readUTF()));
        inheritedTokens = new InheritedTokens(input.readLong(), inheritedHashes);
    }

    private static void writeHashes(DataOutput output, Map<Integer, String> hashesByMember) throws IOException {
        Snapshots.writeEach(output, hashesByMember.entrySet(), entry -> {
            output.writeInt(entry.getKey());
            output.writeUTF(entry.getValue());
        });
    }
}
