package io.tidemark.replication;

import io.tidemark.protocol.base.Invariant;
import io.tidemark.replication.channel.Outbox;
import io.tidemark.replication.entry.StateMachine;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Sends numbered messages on command, and fails on a gap or a duplicate among those that it receives. */
public final class SequenceMachine implements StateMachine {
    public static final int GROUP_COUNT = 3;
    private static final int TIMER = -1;

    public final Outbox outbox;
    public final long[] sentCounts = new long[GROUP_COUNT];
    public final long[] receivedCounts = new long[GROUP_COUNT];
    public long historyHash;
    long expiredTimerCount;
    private final UnsafeBuffer message = new UnsafeBuffer(new byte[Outbox.MAX_MESSAGE_LENGTH]);
    private long logTimeNs;
    private long deadlineNs = NO_DEADLINE;

    public SequenceMachine(Outbox outbox) {
        this.outbox = outbox;
    }

    public static DirectBuffer createSendCommand(int group, int messageCount, int messageLength) {
        var command = new UnsafeBuffer(new byte[12]);
        command.putInt(0, group);
        command.putInt(4, messageCount);
        command.putInt(8, messageLength);
        return command;
    }

    static DirectBuffer createTimerCommand(long delayNs) {
        var command = new UnsafeBuffer(new byte[12]);
        command.putInt(0, TIMER);
        command.putLong(4, delayNs);
        return command;
    }

    @Override
    public void beginEntry(long entryTimeNs, long wallTimeUs) {
        Invariant.check(entryTimeNs >= logTimeNs, "log time does not decrease", entryTimeNs, logTimeNs);
        logTimeNs = entryTimeNs;
        addToHistory(entryTimeNs ^ wallTimeUs);
    }

    @Override
    public void onLeaderChange() {
        addToHistory(-1);
    }

    @Override
    public void onCommand(DirectBuffer buffer, int offset, int length) {
        int group = buffer.getInt(offset);
        if (group == TIMER) {
            deadlineNs = logTimeNs + buffer.getLong(offset + 4);
            return;
        }
        addToHistory(outbox.isResponsive(group) ? 1 : 0);
        int messageLength = buffer.getInt(offset + 8);
        for (int index = 0; index < buffer.getInt(offset + 4); index++) {
            message.putLong(messageLength - Long.BYTES, sentCounts[group]++);
            outbox.send(group, message, 0, messageLength);
        }
    }

    @Override
    public void onMessage(int sourceGroup, DirectBuffer buffer, int offset, int length) {
        long sequence = buffer.getLong(offset + length - Long.BYTES);
        Invariant.check(sequence == receivedCounts[sourceGroup]++, "messages arrive once and in order", sequence);
        addToHistory(sourceGroup);
    }

    @Override
    public void endEntry() {
        if (logTimeNs >= deadlineNs) {
            deadlineNs = NO_DEADLINE;
            expiredTimerCount++;
        }
    }

    @Override
    public long getNextDeadlineNs() {
        return deadlineNs;
    }

    @Override
    public void writeSnapshot(DataOutput output) throws IOException {
        for (int group = 0; group < GROUP_COUNT; group++) {
            output.writeLong(sentCounts[group]);
            output.writeLong(receivedCounts[group]);
        }
        output.writeLong(historyHash);
        output.writeLong(expiredTimerCount);
        output.writeLong(logTimeNs);
        output.writeLong(deadlineNs);
    }

    @Override
    public void readSnapshot(DataInput input) throws IOException {
        for (int group = 0; group < GROUP_COUNT; group++) {
            sentCounts[group] = input.readLong();
            receivedCounts[group] = input.readLong();
        }
        historyHash = input.readLong();
        expiredTimerCount = input.readLong();
        logTimeNs = input.readLong();
        deadlineNs = input.readLong();
    }

    private void addToHistory(long value) {
        historyHash = 31 * historyHash + value;
    }
}
