package io.tidemark.trail;

import io.tidemark.client.core.ClientConfig;
import io.tidemark.client.core.ClientCore;
import io.tidemark.client.core.Directory;
import io.tidemark.client.core.NodeProbe;
import io.tidemark.client.core.SessionOptions;
import io.tidemark.client.core.SessionRefusedException;
import io.tidemark.protocol.wire.ErrorCode;
import io.tidemark.trail.file.TrailWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Follows every gateway as a drop copy, and commits what it has received to a trail. One commit runs while the next batch is received. */
public final class Recorder {
    static final String RESTORE_ADVICE =
            "If the cluster was restored, move the trail's directory away: it holds the events that the restore has lost";

    private static final Logger LOG = LoggerFactory.getLogger(Recorder.class);
    private static final long COMMIT_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);
    private static final long RECONNECT_DELAY_NS = TimeUnit.SECONDS.toNanos(1);
    private static final long POLL_TIMEOUT_MS = 50;

    /** Bounds the heap. A recorder that is this far ahead of its disk stops reading. */
    private static final int MAX_BATCH_EVENT_COUNT = 500_000;

    private final ClientConfig config;
    private final Path directory;
    private volatile boolean isStopRequested;

    /** {@code config} has the token of a read-only user or an operator. */
    public Recorder(ClientConfig config, Path directory) {
        this.config = config;
        this.directory = directory;
    }

    /** Makes {@link #run} commit and return. Any thread may call. */
    public void requestStop() {
        isStopRequested = true;
    }

    /** Records until {@link #requestStop}, and waits for a cluster that is down. It fails on a refused token or a disk error. */
    public void run() throws IOException {
        for (Optional<Directory> cluster = awaitCluster(); cluster.isPresent(); cluster = awaitCluster()) {
            try (var writer = new TrailWriter(directory, cluster.get().getClusterId())) {
                LOG.info(
                        "recording {} gateways to {}", cluster.get().getLayout().gatewayCount(), directory);
                recordWhileConnected(cluster.get(), writer);
            } catch (SessionRefusedException refusal) {
                // The only field that a node can refuse is a position beyond its last event.
                throw refusal.getErrorCode() == ErrorCode.MALFORMED_FRAME
                        ? new IOException(refusal.getMessage() + ". " + RESTORE_ADVICE, refusal)
                        : refusal;
            }
        }
    }

    private Optional<Directory> awaitCluster() throws IOException {
        for (int attemptCount = 0; !isStopRequested; attemptCount++) {
            try {
                return Optional.of(NodeProbe.fetchDirectory(config));
            } catch (IOException error) {
                if (error instanceof SessionRefusedException refusal && refusal.isPermanent()) {
                    throw error;
                } else if (attemptCount == 0) {
                    LOG.warn("{}; retrying", error.getMessage());
                }
                LockSupport.parkNanos(RECONNECT_DELAY_NS);
            }
        }
        return Optional.empty();
    }

    /** Returns once all sessions have ended. The cluster may then be restored, which only new {@link GatewayCursor}s detect. */
    private void recordWhileConnected(Directory cluster, TrailWriter writer) throws IOException {
        int gatewayCount = cluster.getLayout().gatewayCount();
        var collector = new EventCollector(cluster, writer.getCheckpoint());
        SessionOptions options = SessionOptions.DROP_COPY.withResumePoint(collector.createResumePoint());
        CompletableFuture<?> commit = CompletableFuture.completedFuture(true);
        try (var core = new ClientCore(group -> config.withQueueCapacity(1), options, cluster, collector)) {
            IntStream.range(0, gatewayCount).forEach(core::openSession);
            long nextCommitNs = System.nanoTime() + COMMIT_INTERVAL_NS;
            boolean wasConnected = false;
            while (!isStopRequested) {
                core.flush();
                core.poll(POLL_TIMEOUT_MS);
                boolean isConnected = IntStream.range(0, gatewayCount).anyMatch(core::isSessionOpen);
                if (wasConnected && !isConnected) {
                    break;
                }
                wasConnected = isConnected;
                if (collector.getEventCount() >= MAX_BATCH_EVENT_COUNT
                        || (commit.isDone() && System.nanoTime() - nextCommitNs >= 0)) {
                    commit.join();
                    EventCollector.Batch batch = collector.takeBatch();
                    commit = CompletableFuture.runAsync(() -> commitBatch(writer, batch));
                    nextCommitNs = System.nanoTime() + COMMIT_INTERVAL_NS;
                }
            }
        } finally {
            commit.join();
        }
        commitBatch(writer, collector.takeBatch());
    }

    private static void commitBatch(TrailWriter writer, EventCollector.Batch batch) {
        try {
            writer.commit(batch.parts(), batch.gaps(), batch.progress(), batch.contracts());
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }
}
