package io.tidemark.workload.replay.driver;

import io.tidemark.client.OperatorClient;
import io.tidemark.client.core.ClientConfig;
import io.tidemark.client.core.Directory;
import io.tidemark.client.core.NodeProbe;
import io.tidemark.client.desk.RiskDesk;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.Role;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;

/**
 * Finds the last events that the answered requests cause. An accepted order may still be in the channel to its engine,
 * wait there for a top-up, or have a fill in the channel back. Its trade may move a mark, and a shard then cancels
 * orders for a shortfall at its next correction. So each round follows that path through the channels and the shards' figures,
 * and rounds repeat until no gateway has a new event.
 */
final class Quiescence {
    /** Ends the wait while a group is unavailable or other clients keep the channels busy. */
    private static final Duration TIMEOUT = Duration.ofSeconds(5);
    /** Longer than an order waits for credit, and than a shard takes to confirm a shortfall. */
    private static final Duration ROUND_INTERVAL = Duration.ofMillis(150);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);
    private static final Duration STATUS_TIMEOUT = Duration.ofMillis(500);

    private final long deadlineNs = System.nanoTime() + TIMEOUT.toNanos();
    private final NodeProbe probe;
    private final RiskDesk desk;
    private final GroupLayout layout;

    private Quiescence(NodeProbe probe, RiskDesk desk, GroupLayout layout) {
        this.desk = desk;
        this.probe = probe;
        this.layout = layout;
    }

    /** Returns the final event position of each gateway that has a leader. */
    static Map<Integer, Long> awaitEventPositions(ClientConfig operatorConfig, Directory directory) throws IOException {
        try (var probe = new NodeProbe(operatorConfig, directory.getNodes());
                var operator = OperatorClient.connect(operatorConfig)) {
            return new Quiescence(probe, new RiskDesk(operator), directory.getLayout()).awaitStablePositions();
        }
    }

    private Map<Integer, Long> awaitStablePositions() throws IOException {
        Map<Integer, Long> positions = runRound();
        Map<Integer, Long> previousPositions;
        do {
            LockSupport.parkNanos(ROUND_INTERVAL.toNanos());
            previousPositions = positions;
            positions = runRound();
        } while (!positions.equals(previousPositions) && !hasTimedOut());
        return positions;
    }

    private Map<Integer, Long> runRound() throws IOException {
        awaitDelivery(Role.LEDGER);
        awaitDelivery(Role.GATEWAY);
        awaitDelivery(Role.ENGINE);
        awaitCurrentFigures();
        // A shard sweeps a member's slices before it cancels that member's orders.
        awaitDelivery(Role.LEDGER);
        awaitDelivery(Role.GATEWAY);
        Map<Integer, Long> positions = new HashMap<>();
        probe.queryLeaders(STATUS_TIMEOUT).forEach((group, leader) -> positions.put(group, leader.eventPosition()));
        return positions;
    }

    private void awaitCurrentFigures() {
        try {
            if (!hasTimedOut()) {
                desk.awaitCurrentFigures();
            }
        } catch (IOException unavailable) {
            // The replay still writes its history, as after TIMEOUT. The audit counts the events that it lacks.
        }
    }

    /** Waits until what the groups of {@code role} have sent so far is acknowledged. */
    private void awaitDelivery(Role role) throws IOException {
        long startNs = System.nanoTime();
        Set<Integer> busyGroups = layout.listGroups(role).boxed().collect(Collectors.toCollection(HashSet::new));
        while (!busyGroups.isEmpty() && !hasTimedOut()) {
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
            long elapsedNs = System.nanoTime() - startNs;
            probe.queryLeaders(STATUS_TIMEOUT).forEach((group, leader) -> {
                if (leader.hasDeliveredAllOlderThan(elapsedNs)) {
                    busyGroups.remove(group);
                }
            });
        }
    }

    private boolean hasTimedOut() {
        return System.nanoTime() - deadlineNs >= 0;
    }
}
