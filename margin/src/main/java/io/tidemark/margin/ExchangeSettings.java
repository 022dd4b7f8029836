package io.tidemark.margin;

import io.tidemark.protocol.MessageWriter;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.base.Invariant;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.ChangeAckEncoder;
import io.tidemark.protocol.wire.ChangeEndDecoder;
import io.tidemark.protocol.wire.Flag;
import io.tidemark.protocol.wire.KillSwitchDecoder;
import io.tidemark.protocol.wire.MemberTokenDecoder;
import io.tidemark.protocol.wire.PartyType;
import io.tidemark.protocol.wire.ReferenceChangeDecoder;
import io.tidemark.protocol.wire.ReferenceChangeEncoder;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInput;
import java.io.DataInputStream;
import java.io.DataOutput;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state that operators change: reference data, kill switches and member tokens. Every state machine has
 * its own instance and passes it the messages that shard 0 rolls out.
 */
public final class ExchangeSettings {
    private static final int VERSION = 1;

    private final BitSet blockedMembers = new BitSet();
    private final BitSet blockedGroups = new BitSet();
    private final BitSet blockedAccounts = new BitSet();
    private final Map<Integer, String> tokenHashesByMember = new TreeMap<>();
    private ReferenceData referenceData;

    public ExchangeSettings(ReferenceData referenceData) {
        this.referenceData = referenceData;
    }

    /** Returns the current data. A {@code ReferenceChange} replaces the instance. */
    public ReferenceData getReferenceData() {
        return referenceData;
    }

    /** Returns whether a kill switch of the account, its member or its group is engaged. Does not allocate. */
    public boolean isBlocked(int account) {
        if (blockedAccounts.isEmpty() && blockedMembers.isEmpty() && blockedGroups.isEmpty()) {
            return false;
        }
        int group = referenceData.getAccountGroup(account);
        return blockedAccounts.get(account)
                || blockedMembers.get(referenceData.getAccountMember(account))
                || (group != ReferenceData.NO_GROUP && blockedGroups.get(group));
    }

    /** Returns the indexes of the members, groups or accounts whose own kill switch is engaged. */
    public IntStream listBlocked(PartyType partyType) {
        return getBlocked(partyType).stream();
    }

    /** Returns the token hash that a command set for {@code member}, or null. */
    public @Nullable String findTokenHash(String member) {
        return tokenHashesByMember.get(referenceData.findMember(member));
    }

    /** Applies a {@code ReferenceChange} and returns its updates. Shard 0 has validated them. */
    public List<ReferenceUpdate> applyReferenceChange(DirectBuffer buffer, int offset) {
        List<ReferenceUpdate> updates = decodeReferenceChange(buffer, offset);
        referenceData = referenceData.applyAll(updates);
        return updates;
    }

    public static List<ReferenceUpdate> decodeReferenceChange(DirectBuffer buffer, int offset) {
        ReferenceChangeDecoder change = Messages.wrapDecoder(new ReferenceChangeDecoder(), buffer, offset);
        byte[] bytes = new byte[change.updatesLength()];
        change.getUpdates(bytes, 0, bytes.length);
        DataInput input = new DataInputStream(new ByteArrayInputStream(bytes));
        List<ReferenceUpdate> updates = new ArrayList<>();
        try {
            while (updates.size() < change.updateCount()) {
                updates.add(ReferenceUpdate.readFrom(input));
            }
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
        return updates;
    }

    public void applyKillSwitch(DirectBuffer buffer, int offset) {
        KillSwitchDecoder message = Messages.wrapDecoder(new KillSwitchDecoder(), buffer, offset);
        getBlocked(message.partyType()).set(message.party(), message.engaged() == Flag.TRUE);
    }

    /** Applies a {@code MemberToken} and returns its member. */
    public int applyMemberToken(DirectBuffer buffer, int offset) {
        MemberTokenDecoder message = Messages.wrapDecoder(new MemberTokenDecoder(), buffer, offset);
        tokenHashesByMember.put(message.member(), message.tokenHash());
        return message.member();
    }

    /** Answers the {@code ChangeEnd} that a gateway or an engine received from {@code sourceGroup}. */
    public static void acknowledgeChange(int sourceGroup, DirectBuffer buffer, int offset, MessageWriter writer) {
        long changeNumber =
                Messages.wrapDecoder(new ChangeEndDecoder(), buffer, offset).changeNumber();
        writer.send(
                sourceGroup,
                writer.begin(new ChangeAckEncoder())
                        .changeNumber(changeNumber)
                        .exceededLimitCount(0)
                        .complete(Flag.TRUE));
    }

    /** Returns the {@code ReferenceChange} that carries {@code updates}. */
    public static byte[] encodeReferenceChange(List<? extends ReferenceUpdate> updates) {
        var bytes = new ByteArrayOutputStream();
        try (var output = new DataOutputStream(bytes)) {
            for (ReferenceUpdate update : updates) {
                update.writeTo(output);
            }
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
        return Messages.encode(
                new ReferenceChangeEncoder(),
                change -> change.updateCount(updates.size()).putUpdates(bytes.toByteArray(), 0, bytes.size()));
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        output.writeByte(VERSION);
        referenceData.writeTo(output);
        for (BitSet blocked : List.of(blockedMembers, blockedGroups, blockedAccounts)) {
            ArrayCodec.writeInts(output, blocked.stream().toArray(), blocked.cardinality());
        }
        Snapshots.writeEach(output, tokenHashesByMember.entrySet(), entry -> {
            output.writeInt(entry.getKey());
            output.writeUTF(entry.getValue());
        });
    }

    public void readSnapshot(DataInput input) throws IOException {
        Snapshots.checkVersion(input, "exchange settings", VERSION);
        referenceData = ReferenceData.readFrom(input);
        for (BitSet blocked : List.of(blockedMembers, blockedGroups, blockedAccounts)) {
            IntStream.of(ArrayCodec.readInts(input, Bounds.MAX_ACCOUNT_COUNT)).forEach(blocked::set);
        }
        Snapshots.readEach(input, () -> tokenHashesByMember.put(input.readInt(), input.readUTF()));
    }

    private BitSet getBlocked(PartyType partyType) {
        return switch (partyType) {
            case MEMBER -> blockedMembers;
            case GROUP -> blockedGroups;
            case ACCOUNT -> blockedAccounts;
            case NULL_VAL -> throw Invariant.createViolation("a kill switch has a partyType");
        };
    }
}
