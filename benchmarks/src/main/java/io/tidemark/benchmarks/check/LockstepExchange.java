package io.tidemark.benchmarks.check;

import io.tidemark.engine.Engine;
import io.tidemark.escrow.AllocationPolicy;
import io.tidemark.escrow.OpeningAllocation;
import io.tidemark.gateway.Gateway;
import io.tidemark.ledger.Ledger;
import io.tidemark.margin.Exchange;
import io.tidemark.margin.ReferenceData;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.wire.RequestBatchEncoder;
import io.tidemark.replication.Outbox;
import io.tidemark.replication.StateMachine;
import io.tidemark.simulation.Request;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Runs the production state machines of a whole exchange without replication, which is fast enough for millions of
 * orders. In each step, every group applies one entry with the input that it has received.
 */
final class LockstepExchange {
    private static final int SHARD_COUNT = 4;
    private static final long CLIENT_ID = 1;

    private final class Group {
        final InputLog inputs = new InputLog();
        final InputLog entries = new InputLog();
        final List<Request.OrderRequest> newOrders = new ArrayList<>();
        final List<Request.OrderRequest> otherRequests = new ArrayList<>();
        final StateMachine machine;
        long nextRequestId = CLIENT_ID;

        Group(int group, Exchange exchange, OpeningAllocation opening, AllocationPolicy policy) {
            int index = layout.getIndexInRole(group);
            Outbox outbox = new ResponsiveOutbox((destination, buffer, offset, length) ->
                    groups.get(destination).inputs.addMessage(group, buffer, offset, length));
            machine = switch (layout.getRole(group)) {
                case GATEWAY ->
                    new Gateway(
                            index,
                            layout,
                            exchange,
                            opening,
                            policy,
                            outbox,
                            (position, member, buffer, offset, length) -> {});
                case ENGINE ->
                    new Engine(index, layout, exchange, opening, policy, outbox, (clientId, requestId, reason) -> {});
                case LEDGER ->
                    new Ledger(index, layout, exchange, opening, policy, outbox, (buffer, offset, length) -> {});
            };
        }

        void submitBatch(int source, List<Request.OrderRequest> requests) {
            if (requests.isEmpty()) {
                return;
            }
            var batch = new ByteArrayOutputStream();
            batch.writeBytes(Messages.encode(
                    new RequestBatchEncoder(),
                    header -> header.clientId(CLIENT_ID).firstRequestId(nextRequestId)));
            requests.forEach(request -> batch.writeBytes(request.encodeMessage()));
            inputs.addInput(source, new UnsafeBuffer(batch.toByteArray()), 0, batch.size());
            nextRequestId += requests.size();
            requests.clear();
        }
    }

    private final GroupLayout layout;
    private final List<Group> groups = new ArrayList<>();
    private final Group recordedGroup;

    LockstepExchange(Exchange exchange, int recordedGateway) {
        layout = createLayout(exchange);
        AllocationPolicy policy = AllocationPolicy.createDefault();
        OpeningAllocation opening = new OpeningAllocation(exchange, layout, policy);
        for (int group = 0; group < layout.getGroupCount(); group++) {
            groups.add(new Group(group, exchange, opening, policy));
        }
        recordedGroup = groups.get(recordedGateway);
    }

    static GroupLayout createLayout(Exchange exchange) {
        ReferenceData referenceData = exchange.referenceData();
        return new GroupLayout(referenceData.getGatewayCount(), referenceData.getEngineCount(), SHARD_COUNT);
    }

    InputLog getRecordedEntries() {
        return recordedGroup.entries;
    }

    Gateway getRecordedGateway() {
        return (Gateway) recordedGroup.machine;
    }

    void addRequest(int gateway, Request.OrderRequest request) {
        Group group = groups.get(gateway);
        (request instanceof Request.NewOrder ? group.newOrders : group.otherRequests).add(request);
    }

    /** New orders travel in a batch of their own, so that they can be timed apart. */
    void runStep(long logTimeNs) {
        for (Group group : groups) {
            group.submitBatch(InputLog.NEW_ORDERS, group.newOrders);
            group.submitBatch(InputLog.CANCELS_AND_REPLACES, group.otherRequests);
            if (group != recordedGroup) {
                group.entries.clear();
            }
            if (group.inputs.getLength() > 0 || group.machine.getNextDeadlineNs() <= logTimeNs) {
                int startOffset = group.entries.getLength();
                group.entries.addEntry(logTimeNs, group.inputs);
                group.entries.applyEntries(group.machine, startOffset, group.entries.getLength());
            }
        }
    }
}
