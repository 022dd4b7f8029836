package io.tidemark.replication.simulated;

import io.tidemark.replication.Replica;
import io.tidemark.replication.entry.StateMachine;
import io.tidemark.replication.io.ReplicaIds;
import io.tidemark.replication.log.NodeEnvironment;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Groups of real {@link Replica}s in one thread, on a simulated clock, network and disks. The seed decides the run. */
public final class SimulatedCluster<S extends StateMachine> {
    /** Creates the replica of a process that starts. */
    @FunctionalInterface
    public interface ReplicaFactory<S extends StateMachine> {
        Replica<S> createReplica(int node, NodeEnvironment environment);
    }

    private final Scheduler scheduler = new Scheduler();
    private final SplittableRandom random;
    private final SimulatedNetwork network;
    private final List<SimulatedNode<S>> nodes;

    /** Creates stopped nodes with empty disks. */
    public SimulatedCluster(long seed, int groupCount, ReplicaFactory<S> factory) {
        random = new SplittableRandom(seed);
        int nodeCount = groupCount * ReplicaIds.REPLICA_COUNT;
        network = new SimulatedNetwork(scheduler, random.split(), nodeCount);
        nodes = IntStream.range(0, nodeCount)
                .mapToObj(node -> new SimulatedNode<S>(
                        node, network, random.split(), environment -> factory.createReplica(node, environment)))
                .toList();
    }

    /**
     * Divides the stopped nodes among {@code processCount} processes, from 3 to the number of groups plus 2. Each has one
     * write-ahead log of {@code logCapacity} bytes, a multiple of 32 KiB, and one connection to each other process.
     */
    public void shareProcesses(int processCount, long logCapacity) {
        for (int index = 0; index < processCount; index++) {
            List<SimulatedNode<?>> members = new ArrayList<>();
            for (SimulatedNode<S> node : nodes) {
                if ((ReplicaIds.getGroup(node.getId()) + ReplicaIds.getReplica(node.getId())) % processCount == index) {
                    members.add(node);
                }
            }
            var process = new SharedProcess(members, nodes, network, random.split(), logCapacity);
            members.forEach(node -> node.setProcess(process));
        }
    }

    /** Sets the capacity of the write-ahead log of each process that starts from now on, a multiple of 32 KiB. */
    public void setLogCapacity(long logCapacity) {
        nodes.forEach(node -> node.getProcess().setLogCapacity(logCapacity));
    }

    public Scheduler getScheduler() {
        return scheduler;
    }

    public SimulatedNetwork getNetwork() {
        return network;
    }

    public int getGroupCount() {
        return nodes.size() / ReplicaIds.REPLICA_COUNT;
    }

    public List<SimulatedNode<S>> getNodes() {
        return nodes;
    }

    public List<SimulatedNode<S>> getGroupNodes(int group) {
        return nodes.subList(ReplicaIds.getNode(group, 0), ReplicaIds.getNode(group + 1, 0));
    }

    /** Returns the running, unpaused node of {@code group} that leads in the highest term. */
    public Optional<SimulatedNode<S>> findLeader(int group) {
        return getGroupNodes(group).stream()
                .filter(node -> node.isRunning()
                        && !node.isPaused()
                        && node.getReplica().isLeader())
                .max(Comparator.comparingLong(
                        node -> node.getReplica().getCounters().term()));
    }

    /** Stops the traffic from every node of {@code sourceGroup} to every node of {@code destinationGroup}. */
    public void blockGroupLink(int sourceGroup, int destinationGroup) {
        for (SimulatedNode<S> source : getGroupNodes(sourceGroup)) {
            getGroupNodes(destinationGroup).forEach(node -> network.blockLink(source.getAddress(), node.getAddress()));
        }
    }

    public void startStoppedNodes() {
        nodes.stream().filter(node -> !node.isRunning()).forEach(SimulatedNode::startProcess);
    }

    /** Ends all partitions and pauses, and starts the stopped nodes. */
    public void healFaults() {
        network.healPartitions();
        nodes.forEach(SimulatedNode::resumeProcess);
        startStoppedNodes();
    }
}
