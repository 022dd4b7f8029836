package io.tidemark.replication.channel;

import io.tidemark.protocol.base.Invariant;
import io.tidemark.replication.channel.packet.ChannelBuffer;
import io.tidemark.replication.log.LostEntriesException;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** The replicated half of one group's channels. It changes only while an entry is applied. */
public final class ChannelState implements Outbox {
    /** State machines observe this limit, so it is part of the log's meaning and cannot be configured per node. */
    static final int MAX_RESPONSIVE_BACKLOG_BYTES = 8 << 20;

    /** Also part of the log's meaning. It holds the reports of a million fills. */
    static final int FULL_BACKLOG_BYTES = 64 << 20;

    /** An acknowledgement of this position records that the log lacks messages which were exchanged with the peer. */
    static final long LOST_POSITION = Long.MAX_VALUE;

    /** With less input for each used channel, an entry sends on so few of them that loading all costs more than it saves. */
    private static final int MIN_PREFETCH_LENGTH = 16;

    private static final int MAX_PREFETCH_LENGTH = 256;

    private final Backlog[] backlogs;
    private final boolean[] stalled;
    private final long[] receivedPositions;

    // The backlogs that this instance has appended to. They only select what is prefetched, and are not replicated.
    private final boolean[] isUsedByGroup;
    private final Backlog[] usedBacklogs;
    private int usedBacklogCount;

    /** The groups whose sent or received position has grown since the leader last cleared this. Not replicated. */
    private final BitSet changedGroups = new BitSet();

    public ChannelState(int groupCount) {
        backlogs = new Backlog[groupCount];
        Arrays.setAll(backlogs, group -> new Backlog());
        stalled = new boolean[groupCount];
        receivedPositions = new long[groupCount];
        isUsedByGroup = new boolean[groupCount];
        usedBacklogs = new Backlog[groupCount];
    }

    @Override
    public void send(int group, DirectBuffer buffer, int offset, int length) {
        Invariant.check(length <= MAX_MESSAGE_LENGTH, "message length is within its limit", length);
        if (!isUsedByGroup[group]) {
            isUsedByGroup[group] = true;
            usedBacklogs[usedBacklogCount++] = backlogs[group];
        }
        backlogs[group].appendFrame(buffer, offset, length);
        changedGroups.set(group);
    }

    @Override
    public boolean isResponsive(int group) {
        return !stalled[group] && backlogs[group].getLength() <= MAX_RESPONSIVE_BACKLOG_BYTES;
    }

    @Override
    public boolean isFull(int group) {
        return backlogs[group].getLength() >= FULL_BACKLOG_BYTES;
    }

    /** Loads where the messages of an entry with {@code inputLength} bytes will be stored into the processor's cache. */
    public void prefetchBacklogs(int inputLength) {
        int length = Math.min(inputLength / Math.max(1, usedBacklogCount), MAX_PREFETCH_LENGTH);
        if (length < MIN_PREFETCH_LENGTH) {
            return;
        }
        // The first loop loads the queues themselves, so that no branch of the second waits for a cache miss.
        for (int index = 0; index < usedBacklogCount; index++) {
            usedBacklogs[index].prefetchTail(0);
        }
        for (int index = 0; index < usedBacklogCount; index++) {
            usedBacklogs[index].prefetchTail(length);
        }
    }

    /** Returns the length of the stream sent to {@code group}. */
    @Override
    public long getSentPosition(int group) {
        return backlogs[group].getEndPosition();
    }

    @Override
    public long getAcknowledgedPosition(int group) {
        return backlogs[group].getStartPosition();
    }

    /** Returns the length of the unacknowledged messages to all groups. */
    public long getBacklogBytes() {
        return Arrays.stream(backlogs).mapToLong(Backlog::getLength).sum();
    }

    /**
     * Returns a view of the unacknowledged stream to {@code group} from {@code position} on. A long backlog takes several calls. The
     * view is valid until the next entry is applied.
     */
    public DirectBuffer readSentFrames(int group, long position) {
        ChannelBuffer segment = backlogs[group].getSegment(position);
        return new UnsafeBuffer(segment.getBuffer().byteArray(), segment.getOffset(position), (int)
                (segment.getEndPosition() - position));
    }

    /** Returns the length of the stream applied from {@code group}. */
    public long getReceivedPosition(int group) {
        return receivedPositions[group];
    }

    public void advanceReceivedPosition(int group, int length) {
        receivedPositions[group] += length;
        changedGroups.set(group);
    }

    /** Discards the messages before {@code position}, which {@code group} has committed. */
    public void applyAcknowledgement(int group, long position, boolean isStalled) {
        if (position == LOST_POSITION) {
            throw LostEntriesException.forChannel(group);
        }
        backlogs[group].removeBefore(position);
        stalled[group] = isStalled;
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        output.writeInt(backlogs.length);
        for (int group = 0; group < backlogs.length; group++) {
            backlogs[group].writeSnapshot(output);
            output.writeBoolean(stalled[group]);
            output.writeLong(receivedPositions[group]);
        }
    }

    public void readSnapshot(DataInput input) throws IOException {
        int groupCount = input.readInt();
        if (groupCount != backlogs.length) {
            throw new IOException(
                    "snapshot has channels to " + groupCount + " groups, but the cluster has " + backlogs.length);
        }
        for (int group = 0; group < groupCount; group++) {
            backlogs[group].readSnapshot(input);
            stalled[group] = input.readBoolean();
            receivedPositions[group] = input.readLong();
        }
    }

    /** Adds the groups whose sent or received position has grown since the previous call to {@code target}. */
    void moveChangedGroups(BitSet target) {
        target.or(changedGroups);
        changedGroups.clear();
    }

    Backlog getBacklog(int group) {
        return backlogs[group];
    }

    boolean isStalled(int group) {
        return stalled[group];
    }
}
