package io.tidemark.upgrade;

import io.tidemark.replication.Outbox;
import io.tidemark.replication.StateMachine;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import org.agrona.DirectBuffer;

/** Presents a frozen state machine through today's interface. */
record FrozenStateMachine(io.tidemark.frozen.v010.replication.StateMachine frozen) implements StateMachine {
    /** Presents today's channels through the frozen interface. */
    record Channels(Outbox outbox) implements io.tidemark.frozen.v010.replication.Outbox {
        @Override
        public void send(int group, DirectBuffer buffer, int offset, int length) {
            outbox.send(group, buffer, offset, length);
        }

        @Override
        public boolean isResponsive(int group) {
            return outbox.isResponsive(group);
        }
    }

    @Override
    public void beginEntry(long logTimeNs, long wallTimeUs) {
        frozen.beginEntry(logTimeNs, wallTimeUs);
    }

    @Override
    public void onLeaderChange() {
        frozen.onLeaderChange();
    }

    @Override
    public void onCommand(DirectBuffer buffer, int offset, int length) {
        frozen.onCommand(buffer, offset, length);
    }

    @Override
    public void onMessage(int sourceGroup, DirectBuffer buffer, int offset, int length) {
        frozen.onMessage(sourceGroup, buffer, offset, length);
    }

    @Override
    public void endEntry() {
        frozen.endEntry();
    }

    @Override
    public long getNextDeadlineNs() {
        return frozen.getNextDeadlineNs();
    }

    @Override
    public void writeSnapshot(DataOutput output) throws IOException {
        frozen.writeSnapshot(output);
    }

    @Override
    public void readSnapshot(DataInput input) throws IOException {
        frozen.readSnapshot(input);
    }
}
