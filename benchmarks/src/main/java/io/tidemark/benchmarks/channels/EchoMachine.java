package io.tidemark.benchmarks.channels;

import io.tidemark.replication.Outbox;
import io.tidemark.replication.StateMachine;
import java.io.DataInput;
import java.io.DataOutput;
import java.util.function.LongConsumer;
import org.agrona.DirectBuffer;

/** A gateway forwards each command to the engine that it names, and an engine sends each message back. */
record EchoMachine(int group, Outbox outbox, LongConsumer echoListener) implements StateMachine {
    static final int MESSAGE_LENGTH = 48;
    static final int SEND_TIME_OFFSET = 0;
    static final int ENGINE_GROUP_OFFSET = 8;

    @Override
    public void onCommand(DirectBuffer buffer, int offset, int length) {
        outbox.send(buffer.getInt(offset + ENGINE_GROUP_OFFSET), buffer, offset, length);
    }

    @Override
    public void onMessage(int sourceGroup, DirectBuffer buffer, int offset, int length) {
        if (buffer.getInt(offset + ENGINE_GROUP_OFFSET) == group) {
            outbox.send(sourceGroup, buffer, offset, length);
        } else {
            echoListener.accept(buffer.getLong(offset + SEND_TIME_OFFSET));
        }
    }

    @Override
    public long getNextDeadlineNs() {
        return NO_DEADLINE;
    }

    @Override
    public void beginEntry(long logTimeNs, long wallTimeUs) {}

    @Override
    public void onLeaderChange() {}

    @Override
    public void endEntry() {}

    @Override
    public void writeSnapshot(DataOutput output) {}

    @Override
    public void readSnapshot(DataInput input) {}
}
