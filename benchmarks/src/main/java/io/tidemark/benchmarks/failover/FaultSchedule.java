package io.tidemark.benchmarks.failover;

import io.tidemark.benchmarks.load.LoadRun;
import io.tidemark.cli.cluster.NodeReport;
import io.tidemark.cli.io.CommandFailedException;
import io.tidemark.client.core.NodeProbe;
import io.tidemark.client.core.NodeStatus;
import io.tidemark.protocol.Codes;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.Role;
import io.tidemark.simulation.process.Signals;
import io.tidemark.workload.replay.report.LatencyKind;
import io.tidemark.workload.replay.report.ReplayReport;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/** Injects one fault after another at fixed seconds of a replay, and then finds their effects in its report. */
final class FaultSchedule {
    private static final int FOLLOWER_PHASE_SECONDS = 8;

    /** Includes the restart of a process with many replicas. */
    private static final int TRIAL_SECONDS = 12;

    private static final int FAULT_SECONDS = 2;
    private static final int SLOW_FOLLOWER_PAUSE_MS = 40;
    private static final int SLOW_FOLLOWER_RUN_MS = 10;
    private static final int STARVED_SECONDS = 6;
    private static final int STARVED_PAUSE_MS = 20;
    private static final int STARVED_RUN_MS = 3;

    /** Longer than the 20 s after which the leadership returns to a replica that was slow. */
    private static final int STARVED_PHASE_SECONDS = 24;

    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(1);

    private enum LeaderFault {
        KILL,
        PAUSE,
        HANDOVER
    }

    private enum FollowerState {
        HEALTHY,
        SLOW,
        DEAD
    }

    private final LoadRun run;
    private final DepositProbe deposits;
    private final NodeProbe probe;
    private final GroupLayout layout;

    /** By name, the measurements in microseconds. */
    private final Map<String, List<ToLongFunction<ReplayReport>>> figures = new LinkedHashMap<>();

    private final Map<String, Long> leaderChangeCounts = new LinkedHashMap<>();

    private final List<String> skippedTrials = new ArrayList<>();

    private long startNs;
    private long second = FOLLOWER_PHASE_SECONDS;

    FaultSchedule(LoadRun run, DepositProbe deposits, NodeProbe probe) {
        this.run = run;
        this.deposits = deposits;
        this.probe = probe;
        layout = run.getCluster().topology().layout();
    }

    /** Includes one phase for the warm-up, and one for the restart of the dead followers. */
    static Duration computeDuration(int repeatCount) {
        return Duration.ofSeconds((FollowerState.values().length + 2L) * FOLLOWER_PHASE_SECONDS
                + STARVED_PHASE_SECONDS
                + (long) repeatCount * LeaderFault.values().length * Role.values().length * TRIAL_SECONDS);
    }

    void injectFaults(long replayStartNs, int repeatCount) throws IOException, InterruptedException {
        startNs = replayStartNs;
        deposits.depositAndSpend();
        runStarvedLeaderPhase();
        for (FollowerState state : FollowerState.values()) {
            runFollowerPhase(state);
        }
        second += FOLLOWER_PHASE_SECONDS;
        for (int repeat = 0; repeat < repeatCount; repeat++) {
            for (LeaderFault fault : LeaderFault.values()) {
                runLeaderTrial(fault, 0);
                runLeaderTrial(fault, layout.getEngineGroup(0));
                runLeaderTrial(fault, deposits.getShardGroup());
            }
        }
    }

    void printFigures(PrintWriter output, ReplayReport report) {
        figures.forEach((name, measurements) -> {
            output.printf("%-52s", name + " (ms)");
            measurements.forEach(
                    measurement -> output.printf(Locale.ROOT, " %7.1f", measurement.applyAsLong(report) / 1e3));
            output.println();
        });
        leaderChangeCounts.forEach((name, count) -> output.printf(Locale.ROOT, "%-52s %7d%n", name, count));
        skippedTrials.forEach(output::println);
    }

