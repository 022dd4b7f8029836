package io.tidemark.server;

import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.server.config.NodeCredentials;
import io.tidemark.server.loop.Poller;
import io.tidemark.server.loop.Worker;
import io.tidemark.server.session.Authenticator;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.slf4j.LoggerFactory;

/** Applies edits of the node credentials file, so that a token is added or revoked without a restart. */
final class CredentialsReloader implements Poller {
    private static final long CHECK_INTERVAL_NS = TimeUnit.SECONDS.toNanos(2);

    private final Path file;
    private final Authenticator authenticator;
    private final Worker worker;
    private long nextCheckNs;

    /** Only the worker uses it. */
    private long loadedModificationTimeMs;

    CredentialsReloader(Path file, Authenticator authenticator, Worker worker) {
        this.file = file;
        this.authenticator = authenticator;
        this.worker = worker;
    }

    @Override
    public long poll(long nowNs) {
        if (nowNs >= nextCheckNs) {
            nextCheckNs = NO_DEADLINE;
            worker.submit(this::readIfModified, credentials -> {
                credentials.ifPresent(authenticator::setCredentials);
                nextCheckNs = nowNs + CHECK_INTERVAL_NS;
            });
        }
        return nextCheckNs;
    }

    private Optional<NodeCredentials> readIfModified() {
        long modificationTimeMs = file.toFile().lastModified();
        if (modificationTimeMs == loadedModificationTimeMs) {
            return Optional.empty();
        }
        loadedModificationTimeMs = modificationTimeMs;
        try {
            return Optional.of(NodeCredentials.read(file));
        } catch (IOException | InvalidInputException e) {
            LoggerFactory.getLogger(CredentialsReloader.class)
                    .warn("keeping the previous credentials: {}", e.getMessage());
            return Optional.empty();
        }
    }
}
