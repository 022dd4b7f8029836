package io.tidemark.server.monitoring;

import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;

import io.tidemark.protocol.user.Permission;
import io.tidemark.replication.Replica;
import io.tidemark.replication.ReplicaCounters;
import io.tidemark.replication.channel.packet.ChannelCounters;
import io.tidemark.server.archive.Archiver;
import io.tidemark.server.connection.ClientRegistry;
import io.tidemark.server.directory.RestoreRequirement;
import io.tidemark.server.http.Response;
import io.tidemark.server.http.Router;
import io.tidemark.server.loop.Agent;
import io.tidemark.server.loop.LatencyHistogram;
import io.tidemark.server.monitoring.NodeMetrics.Sample;
import io.tidemark.server.peer.TcpNetwork;
import io.tidemark.server.session.GatewayService;
import io.tidemark.server.session.RoleService;
import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Serves {@code /health}, {@code /ready} and {@code /metrics}. */
public record MonitoringRoutes(
        Agent agent,
        RoleService service,
        Map<String, LatencyHistogram> stages,
        TcpNetwork network,
        ClientRegistry clients,
        Path archiveDirectory,
        Optional<Instant> certificateExpiry) {
    public void addRoutes(Router router, boolean areMetricsPublic) {
        LoopCaller caller = new LoopCaller(agent);
        router.addPublicRoute("/health", request -> caller.readOnLoop(() -> Response.createText(HTTP_OK, "ok\n")));
        router.addPublicRoute("/ready", request -> caller.readOnLoop(this::readReadiness));
        Router.Handler metrics = request -> PrometheusFormat.formatMetrics(
                addArchiveSamples(caller.readOnLoop(this::readMetrics), caller.readOnLoop(service::getArchiveStatus)));
        if (areMetricsPublic) {
            router.addPublicRoute("/metrics", metrics);
        } else {
            router.addRoute("GET", "/metrics", Permission.READ_EXCHANGE, metrics);
        }
    }

    /** Only the event-loop thread may call. */
    public NodeMetrics readMetrics() {
        return new NodeMetrics(
                Stream.of(readReplicaSamples(), readChannelSamples(), readProcessSamples())
                        .flatMap(List::stream)
                        .toList(),
                service.getReplica().isReplaying() ? null : service.getView().getCounters(),
                service instanceof GatewayService gateway
                        ? gateway.getAcceptLatency().takeSnapshot()
                        : null,
                stages.entrySet().stream()
                        .collect(Collectors.toMap(
                                Map.Entry::getKey, stage -> stage.getValue().takeSnapshot())));
    }

    /** It asks the file system, so it runs off the event loop. */
    private NodeMetrics addArchiveSamples(NodeMetrics metrics, Optional<Archiver.Status> archive) throws IOException {
        if (archive.isEmpty()) {
            return metrics;
        }
        Archiver.Status status = archive.get();
        FileStore store = Files.getFileStore(archiveDirectory);
        Stream<Sample> samples = Stream.of(
                new Sample("archive_bytes", status.byteCount(), "Size of the verified archive files"),
                new Sample(
                        "archive_complete",
                        status.isComplete() ? 1 : 0,
                        "1 if the node has verified its whole archive"),
                new Sample("archive_missing_segments", status.missingSegmentCount(), "Files to copy from a peer"),
                new Sample("archive_pending_segments", status.pendingSegmentCount(), "Segments not yet on two disks"),
                new Sample(
                        "archive_disk_free_bytes", store.getUsableSpace(), "Free space of the archive's file system"),
                new Sample("archive_disk_size_bytes", store.getTotalSpace(), "Size of the archive's file system"));
        return new NodeMetrics(
                Stream.concat(metrics.samples().stream(), samples).toList(),
                metrics.groupCounters(),
                metrics.acceptLatency(),
                metrics.stages());
    }

    private Response readReadiness() {
        if (service.requiresRestore()) {
            return Response.createText(HTTP_UNAVAILABLE, RestoreRequirement.STATUS + "\n");
        }
        return service.isReady()
                ? Response.createText(HTTP_OK, "ready\n")
                : Response.createText(HTTP_UNAVAILABLE, "not ready\n");
    }

    private List<Sample> readReplicaSamples() {
        Replica<?> replica = service.getReplica();
        ReplicaCounters counters = replica.getCounters();
        return List.of(
                new Sample("ready", service.isReady() ? 1 : 0, "1 if the node is ready"),
                new Sample(
                        "restore_required",
                        service.requiresRestore() ? 1 : 0,
                        "1 once a group has lost committed entries"),
                new Sample("leader", replica.isLeader() ? 1 : 0, "1 if the node leads its group"),
                new Sample("recovering", replica.isRecovering() ? 1 : 0, "1 until a restarted node has caught up"),
                new Sample(
                        "clock_skew_seconds", replica.getClockSkewUs() / 1e6, "Ahead of the nearest clock of a peer"),
                new Sample("term", counters.term(), "Latest term with a known leader"),
                new Sample("leader_changes_total", counters.leaderChangeCount(), "Terms with a known leader"),
                new Sample("log_commit_index", counters.commitIndex(), "Last committed entry"),
                new Sample("log_applied_index", counters.appliedIndex(), "Last applied entry"),
                new Sample("log_applied_entries_total", counters.appliedEntryCount(), "Applied entries"),
                new Sample("log_applied_bytes_total", counters.appliedByteCount(), "Bytes of applied entries"),
                new Sample("log_pending_bytes", counters.pendingByteCount(), "Input that waits for an entry"),
                new Sample(
                        "waiting_requests",
                        service instanceof GatewayService gateway ? gateway.getWaitingRequestCount() : 0,
                        "Requests that wait for their windows"),
                new Sample("snapshots_loaded_total", counters.loadedSnapshotCount(), "Snapshots loaded"));
    }

    private List<Sample> readChannelSamples() {
        Replica<?> replica = service.getReplica();
        ChannelCounters counters = replica.getCounters().channels();
        return List.of(
                new Sample("channel_backlog_bytes", replica.getChannelBacklogBytes(), "Unacknowledged messages"),
                new Sample(
                        "channels_congested",
                        replica.getCongestedGroups().cardinality(),
                        "Groups that get more than they can apply"),
                new Sample("channel_data_packets_total", counters.getDataPacketCount(), "Packets with messages"),
                new Sample("channel_control_packets_total", counters.getControlPacketCount(), "Other packets"),
                new Sample("channel_duplicate_bytes_total", counters.getDuplicateByteCount(), "Duplicates dropped"));
    }

    private List<Sample> readProcessSamples() {
        return List.of(
                new Sample("loop_iterations_total", agent.getLoop().getIterationCount(), "Event loop iterations"),
                new Sample(
                        "loop_busy_seconds_total",
                        agent.getLoop().getBusyTimeNs() / 1e9,
                        "Time that the loop did not wait"),
                new Sample(
                        "certificate_expiry_timestamp_seconds",
                        certificateExpiry
                                .map(expiry -> (double) expiry.getEpochSecond())
                                .orElse(Double.POSITIVE_INFINITY),
                        "Earliest expiry in the node's TLS certificate chain"),
                new Sample("peer_connections", network.countConnectedPeers(), "Authenticated peers"),
                new Sample("peer_sent_bytes_total", network.getSentByteCount(), "Bytes sent to peers"),
                new Sample("peer_received_bytes_total", network.getReceivedByteCount(), "Bytes received from peers"),
                new Sample("client_connections", clients.getConnectionCount(), "Logged-on clients"),
                new Sample("protocol_errors_total", clients.getProtocolErrorCount(), "Clients closed with an error"));
    }
}