    /** Returns whether the cluster had recovered in time for every fault. */
    boolean isComplete() {
        return skippedTrials.isEmpty();
    }

    /** Lets the process of the first gateway's leader run for only a fraction of the time. */
    private void runStarvedLeaderPhase() throws IOException, InterruptedException {
        sleepUntil(second);
        long endSecond = second + STARVED_PHASE_SECONDS;
        long recoverySecond = second + STARVED_SECONDS;
        List<NodeReport> leaders = findTarget("starvation", 0).stream().toList();
        if (leaders.isEmpty()) {
            second = endSecond;
            return;
        }
        Set<String> initialLeaders = listLeaderNames();
        Map<Integer, NodeStatus> initialStatuses = probe.queryLeaders(PROBE_TIMEOUT);
        addLatency("starved leader, first second: accept p99", LatencyKind.ACCEPT, 1, 99);
        second++;
        addLatency("starved leader, afterwards: accept p99", LatencyKind.ACCEPT, STARVED_SECONDS - 1, 99);
        throttleUntil(recoverySecond, leaders, STARVED_PAUSE_MS, STARVED_RUN_MS);
        leaderChangeCounts.put("starved leader: groups with a new term", countNewTerms(initialStatuses));
        second = endSecond;
        sleepUntil(second - 1);
        initialLeaders.removeAll(listLeaderNames());
        leaderChangeCounts.put("starved leader: leaders that have not returned", (long) initialLeaders.size());
    }

    private Set<String> listLeaderNames() throws IOException {
        return run.getNodes().listNodes().stream()
                .filter(NodeReport::leader)
                .map(NodeReport::node)
                .collect(Collectors.toCollection(HashSet::new));
    }

    private long countNewTerms(Map<Integer, NodeStatus> initialStatuses) throws IOException {
        Map<Integer, NodeStatus> statuses = probe.queryLeaders(PROBE_TIMEOUT);
        return initialStatuses.entrySet().stream()
                .filter(initial -> {
                    NodeStatus status = statuses.get(initial.getKey());
                    return status == null || status.term() != initial.getValue().term();
                })
                .count();
    }

    private void throttleUntil(long endSecond, List<NodeReport> nodes, int pauseMs, int runMs)
            throws IOException, InterruptedException {
        while (getRemainingNs(endSecond) > 0) {
            sendSignal("STOP", nodes);
            Thread.sleep(pauseMs);
            sendSignal("CONT", nodes);
            Thread.sleep(runMs);
        }
    }

    /** Affects one follower of every group. A shared process also has leaders, so only the trials of leaders affect it. */
    private void runFollowerPhase(FollowerState state) throws IOException, InterruptedException {
        List<NodeReport> followers = List.copyOf(run.getNodes().listNodes().stream()
                .filter(node -> !node.leader() && node.process().equals(node.node()))
                .collect(Collectors.toMap(NodeReport::group, node -> node, (first, other) -> first))
                .values());
        if (followers.isEmpty() && state != FollowerState.HEALTHY) {
            second += FOLLOWER_PHASE_SECONDS;
            return;
        }
        sleepUntil(second);
        addLatency(Codes.getCode(state) + " followers: accept p99", LatencyKind.ACCEPT, FOLLOWER_PHASE_SECONDS, 99);
        second += FOLLOWER_PHASE_SECONDS;
        switch (state) {
            case HEALTHY -> {
                Map<Integer, NodeStatus> initialStatuses = probe.queryLeaders(PROBE_TIMEOUT);
                sleepUntil(second - 1);
                leaderChangeCounts.put("healthy followers: groups with a new term", countNewTerms(initialStatuses));
            }
            case SLOW -> throttleUntil(second, followers, SLOW_FOLLOWER_PAUSE_MS, SLOW_FOLLOWER_RUN_MS);
            case DEAD -> {
                sendSignal("KILL", followers);
                sleepUntil(second);
                for (NodeReport follower : followers) {
                    run.startNode(follower.node());
                }
            }
        }
    }

