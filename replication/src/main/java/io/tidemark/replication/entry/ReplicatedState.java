package io.tidemark.replication.entry;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.util.Objects.requireNonNull;

import io.tidemark.protocol.base.Invariant;
import io.tidemark.replication.channel.ChannelState;
import io.tidemark.replication.channel.Outbox;
import io.tidemark.replication.channel.packet.MessageFrames;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInput;
import java.io.DataInputStream;
import java.io.DataOutput;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.function.Function;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Everything that is a function of a group's log: its state machine, its channels and the log time.
 *
 * <p>Entries of an earlier release go to that release's state machine, the predecessor. The first entry of a later release is
 * an upgrade: the state passes through the snapshots of each release in turn, before that entry is applied. So an upgrade
 * happens at one index on every replica, and is repeated after a crash like any other entry.
 */
public final class ReplicatedState<S extends StateMachine> {

    private interface SnapshotSource {
        void writeSnapshot(DataOutput output) throws IOException;
    }

    private final RecordUnpacker unpacker = new RecordUnpacker();
    private final InputCursor preview = new InputCursor();
    private final ChannelState channels;
    private final Function<Outbox, S> stateMachineFactory;
    private final PredecessorFactory predecessorFactory;
    private final S stateMachine;
    private @Nullable StateMachine predecessor;

    /** That of the latest entry or snapshot, and 0 before the first. */
    private int version;

    private long logTimeNs;
    private long leaderStartTimeNs;

    public ReplicatedState(int groupCount, Function<Outbox, S> stateMachineFactory) {
        this(groupCount, stateMachineFactory, PredecessorFactory.NONE);
    }

    public ReplicatedState(
            int groupCount, Function<Outbox, S> stateMachineFactory, PredecessorFactory predecessorFactory) {
        this.stateMachineFactory = stateMachineFactory;
        this.predecessorFactory = predecessorFactory;
        channels = new ChannelState(groupCount);
        stateMachine = stateMachineFactory.apply(channels);
    }

    /** Returns the state machine, which stays in its opening state while {@link #isAwaitingUpgrade}. */
    public S getStateMachine() {
        return stateMachine;
    }

    /** Returns whether the state is held by the predecessor. */
    public boolean isAwaitingUpgrade() {
        return predecessor != null;
    }

    /** Returns whether the entry at {@code offset} is the upgrade. */
    public boolean isUpgradeEntry(DirectBuffer buffer, int offset) {
        return predecessor != null && buffer.getByte(offset) == EntryFormat.VERSION;
    }

    /** Moves the state from the predecessor to the state machine. Only entries of this release may follow. */
    public void upgradeState() {
        copyPredecessorTo(stateMachine);
        stateMachine.onUpgrade(version);
        predecessor = null;
        version = EntryFormat.VERSION;
    }

    /** Returns a new state machine with the state of the predecessor, for reads only. */
    public S copyPredecessor() {
        S copy = stateMachineFactory.apply(channels);
        copyPredecessorTo(copy);
        return copy;
    }

    public ChannelState getChannels() {
        return channels;
    }

    /** Returns the unpacked length of the latest entry's records. */
    public int getRecordsLength() {
        return unpacker.getRecordsLength();
    }

    PackingContext getPackingContext() {
        return unpacker.context;
    }

    /** Returns the log time of the latest entry. */
    public long getLogTimeNs() {
        return logTimeNs;
    }

    /** Returns the log time of the latest leader's first entry. */
    public long getLeaderStartTimeNs() {
        return leaderStartTimeNs;
    }

    /** Applies the next committed entry. */
    public void applyEntry(DirectBuffer buffer, int offset, int length) {
        StateMachine target = selectStateMachine(buffer.getByte(offset));
        boolean isFirst = buffer.getByte(offset + EntryFormat.IS_FIRST_OFFSET) != 0;
        long previousLeaderTimeNs = logTimeNs - leaderStartTimeNs;
        if (isFirst) {
            leaderStartTimeNs = logTimeNs;
        }
        long entryTimeNs = leaderStartTimeNs + buffer.getLong(offset + EntryFormat.LEADER_TIME_OFFSET, LITTLE_ENDIAN);
        Invariant.check(entryTimeNs >= logTimeNs, "log time does not decrease", entryTimeNs, logTimeNs);
        logTimeNs = entryTimeNs;

        target.beginEntry(logTimeNs, buffer.getLong(offset + EntryFormat.WALL_TIME_OFFSET, LITTLE_ENDIAN));
        if (TermAgeTrailer.isPresent(buffer, offset)) {
            long previousTermAgeNs = TermAgeTrailer.getPreviousTermAgeNs(buffer, offset, length);
            target.limitOmittedTime(Math.max(0, previousTermAgeNs - previousLeaderTimeNs));
        }
        if (isFirst) {
            target.onLeaderChange();
        }
        applyRecords(target, unpacker.getRecords(), unpacker.unpackEntry(buffer, offset, length));
        target.endEntry();
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        output.writeByte(predecessor == null ? EntryFormat.VERSION : version);
        output.writeLong(logTimeNs);
        output.writeLong(leaderStartTimeNs);
        if (predecessor == null || version >= EntryFormat.FIRST_VERSION_WITH_CONTEXT) {
            unpacker.context.writeSnapshot(output);
        }
        channels.writeSnapshot(output);
        (predecessor == null ? stateMachine : predecessor).writeSnapshot(output);
    }

