package io.tidemark.reference.settings;

import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.MessageWriter;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.user.User;
import io.tidemark.protocol.user.UserStore;
import io.tidemark.protocol.wire.ChangeAckEncoder;
import io.tidemark.protocol.wire.ChangeEndDecoder;
import io.tidemark.protocol.wire.Flag;
import io.tidemark.protocol.wire.KillSwitchDecoder;
import io.tidemark.protocol.wire.MarginTermsAckEncoder;
import io.tidemark.protocol.wire.OperatorMarkEncoder;
import io.tidemark.protocol.wire.PartyType;
import io.tidemark.protocol.wire.PositionCorrectionEncoder;
import io.tidemark.protocol.wire.ReferenceChangeDecoder;
import io.tidemark.protocol.wire.ReferenceChangeEncoder;
import io.tidemark.protocol.wire.SpreadCountEncoder;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.ReferenceDataCodec;
import io.tidemark.reference.ReferenceUpdate;
import io.tidemark.reference.limits.AccountLimitStore;
import io.tidemark.reference.limits.OrderProtections;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInput;
import java.io.DataInputStream;
import java.io.DataOutput;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state that operators change: reference data, kill switches, users and limits. Every state machine has
 * its own instance and passes it the messages that shard 0 rolls out.
 */
public final class ExchangeSettings {
    private static final int VERSION = 1;

    /** Follows the updates in every part of a change but the last. */
    private static final int NEXT_PART_MARKER = 1;

    private final KillSwitches exchangeSwitches = new KillSwitches();
    private final KillSwitches memberSwitches = new KillSwitches();
    private final UserStore users = new UserStore();
    private final AccountLimitStore accountLimits = new AccountLimitStore();
    private final OrderProtections protections = new OrderProtections();

    /** The updates of the parts that precede the last one of a change. */
    private final List<ReferenceUpdate> pendingUpdates = new ArrayList<>();

    /** A snapshot leaves out its accounts, which are nearly all of the data.  */
    private final ReferenceData openingData;

    private ReferenceData referenceData;

    public ExchangeSettings(ReferenceData referenceData) {
        openingData = referenceData;
        this.referenceData = referenceData;
    }

    /** Returns the current data. A {@code ReferenceChange} replaces the instance. */
    public ReferenceData getReferenceData() {
        return referenceData;
    }

    /** Returns whether a kill switch of the account, its member or its group is engaged. Does not allocate. */
    public boolean isBlocked(int account) {
        return exchangeSwitches.isBlocked(referenceData, account) || memberSwitches.isBlocked(referenceData, account);
    }

    /** Like {@link #isBlocked(int)}, for the member's or for the exchange's level alone. */
    public boolean isBlocked(int account, boolean isOfMember) {
        return getSwitches(isOfMember).isBlocked(referenceData, account);
    }

    /** Returns the indexes of the members, groups or accounts whose kill switch of the member's or of the exchange's level is engaged. */
    public IntStream listBlocked(PartyType partyType, boolean isOfMember) {
        return getSwitches(isOfMember).getEngaged(partyType).stream();
    }

    public AccountLimitStore getAccountLimits() {
        return accountLimits;
    }

    public OrderProtections getProtections() {
        return protections;
    }

    public UserStore getUsers() {
        return users;
    }

    /**
     * Returns the updates that a {@code ReferenceChange} puts in force. Shard 0 has validated them. Applying any update copies
     * the reference data, so a change of several parts takes effect with its last.
     */
    public List<ReferenceUpdate> applyReferenceChange(DirectBuffer buffer, int offset) {
        if (readPart(buffer, offset, pendingUpdates)) {
            return List.of();
        }
        List<ReferenceUpdate> updates = List.copyOf(pendingUpdates);
        pendingUpdates.clear();
        referenceData = openingData.internVersion(referenceData.applyAll(updates));
        return updates;
    }

    public static List<ReferenceUpdate> decodeReferenceChange(DirectBuffer buffer, int offset) {
        List<ReferenceUpdate> updates = new ArrayList<>();
        readPart(buffer, offset, updates);
        return updates;
    }

    /** Returns the number of the change of a {@code ReferenceChange}, or a negative value if an earlier release encoded it. */
    public static long decodeChangeNumber(DirectBuffer buffer, int offset) {
        return Messages.wrapDecoder(new ReferenceChangeDecoder(), buffer, offset)
                .changeNumber();
    }

    /** Writes {@code changeNumber} into {@code message} if that is a {@code ReferenceChange}, which this release must have encoded. */
    public static void setChangeNumber(byte[] message, long changeNumber) {
        var buffer = new UnsafeBuffer(message);
        if (Messages.getTemplateId(buffer, 0) == ReferenceChangeEncoder.TEMPLATE_ID) {
            Messages.wrapEncoder(new ReferenceChangeEncoder(), buffer, 0).changeNumber(changeNumber);
        } else if (Messages.getTemplateId(buffer, 0) == OperatorMarkEncoder.TEMPLATE_ID) {
            Messages.wrapEncoder(new OperatorMarkEncoder(), buffer, 0).markNumber(changeNumber);
        } else if (Messages.getTemplateId(buffer, 0) == PositionCorrectionEncoder.TEMPLATE_ID) {
            Messages.wrapEncoder(new PositionCorrectionEncoder(), buffer, 0).changeNumber(changeNumber);
        }
    }