    private void runLeaderTrial(LeaderFault fault, int group) throws IOException, InterruptedException {
        sleepUntil(second);
        NodeReport leader = findTarget(Codes.getCode(fault), group).orElse(null);
        if (leader == null) {
            second += TRIAL_SECONDS;
            return;
        }
        long faultNs = System.nanoTime();
        switch (fault) {
            case KILL -> sendSignal("KILL", List.of(leader));
            case PAUSE -> sendSignal("STOP", List.of(leader));
            case HANDOVER -> requestHandover(leader);
        }
        String name = Codes.getCode(fault) + " of the " + Codes.getCode(leader.role()) + "'s leader: ";
        switch (leader.role()) {
            case GATEWAY -> addLatency(name + "slowest accept", LatencyKind.ACCEPT, FAULT_SECONDS, 100);
            case ENGINE -> addLatency(name + "slowest cancel", LatencyKind.CANCEL, FAULT_SECONDS, 100);
            case LEDGER -> {
                long usableAfterUs = (deposits.depositAndSpend() - faultNs) / 1_000;
                addFigure(name + "deposit usable", report -> usableAfterUs);
            }
        }
        sleepUntil(second + FAULT_SECONDS);
        switch (fault) {
            case KILL -> run.startNode(leader.node());
            case PAUSE -> sendSignal("CONT", List.of(leader));
            case HANDOVER -> {}
        }
        second += TRIAL_SECONDS;
    }

    /** Returns the leader of {@code group}, or records why {@code trial} is skipped. */
    private Optional<NodeReport> findTarget(String trial, int group) throws IOException {
        List<NodeReport> nodes = run.getNodes().listNodes();
        List<String> unreadyNames = listUnreadyNodes(nodes);
        if (!unreadyNames.isEmpty()) {
            skippedTrials.add("skipped at second " + second + ": " + trial + " of " + layout.getGroupName(group)
                    + ", because of " + String.join(", ", unreadyNames));
            return Optional.empty();
        }
        // Reconnects the probe, so that a handover does not include a logon.
        probe.queryStatuses(PROBE_TIMEOUT);
        return Optional.of(nodes.stream()
                .filter(node -> node.leader() && node.group().equals(layout.getGroupName(group)))
                .findFirst()
                .orElseThrow());
    }

    /** Covers all groups, because a fault of a shared process would be the second fault of any group that is still recovering. */
    private static List<String> listUnreadyNodes(List<NodeReport> nodes) {
        return nodes.stream()
                .filter(node -> node.state() != NodeReport.State.READY)
                .map(node -> node.node() + " (" + Codes.getCode(node.state()) + ")")
                .toList();
    }

    private void requestHandover(NodeReport leader) throws IOException {
        if (!probe.requestHandover(
                run.getCluster().topology().getNode(leader.node()).id(), Duration.ofSeconds(FAULT_SECONDS))) {
            throw new CommandFailedException(leader.node() + " has not handed over");
        }
    }

    private static void sendSignal(String signal, List<NodeReport> nodes) throws IOException, InterruptedException {
        Signals.sendSignal(
                signal,
                nodes.stream()
                        .map(node -> ProcessHandle.of(Objects.requireNonNull(node.pid()))
                                .orElseThrow())
                        .toList());
    }

    private void addLatency(String name, LatencyKind kind, int secondCount, double percentile) {
        long firstSecond = second;
        addFigure(
                name,
                report -> report.getLatency(kind).getPercentileUs(percentile, firstSecond, firstSecond + secondCount));
    }

    private void addFigure(String name, ToLongFunction<ReplayReport> measurement) {
        figures.computeIfAbsent(name, key -> new ArrayList<>()).add(measurement);
    }

    private void sleepUntil(long replaySecond) throws InterruptedException {
        TimeUnit.NANOSECONDS.sleep(getRemainingNs(replaySecond));
    }

    private long getRemainingNs(long replaySecond) {
        return startNs + TimeUnit.SECONDS.toNanos(replaySecond) - System.nanoTime();
    }
}
