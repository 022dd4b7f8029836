package io.tidemark.benchmarks.load;

import io.tidemark.audit.promise.Tasks;
import io.tidemark.escrow.policy.OpeningAllocation;
import io.tidemark.gateway.Gateway;
import io.tidemark.gateway.lifecycle.GatewayListener;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.wire.AccountEventDecoder;
import io.tidemark.protocol.wire.EventType;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.replication.LogReplayer;
import io.tidemark.replication.io.ReplicaIds;
import io.tidemark.replication.log.store.CommittedLogReader;
import io.tidemark.server.NodeSettings;
import io.tidemark.server.config.Topology;
import io.tidemark.workload.history.History;
import io.tidemark.workload.history.HistoryRow;
import io.tidemark.workload.history.HistoryType;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import org.HdrHistogram.Histogram;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.LongArrayList;

/**
 * Bounds the time from a cancel's scheduled send until its engine has committed the removal. The bound is the wall time of the
 * gateway's entry that holds the engine's report, so it includes one hop and the wait for that entry. It is read from the logs
 * after the run, which costs the run nothing. The nodes and the client must share a clock.
 */
final class OffBookLatency {
    private static final int MAX_SAMPLED_GATEWAY_COUNT = 4;
    private static final int SIGNIFICANT_DIGITS = 3;

    private static final long NOT_REMOVED = Long.MIN_VALUE;

    private record OrderKey(int account, long orderId) {}

    private final Topology topology;
    private final Exchange exchange;
    private final OpeningAllocation opening;

    /** By account name and order id. */
    private final Map<String, Long2LongHashMap> removalTimesUs = new ConcurrentHashMap<>();

    private final Histogram latenciesUs = new Histogram(SIGNIFICANT_DIGITS);

    private OffBookLatency(Topology topology) throws IOException {
        this.topology = topology;
        exchange = Exchange.readBinaryFile(topology.exchangeFile());
        opening = NodeSettings.createOpeningAllocation(topology, exchange);
    }

    /** Returns nothing if the retained logs of the first gateways hold no confirmed cancel of the history. */
    static OptionalLong measureP99Us(Topology topology, History history) throws IOException {
        var latency = new OffBookLatency(topology);
        Tasks.mapInParallel(Math.min(topology.layout().gatewayCount(), MAX_SAMPLED_GATEWAY_COUNT), gateway -> {
            try {
                latency.readRemovalTimes(gateway);
                return gateway;
            } catch (IOException error) {
                throw new UncheckedIOException(error);
            }
        });
        history.readBatches(
                latency::computeLatenciesUs, batch -> batch.forEachOrderedLong(latency.latenciesUs::recordValue));
        return latency.latenciesUs.getTotalCount() == 0
                ? OptionalLong.empty()
                : OptionalLong.of(latency.latenciesUs.getValueAtPercentile(99));
    }

    private void readRemovalTimes(int gateway) throws IOException {
        List<OrderKey> removedOrders = new ArrayList<>();
        var event = new AccountEventDecoder();
        GatewayListener listener = (position, member, buffer, offset, length) -> {
            if (Messages.wrapDecoder(event, buffer, offset).eventType() == EventType.CANCELLED) {
                removedOrders.add(new OrderKey(event.account(), event.orderId()));
            }
        };
        var replayer = new LogReplayer<>(
                new CommittedLogReader(
                        topology.nodes().get(ReplicaIds.getNode(gateway, 0)).dataDirectory()),
                topology.layout().getGroupCount(),
                outbox -> new Gateway(
                        gateway,
                        topology.layout(),
                        exchange,
                        opening,
                        topology.tuning().createAllocationPolicy(),
                        outbox,
                        listener),
                (group, buffer, offset, length) -> {});
        while (replayer.applyNextEntry()) {
            removedOrders.forEach(order -> removalTimesUs
                    .computeIfAbsent(
                            exchange.referenceData().getAccountName(order.account()),
                            name -> new Long2LongHashMap(NOT_REMOVED))
                    .put(order.orderId(), replayer.getStateMachine().getWallTimeUs()));
            removedOrders.clear();
        }
    }

    private LongArrayList computeLatenciesUs(List<HistoryRow> rows) {
        var latencies = new LongArrayList();
        for (HistoryRow row : rows) {
            if (row.type() == HistoryType.CANCELLED && row.scheduledUs() != HistoryRow.ABSENT) {
                Long2LongHashMap timesUs = removalTimesUs.get(row.account());
                long removalTimeUs = timesUs == null ? NOT_REMOVED : timesUs.get(row.orderId());
                if (removalTimeUs != NOT_REMOVED) {
                    latencies.addLong(Math.max(0, removalTimeUs - row.scheduledUs()));
                }
            }
        }
        return latencies;
    }
}
