package io.tidemark.replication.channel;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.tidemark.replication.SequenceMachine;
import io.tidemark.replication.channel.packet.ChannelConfig;
import io.tidemark.replication.entry.PendingRecords;
import io.tidemark.replication.entry.ReplicatedState;
import io.tidemark.replication.io.Network;
import io.tidemark.replication.io.ReplicaIds;
import java.lang.management.ManagementFactory;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class ChannelAllocationTest {
    private final Leader[] leaders = {new Leader(0), new Leader(1)};

    @Test
    void messagePathAllocatesNothing() {
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        exchangeMessages(1000);
        long allocatedBytes = threads.getCurrentThreadAllocatedBytes();
        exchangeMessages(100_000);

        // Less than one byte per message leaves room for the JVM's own one-time allocations.
        assertThat(threads.getCurrentThreadAllocatedBytes() - allocatedBytes).isLessThan(100_000);
        assertThat(leaders[1].state.getStateMachine().receivedCounts[0]).isEqualTo(101_000);
    }

    private void exchangeMessages(int count) {
        for (int index = 0; index < count; index++) {
            leaders[0].commitEntry();
            leaders[1].commitEntry();
        }
    }

    /** A leader whose entries commit at once, and whose packets arrive at once. */
    private final class Leader implements Network {
        final ReplicatedState<SequenceMachine> state = new ReplicatedState<>(2, SequenceMachine::new);
        private final PendingRecords records = new PendingRecords();
        private final UnsafeBuffer entry = new UnsafeBuffer(new byte[1024]);
        private final int group;
        private final DirectBuffer command;
        private final ChannelTransport transport;

        Leader(int group) {
            this.group = group;
            command = SequenceMachine.createSendCommand(1 - group, 1, 48);
            transport = new ChannelTransport(ReplicaIds.getNode(group, 0), 2, ChannelConfig.DEFAULT, this, () -> 0);
            transport.startLeading(1, state.getChannels(), records, peerGroup -> null);
        }

        void commitEntry() {
            records.addCommand(command, 0, command.capacity());
            transport.logDeferredAcks();
            state.applyEntry(entry, 0, records.buildEntry(entry, false, 0, 0));
            transport.poll(0);
        }

        @Override
        public boolean send(int node, DirectBuffer buffer, int offset, int length) {
            if (ReplicaIds.getReplica(node) == 0) {
                leaders[1 - group].transport.onMessage(ReplicaIds.getNode(group, 0), buffer, offset, length);
            }
            return true;
        }

        @Override
        public void flush() {}
    }
}