    /** Appends to {@code updates}, and returns whether another part follows. */
    private static boolean readPart(DirectBuffer buffer, int offset, List<ReferenceUpdate> updates) {
        ReferenceChangeDecoder change = Messages.wrapDecoder(new ReferenceChangeDecoder(), buffer, offset);
        byte[] bytes = new byte[change.updatesLength()];
        change.getUpdates(bytes, 0, bytes.length);
        var input = new DataInputStream(new ByteArrayInputStream(bytes));
        try {
            for (int index = 0; index < change.updateCount(); index++) {
                updates.add(ReferenceUpdate.readFrom(input));
            }
            return input.read() == NEXT_PART_MARKER;
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }

    /** Returns the orders that the {@code KillSwitch} cancels, or null if it is released. */
    public @Nullable OrderSelection applyKillSwitch(DirectBuffer buffer, int offset) {
        KillSwitchDecoder message = Messages.wrapDecoder(new KillSwitchDecoder(), buffer, offset);
        boolean isEngaged = message.engaged() == Flag.TRUE;
        getSwitches(message.ofMember() == Flag.TRUE)
                .getEngaged(message.partyType())
                .set(message.party(), isEngaged);
        return isEngaged ? new OrderSelection(message.partyType(), message.party()) : null;
    }

    /** See {@link UserStore#applyMessage}. */
    public @Nullable User applyUserMessage(DirectBuffer buffer, int offset) {
        return users.applyMessage(
                buffer, offset, member -> referenceData.getMember(member).name());
    }

    /** Answers the {@code ChangeEnd} that a gateway or an engine received from {@code sourceGroup}. */
    public static void acknowledgeChange(int sourceGroup, DirectBuffer buffer, int offset, MessageWriter writer) {
        long changeNumber =
                Messages.wrapDecoder(new ChangeEndDecoder(), buffer, offset).changeNumber();
        acknowledgeChange(sourceGroup, changeNumber, writer);
    }

    /** Tells every shard the hedge version of {@code referenceData}. */
    public static void announceSpreadCount(ReferenceData referenceData, GroupLayout layout, MessageWriter writer) {
        SpreadCountEncoder message =
                writer.begin(new SpreadCountEncoder()).spreadCount(referenceData.getHedgeVersion());
        for (int shard = 0; shard < layout.shardCount(); shard++) {
            writer.send(layout.getShardGroup(shard), message);
        }
    }

    /** Tells every shard that closes are funded by the margin terms of change {@code changeNumber}. */
    public static void acknowledgeMarginTerms(long changeNumber, GroupLayout layout, MessageWriter writer) {
        MarginTermsAckEncoder message =
                writer.begin(new MarginTermsAckEncoder()).changeNumber(changeNumber);
        for (int shard = 0; shard < layout.shardCount(); shard++) {
            writer.send(layout.getShardGroup(shard), message);
        }
    }

    public static void acknowledgeChange(int sourceGroup, long changeNumber, MessageWriter writer) {
        writer.send(
                sourceGroup,
                writer.begin(new ChangeAckEncoder())
                        .changeNumber(changeNumber)
                        .exceededLimitCount(0)
                        .complete(Flag.TRUE));
    }

    /** Returns the {@code ReferenceChange} that carries {@code updates}. */
    public static byte[] encodeReferenceChange(List<? extends ReferenceUpdate> updates) {
        return encodePart(updates, /* hasNextPart= */ false);
    }

    /** Returns one {@code ReferenceChange} for each of {@code parts}. No other may come between them. */
    public static List<byte[]> encodeReferenceChanges(List<? extends List<? extends ReferenceUpdate>> parts) {
        return IntStream.range(0, parts.size())
                .mapToObj(index -> encodePart(parts.get(index), index < parts.size() - 1))
                .toList();
    }

    private static byte[] encodePart(List<? extends ReferenceUpdate> updates, boolean hasNextPart) {
        var bytes = new ByteArrayOutputStream();
        try (var output = new DataOutputStream(bytes)) {
            for (ReferenceUpdate update : updates) {
                update.writeTo(output);
            }
            if (hasNextPart) {
                output.writeByte(NEXT_PART_MARKER);
            }
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
        return Messages.encode(
                new ReferenceChangeEncoder(),
                change -> change.updateCount(updates.size())
                        .limitVersion(0)
                        .changeNumber(0)
                        .putUpdates(bytes.toByteArray(), 0, bytes.size()));
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        output.writeByte(VERSION);
        ReferenceDataCodec.write(referenceData, openingData, output);
        exchangeSwitches.writeSnapshot(output);
        memberSwitches.writeSnapshot(output);
        users.writeSnapshot(output);
        accountLimits.writeSnapshot(output);
        protections.writeSnapshot(output);

        Snapshots.writeEach(output, pendingUpdates, update -> update.writeTo(output));
    }

    public void readSnapshot(DataInput input) throws IOException {
        Snapshots.checkVersion(input, "exchange settings", VERSION);
        referenceData = openingData.internVersion(ReferenceDataCodec.read(openingData, input));
        exchangeSwitches.readSnapshot(input);
        memberSwitches.readSnapshot(input);
        users.readSnapshot(input);
        accountLimits.readSnapshot(input);
        protections.readSnapshot(input);

        Snapshots.readEach(input, () -> pendingUpdates.add(ReferenceUpdate.readFrom(input)));
    }

    private KillSwitches getSwitches(boolean isOfMember) {
        return isOfMember ? memberSwitches : exchangeSwitches;
    }
}
