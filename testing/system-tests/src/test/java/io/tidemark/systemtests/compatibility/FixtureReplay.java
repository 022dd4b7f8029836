package io.tidemark.systemtests.compatibility;

import io.tidemark.engine.Engine;
import io.tidemark.escrow.policy.AllocationPolicy;
import io.tidemark.escrow.policy.OpeningAllocation;
import io.tidemark.gateway.Gateway;
import io.tidemark.gateway.lifecycle.GatewayListener;
import io.tidemark.ledger.Ledger;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.user.Tokens;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.replication.channel.Outbox;
import io.tidemark.replication.entry.ReplicatedState;
import io.tidemark.replication.entry.StateMachine;
import io.tidemark.replication.io.FileDisk;
import io.tidemark.replication.log.store.CommittedLogReader;
import io.tidemark.server.NodeSettings;
import io.tidemark.server.config.ReplicaDefinition;
import io.tidemark.server.config.Topology;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;

/** Replays the logs of a stopped cluster in this process. */
final class FixtureReplay {
    @FunctionalInterface
    interface StateVisitor {
        void visitState(long index, ReplicatedState<StateMachine> state) throws IOException;
    }

    private final Topology topology;
    private final Exchange exchange;
    private final OpeningAllocation opening;

    FixtureReplay(Topology topology) throws IOException {
        this.topology = topology;
        exchange = Exchange.readBinaryFile(topology.exchangeFile());
        opening = NodeSettings.createOpeningAllocation(topology, exchange);
    }

    /**
     * Returns a line for each replica, with the SHA-256 of its events and of a snapshot after every entry. Those snapshots
     * include every byte that it sent on a channel.
     */
    List<String> computeHashes() throws IOException {
        List<String> lines = new ArrayList<>();
        for (ReplicaDefinition replica : topology.nodes()) {
            MessageDigest digest = Tokens.createSha256();
            var output = new DataOutputStream(
                    new BufferedOutputStream(new DigestOutputStream(OutputStream.nullOutputStream(), digest)));
            GatewayListener events = (position, member, buffer, offset, length) -> {
                byte[] event = new byte[length];
                buffer.getBytes(offset, event);
                digest.update(event);
            };
            replayLog(replica, events, (index, state) -> {
                state.writeSnapshot(output);
                output.flush();
            });
            lines.add(HexFormat.of().formatHex(digest.digest()) + " " + replica.name());
        }
        return lines;
    }

    /** Calls {@code visitor} after each committed entry, and returns the final state. */
    ReplicatedState<StateMachine> replayLog(ReplicaDefinition replica, GatewayListener events, StateVisitor visitor)
            throws IOException {
        var state = new ReplicatedState<>(
                topology.layout().getGroupCount(),
                outbox -> createStateMachine(replica.getGroup(), outbox, events),
                topology.createPreviousReleases().createFactory(replica.getGroup(), events::onAccountEvent));
        var reader = new CommittedLogReader(new FileDisk(replica.dataDirectory(), () -> {}));
        reader.loadSnapshot(state::readSnapshot);
        while (reader.nextEntry()) {
            var entry = reader.getEntry();
            state.applyEntry(entry.getBuffer(), entry.getPayloadOffset(), entry.getPayloadLength());
            visitor.visitState(entry.getIndex(), state);
        }
        return state;
    }

    StateMachine createStateMachine(int group, Outbox outbox, GatewayListener events) {
        GroupLayout layout = topology.layout();
        AllocationPolicy policy = topology.tuning().createAllocationPolicy();
        int index = layout.getIndexInRole(group);
        return switch (layout.getRole(group)) {
            case GATEWAY -> new Gateway(index, layout, exchange, opening, policy, outbox, events);
            case ENGINE ->
                new Engine(index, layout, exchange, opening, policy, outbox, (client, request, reason) -> {});
            case LEDGER -> new Ledger(index, layout, exchange, opening, policy, outbox, (buffer, offset, length) -> {});
        };
    }
}
