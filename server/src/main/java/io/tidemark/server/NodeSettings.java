package io.tidemark.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tidemark.escrow.AllocationPolicy;
import io.tidemark.escrow.OpeningAllocation;
import io.tidemark.margin.Exchange;
import io.tidemark.margin.ReferenceData;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.Role;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.replication.LogFactory;
import io.tidemark.replication.NodeEnvironment;
import io.tidemark.replication.ReplicaConfig;
import io.tidemark.replication.channel.ChannelConfig;
import io.tidemark.replication.log.InlineSyncs;
import io.tidemark.replication.log.LogConfig;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.config.Setting;
import io.tidemark.server.config.Tokens;
import io.tidemark.server.config.Topology;
import io.tidemark.server.config.Tuning;
import io.tidemark.server.http.Access;
import io.tidemark.server.session.ServiceContext;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.List;
import java.util.Map;

/**
 * Derives the configuration of each part of one node from the topology.
 *
 * @param lostReplica the replica of its group that an operator has declared lost, or {@link LogConfig#NO_REPLICA}
 */
public record NodeSettings(Topology topology, NodeConfig node, int lostReplica) {
    private static final long GATEWAY_INTERVAL_US_PER_NODE = 62;
    private static final long ENGINE_INTERVAL_US_PER_NODE = 85;
    private static final long LEDGER_INTERVAL_US_PER_NODE = 35;
    private static final long MIN_INLINE_LEADER_INTERVAL_US = 5_000;
    private static final int MAX_UNPACED_NODE_COUNT = 18;
    private static final int MAX_ZERO_FILLING_NODE_COUNT = 48;

    private static final int MAX_PREALLOCATING_NODE_COUNT = 8;
    private static final int MIN_LARGE_ACCOUNT_COUNT = 10_000;
    private static final long MAX_PREALLOCATED_BYTES = 256 << 20;

    public ServiceContext createServiceContext(Exchange exchange, NodeEnvironment environment) {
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
        AllocationPolicy policy = topology.tuning().createAllocationPolicy();
        var opening = new OpeningAllocation(exchange, layout, policy);
        return new ServiceContext(
                layout,
                exchange,
                opening,
                policy,
                topology.tuning(),
                createReplicaConfig(referenceData.getAccountCount()),
                environment);
    }

    /** Hashes everything besides the log on which the nodes of a cluster must agree. */
    long computeOpeningDigest() throws IOException {
        MessageDigest digest = Tokens.createSha256();
        Files.copy(topology.exchangeFile(), new DigestOutputStream(OutputStream.nullOutputStream(), digest));
        List<Object> sharedSettings =
                List.of(topology.layout().shardCount(), topology.tuning().getText(Setting.PARK_TIMEOUT_MS));

        return ByteBuffer.wrap(digest.digest(sharedSettings.toString().getBytes(UTF_8)))
                .getLong();
    }

    Access getMetricsAccess() {
        boolean isOpen = topology.tuning().getText(Setting.METRICS_ACCESS).equals("open_on_loopback")
                && NodeConfig.isLoopbackHost(node.bindHost());
        return isOpen ? Access.PUBLIC : Access.READ_ONLY;
    }

    /**
     * Until a log recycles its segments, commits queue behind the zeros of new ones (journal/scale-out.md). A host with many
     * nodes lacks the time and the space to write them in advance, and a small exchange on one host should start quickly.
     */
    private long getPreallocatedBytes(int accountCount) {
        int maxNodeCount =
                accountCount >= MIN_LARGE_ACCOUNT_COUNT ? MAX_UNPACED_NODE_COUNT : MAX_PREALLOCATING_NODE_COUNT;
        return topology.countNodesOnHost(node) <= maxNodeCount ? MAX_PREALLOCATED_BYTES : 0;
    }

    private ReplicaConfig createReplicaConfig(int accountCount) {
        Tuning tuning = topology.tuning();
        LogConfig logConfig = LogConfig.builder()
                .setRetentionBytes(tuning.getLong(Setting.LOG_RETENTION_KIB) << 10)
                .setPreallocatedBytes(getPreallocatedBytes(accountCount))
                .setElectionTimeoutNs(MILLISECONDS.toNanos(tuning.getLong(Setting.ELECTION_TIMEOUT_MS)))
                .setPipelineDepth(tuning.getInt(Setting.LOG_PIPELINE_DEPTH))
                .setStandbyLazy(tuning.getText(Setting.LOG_STANDBY).equals("lazy"))
                .setAllowsEarlyCommit(topology.layout().getRole(node.getGroup()) == Role.GATEWAY
                        && tuning.getText(Setting.FOLLOWER_ANSWERS).equals("auto"))
                .setFillsSegments(fillsSegments())
                .setInlineSyncs(selectInlineSyncs())
                .setPreferredLeader(topology.getPreferredLeader(node.getGroup()))
                .setLostReplica(lostReplica)
                .build();

        return ReplicaConfig.createDefault(
                        node.id(), topology.layout().getGroupCount(), LogFactory.fromConfig(logConfig))
                .withMinEntryIntervalNs(MICROSECONDS.toNanos(getEntryIntervalUs()))
                .withChannels(ChannelConfig.DEFAULT.withMinFlushIntervalNs(
                        MICROSECONDS.toNanos(tuning.getLong(Setting.CHANNEL_FLUSH_INTERVAL_US))));
    }

    private InlineSyncs selectInlineSyncs() {
        if (topology.countNodesOnHost(node) < topology.nodes().size()
                || topology.tuning().getText(Setting.LOG_INLINE_SYNCS).equals("off")) {
            return InlineSyncs.NONE;
        }
        return getEntryIntervalUs() >= MIN_INLINE_LEADER_INTERVAL_US ? InlineSyncs.ALL : InlineSyncs.FOLLOWERS;
    }

    private boolean fillsSegments() {
        return topology.tuning().overrides().containsKey(Setting.LOG_SEGMENTS)
                ? topology.tuning().getText(Setting.LOG_SEGMENTS).equals("zero_filled")
                : topology.countNodesOnHost(node) <= MAX_ZERO_FILLING_NODE_COUNT;
    }

    /**
     * An entry costs two syncs and a dozen wake-ups however small it is, so the nodes of a host must share a budget of
     * entries, or all of them queue for the disk and the cores. Gateways, which orders wait for, get the larger share
     * (journal/shared-disk.md).
     */
    private long getEntryIntervalUs() {
        int hostNodeCount = topology.countNodesOnHost(node);
        long gatewayIntervalUs = GATEWAY_INTERVAL_US_PER_NODE * Math.max(0, hostNodeCount - MAX_UNPACED_NODE_COUNT);
        long engineIntervalUs = ENGINE_INTERVAL_US_PER_NODE * (hostNodeCount - 1);
        long ledgerIntervalUs = LEDGER_INTERVAL_US_PER_NODE * (hostNodeCount - 1);
        Map<Setting, Long> overrides = topology.tuning().overrides();
        return switch (topology.layout().getRole(node.getGroup())) {
            case GATEWAY -> overrides.getOrDefault(Setting.GATEWAY_ENTRY_INTERVAL_US, gatewayIntervalUs);
            case ENGINE -> overrides.getOrDefault(Setting.ENGINE_ENTRY_INTERVAL_US, engineIntervalUs);
            case LEDGER -> overrides.getOrDefault(Setting.LEDGER_ENTRY_INTERVAL_US, ledgerIntervalUs);
        };
    }
}
