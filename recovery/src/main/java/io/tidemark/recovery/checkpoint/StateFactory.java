package io.tidemark.recovery.checkpoint;

import io.tidemark.engine.Engine;
import io.tidemark.escrow.policy.AllocationPolicy;
import io.tidemark.escrow.policy.OpeningAllocation;
import io.tidemark.gateway.Gateway;
import io.tidemark.gateway.lifecycle.GatewayListener;
import io.tidemark.ledger.Ledger;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.replication.channel.Outbox;
import io.tidemark.replication.entry.PredecessorFactory;
import io.tidemark.replication.entry.ReplicatedState;
import io.tidemark.replication.entry.StateMachine;
import io.tidemark.server.NodeSettings;
import io.tidemark.server.config.Topology;
import io.tidemark.upgrade.PreviousReleases;
import java.io.IOException;
import java.util.function.BiFunction;

/** Creates the state of each group before its first entry. */
public record StateFactory(
        Exchange exchange,
        GroupLayout layout,
        OpeningAllocation opening,
        AllocationPolicy policy,
        BiFunction<Integer, GatewayListener, PredecessorFactory> predecessors) {
    public static StateFactory create(Topology topology) throws IOException {
        Exchange exchange = Exchange.readBinaryFile(topology.exchangeFile());
        PreviousReleases releases = topology.createPreviousReleases();
        return new StateFactory(
                exchange,
                topology.layout(),
                NodeSettings.createOpeningAllocation(topology, exchange),
                topology.tuning().createAllocationPolicy(),
                (group, listener) -> releases.createFactory(group, listener::onAccountEvent));
    }

    /** A gateway's events go to {@code listener}. All other output for clients is dropped. */
    ReplicatedState<StateMachine> createState(int group, GatewayListener listener) {
        return new ReplicatedState<>(
                layout.getGroupCount(),
                outbox -> createStateMachine(group, outbox, listener),
                predecessors.apply(group, listener));
    }

    private StateMachine createStateMachine(int group, Outbox outbox, GatewayListener listener) {
        int index = layout.getIndexInRole(group);
        return switch (layout.getRole(group)) {
            case GATEWAY -> new Gateway(index, layout, exchange, opening, policy, outbox, listener);
            case ENGINE ->
                new Engine(index, layout, exchange, opening, policy, outbox, (client, request, reason) -> {});
            case LEDGER -> new Ledger(index, layout, exchange, opening, policy, outbox, (buffer, offset, length) -> {});
        };
    }
}
