package io.tidemark.server.peer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.GroupLayout;
import io.tidemark.replication.io.Network;
import io.tidemark.replication.io.ReplicaIds;
import io.tidemark.server.config.PlacedTopologies;
import io.tidemark.server.config.ProcessConfig;
import io.tidemark.server.config.Topology;
import io.tidemark.server.loop.EventLoop;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The routers of all loops of seven processes, on connections that deliver at once. */
class MessageRouterTest {
    private final Map<Integer, MessageRouter> routersByAddress = new HashMap<>();
    private final List<String> events = new ArrayList<>();
    private Topology topology;
    private EventLoop loop;

    @BeforeEach
    void createRouters(@TempDir Path directory) throws IOException {
        topology = PlacedTopologies.createTopology(directory, new GroupLayout(12, 4, 2), 7);
        loop = new EventLoop();
        for (ProcessConfig process : topology.processes()) {
            var routersByReplica = new MessageRouter[topology.nodes().size()];
            for (List<Integer> replicaIds : process.loops()) {
                int address = replicaIds.get(0);
                var router = new MessageRouter(
                        loop, new PeerRoutes(topology, replicaIds), new Connections(address), routersByReplica);
                routersByAddress.put(address, router);
                replicaIds.forEach(id -> router.addReplica(id, new Recorder(id)));
            }
        }
    }

    @AfterEach
    void closeLoop() throws IOException {
        loop.close();
    }

    @Test
    void everyMessageArrivesOnceAndWithinAGroupCrossesNoQueue() {
        for (int source = 0; source < topology.nodes().size(); source++) {
            for (int destination = 0; destination < topology.nodes().size(); destination++) {
                events.clear();
                if (source != destination) {
                    sendMessage(source, destination);
                    if (ReplicaIds.getGroup(source) != ReplicaIds.getGroup(destination)) {
                        drainInboxes();
                    }
                    assertThat(events).containsExactly(destination + " receives text from " + source);
                }
            }
        }
    }

    /** A message that does not fit before the end of the inbox follows a padding record, which a read consumes alone. */
    @Test
    void oneDrainDeliversAMessageThatWrapsAroundTheInbox() {
        int destination = topology.getProcessOf(0).listReplicaIds().get(1);
        var message = new UnsafeBuffer("x".repeat(50_000).getBytes(UTF_8));
        for (int count = 0; count < 200; count++) {
            events.clear();
            getRouter(0).createNetwork(0).send(destination, message, 0, message.capacity());

            getRouter(destination).drainInbox();

            assertThat(events).hasSize(1);
        }
    }

    @Test
    void brokenConnectionIsReportedForThePeerOfEachGroup() {
        getRouter(0).onDisconnected(getAddress(1));

        assertThat(events).contains("0 loses 1").doesNotContain("0 loses 2");
    }

    @Test
    void stoppedReplicaIsReportedToItsGroupAtOnceAndToEachOtherSender() {
        getRouter(0).stopReplica(0);
        assertThat(events).containsExactly("1 loses 0", "2 loses 0");

        for (int source = ReplicaIds.REPLICA_COUNT; source < topology.nodes().size(); source++) {
            events.clear();
            sendMessage(source, 0);
            drainInboxes();
            drainInboxes();
            assertThat(events).containsExactly(source + " loses 0");
        }
    }

    private void sendMessage(int source, int destination) {
        var message = new UnsafeBuffer("text".getBytes(UTF_8));
        assertThat(getRouter(source).createNetwork(source).send(destination, message, 0, message.capacity()))
                .isTrue();
    }

    private void drainInboxes() {
        routersByAddress.values().forEach(MessageRouter::drainInbox);
    }

    private MessageRouter getRouter(int replicaId) {
        return routersByAddress.get(getAddress(replicaId));
    }

    private int getAddress(int replicaId) {
        return topology.getProcessOf(replicaId).getLoop(replicaId).get(0);
    }

    private final class Connections implements Network {
        private final int localAddress;

        Connections(int localAddress) {
            this.localAddress = localAddress;
        }

        @Override
        public boolean send(int address, DirectBuffer buffer, int offset, int length) {
            routersByAddress.get(address).onMessage(localAddress, buffer, offset, length);
            return true;
        }

        @Override
        public void flush() {}
    }

    private final class Recorder implements Network.Listener {
        private final int replicaId;

        Recorder(int replicaId) {
            this.replicaId = replicaId;
        }

        @Override
        public void onMessage(int node, DirectBuffer buffer, int offset, int length) {
            events.add(replicaId + " receives " + buffer.getStringWithoutLengthUtf8(offset, length) + " from " + node);
        }

        @Override
        public void onConnected(int node) {}

        @Override
        public void onDisconnected(int node) {
            events.add(replicaId + " loses " + node);
        }
    }
}
