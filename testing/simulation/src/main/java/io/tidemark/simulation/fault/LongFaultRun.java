package io.tidemark.simulation.fault;

import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.admin.LedgerRequest;
import io.tidemark.protocol.base.Invariant;
import io.tidemark.replication.io.ReplicaIds;
import io.tidemark.replication.simulated.SimulatedCluster;
import io.tidemark.replication.simulated.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Starts or ends one fault in each phase, holds the result for up to minutes, and checks the progress meanwhile. */
final class LongFaultRun {

    private static final int PHASE_COUNT = 10;
    private static final int MAX_FAULT_COUNT = 3;
    private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration MAX_BUSY_TIME = Duration.ofSeconds(15);

    /** Lets the workload's last requests finish, so that none competes with those of a check. */
    private static final Duration IDLE_TIME = Duration.ofSeconds(5);

    private final SplittableRandom random;
    private final RandomCluster cluster;
    private final GroupLayout layout;
    private final ProgressCheck progressCheck;
    private final DisconnectCheck disconnectCheck;
    private final List<LongFault> faults = new ArrayList<>();

    /** Most faults hit the same gateway or shard 0, because the hard cases are sequences of such faults. */
    private final int preferredGateway;

    LongFaultRun(SplittableRandom random, Consumer<String> trace, Map<String, Long> counts) {
        this.random = random;
        cluster = new RandomCluster(random, trace, counts);
        layout = cluster.exchange.getLayout();
        progressCheck = new ProgressCheck(cluster);
        disconnectCheck = new DisconnectCheck(cluster);
        preferredGateway = random.nextInt(layout.gatewayCount());
        cluster.workload.enableOperatorCommands();
        cluster.workload.enableSettingChanges();
    }

    void runFaults() {
        cluster.traceEvent("starting " + layout + " with long faults");
        cluster.exchange.start();
        runWorkload(Duration.ofSeconds(1).toNanos());
        for (int phase = 0; phase < PHASE_COUNT; phase++) {
            changeFaults();
            runPhase();
        }
        endFaults();
        if (random.nextInt(4) == 0) {
            loseGatewayTwice();
        }
        cluster.verifyRecovery();
    }

    /** The first loss returns all its credit, so it is lost the second time without any, which random faults rarely achieve. */
    private void loseGatewayTwice() {
        for (int loss = 0; loss < 2; loss++) {
            cluster.exchange.runFor(IDLE_TIME);
            addFault(LongFault.drawLoss(random, preferredGateway));
            applyFaults();
            cluster.exchange.runFor(ProgressCheck.CONVERGENCE_TIME);
            progressCheck.verifyProgress();
            endFaults();
        }
    }

    private void endFaults() {
        cluster.traceEvent("ending all faults");
        faults.clear();
        applyFaults();
    }

    private void runPhase() {
        long busyNs = cluster.drawDurationNs(Duration.ofMillis(100), MAX_BUSY_TIME);
        runWorkload(busyNs);
        if (random.nextInt(3) == 0) {
            return;
        }
        cluster.getScheduler().runFor(ProgressCheck.CONVERGENCE_TIME.toNanos() - busyNs);
        progressCheck.verifyProgress();
        if (random.nextInt(4) == 0) {
            runWorkload(cluster.drawDurationNs(Duration.ofSeconds(20), Duration.ofMinutes(4)));
            cluster.exchange.runFor(IDLE_TIME);
            progressCheck.verifyProgress();
        }
    }

    /** Some phases have no requests, so that a gateway can return and be lost again without taking credit. */
    private void runWorkload(long durationNs) {
        cluster.scheduleRequests(random.nextInt(4) == 0 ? 0 : random.nextInt(1, 80), durationNs);
        cluster.getScheduler().runFor(durationNs);
    }

    private void changeFaults() {
        if (random.nextInt(MAX_FAULT_COUNT) < faults.size()) {
            LongFault fault = faults.remove(random.nextInt(faults.size()));
            cluster.traceEvent("ending " + fault.describeFault(layout));
            if (fault.isCutBetweenReplicas() && random.nextBoolean()) {
                addFault(new LongFault(LongFault.Kind.STOP, fault.nodes(), List.of()));
                cluster.addCount("stops after a broken link", 1);
            }
        } else {
            LongFault fault;
            do {
                fault = LongFault.drawFault(random, cluster.exchange, drawGroup());
            } while (mayCostMajority(fault));
            addFault(fault);
        }
        applyFaults();
    }

    private void addFault(LongFault fault) {
        waitUntilRecovered(fault);
        faults.add(fault);
        cluster.traceEvent("starting " + fault.describeFault(layout));
        cluster.addCount("long faults", 1);
    }

    private int drawGroup() {
        return switch (random.nextInt(4)) {
            case 0 -> preferredGateway;
            case 1 -> layout.getShardGroup(LedgerRequest.AUTHORITY_SHARD);
            default -> random.nextInt(layout.getGroupCount());
        };
    }

    /**
     * A fault of single nodes is the only fault within its group, so that {@link SimulatedTopology} knows whether that is up. Two
     * could cost the majority, and a restarted node votes only after it has reached both peers.
     */
    private boolean mayCostMajority(LongFault fault) {
        return faults.stream()
                .filter(other -> fault.isOfSingleNodes() || other.isOfSingleNodes())
                .anyMatch(other -> IntStream.range(0, layout.getGroupCount())
                        .anyMatch(group -> fault.isWithinGroup(group) && other.isWithinGroup(group)));
    }

    /** A restarted node counts toward no majority until it has caught up, so its fault lasts until then. */
    private void waitUntilRecovered(LongFault nextFault) {
        if (!nextFault.isOfSingleNodes()) {
            return;
        }
        BooleanSupplier isRecovered = () -> cluster.exchange.getCluster().getNodes().stream()
                .filter(node -> nextFault.isWithinGroup(ReplicaIds.getGroup(node.getId())))
                .allMatch(node -> node.isRunning() && !node.getReplica().isRecovering());
        Invariant.check(
                cluster.getScheduler().runUntil(isRecovered, RECOVERY_TIMEOUT.toNanos()),
                "the restarted nodes of a group without faults recover within 3 s");
    }

    private void applyFaults() {
        SimulatedCluster<?> simulated = cluster.exchange.getCluster();
        progressCheck.setFaults(faults);
        disconnectCheck.setFaults(faults);
        simulated.getNetwork().healPartitions();
        for (LongFault fault : faults) {
            for (int node : fault.nodes()) {
                for (int peerNode : fault.peerNodes()) {
                    simulated.getNetwork().blockLink(node, peerNode);
                    if (fault.kind() == LongFault.Kind.CUT) {
                        simulated.getNetwork().blockLink(peerNode, node);
                    }
                }
            }
        }
        simulated.getNodes().forEach(this::applyProcessFaults);
    }

    private void applyProcessFaults(SimulatedNode<?> node) {
        if (hasFault(node, LongFault.Kind.STOP)) {
            if (node.isRunning() && random.nextBoolean()) {
                node.crashProcess();
            } else if (node.isRunning()) {
                node.losePower();
            }
        } else if (hasFault(node, LongFault.Kind.PAUSE)) {
            node.pauseProcess();
        } else if (node.isRunning()) {
            node.resumeProcess();
        } else {
            node.startProcess();
        }
    }

    private boolean hasFault(SimulatedNode<?> node, LongFault.Kind kind) {
        return faults.stream()
                .anyMatch(fault -> fault.kind() == kind && fault.nodes().contains(node.getId()));
    }
}
