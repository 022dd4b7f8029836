package io.tidemark.server;

import io.tidemark.protocol.Role;
import io.tidemark.replication.io.Network;
import io.tidemark.replication.io.ReplicaIds;
import io.tidemark.server.config.ReplicaDefinition;
import io.tidemark.server.config.Topology;
import io.tidemark.server.directory.RestoreGuard;
import io.tidemark.server.loop.CorePinning;
import io.tidemark.server.loop.EventLoop;
import io.tidemark.server.loop.Poller;
import io.tidemark.server.loop.WaitStrategy;
import io.tidemark.server.peer.MessageRouter;
import io.tidemark.server.peer.PeerIdentity;
import io.tidemark.server.peer.PeerRoutes;
import io.tidemark.server.peer.SharedConnections;
import io.tidemark.server.peer.TcpNetwork;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One event loop of a process, with its replicas and its connections to other processes. */
final class ReplicaLoop {
    private static final long HANDOVER_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(500);

    private static final long STRATEGY_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);

    private final ProcessContext process;
    private final int address;
    private final Role role;
    private final boolean hasOwnCore;
    private final boolean hasRemotePeers;
    private final EventLoop loop;
    private final Runnable syncListener;
    private final TcpNetwork connections;
    private final MessageRouter router;
    private final List<ReplicaSupervisor> supervisors = new ArrayList<>();
    private List<HostedReplica> formerLeaders = List.of();
    private boolean isPinned;
    private boolean hasSpareCapacity;
    private long nextStrategyNs;
    private long stopTimeNs = Poller.NO_DEADLINE;

    /** Opens the replicas. {@code identity} names the first of them. */
    ReplicaLoop(
            List<NodeSettings> replicaSettings,
            ProcessContext process,
            PeerIdentity identity,
            @Nullable MessageRouter[] routersByReplica)
            throws IOException {
        this.process = process;
        address = identity.node();
        Topology topology = replicaSettings.get(0).topology();
        SharedLog sharedLog = process.sharedLog();
        loop = process.resources().add(new EventLoop());
        syncListener = loop::wakeUp;
        ReplicaDefinition firstReplica = replicaSettings.get(0).node();
        role = topology.layout().getRole(firstReplica.getGroup());
        int threadCount = topology.getProcessOf(address).loops().size() + 1;
        hasOwnCore = threadCount * topology.countProcessesOnHost(firstReplica)
                <= Runtime.getRuntime().availableProcessors();
        hasRemotePeers = topology.countProcessesOnHost(firstReplica)
                < topology.processes().size();
        var routes = new PeerRoutes(
                topology,
                replicaSettings.stream().map(settings -> settings.node().id()).toList());
        connections = new TcpNetwork(
                identity, process.addresses()::listAddresses, routes::isPartner, process.tlsContext(), loop);
        SharedConnections shared = process.sharedConnections();
        router = new MessageRouter(loop, routes, shared.createNetwork(routes, connections), routersByReplica);
        loop.addPoller(this::replicateEntries);
        for (NodeSettings settings : replicaSettings) {
            var supervisor = new ReplicaSupervisor(settings, process, this);
            supervisors.add(supervisor);
            loop.addPoller(supervisor);
        }
        if (role == Role.GATEWAY && routes.hasUniformPartners()) {
            loop.addPoller(new LeaderBalancer(supervisors, ReplicaIds.getReplica(address)));
        }
        Network.Listener listener = router;
        if (address == PeerRoutes.findSharedAddress(topology, topology.getProcessOf(address))) {
            loop.addPoller(shared.attachOwner(loop, connections));
            listener = shared.createOwnerListener(router);
        } else {
            shared.addListener(loop, routes, router);
        }
        var guard = new RestoreGuard(process.restoreRequirement(), connections, listener);
        connections.setListener(guard);
        loop.addPoller(guard);
        process.restoreRequirement().addListener(loop::wakeUp);
        // What a commit waits for leaves first: the local sync, then the packets to the followers.
        loop.addPoller(nowNs -> {
            sharedLog.flush();
            long deadlineNs = connections.poll(nowNs);
            router.wakeReceivers();
            if (nowNs >= nextStrategyNs) {
                nextStrategyNs = nowNs + STRATEGY_INTERVAL_NS;
                updateWaitStrategy();
            }
            return Math.min(deadlineNs, pollStop(nowNs));
        });
    }

    /** Returns the id of the replica on whose port other processes reach this loop. */
    int getAddress() {
        return address;
    }

    Role getRole() {
        return role;
    }

    EventLoop getEventLoop() {
        return loop;
    }

    /** Returns what the write-ahead log calls after a sync. The replicas share it, so that one iteration serves all of them. */
    Runnable getSyncListener() {
        return syncListener;
    }

    TcpNetwork getConnections() {
        return connections;
    }

    MessageRouter getRouter() {
        return router;
    }

    /** Pins the calling thread, which then runs the loop. */
    void pinThread(int core) {
        CorePinning.pinCurrentThread(core);
        isPinned = true;
    }

    /** Ends the loop once its leaders have handed their groups over. Any thread may call. */
    void requestStop() {
        loop.execute(() -> {
            formerLeaders =
                    streamRunningReplicas().filter(HostedReplica::isLeader).toList();
            stopTimeNs = loop.nanoTime() + HANDOVER_TIMEOUT_NS;
            streamRunningReplicas().forEach(HostedReplica::startHandover);
        });
    }

    private Stream<HostedReplica> streamRunningReplicas() {
        return supervisors.stream().map(ReplicaSupervisor::getReplica).filter(Objects::nonNull);
    }

    /** Lets new entries and acknowledgements leave before any replica applies, unless packets are too costly for two writes an iteration. */
    private long replicateEntries(long nowNs) {
        router.drainInbox();
        for (int i = 0; i < supervisors.size(); i++) {
            supervisors.get(i).startPoll(nowNs);
        }
        process.sharedLog().flush();
        if (hasSpareCapacity) {
            connections.flush();
            router.wakeReceivers();
        }
        return Poller.NO_DEADLINE;
    }

    private void updateWaitStrategy() {
        boolean isNetworkSlow = hasRemotePeers && streamRunningReplicas().anyMatch(HostedReplica::isNetworkSlow);
        if (isNetworkSlow) {
            process.sharedConnections().markNetworkSlow();
        }
        hasSpareCapacity = hasOwnCore && !isNetworkSlow;
        loop.setWaitStrategy(WaitStrategy.selectStrategy(role == Role.GATEWAY, isPinned, hasSpareCapacity));
    }

    private long pollStop(long nowNs) {
        if (stopTimeNs != Poller.NO_DEADLINE
                && (nowNs >= stopTimeNs || formerLeaders.stream().allMatch(HostedReplica::followsAnotherLeader))) {
            loop.stop();
        }
        return stopTimeNs;
    }
}
