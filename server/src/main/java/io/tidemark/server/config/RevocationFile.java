package io.tidemark.server.config;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.slf4j.LoggerFactory;

/**
 * The hashes of all revoked tokens, beside the credentials file, so that they outlive a restore of the logs. The processes of
 * one host share the file, so they only append to it. Its methods block. Thread-safe.
 */
public final class RevocationFile {
    public static final String FILE_NAME = "revoked-tokens";

    private static final Pattern LINE = Pattern.compile("(?m)^[0-9a-f]{64}$");

    private final Path file;

    /** Creates the file, so that a restore can always copy it. */
    public RevocationFile(Path credentialsFile) {
        file = credentialsFile.resolveSibling(FILE_NAME);
        try {
            Files.writeString(file, "", CREATE, APPEND);
        } catch (IOException error) {
            LoggerFactory.getLogger(RevocationFile.class)
                    .warn("cannot record revocations for a restore: {}", error.toString());
        }
    }

    public synchronized Set<String> readHashes() throws IOException {
        String text = Files.exists(file) ? Files.readString(file, ISO_8859_1) : "";
        return LINE.matcher(text).results().map(MatchResult::group).collect(Collectors.toSet());
    }

    public synchronized void addHashes(Collection<String> hashes) throws IOException {
        Set<String> recordedHashes = readHashes();
        String lines =
                hashes.stream().filter(hash -> !recordedHashes.contains(hash)).collect(Collectors.joining("\n"));
        if (!lines.isEmpty()) {
            // The first newline ends a line that a crash has truncated.
            Files.writeString(file, "\n" + lines + "\n", ISO_8859_1, CREATE, APPEND, SYNC);
        }
    }
}