    /** Restores a newly created instance. */
    public void readSnapshot(DataInput input) throws IOException {
        byte snapshotVersion = input.readByte();
        if (snapshotVersion < EntryFormat.FIRST_VERSION || snapshotVersion > EntryFormat.VERSION) {
            throw new IOException(
                    "snapshot has format version " + snapshotVersion + ", expected 1 to " + EntryFormat.VERSION);
        }
        logTimeNs = input.readLong();
        leaderStartTimeNs = input.readLong();
        if (snapshotVersion >= EntryFormat.FIRST_VERSION_WITH_CONTEXT) {
            unpacker.context.readSnapshot(input);
        }
        channels.readSnapshot(input);
        selectStateMachine(snapshotVersion).readSnapshot(input);
    }

    private StateMachine selectStateMachine(int newVersion) {
        Invariant.check(
                newVersion >= Math.max(version, EntryFormat.FIRST_VERSION) && newVersion <= EntryFormat.VERSION,
                "entry version is supported and does not decrease",
                newVersion,
                version);
        if (newVersion < EntryFormat.VERSION) {
            predecessor = predecessor == null
                    ? predecessorFactory.createPredecessor(newVersion, channels)
                    : convertPredecessor(newVersion);
        } else if (predecessor != null) {
            upgradeState();
        }
        version = newVersion;
        return predecessor == null ? stateMachine : predecessor;
    }

    /** Returns a state machine of {@code targetVersion} with the predecessor's state. The predecessor does not change. */
    private StateMachine convertPredecessor(int targetVersion) {
        StateMachine source = requireNonNull(predecessor);
        for (int nextVersion = version + 1; nextVersion <= targetVersion; nextVersion++) {
            StateMachine target = predecessorFactory.createPredecessor(nextVersion, channels);
            copyState(source::writeSnapshot, target);
            target.onUpgrade(version);
            source = target;
        }
        return source;
    }

    private void copyPredecessorTo(StateMachine target) {
        StateMachine source = convertPredecessor(EntryFormat.VERSION - 1);
        copyState(output -> predecessorFactory.writeCurrentSnapshot(source, output), target);
    }

    private static void copyState(SnapshotSource source, StateMachine target) {
        var snapshot = new ByteArrayOutputStream();
        try {
            source.writeSnapshot(new DataOutputStream(snapshot));
            var input = new ByteArrayInputStream(snapshot.toByteArray());
            target.readSnapshot(new DataInputStream(input));
            Invariant.check(input.available() == 0, "the upgrade reads the whole snapshot", input.available());
        } catch (IOException error) {
            throw new UncheckedIOException("cannot upgrade the state of an earlier release", error);
        }
    }

    private void applyRecords(StateMachine target, DirectBuffer buffer, int length) {
        channels.prefetchBacklogs(length);
        target.previewInput(preview.wrapRecords(buffer, 0, length));
        for (int recordOffset = 0; recordOffset < length; ) {
            int recordLength = EntryFormat.getRecordLength(buffer, recordOffset);
            applyRecord(target, buffer, recordOffset, recordLength);
            recordOffset += recordLength;
        }
    }

    private void applyRecord(StateMachine target, DirectBuffer buffer, int offset, int length) {
        byte type = buffer.getByte(offset);
        if (type == EntryFormat.COMMAND) {
            int headerLength = EntryFormat.COMMAND_HEADER_LENGTH;
            target.onCommand(buffer, offset + headerLength, length - headerLength);
            return;
        }
        int group = EntryFormat.getUnsignedShort(buffer, offset + EntryFormat.GROUP_OFFSET);
        long position = buffer.getLong(offset + EntryFormat.POSITION_OFFSET, LITTLE_ENDIAN);
        if (type == EntryFormat.MESSAGES) {
            applyMessages(target, group, position, buffer, offset + EntryFormat.CHANNEL_HEADER_LENGTH, offset + length);
        } else {
            channels.applyAcknowledgement(group, position, buffer.getByte(offset + EntryFormat.IS_STALLED_OFFSET) != 0);
        }
    }

    private void applyMessages(
            StateMachine target, int sourceGroup, long position, DirectBuffer buffer, int startOffset, int endOffset) {
        long expectedPosition = channels.getReceivedPosition(sourceGroup);
        Invariant.check(position == expectedPosition, "channel has no gap or duplicate", position, expectedPosition);
        channels.advanceReceivedPosition(sourceGroup, endOffset - startOffset);
        deliverMessages(target, sourceGroup, buffer, startOffset, endOffset);
    }

    /** Passes the {@link MessageFrames} between the two offsets to {@code stateMachine}. */
    public static void deliverMessages(
            StateMachine stateMachine, int sourceGroup, DirectBuffer buffer, int startOffset, int endOffset) {
        int frameOffset = startOffset;
        while (frameOffset < endOffset) {
            int length = MessageFrames.getMessageLength(buffer, frameOffset);
            stateMachine.onMessage(sourceGroup, buffer, frameOffset + MessageFrames.HEADER_LENGTH, length);
            frameOffset += MessageFrames.HEADER_LENGTH + length;
        }
    }
}
