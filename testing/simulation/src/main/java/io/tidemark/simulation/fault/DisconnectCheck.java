package io.tidemark.simulation.fault;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tidemark.engine.Engine;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.Role;
import io.tidemark.protocol.base.Invariant;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.simulation.SimulatedExchange;
import java.util.Arrays;
import java.util.List;

/** Checks that an engine cancels the cancel-on-disconnect orders of a lost gateway within 1 s, and those of no other. */
final class DisconnectCheck {
    private static final long CANCEL_TIMEOUT_NS = SECONDS.toNanos(1);

    /** After a fault has ended, its groups restart, elect leaders and find each other within this time. */
    private static final long RECOVERY_TIME_NS = SECONDS.toNanos(3);

    private final RandomCluster cluster;
    private final SimulatedExchange exchange;
    private final GroupLayout layout;

    // By engine and gateway.
    private final long[][] lossCounts;
    private final long[][] separationEndNs;

    /** By engine: when the latest fault within it ended. */
    private final long[] disruptionEndNs;

    /** By gateway: when it was lost, or {@link Long#MAX_VALUE} while it is up. */
    private final long[] lossTimesNs;

    private SimulatedTopology topology;

    DisconnectCheck(RandomCluster cluster) {
        this.cluster = cluster;
        exchange = cluster.exchange;
        layout = exchange.getLayout();
        topology = new SimulatedTopology(layout, List.of());
        lossCounts = new long[layout.engineCount()][layout.gatewayCount()];
        separationEndNs = new long[layout.engineCount()][layout.gatewayCount()];
        disruptionEndNs = new long[layout.engineCount()];
        lossTimesNs = new long[layout.gatewayCount()];
        Arrays.fill(lossTimesNs, Long.MAX_VALUE);
        Arrays.stream(separationEndNs).forEach(times -> Arrays.fill(times, -RECOVERY_TIME_NS));
        exchange.addCommitListener((group, buffer, offset, length) -> {
            if (layout.getRole(group) == Role.ENGINE) {
                verifyLosses(layout.getIndexInRole(group));
            }
        });
    }

    void setFaults(List<LongFault> faults) {
        long nowNs = cluster.getScheduler().nanoTime();
        for (int engine = 0; engine < layout.engineCount(); engine++) {
            disruptionEndNs[engine] = isDisrupted(engine) ? nowNs : disruptionEndNs[engine];
            for (int gateway = 0; gateway < layout.gatewayCount(); gateway++) {
                if (!topology.isConnected(gateway, layout.getEngineGroup(engine))) {
                    separationEndNs[engine][gateway] = nowNs;
                }
            }
        }
        topology = new SimulatedTopology(layout, List.copyOf(faults));
        Arrays.setAll(
                lossTimesNs,
                gateway -> topology.isUp(gateway) ? Long.MAX_VALUE : Math.min(lossTimesNs[gateway], nowNs));
        cluster.getScheduler().schedule(CANCEL_TIMEOUT_NS, () -> verifyBooks(nowNs));
    }

    private void verifyLosses(int engine) {
        for (int gateway = 0; gateway < layout.gatewayCount(); gateway++) {
            long lossCount = exchange.getEngine(engine).getLossCount(gateway);
            if (lossCount > lossCounts[engine][gateway]) {
                lossCounts[engine][gateway] = lossCount;
                Invariant.check(
                        !topology.isConnected(gateway, layout.getEngineGroup(engine))
                                || cluster.getScheduler().nanoTime()
                                        < separationEndNs[engine][gateway] + RECOVERY_TIME_NS,
                        "engine " + engine + " does not count the reachable gateway " + gateway + " as lost");
            }
        }
    }

    private void verifyBooks(long faultStartNs) {
        for (int engine = 0; engine < layout.engineCount(); engine++) {
            if (isDisrupted(engine) || faultStartNs < disruptionEndNs[engine] + RECOVERY_TIME_NS) {
                continue;
            }
            for (int gateway = 0; gateway < layout.gatewayCount(); gateway++) {
                if (exchange.cancelsOnDisconnect(gateway) && lossTimesNs[gateway] <= faultStartNs) {
                    Invariant.check(
                            countClientOrders(exchange.getEngine(engine), gateway) == 0,
                            "engine " + engine + " cancels the orders of the lost gateway " + gateway + " within 1 s");
                    cluster.addCount("checks of a lost gateway's orders", 1);
                }
            }
        }
    }

    private boolean isDisrupted(int engine) {
        return topology.faults().stream().anyMatch(fault -> fault.isWithinGroup(layout.getEngineGroup(engine)));
    }

    /** An order of the desk has no client that could disconnect. */
    private static long countClientOrders(Engine engine, int gateway) {
        long deskOrderCount = engine.listOrderLots().stream()
                .filter(order -> order.gateway() == gateway)
                .filter(order -> engine.getOrderKind(gateway, order.orderKey()) != Reason.NONE)
                .count();
        return engine.getLiveOrderCount(gateway) - deskOrderCount;
    }
}
