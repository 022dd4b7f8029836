package io.tidemark.simulation.fault;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tidemark.protocol.Role;
import io.tidemark.protocol.admin.Counters;
import io.tidemark.server.config.tuning.Tuning;
import io.tidemark.simulation.SimulatedExchange;
import java.util.Arrays;
import java.util.Map;

/** The resource that limits a simulated exchange to {@link #ORDERS_PER_SECOND} orders that all trade. Nothing else takes time. */
enum Bottleneck {
    GATEWAY,
    ENGINE,
    SHARD,
    /** The bandwidth of disks that each hold the logs of all groups. */
    DISK;

    /** About a hundredth of a real group's capacity, so that a run is quick. */
    static final int ORDERS_PER_SECOND = 5_000;

    /** Scaled like the capacity, so that a full entry takes a few milliseconds. */
    static final int MAX_ENTRY_INPUT_BYTES = 4 << 10;

    static final int MIN_CONGESTED_BYTES = 4 << 10;

    /** Scaled down too. A window takes 400 ms, as the default one does on a cluster of two cores. */
    static final Tuning TUNING = Tuning.parse(Map.of("max_requests_in_flight", "2048"));

    /** Scaled like {@link #TUNING}: the backlog that a client only delays. */
    static final int BURST_COUNT = 512;

    private static final long ORDER_COST_NS = SECONDS.toNanos(1) / ORDERS_PER_SECOND;
    private static final long REJECTION_COST_NS = ORDER_COST_NS / 10;

    /** About 4,400 traded orders. Enough for {@link #ORDERS_PER_SECOND} only if about 70% of them trade. */
    static final int DISK_BYTES_PER_SECOND = 498_500;

    private static final int ENTRY_HEADER_BYTES = 22;
    private static final double PACKED_FRACTION = 0.385;

    // Measured, including the entries' headers.
    private static final double LOGGED_BYTES_PER_TRADED_ORDER = 113;
    private static final double LOGGED_BYTES_PER_REJECTION = 18.6;

    /** Returns the orders per second for which the rejections leave capacity, at {@code load} times the capacity. */
    double computeMaxAcceptRate(double load) {
        double rejectionCost = switch (this) {
            case GATEWAY -> (double) REJECTION_COST_NS / ORDER_COST_NS;
            case DISK -> LOGGED_BYTES_PER_REJECTION / LOGGED_BYTES_PER_TRADED_ORDER;
            case ENGINE, SHARD -> 0;
        };
        double capacity = this == DISK ? DISK_BYTES_PER_SECOND / LOGGED_BYTES_PER_TRADED_ORDER : ORDERS_PER_SECOND;
        return (capacity - load * ORDERS_PER_SECOND * rejectionCost) / (1 - rejectionCost);
    }

    /** Charges each committed entry of {@code exchange}, which must have one engine and one shard, to this resource. */
    void limitCapacity(SimulatedExchange exchange) {
        long[] chargedNs = new long[exchange.getLayout().getGroupCount()];
        Arrays.setAll(chargedNs, group -> computeCpuTimeNs(exchange, group));
        exchange.addCommitListener((group, buffer, offset, length) -> {
            if (this == DISK) {
                exchange.getCluster().getNodes().stream()
                        .flatMap(node -> node.listDisks().stream())
                        .distinct()
                        .forEach(disk -> disk.addBusyTime(
                                SECONDS.toNanos(computeDiskBytes(exchange, group)) / DISK_BYTES_PER_SECOND));
                return;
            }
            long costNs = computeCpuTimeNs(exchange, group) - chargedNs[group];
            chargedNs[group] += costNs;
            exchange.getCluster().getGroupNodes(group).forEach(node -> node.addBusyTime(costNs));
        });
    }

    /** Returns what the latest entry of {@code group} costs the disk. The run's orders are so alike that their packed length would be far below a real one. */
    static long computeDiskBytes(SimulatedExchange exchange, int group) {
        return ENTRY_HEADER_BYTES
                + Math.round(PACKED_FRACTION * exchange.getState(group).getRecordsLength());
    }

    private long computeCpuTimeNs(SimulatedExchange exchange, int group) {
        Role role = exchange.getLayout().getRole(group);
        if (this == GATEWAY && role == Role.GATEWAY) {
            Counters counters = exchange.getGateway(group).getView().getCounters();
            long acceptedCount = counters.getValue("accepted_orders_total");
            long rejectedCount = counters.getValue(Counters.ORDERS) - acceptedCount;
            return exchange.getLayout().gatewayCount()
                    * (acceptedCount * ORDER_COST_NS + rejectedCount * REJECTION_COST_NS);
        }
        if (this == ENGINE && role == Role.ENGINE) {
            return (2 * exchange.getEngine(0).getTradeCount()
                            + exchange.getEngine(0).getLiveOrderCount())
                    * ORDER_COST_NS;
        }
        return this == SHARD && role == Role.LEDGER
                ? exchange.getLedger(0).getCounters().getValue("fill_reports_total") * ORDER_COST_NS
                : 0;
    }
}
