package io.tidemark.server;

import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.server.config.NodeCredentials;
import io.tidemark.server.config.RevocationFile;
import io.tidemark.server.config.TokenEdits;
import io.tidemark.server.connection.Authenticator;
import io.tidemark.server.loop.Poller;
import io.tidemark.server.loop.Worker;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.slf4j.LoggerFactory;

/**
 * Applies edits of the node credentials file, so that a token is added or revoked without a restart, and records the group's
 * revocations in the {@link RevocationFile}.
 */
final class CredentialsReloader implements Poller {
    private static final long CHECK_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

    private record Reload(NodeCredentials credentials, TokenEdits edits) {}

    private final Path file;
    private final Path dataDirectory;
    private final RevocationFile revocationFile;
    private final Authenticator authenticator;
    private final Worker worker;
    private long nextCheckNs;
    private long recordedVersion;

    // Only the worker uses these.
    private Map<String, Object> previousAttributes = Map.of();
    private Map<String, Object> loadedAttributes = Map.of();
    private List<String> unrecordedHashes = List.of();
    private String lastReadWarning = "";

    CredentialsReloader(
            Path file, Path dataDirectory, RevocationFile revocationFile, Authenticator authenticator, Worker worker) {
        this.file = file;
        this.dataDirectory = dataDirectory;
        this.revocationFile = revocationFile;
        this.authenticator = authenticator;
        this.worker = worker;
    }

    @Override
    public long poll(long nowNs) {
        if (recordedVersion != authenticator.getVersion()) {
            recordedVersion = authenticator.getVersion();
            List<String> hashes = authenticator.listRevokedHashes();
            worker.background().execute(() -> recordRevocations(hashes, /* isRetry= */ false));
        }
        if (nowNs >= nextCheckNs) {
            nextCheckNs = NO_DEADLINE;
            worker.background().execute(() -> recordRevocations(unrecordedHashes, /* isRetry= */ true));
            worker.submit(this::readIfModified, result -> {
                result.ifPresent(reload -> authenticator.setCredentials(reload.credentials(), reload.edits()));
                nextCheckNs = nowNs + CHECK_INTERVAL_NS;
            });
        }
        return nextCheckNs;
    }

    /** Reads {@code file} unless it has changed within the last interval, because it may then be partly written. Blocks. */
    static NodeCredentials readCompleteFile(Path file) throws IOException {
        NodeCredentials credentials = NodeCredentials.read(file);
        Instant changeTime = ((FileTime) Files.getAttribute(file, "unix:ctime")).toInstant();
        if (Duration.between(changeTime, Instant.now()).abs().compareTo(Duration.ofNanos(CHECK_INTERVAL_NS)) < 0) {
            throw new IOException(file + " is being edited");
        }
        return credentials;
    }

    private void recordRevocations(List<String> hashes, boolean isRetry) {
        try {
            if (!hashes.isEmpty()) {
                revocationFile.addHashes(hashes);
                unrecordedHashes = List.of();
            }
        } catch (IOException e) {
            unrecordedHashes = hashes;
            if (!isRetry) {
                LoggerFactory.getLogger(CredentialsReloader.class)
                        .warn("cannot record the revocations for a restore: {}", e.toString());
            }
        }
    }

    /**
     * Waits until the file is unchanged for one interval, because a partly written one would revoke tokens permanently. A failed
     * attempt is repeated, since its cause may lie outside the file's content.
     */
    private Optional<Reload> readIfModified() {
        try {
            Map<String, Object> attributes = readAttributes();
            boolean isStable = attributes.equals(previousAttributes);
            previousAttributes = attributes;
            if (!isStable || attributes.equals(loadedAttributes)) {
                return Optional.empty();
            }
            NodeCredentials credentials = NodeCredentials.read(file);
            if (!attributes.equals(readAttributes())) {
                return Optional.empty();
            }
            TokenEdits edits = TokenEdits.recordCredentials(credentials, dataDirectory)
                    .addRemovedHashes(revocationFile.readHashes());
            loadedAttributes = attributes;
            lastReadWarning = "";
            return Optional.of(new Reload(credentials, edits));
        } catch (IOException | InvalidInputException e) {
            if (!lastReadWarning.equals(e.toString())) {
                lastReadWarning = e.toString();
                LoggerFactory.getLogger(CredentialsReloader.class)
                        .warn("keeping the previous credentials: {}", e.getMessage());
            }
            return Optional.empty();
        }
    }

    /** Unlike the modification time, the change time cannot be preserved by a copy. */
    private Map<String, Object> readAttributes() throws IOException {
        return Files.readAttributes(file, "unix:ino,size,ctime");
    }
}
