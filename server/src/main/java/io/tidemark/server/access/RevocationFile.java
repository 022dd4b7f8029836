package io.tidemark.server.access;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The hashes of all revoked tokens, beside the credentials file, so that they outlive a restore of the logs. The processes of
 * one host share the file, so they only append to it. Thread-safe.
 */
public final class RevocationFile {
    public static final String FILE_NAME = "revoked-tokens";

    private static final Pattern LINE = Pattern.compile("(?m)^[0-9a-f]{64}$");
    private static final Logger LOG = LoggerFactory.getLogger(RevocationFile.class);

    private final Path file;
    private final Executor executor;
    private final Set<String> hashes = ConcurrentHashMap.newKeySet();

    /** What a failed write has left. Guarded by this instance. */
    private final StringBuilder unwrittenText = new StringBuilder();

    /** Reads the file, or creates it so that a restore can always copy it. All later writes run on {@code executor}. */
    public RevocationFile(Path credentialsFile, Executor executor) throws IOException {
        file = credentialsFile.resolveSibling(FILE_NAME);
        this.executor = executor;
        hashes.addAll(readHashes(credentialsFile));
        if (!Files.exists(file)) {
            executor.execute(() -> appendText(""));
        }
    }

    /** Returns the hashes in the file beside {@code credentialsFile}, if there is one. */
    public static List<String> readHashes(Path credentialsFile) throws IOException {
        Path file = credentialsFile.resolveSibling(FILE_NAME);
        String text = Files.exists(file) ? Files.readString(file, ISO_8859_1) : "";
        return LINE.matcher(text).results().map(MatchResult::group).toList();
    }

    boolean containsHash(String hash) {
        return hashes.contains(hash);
    }

    /** Does not block. A failed write is repeated each second. */
    void addHashes(Collection<String> revokedHashes) {
        String lines = revokedHashes.stream().filter(hashes::add).collect(Collectors.joining("\n"));
        if (!lines.isEmpty()) {
            // The first newline ends a line that a crash has truncated.
            executor.execute(() -> appendText("\n" + lines + "\n"));
        }
    }

    private synchronized void appendText(String text) {
        boolean isRetryScheduled = !unwrittenText.isEmpty();
        unwrittenText.append(text);
        if (!isRetryScheduled) {
            writeText(/* isRetry= */ false);
        }
    }

    private synchronized void writeText(boolean isRetry) {
        try {
            Files.writeString(file, unwrittenText, ISO_8859_1, CREATE, APPEND, SYNC);
            unwrittenText.setLength(0);
        } catch (IOException error) {
            if (!isRetry) {
                LOG.warn("cannot record revocations for a restore: {}", error.toString());
            }
            if (!unwrittenText.isEmpty()) {
                CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS, executor)
                        .execute(() -> writeText(/* isRetry= */ true));
            }
        }
    }
}
