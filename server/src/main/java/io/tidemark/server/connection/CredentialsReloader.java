package io.tidemark.server.connection;

import static java.util.Objects.requireNonNull;

import io.tidemark.protocol.admin.InheritedTokens;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.server.config.NodeCredentials;
import io.tidemark.server.config.RevocationFile;
import io.tidemark.server.config.edit.TokenEdits;
import io.tidemark.server.loop.Poller;
import io.tidemark.server.loop.Worker;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.slf4j.LoggerFactory;

/**
 * Applies edits of the node credentials file, so that a token is added or revoked without a restart, and records the group's
 * revocations in the {@link RevocationFile}.
 */
public final class CredentialsReloader implements Poller {
    private static final long CHECK_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);
    private static final int MAX_READ_ATTEMPTS = 30;

    private record Reload(NodeCredentials credentials, TokenEdits edits) {}

    private final Path file;
    private final Path dataDirectory;
    private final RevocationFile revocationFile;
    private final Authenticator authenticator;
    private final Worker worker;
    private long nextCheckNs;
    private long recordedVersion;
    private InheritedTokens recordedTokens = InheritedTokens.NONE;

    // Only the worker uses these.
    private Map<String, Object> previousAttributes = Map.of();
    private Map<String, Object> loadedAttributes = Map.of();
    private List<String> unrecordedHashes = List.of();
    private String lastReadWarning = "";

    public CredentialsReloader(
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
            InheritedTokens inherited = authenticator.getInheritedTokens();
            if (!inherited.equals(recordedTokens)) {
                recordedTokens = inherited;
                worker.submit(() -> recordInheritedTokens(inherited), authenticator::revokeHashes);
            }
        }
        if (nowNs >= nextCheckNs) {
            nextCheckNs = NO_DEADLINE;
            worker.background().execute(() -> recordRevocations(unrecordedHashes, /* isRetry= */ true));
            if (authenticator.hasDisputedTokens()) {
                worker.submit(
                        this::readLatestInheritedHashes,
                        hashes -> hashes.ifPresent(authenticator::setLatestInheritedHashes));
            }
            worker.submit(this::readIfModified, result -> {
                result.ifPresent(reload -> authenticator.setCredentials(reload.credentials(), reload.edits()));
                nextCheckNs = nowNs + CHECK_INTERVAL_NS;
            });
        }
        return nextCheckNs;
    }

    /** Reads {@code file} once it has been unchanged for one interval, because it may be partly written until then. Blocks. */
    public static NodeCredentials readCompleteFile(Path file) throws IOException {
        for (int attempt = 0; attempt < MAX_READ_ATTEMPTS; attempt++) {
            Map<String, Object> attributes = readAttributes(file);
            Instant changeTime = ((FileTime) requireNonNull(attributes.get("ctime"))).toInstant();
            Duration age = Duration.between(changeTime, Instant.now());
            if (age.compareTo(Duration.ofNanos(CHECK_INTERVAL_NS)) < 0) {
                sleep(CHECK_INTERVAL_NS - (age.isNegative() ? 0 : age.toNanos()));
            }
            if (attributes.equals(readAttributes(file))) {
                NodeCredentials credentials = NodeCredentials.read(file);
                if (attributes.equals(readAttributes(file))) {
                    return credentials;
                }
            }
        }
        throw new IOException(file + " has changed during each of " + MAX_READ_ATTEMPTS + " attempts to read it");
    }

    private static void sleep(long durationNs) throws InterruptedIOException {
        try {
            TimeUnit.NANOSECONDS.sleep(durationNs);
        } catch (InterruptedException interrupt) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while waiting for the credentials file");
        }
    }

    /** Returns the hashes of {@code tokens} that the data of a later time has replaced. */
    private Set<String> recordInheritedTokens(InheritedTokens tokens) {
        try {
            return revocationFile.addInheritedTokens(tokens);
        } catch (IOException e) {
            LoggerFactory.getLogger(CredentialsReloader.class)
                    .warn("cannot record the earlier release's tokens for a restore: {}", e.toString());
            return Set.of();
        }
    }

    private Optional<Map<Integer, String>> readLatestInheritedHashes() {
        try {
            return Optional.of(revocationFile.readLatestInheritedHashes());
        } catch (IOException e) {
            LoggerFactory.getLogger(CredentialsReloader.class)
                    .warn("cannot read the earlier release's tokens: {}", e.toString());
            return Optional.empty();
        }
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
            Map<String, Object> attributes = readAttributes(file);
            boolean isStable = attributes.equals(previousAttributes);
            previousAttributes = attributes;
            if (!isStable || attributes.equals(loadedAttributes)) {
                return Optional.empty();
            }
            NodeCredentials credentials = NodeCredentials.read(file);
            if (!attributes.equals(readAttributes(file))) {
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
    private static Map<String, Object> readAttributes(Path file) throws IOException {
        return Files.readAttributes(file, "unix:ino,size,ctime");
    }
}
