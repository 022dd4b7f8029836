package io.tidemark.server.config;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;

import io.tidemark.protocol.admin.InheritedTokens;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Map;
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
    private static final Pattern INHERITED_LINE =
            Pattern.compile("(?m)^inherited (-?[0-9]{1,18}) ([0-9]{1,9}) ([0-9a-f]{64})$");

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
        return LINE.matcher(readText()).results().map(MatchResult::group).collect(Collectors.toSet());
    }

    public synchronized void addHashes(Collection<String> hashes) throws IOException {
        appendMissingLines(hashes);
    }

    /**
     * Records {@code tokens}. Revokes and returns those of them whose member had another token in data of a later time, which
     * shows that {@code tokens} come from an older backup.
     */
    public synchronized Set<String> addInheritedTokens(InheritedTokens tokens) throws IOException {
        Set<String> replacedHashes = new HashSet<>();
        INHERITED_LINE.matcher(readText()).results().forEach(line -> {
            String hash = tokens.hashesByMember().get(Integer.parseInt(line.group(2)));
            if (hash != null && !hash.equals(line.group(3)) && Long.parseLong(line.group(1)) > tokens.changeTimeUs()) {
                replacedHashes.add(hash);
            }
        });
        Set<String> lines = new HashSet<>(replacedHashes);
        tokens.hashesByMember()
                .forEach((member, hash) -> lines.add("inherited " + tokens.changeTimeUs() + " " + member + " " + hash));
        appendMissingLines(lines);
        return replacedHashes;
    }

    /** Returns, by member, the inherited hash of the latest data that has been recorded. */
    public synchronized Map<Integer, String> readLatestInheritedHashes() throws IOException {
        return INHERITED_LINE
                .matcher(readText())
                .results()
                .sorted(Comparator.comparingLong(line -> Long.parseLong(line.group(1))))
                .collect(Collectors.toMap(
                        line -> Integer.parseInt(line.group(2)), line -> line.group(3), (earlier, later) -> later));
    }

    private String readText() throws IOException {
        return Files.exists(file) ? Files.readString(file, ISO_8859_1) : "";
    }

    private void appendMissingLines(Collection<String> lines) throws IOException {
        Set<String> recordedLines = readText().lines().collect(Collectors.toSet());
        String text =
                lines.stream().filter(line -> !recordedLines.contains(line)).collect(Collectors.joining("\n"));
        if (!text.isEmpty()) {
            // The first newline ends a line that a crash has truncated.
            Files.writeString(file, "\n" + text + "\n", ISO_8859_1, CREATE, APPEND, SYNC);
        }
    }
}
