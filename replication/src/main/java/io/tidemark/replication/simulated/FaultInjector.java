package io.tidemark.replication.simulated;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tidemark.replication.io.ReplicaIds;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Injects random, overlapping faults into a cluster. The only restriction is the system's fault model: at most one
 * replica of a group lacks data that it once synced.
 */
public final class FaultInjector {
    private final SimulatedCluster<?> cluster;
    private final RandomGenerator random;
    private final Consumer<String> trace;
    private final Map<Integer, SimulatedNode<?>> damagedNodeByGroup = new HashMap<>();
    private final List<Runnable> activeBlocks = new ArrayList<>();
    private boolean isStopped;

    /** {@code trace} receives a description of each fault. */
    public FaultInjector(SimulatedCluster<?> cluster, RandomGenerator random, Consumer<String> trace) {
        this.cluster = cluster;
        this.random = random;
        this.trace = trace;
    }

    /** Applies {@code fault} to {@code group}, or to one of its nodes, and schedules its end. */
    public void injectFault(SimulatedFault fault, int group, long durationNs) {
        SimulatedNode<?> node = selectNode(group);
        trace.accept(fault + " at node " + node.getId() + " of group " + group + " for " + durationNs / 1000 + " us");
        Runnable repair = startFault(fault, node, durationNs);
        cluster.getScheduler().schedule(durationNs, () -> {
            if (!isStopped) {
                repair.run();
            }
        });
    }

    /** Ends all faults. */
    public void healFaults() {
        isStopped = true;
        cluster.getNodes().forEach(FaultInjector::repairDisk);
        cluster.healFaults();
        // A process whose sync failed while it was paused stops only when it resumes.
        cluster.getScheduler().schedule(MILLISECONDS.toNanos(1), cluster::startStoppedNodes);
    }

    /** Prefers the leader, whose failure exercises the most code. */
    private SimulatedNode<?> selectNode(int group) {
        SimulatedNode<?> anyNode = cluster.getGroupNodes(group).get(random.nextInt(ReplicaIds.REPLICA_COUNT));
        var leader = cluster.findLeader(group);
        return leader.isPresent() && random.nextBoolean() ? leader.get() : anyNode;
    }

    /** In a shared process, a fault hits the node's directory, the write-ahead log, or the whole host's disk. */
    private List<SimulatedDisk> selectDisks(SimulatedNode<?> node) {
        if (!(node.getProcess() instanceof SharedProcess process)) {
            return List.of(node.getDisk());
        }
        return switch (random.nextInt(3)) {
            case 0 -> List.of(node.getDisk());
            case 1 -> List.of(process.getLogDisk());
            default -> process.listDisks();
        };
    }

    /** The segments of a shared process are sparse, whereas its write-ahead log needs no new space. */
    private void fillDisks(SimulatedNode<?> node, List<SimulatedDisk> disks) {
        disks.forEach(disk -> disk.setCapacity(disk.getUsedBytes()));
        if (node.getProcess() instanceof SharedProcess) {
            List<? extends SimulatedNode<?>> victims =
                    random.nextBoolean() ? List.of(node) : cluster.getGroupNodes(ReplicaIds.getGroup(node.getId()));
            victims.forEach(victim -> victim.getDisk().setWritesFailing(true));
        }
    }

    private Runnable startFault(SimulatedFault fault, SimulatedNode<?> node, long durationNs) {
        List<? extends SimulatedNode<?>> group = cluster.getGroupNodes(ReplicaIds.getGroup(node.getId()));
        List<SimulatedDisk> disks = selectDisks(node);
        switch (fault) {
            case CRASH -> node.crashProcess();
            case POWER_LOSS -> node.losePower();
            case PAUSE -> node.pauseProcess();
            case ISOLATION -> {
                return startPartition(List.of(() -> cluster.getNetwork().isolateNode(node.getAddress())));
            }
            case ONE_WAY_PARTITION -> {
                return startPartition(drawNodePartition(node.getAddress()));
            }
            case BROKEN_CONNECTIONS -> breakRandomConnections(node.getAddress());
            case CLOCK_JUMP -> node.shiftClocks(durationNs, random.nextLong(-HOURS.toMicros(1), HOURS.toMicros(1)));
            case HANDOVER -> startHandover(node);
            case SLOW_DISK ->
                disks.forEach(disk -> disk.setLatency(MILLISECONDS.toNanos(5), MILLISECONDS.toNanos(200)));
            case FAILED_SYNC -> disks.forEach(SimulatedDisk::failNextSync);
            case FULL_DISK -> fillDisks(node, disks);
            case GROUP_POWER_LOSS -> group.forEach(SimulatedNode::losePower);
            case GROUP_PAUSE -> group.forEach(SimulatedNode::pauseProcess);
            case GROUP_PARTITION -> {
                return startPartition(drawGroupPartition(ReplicaIds.getGroup(node.getId())));
            }
            case WIPED_DISK -> damageDisks(node, disks, () -> disks.forEach(SimulatedDisk::wipe));
            case FLIPPED_BIT -> damageDisks(node, disks, () -> disks.forEach(SimulatedDisk::flipRandomBit));
            case TRUNCATED_FILE -> damageDisks(node, disks, () -> disks.forEach(SimulatedDisk::truncateRandomFile));
            case ROLLED_BACK_DISK -> {
                List<Runnable> restorations = disks.stream()
                        .<Runnable>map(disk -> {
                            SimulatedDisk.Backup backup = disk.createBackup();
                            return () -> disk.restoreBackup(backup);
                        })
                        .toList();
                return () -> {
                    damageDisks(node, disks, () -> restorations.forEach(Runnable::run));
                    repairNode(node);
                };
            }
        }
        if (fault == SimulatedFault.FULL_DISK && node.getProcess() instanceof SharedProcess) {
            return () -> group.forEach(FaultInjector::repairNode);
        }
        boolean affectsGroup = fault == SimulatedFault.GROUP_POWER_LOSS || fault == SimulatedFault.GROUP_PAUSE;
        return affectsGroup ? () -> group.forEach(FaultInjector::repairNode) : () -> repairNode(node);
    }

