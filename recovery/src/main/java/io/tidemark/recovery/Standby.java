package io.tidemark.recovery;

import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;

import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.protocol.net.Endpoint;
import io.tidemark.recovery.checkpoint.Checkpoint;
import io.tidemark.recovery.checkpoint.StateFactory;
import io.tidemark.recovery.copy.ExportClient;
import io.tidemark.recovery.copy.GroupCopy;
import io.tidemark.recovery.copy.GroupFollower;
import io.tidemark.recovery.directory.CopyLayout;
import io.tidemark.recovery.directory.Directories;
import io.tidemark.recovery.directory.StandbyLock;
import io.tidemark.server.config.ClusterFiles;
import io.tidemark.server.config.Topology;
import io.tidemark.server.export.PrimaryGuard;
import io.tidemark.server.http.HttpListener;
import io.tidemark.server.http.HttpQuotas;
import io.tidemark.server.http.Response;
import io.tidemark.server.http.Router;
import io.tidemark.server.loop.InputBudget;
import io.tidemark.server.monitoring.NodeMetrics;
import io.tidemark.server.monitoring.NodeMetrics.Sample;
import io.tidemark.server.monitoring.PrometheusFormat;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A backup that keeps following. It runs no state machine meanwhile: it copies the snapshots that the replicas save, and from time to
 * time replays the latest ones to prove that it may delete what precedes them.
 */
public final class Standby {
    private static final Logger LOG = LoggerFactory.getLogger(Standby.class);
    /** With the interval of a group's own snapshots, it bounds the replay of a promotion. */
    private static final Duration SNAPSHOT_INTERVAL = Duration.ofSeconds(10);

    private static final Duration FIRST_COPY_POLL_INTERVAL = Duration.ofMillis(200);
    private static final long HTTP_BUDGET_BYTES = 16 << 20;
    private static final int HTTP_CONNECTION_COUNT = 256;

    private final Topology topology;
    private final CopyLayout layout;
    private final ExportClient client;
    private final List<GroupFollower> followers = new ArrayList<>();
    private volatile long verifiedTimeUs;

    private Standby(Topology topology, Path directory) {
        this.topology = topology;
        layout = new CopyLayout(directory, topology.layout());
        client = new ExportClient(topology);
        for (int group = 0; group < topology.layout().getGroupCount(); group++) {
            followers.add(new GroupFollower(new GroupCopy(topology, client, layout, group)));
        }
    }

    /** Follows the cluster until the process ends, which is safe at any time. */
    public static void followCluster(Topology topology, Path directory, Duration verificationInterval)
            throws IOException, InterruptedException {
        Endpoint address = topology.standby();
        if (address == null) {
            throw new InvalidInputException(
                    "add the line standby = \"HOST:PORT\", with this machine's name and a free port, at the top of "
                            + topology.file()
                            + " and of that file on every host. A site that restarts then asks there whether it is still the primary");
        }
        if (!StandbyLock.isStandby(directory) && !Directories.isEmpty(directory)) {
            throw new InvalidInputException(directory + " is neither empty nor a standby's; choose another directory");
        }
        Directories.createDisk(directory);
        try (var lock = new StandbyLock(directory)) {
            checkCanContinue(topology, directory, lock);
            Backup.copyConfiguration(topology, directory);
            var standby = new Standby(topology, directory.toRealPath());
            try (HttpListener unused = standby.openListener(address)) {
                standby.followers.forEach(GroupFollower::startThread);
                standby.maintainCopy(verificationInterval);
            }
        }
    }

    private static void checkCanContinue(Topology topology, Path directory, StandbyLock lock) {
        if (lock.isPromoted()) {
            throw new InvalidInputException(
                    "a cluster was recovered from " + directory + ", so the cluster that it followed must stay off");
        }
        Path copiedFile = directory.resolve(ClusterFiles.TOPOLOGY_FILE);
        if (Files.exists(copiedFile) && Topology.read(copiedFile).clusterId() != topology.clusterId()) {
            throw new InvalidInputException(copiedFile + " has another cluster_id; choose another directory");
        }
    }

    private HttpListener openListener(Endpoint address) throws IOException {
        var router = new Router(token -> Optional.empty());
        router.addPublicRoute("/metrics", request -> formatMetrics());
        router.addPublicRoute(
                PrimaryGuard.CONFIRMATION_PATH + "{challenge}",
                request -> confirmPrimary(request.getPathParameter("challenge")));
        return new HttpListener(
                address,
                /* tlsContext= */ null,
                router,
                new HttpQuotas(new InputBudget(HTTP_BUDGET_BYTES, HTTP_CONNECTION_COUNT)));
    }

    /** A directory without a log may have replaced that of a promoted standby. */
    private Response confirmPrimary(String challenge) throws IOException {
        boolean hasFollowed = IntStream.range(0, followers.size())
                .anyMatch(group -> !layout.listLogDirectories(group).isEmpty());
        return hasFollowed
                ? Response.createText(HTTP_OK, PrimaryGuard.computeConfirmation(topology, challenge))
                : Response.createText(HTTP_UNAVAILABLE, "this standby has not followed the cluster yet\n");
    }

    private Response formatMetrics() throws IOException {
        List<Sample> samples = List.of(
                new Sample(
                        "standby_lag_seconds",
                        computeLagSeconds(),
                        "Since when the standby may lack commits of some group"),
                new Sample(
                        "standby_verified_timestamp_seconds",
                        verifiedTimeUs / 1e6,
                        "The latest checkpoint that a replay has verified"),
                new Sample(
                        "standby_disk_free_bytes",
                        Files.getFileStore(layout.root()).getUsableSpace(),
                        "Free space of the standby's file system"));
        return PrometheusFormat.formatMetrics(new NodeMetrics(samples, null, null, Map.of()));
    }

    private double computeLagSeconds() {
        return followers.stream()
                .mapToDouble(GroupFollower::getLagSeconds)
                .max()
                .orElseThrow();
    }

    private void maintainCopy(Duration verificationInterval) throws InterruptedException {
        while (Double.isInfinite(computeLagSeconds())) {
            Thread.sleep(FIRST_COPY_POLL_INTERVAL.toMillis());
        }
        LOG.info("Following all {} groups", followers.size());
        long verificationNs = System.nanoTime();
        while (true) {
            Thread.sleep(Math.min(SNAPSHOT_INTERVAL.toMillis(), verificationInterval.toMillis()));
            runStep(() -> {
                client.readToken(topology);
                Backup.copyConfiguration(topology, layout.root());
            });
            if (System.nanoTime() - verificationNs >= 0) {
                verificationNs = System.nanoTime() + verificationInterval.toNanos();
                runStep(this::verifyAndTrim);
            }
            followers.forEach(follower -> runStep(follower.getCopy()::copySnapshot));
        }
    }

    private void verifyAndTrim() throws IOException {
        Checkpoint checkpoint = Checkpoint.find(StateFactory.create(topology), layout::listLogs);
        checkpoint.checkArchivesExist(layout::listArchives);
        for (GroupFollower follower : followers) {
            follower.getCopy().trimFiles(checkpoint);
        }
        verifiedTimeUs = Math.max(verifiedTimeUs, checkpoint.getWallTimesUs().getMax());
        LOG.info("Verified the checkpoint of {}", Instant.ofEpochMilli(verifiedTimeUs / 1_000));
    }

    private static void runStep(Step step) {
        try {
            step.run();
        } catch (IOException | UncheckedIOException | InvalidInputException error) {
            LOG.warn("{}", error.getMessage());
        }
    }

    private interface Step {
        void run() throws IOException;
    }
}
