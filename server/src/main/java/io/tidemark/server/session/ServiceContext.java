package io.tidemark.server.session;

import io.tidemark.escrow.policy.AllocationPolicy;
import io.tidemark.escrow.policy.OpeningAllocation;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.Role;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.replication.Replica;
import io.tidemark.replication.ReplicaConfig;
import io.tidemark.replication.channel.Outbox;
import io.tidemark.replication.entry.PredecessorFactory;
import io.tidemark.replication.entry.StateMachine;
import io.tidemark.replication.io.ReplicaIds;
import io.tidemark.replication.log.NodeEnvironment;
import io.tidemark.server.config.tuning.Tuning;
import io.tidemark.upgrade.PreviousReleases;
import java.util.function.Function;

/** What a node's state machine and its replica are built from, in a real process or a simulated one. */
public record ServiceContext(
        GroupLayout layout,
        Exchange exchange,
        OpeningAllocation opening,
        AllocationPolicy policy,
        PreviousReleases previousReleases,
        Tuning tuning,
        ReplicaConfig replicaConfig,
        NodeEnvironment environment) {

    int getGroup() {
        return ReplicaIds.getGroup(replicaConfig.node());
    }

    /** Returns the node's gateway, engine or shard number. */
    int getIndexInRole() {
        return layout.getIndexInRole(getGroup());
    }

    <S extends StateMachine> Replica<S> openReplica(Function<Outbox, S> stateMachineFactory) {
        return openReplica(stateMachineFactory, previousReleases.createFactory(getGroup()));
    }

    /** Opens the log, and the channels to every group of another role. */
    <S extends StateMachine> Replica<S> openReplica(
            Function<Outbox, S> stateMachineFactory, PredecessorFactory predecessorFactory) {
        Replica<S> replica = new Replica<>(replicaConfig, stateMachineFactory, predecessorFactory, environment);
        for (int group = 0; group < layout.getGroupCount(); group++) {
            if (layout.getRole(group) != layout.getRole(getGroup())) {
                replica.openChannel(group);
            }
            // A shard's load comes from the engines, which cannot refuse a fill. Only the gateways can reduce it.
            if (layout.getRole(getGroup()) == Role.ENGINE && layout.getRole(group) == Role.LEDGER) {
                replica.relayCongestion(group);
            }
        }
        return replica;
    }
}