    /** Runs {@code blocks}, and returns the action that undoes them and leaves the other partitions in place. */
    private Runnable startPartition(List<Runnable> blocks) {
        activeBlocks.addAll(blocks);
        blocks.forEach(Runnable::run);
        return () -> {
            activeBlocks.removeAll(blocks);
            cluster.getNetwork().healPartitions();
            activeBlocks.forEach(Runnable::run);
        };
    }

    private List<Runnable> drawNodePartition(int node) {
        SimulatedNetwork network = cluster.getNetwork();
        return cluster.getNodes().stream()
                .map(SimulatedNode::getAddress)
                .distinct()
                .flatMap(other ->
                        Stream.<Runnable>of(() -> network.blockLink(node, other), () -> network.blockLink(other, node)))
                .filter(block -> random.nextInt(3) == 0)
                .toList();
    }

    private List<Runnable> drawGroupPartition(int group) {
        boolean isTotal = random.nextBoolean();
        return IntStream.range(0, cluster.getGroupCount())
                .filter(other -> other != group)
                .boxed()
                .flatMap(other -> Stream.<Runnable>of(
                        () -> cluster.blockGroupLink(group, other), () -> cluster.blockGroupLink(other, group)))
                .filter(block -> isTotal || random.nextBoolean())
                .toList();
    }

    private void breakRandomConnections(int node) {
        for (int otherNode = 0; otherNode < cluster.getNodes().size(); otherNode++) {
            if (random.nextBoolean()) {
                cluster.getNetwork().breakConnection(node, otherNode);
            }
        }
    }

    private void damageDisks(SimulatedNode<?> node, List<SimulatedDisk> disks, Runnable damage) {
        List<SimulatedNode<?>> victims = node.getProcess().nodes.stream()
                .filter(other -> !Collections.disjoint(other.listDisks(), disks))
                .toList();
        boolean isAllowed = victims.stream().allMatch(this::mayLoseData);
        node.crashProcess();
        if (isAllowed) {
            victims.forEach(victim -> damagedNodeByGroup.put(ReplicaIds.getGroup(victim.getId()), victim));
            damage.run();
        }
    }

    private boolean mayLoseData(SimulatedNode<?> node) {
        SimulatedNode<?> damagedNode = damagedNodeByGroup.getOrDefault(ReplicaIds.getGroup(node.getId()), node);
        return damagedNode.getId() == node.getId()
                || (damagedNode.isRunning() && !damagedNode.getReplica().isRebuilding());
    }

    private static void startHandover(SimulatedNode<?> node) {
        if (node.isRunning() && !node.isPaused()) {
            node.getReplica().startHandover();
            node.wakeUp();
        }
    }

    private static void repairNode(SimulatedNode<?> node) {
        repairDisk(node);
        List<SimulatedNode<?>> stoppedNodes = node.getProcess().nodes.stream()
                .filter(other -> !other.isRunning())
                .toList();
        if (stoppedNodes.isEmpty()) {
            node.resumeProcess();
        } else {
            stoppedNodes.get(0).startProcess();
        }
    }

    private static void repairDisk(SimulatedNode<?> node) {
        for (SimulatedDisk disk : node.getProcess().listDisks()) {
            disk.setLatency(MICROSECONDS.toNanos(100), MICROSECONDS.toNanos(500));
            disk.setCapacity(Long.MAX_VALUE);
            disk.setWritesFailing(false);
            disk.cancelSyncFailure();
        }
    }
}
