package io.tidemark.benchmarks.bulk;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tidemark.engine.Engine;
import io.tidemark.escrow.policy.AllocationPolicy;
import io.tidemark.escrow.policy.OpeningAllocation;
import io.tidemark.gateway.Gateway;
import io.tidemark.gateway.lifecycle.GatewayListener;
import io.tidemark.ledger.Ledger;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.wire.RequestBatchEncoder;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.replication.channel.Outbox;
import io.tidemark.replication.entry.StateMachine;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The production state machines of two gateways, an engine and a shard in simulated time, without replication. Each group
 * has a processor of its own, and its output arrives one assumed commit after its entry.
 */
final class TimedExchange {
    static final GroupLayout LAYOUT = new GroupLayout(2, 1, 1);
    static final long TICK_NS = MICROSECONDS.toNanos(100);
    private static final long COMMIT_NS = MILLISECONDS.toNanos(1);

    private static final long UNRESPONSIVE_AFTER_NS = SECONDS.toNanos(1);

    final List<TimedGroup> groups = new ArrayList<>();
    long nowNs;

    private final long[] nextRequestIds = {1, 1};

    /** The messages of the current entry, each behind its receiver and its length. */
    private final ExpandableArrayBuffer output = new ExpandableArrayBuffer(64 << 20);

    private int outputLength;

    TimedExchange(Exchange exchange, GatewayListener listener) {
        AllocationPolicy policy = AllocationPolicy.createDefault();
        var opening = new OpeningAllocation(exchange, LAYOUT, policy);
        for (int group = 0; group < LAYOUT.getGroupCount(); group++) {
            int index = LAYOUT.getIndexInRole(group);
            Outbox outbox = new TimedOutbox();
            StateMachine machine = switch (LAYOUT.getRole(group)) {
                case GATEWAY -> new Gateway(index, LAYOUT, exchange, opening, policy, outbox, listener);
                case ENGINE -> new Engine(index, LAYOUT, exchange, opening, policy, outbox, (client, id, reason) -> {});
                case LEDGER ->
                    new Ledger(index, LAYOUT, exchange, opening, policy, outbox, (buffer, offset, end) -> {});
            };
            groups.add(new TimedGroup(machine));
        }
        for (int group = 0; group < groups.size(); group++) {
            groups.get(group).electLeader();
            deliverOutput(group);
        }
    }

    Gateway getGateway(int gateway) {
        return (Gateway) groups.get(gateway).machine;
    }

    Engine getEngine() {
        return (Engine) groups.get(LAYOUT.getEngineGroup(0)).machine;
    }

    void submitCommand(int group, byte[] command) {
        groups.get(group).inputs.add(new TimedGroup.Input(TimedGroup.CLIENT, new UnsafeBuffer(command), nowNs));
    }

    /** Submits one batch of client 1. */
    void submitRequests(int gateway, List<byte[]> requests) {
        var batch = new ByteArrayOutputStream();
        batch.writeBytes(Messages.encode(
                new RequestBatchEncoder(), header -> header.clientId(1).firstRequestId(nextRequestIds[gateway])));
        requests.forEach(batch::writeBytes);
        nextRequestIds[gateway] += requests.size();
        submitCommand(gateway, batch.toByteArray());
    }

    void runTick() {
        nowNs += TICK_NS;
        for (int group = 0; group < groups.size(); group++) {
            if (groups.get(group).needsEntry(nowNs)) {
                groups.get(group).applyEntry(nowNs);
                deliverOutput(group);
            }
        }
    }

    private void deliverOutput(int source) {
        long arrivalNs = groups.get(source).busyUntilNs + COMMIT_NS;
        for (int offset = 0; offset < outputLength; ) {
            byte[] message = new byte[output.getInt(offset + Integer.BYTES)];
            output.getBytes(offset + Long.BYTES, message);
            groups.get(output.getInt(offset))
                    .inputs
                    .add(new TimedGroup.Input(source, new UnsafeBuffer(message), arrivalNs));
            offset += Long.BYTES + message.length;
        }
        outputLength = 0;
    }

    private final class TimedOutbox implements Outbox {
        @Override
        public void send(int group, DirectBuffer buffer, int offset, int length) {
            output.putInt(outputLength, group);
            output.putInt(outputLength + Integer.BYTES, length);
            output.putBytes(outputLength + Long.BYTES, buffer, offset, length);
            outputLength += Long.BYTES + length;
        }

        @Override
        public boolean isResponsive(int group) {
            TimedGroup.Input oldest = groups.get(group).inputs.peek();
            return oldest == null || nowNs - oldest.arrivalNs() < UNRESPONSIVE_AFTER_NS;
        }
    }
}
