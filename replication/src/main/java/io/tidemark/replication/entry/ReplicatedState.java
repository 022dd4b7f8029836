package io.tidemark.replication.entry;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.tidemark.protocol.base.Invariant;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.replication.Outbox;
import io.tidemark.replication.StateMachine;
import io.tidemark.replication.channel.ChannelState;
import io.tidemark.replication.channel.MessageFrames;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.function.Function;
import org.agrona.DirectBuffer;

/** Everything that is a function of a group's log: its state machine, its channels and the log time. */
public final class ReplicatedState<S extends StateMachine> {
    private static final int SNAPSHOT_VERSION = 1;

    /** A shorter entry sends to few groups, so loading all backlogs would cost more than it saves. */
    private static final int MIN_PREFETCHED_ENTRY_LENGTH = 1 << 10;

    private final InputCursor preview = new InputCursor();
    private final ChannelState channels;
    private final S stateMachine;
    private long logTimeNs;
    private long leaderStartTimeNs;

    public ReplicatedState(int groupCount, Function<Outbox, S> stateMachineFactory) {
        channels = new ChannelState(groupCount);
        stateMachine = stateMachineFactory.apply(channels);
    }

    public S getStateMachine() {
        return stateMachine;
    }

    public ChannelState getChannels() {
        return channels;
    }

    /** Returns the log time of the latest leader's first entry. */
    public long getLeaderStartTimeNs() {
        return leaderStartTimeNs;
    }

    /** Applies the next committed entry. */
    public void applyEntry(DirectBuffer buffer, int offset, int length) {
        byte version = buffer.getByte(offset);
        Invariant.check(version == EntryFormat.VERSION, "entry version is supported", version, EntryFormat.VERSION);
        boolean isFirst = buffer.getByte(offset + EntryFormat.IS_FIRST_OFFSET) != 0;
        if (isFirst) {
            leaderStartTimeNs = logTimeNs;
        }
        long entryTimeNs = leaderStartTimeNs + buffer.getLong(offset + EntryFormat.LEADER_TIME_OFFSET, LITTLE_ENDIAN);
        Invariant.check(entryTimeNs >= logTimeNs, "log time does not decrease", entryTimeNs, logTimeNs);
        logTimeNs = entryTimeNs;

        stateMachine.beginEntry(logTimeNs, buffer.getLong(offset + EntryFormat.WALL_TIME_OFFSET, LITTLE_ENDIAN));
        if (isFirst) {
            stateMachine.onLeaderChange();
        }
        int recordOffset = offset + EntryFormat.HEADER_LENGTH;
        if (length >= MIN_PREFETCHED_ENTRY_LENGTH) {
            channels.prefetchBacklogs();
        }
        stateMachine.previewInput(preview.wrapRecords(buffer, recordOffset, offset + length));
        while (recordOffset < offset + length) {
            int recordLength = EntryFormat.getRecordLength(buffer, recordOffset);
            applyRecord(buffer, recordOffset, recordLength);
            recordOffset += recordLength;
        }
        stateMachine.endEntry();
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        output.writeByte(SNAPSHOT_VERSION);
        output.writeLong(logTimeNs);
        output.writeLong(leaderStartTimeNs);
        channels.writeSnapshot(output);
        stateMachine.writeSnapshot(output);
    }

    /** Restores a newly created instance. */
    public void readSnapshot(DataInput input) throws IOException {
        Snapshots.checkVersion(input, "snapshot", SNAPSHOT_VERSION);
        logTimeNs = input.readLong();
        leaderStartTimeNs = input.readLong();
        channels.readSnapshot(input);
        stateMachine.readSnapshot(input);
    }

    private void applyRecord(DirectBuffer buffer, int offset, int length) {
        byte type = buffer.getByte(offset);
        if (type == EntryFormat.COMMAND) {
            int headerLength = EntryFormat.COMMAND_HEADER_LENGTH;
            stateMachine.onCommand(buffer, offset + headerLength, length - headerLength);
            return;
        }
        int group = EntryFormat.getUnsignedShort(buffer, offset + EntryFormat.GROUP_OFFSET);
        long position = buffer.getLong(offset + EntryFormat.POSITION_OFFSET, LITTLE_ENDIAN);
        if (type == EntryFormat.MESSAGES) {
            applyMessages(group, position, buffer, offset + EntryFormat.CHANNEL_HEADER_LENGTH, offset + length);
        } else {
            channels.applyAcknowledgement(group, position, buffer.getByte(offset + EntryFormat.IS_STALLED_OFFSET) != 0);
        }
    }

    private void applyMessages(int sourceGroup, long position, DirectBuffer buffer, int startOffset, int endOffset) {
        long expectedPosition = channels.getReceivedPosition(sourceGroup);
        Invariant.check(position == expectedPosition, "channel has no gap or duplicate", position, expectedPosition);
        channels.advanceReceivedPosition(sourceGroup, endOffset - startOffset);
        deliverMessages(stateMachine, sourceGroup, buffer, startOffset, endOffset);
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
