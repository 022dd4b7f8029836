package io.tidemark.client.core;

import io.tidemark.protocol.Messages;
import io.tidemark.protocol.net.Endpoint;
import io.tidemark.protocol.wire.DirectoryDecoder;
import io.tidemark.protocol.wire.DirectoryRequestEncoder;
import io.tidemark.protocol.wire.Flag;
import io.tidemark.protocol.wire.NodeStatusDecoder;
import java.io.IOException;
import java.nio.channels.Selector;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The nodes' addresses for all groups of a client. While a replica is unreachable, it asks one connected node after the other whether
 * that has moved, or else the seeds. So the client learns of a move before it has lost the last node that could tell it.
 */
final class AddressBook {
    /** The interval while a group has no connection at all. */
    private static final long URGENT_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

    private static final long INTERVAL_NS = TimeUnit.SECONDS.toNanos(5);

    private final List<LeaderTracker> trackers = new ArrayList<>();
    private final long clusterId;
    private final Selector selector;
    private final Consumer<Directory> seedDirectoryListener;
    private final List<Endpoint> addresses;

    /** Only a change of these replaces an address, which the application may have overridden with that of a proxy. */
    private List<Endpoint> announcedAddresses;

    private @Nullable NodeConnection seedConnection;
    private long lastRequestNs = System.nanoTime() - INTERVAL_NS;
    private int requestCount;

    AddressBook(Directory directory, Selector selector, Consumer<Directory> seedDirectoryListener) {
        this.selector = selector;
        this.seedDirectoryListener = seedDirectoryListener;
        clusterId = directory.getClusterId();
        addresses = new ArrayList<>(directory.getNodes());
        announcedAddresses = directory.getAnnouncedNodes();
    }

    static byte[] encodeAddressRequest() {
        return Messages.encode(new DirectoryRequestEncoder(), request -> request.omitAccounts(Flag.TRUE));
    }

    long getClusterId() {
        return clusterId;
    }

    List<Endpoint> getReplicas(int group) {
        return addresses.subList(group * Directory.REPLICA_COUNT, (group + 1) * Directory.REPLICA_COUNT);
    }

    void addTracker(LeaderTracker tracker) {
        trackers.add(tracker);
    }

    void updateAddresses(Directory directory) {
        for (int node = 0; node < addresses.size(); node++) {
            if (!directory.getNodes().get(node).equals(announcedAddresses.get(node))) {
                addresses.set(node, directory.getNodes().get(node));
            }
        }
        announcedAddresses = directory.getNodes();
        trackers.forEach(LeaderTracker::updateAddresses);
    }

    void runTimers(long nowNs) {
        for (int index = 0; index < trackers.size() && nowNs - lastRequestNs >= URGENT_INTERVAL_NS; index++) {
            LeaderTracker tracker = trackers.get(index);
            int unreachableCount = tracker.countUnreachableReplicas(nowNs);
            if (unreachableCount == Directory.REPLICA_COUNT
                    || (unreachableCount > 0 && nowNs - lastRequestNs >= INTERVAL_NS)) {
                lastRequestNs = nowNs;
                requestAddresses(tracker.getConfig(), nowNs);
            }
        }
    }

    void close() {
        if (seedConnection != null) {
            seedConnection.close();
            seedConnection = null;
        }
    }

    private void requestAddresses(ClientConfig config, long nowNs) {
        close();
        requestCount++;
        List<NodeConnection> connections = trackers.stream()
                .flatMap(LeaderTracker::listLoggedOnConnections)
                .toList();
        if (!connections.isEmpty()) {
            connections.get(Math.floorMod(requestCount, connections.size())).sendNow(encodeAddressRequest());
            return;
        }
        // The lookups run in the background, so a seed's name may be known only at its next turn.
        List<Endpoint> seeds = config.seeds().stream()
                .filter(seed -> seed.lookUpAddress().isDone())
                .toList();
        if (!seeds.isEmpty()) {
            seedConnection =
                    new NodeConnection(seeds.get(Math.floorMod(requestCount, seeds.size())), new SeedListener());
            seedConnection.open(config, selector, nowNs);
            seedConnection.sendNow(encodeAddressRequest());
        }
    }

    private final class SeedListener implements NodeConnection.Listener {
        @Override
        public void onLogon(long seedClusterId) throws IOException {
            if (seedClusterId != clusterId) {
                throw new IOException(String.format(
                        Locale.ROOT, "the seed belongs to cluster %016x, not %016x", seedClusterId, clusterId));
            }
        }

        @Override
        public void onStatus(NodeStatusDecoder status) {}

        @Override
        public void onMessage(UnsafeBuffer buffer, int offset, int length) {
            if (Messages.getTemplateId(buffer, offset) == DirectoryDecoder.TEMPLATE_ID) {
                var directory = new Directory(clusterId, Messages.wrapDecoder(new DirectoryDecoder(), buffer, offset));
                updateAddresses(directory);
                seedDirectoryListener.accept(directory);
                close();
            }
        }
    }
}
