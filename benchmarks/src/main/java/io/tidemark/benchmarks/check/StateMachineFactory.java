package io.tidemark.benchmarks.check;

import io.tidemark.engine.Engine;
import io.tidemark.escrow.policy.AllocationPolicy;
import io.tidemark.escrow.policy.OpeningAllocation;
import io.tidemark.gateway.Gateway;
import io.tidemark.gateway.lifecycle.GatewayListener;
import io.tidemark.ledger.Ledger;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.replication.channel.Outbox;
import io.tidemark.replication.entry.StateMachine;

/** Creates the production state machines of a full-size exchange. */
final class StateMachineFactory {
    private static final int SHARD_COUNT = 4;

    private final Exchange exchange;
    private final GroupLayout layout;
    private final AllocationPolicy policy = AllocationPolicy.createDefault();
    private final OpeningAllocation opening;

    StateMachineFactory(Exchange exchange) {
        this.exchange = exchange;
        ReferenceData referenceData = exchange.referenceData();
        layout = new GroupLayout(referenceData.getGatewayCount(), referenceData.getEngineCount(), SHARD_COUNT);
        opening = new OpeningAllocation(exchange, layout, policy);
    }

    GroupLayout getLayout() {
        return layout;
    }

    StateMachine createStateMachine(int group, Outbox outbox, GatewayListener gatewayListener) {
        int index = layout.getIndexInRole(group);
        return switch (layout.getRole(group)) {
            case GATEWAY -> new Gateway(index, layout, exchange, opening, policy, outbox, gatewayListener);
            case ENGINE ->
                new Engine(index, layout, exchange, opening, policy, outbox, (clientId, requestId, reason) -> {});
            case LEDGER -> new Ledger(index, layout, exchange, opening, policy, outbox, (buffer, offset, length) -> {});
        };
    }
}
