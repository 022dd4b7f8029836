package io.tidemark.server;

import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.server.config.NodeCredentials;
import io.tidemark.server.config.TokenEdits;
import io.tidemark.server.connection.Authenticator;
import io.tidemark.server.loop.Poller;
import io.tidemark.server.loop.Worker;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.slf4j.LoggerFactory;

/** Applies edits of the node credentials file, so that a token is added or revoked without a restart. */
final class CredentialsReloader implements Poller {
    private static final long CHECK_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

    private record Reload(NodeCredentials credentials, TokenEdits edits) {}

    private final Path file;
    private final Path dataDirectory;
    private final Authenticator authenticator;
    private final Worker worker;
    private long nextCheckNs;

    // Only the worker uses these.
    private long previousModificationTimeMs;
    private long loadedModificationTimeMs;

    CredentialsReloader(Path file, Path dataDirectory, Authenticator authenticator, Worker worker) {
        this.file = file;
        this.dataDirectory = dataDirectory;
        this.authenticator = authenticator;
        this.worker = worker;
    }

    @Override
    public long poll(long nowNs) {
        if (nowNs >= nextCheckNs) {
            nextCheckNs = NO_DEADLINE;
            worker.submit(this::readIfModified, result -> {
                result.ifPresent(reload -> authenticator.setCredentials(reload.credentials(), reload.edits()));
                nextCheckNs = nowNs + CHECK_INTERVAL_NS;
            });
        }
        return nextCheckNs;
    }

    /** Waits until the file is unchanged for one interval, because a partly written one would revoke tokens permanently. */
    private Optional<Reload> readIfModified() {
        long modificationTimeMs = file.toFile().lastModified();
        boolean isStable = modificationTimeMs == previousModificationTimeMs;
        previousModificationTimeMs = modificationTimeMs;
        if (!isStable || modificationTimeMs == loadedModificationTimeMs) {
            return Optional.empty();
        }
        loadedModificationTimeMs = modificationTimeMs;
        try {
            NodeCredentials credentials = NodeCredentials.read(file);
            return Optional.of(new Reload(credentials, TokenEdits.recordCredentials(credentials, dataDirectory)));
        } catch (IOException | InvalidInputException e) {
            LoggerFactory.getLogger(CredentialsReloader.class)
                    .warn("keeping the previous credentials: {}", e.getMessage());
            return Optional.empty();
        }
    }
}
