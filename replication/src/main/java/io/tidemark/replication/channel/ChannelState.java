package io.tidemark.replication.channel;

import io.tidemark.protocol.base.Invariant;
import io.tidemark.replication.Outbox;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import org.agrona.DirectBuffer;

/** The replicated half of one group's channels. It changes only while an entry is applied. */
public final class ChannelState implements Outbox {
    /** State machines observe this limit, so it is part of the log's meaning and cannot be configured per node. */
    static final int MAX_RESPONSIVE_BACKLOG_BYTES = 8 << 20;

    /** Also part of the log's meaning. It holds the reports of a million fills. */
    static final int FULL_BACKLOG_BYTES = 64 << 20;

    private static final int PREFETCH_LENGTH = 256;

    private final Backlog[] backlogs;
    private final boolean[] stalled;
    private final long[] receivedPositions;

    public ChannelState(int groupCount) {
        backlogs = new Backlog[groupCount];
        Arrays.setAll(backlogs, group -> new Backlog());
        stalled = new boolean[groupCount];
        receivedPositions = new long[groupCount];
    }

    @Override
    public void send(int group, DirectBuffer buffer, int offset, int length) {
        Invariant.check(length <= MAX_MESSAGE_LENGTH, "message length is within its limit", length);
        backlogs[group].appendFrame(buffer, offset, length);
    }

    @Override
    public boolean isResponsive(int group) {
        return !stalled[group] && backlogs[group].getLength() <= MAX_RESPONSIVE_BACKLOG_BYTES;
    }

    @Override
    public boolean isFull(int group) {
        return backlogs[group].getLength() >= FULL_BACKLOG_BYTES;
    }

    /** Loads where the next few messages to each group will be stored into the processor's cache. */
    public void prefetchBacklogs() {
        // The first loop loads the queues themselves, so that no branch of the second waits for a cache miss.
        for (Backlog backlog : backlogs) {
            backlog.prefetchTail(0);
        }
        for (Backlog backlog : backlogs) {
            backlog.prefetchTail(PREFETCH_LENGTH);
        }
    }

    /** Returns the length of the stream sent to {@code group}. */
    public long getSentPosition(int group) {
        return backlogs[group].getEndPosition();
    }

    /** Returns the length of the unacknowledged messages to all groups. */
    public long getBacklogBytes() {
        return Arrays.stream(backlogs).mapToLong(Backlog::getLength).sum();
    }

    /** Returns the length of the stream applied from {@code group}. */
    public long getReceivedPosition(int group) {
        return receivedPositions[group];
    }

    public void advanceReceivedPosition(int group, int length) {
        receivedPositions[group] += length;
    }

    /** Discards the messages before {@code position}, which {@code group} has committed. */
    public void applyAcknowledgement(int group, long position, boolean isStalled) {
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

    Backlog getBacklog(int group) {
        return backlogs[group];
    }

    boolean isStalled(int group) {
        return stalled[group];
    }
}
