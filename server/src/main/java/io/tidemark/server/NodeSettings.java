package io.tidemark.server;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tidemark.escrow.policy.OpeningAllocation;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.Role;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.replication.LogFactory;
import io.tidemark.replication.ReplicaConfig;
import io.tidemark.replication.log.LogConfig;
import io.tidemark.replication.log.NodeEnvironment;
import io.tidemark.server.config.ReplicaDefinition;
import io.tidemark.server.config.Topology;
import io.tidemark.server.config.tuning.Setting;
import io.tidemark.server.config.tuning.Tuning;
import io.tidemark.server.session.ServiceContext;
import io.tidemark.upgrade.PreviousReleases;

/**
 * Derives the configuration of each part of one node from the topology.
 *
 * @param lostReplica the replica of its group that an operator has declared lost, or {@link LogConfig#NO_REPLICA}
 */
public record NodeSettings(Topology topology, ReplicaDefinition node, int lostReplica) {

    /** Raised when a log or a snapshot changes its meaning, so that a node refuses it instead of misreading it. */
    static final int STATE_MACHINE_VERSION = 6;

    /** Entries are spaced evenly, so a command waits for an eighth of a commit on average. More add bytes and gain no time (journal/entry-packing.md). */
    private static final int PIPELINE_DEPTH = 4;

    public NodeSettings(Topology topology, ReplicaDefinition node) {
        this(topology, node, LogConfig.NO_REPLICA);
    }

    /** Also checks that {@code exchange} fits the topology. */
    public static OpeningAllocation createOpeningAllocation(Topology topology, Exchange exchange) {
        GroupLayout layout = topology.layout();
        ReferenceData referenceData = exchange.referenceData();
        if (referenceData.getGatewayCount() != layout.gatewayCount()
                || referenceData.getEngineCount() != layout.engineCount()) {
            throw new InvalidInputException("%s has %d gateways and %d engines, but the topology has %d and %d"
                    .formatted(
                            topology.exchangeFile(),
                            referenceData.getGatewayCount(),
                            referenceData.getEngineCount(),
                            layout.gatewayCount(),
                            layout.engineCount()));
        }
        return new OpeningAllocation(exchange, layout, topology.tuning().createAllocationPolicy());
    }

    public ServiceContext createServiceContext(
            Exchange exchange,
            OpeningAllocation opening,
            PreviousReleases previousReleases,
            NodeEnvironment environment) {
        return new ServiceContext(
                topology.layout(),
                exchange,
                opening,
                topology.tuning().createAllocationPolicy(),
                previousReleases,
                topology.tuning(),
                createReplicaConfig(),
                environment);
    }

    boolean areMetricsPublic() {
        return topology.tuning().getText(Setting.METRICS_ACCESS).equals("open_on_loopback")
                && ReplicaDefinition.isLoopbackHost(node.bindHost());
    }

    private ReplicaConfig createReplicaConfig() {
        Tuning tuning = topology.tuning();
        LogConfig logConfig = LogConfig.builder()
                .setPipelineDepth(PIPELINE_DEPTH)
                .setRetentionBytes(tuning.getLong(Setting.LOG_RETENTION_KIB) << 10)
                .setElectionTimeoutNs(MILLISECONDS.toNanos(tuning.getLong(Setting.ELECTION_TIMEOUT_MS)))
                .setBatchesFollowerApplies(true)
                // A shared log syncs all the time anyway, so the earlier of two followers shortens a commit.
                .setStandbyLazy(!topology.getProcessOf(node.id()).isShared())
                .setName(node.name())
                .setPreferredLeader(topology.getPreferredLeader(node.getGroup()))
                .setSuccessorOffset(topology.getSuccessorOffset(node.getGroup()))
                .setLostReplica(lostReplica)
                .build();
        ReplicaConfig config = ReplicaConfig.createDefault(
                node.id(), topology.layout().getGroupCount(), LogFactory.fromConfig(logConfig));
        // Half of a shard's work is done once an entry, so short entries would slow its catch-up.
        return topology.layout().getRole(node.getGroup()) == Role.LEDGER
                ? config.withMaxEntryInputBytes(Integer.MAX_VALUE)
                : config;
    }
}
