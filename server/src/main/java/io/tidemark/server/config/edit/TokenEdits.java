package io.tidemark.server.config.edit;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.tidemark.server.config.ClusterFiles;
import io.tidemark.server.config.NodeCredentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * How the credentials file has changed during the life of one data directory. Only such an edit expresses an operator's
 * decision: the file that a new directory starts with may be of any age.
 */
public record TokenEdits(Set<String> addedHashes, Set<String> removedHashes) {
    public static final TokenEdits NONE = new TokenEdits(Set.of(), Set.of());

    /** One line for each hash that the credentials file has ever listed. */
    private static final String FILE_NAME = "token-hashes";

    private static final Pattern LINE = Pattern.compile("(?m)^(initial|added) ([0-9a-f]{64})$");

    public TokenEdits addRemovedHashes(Set<String> hashes) {
        return new TokenEdits(
                addedHashes,
                Stream.concat(removedHashes.stream(), hashes.stream()).collect(Collectors.toSet()));
    }

    /** Records {@code credentials} durably in {@code dataDirectory}, and returns all edits so far. Blocks. */
    public static TokenEdits recordCredentials(NodeCredentials credentials, Path dataDirectory) throws IOException {
        Path file = dataDirectory.resolve(FILE_NAME);
        Map<String, String> originsByHash = new TreeMap<>();
        if (Files.exists(file)) {
            LINE.matcher(Files.readString(file, ISO_8859_1))
                    .results()
                    .forEach(line -> originsByHash.put(line.group(2), line.group(1)));
        }
        if (!originsByHash.keySet().containsAll(credentials.getTokenHashes())) {
            String newOrigin = originsByHash.isEmpty() ? "initial" : "added";
            credentials.getTokenHashes().forEach(hash -> originsByHash.putIfAbsent(hash, newOrigin));
            var text = new StringBuilder();
            originsByHash.forEach((hash, origin) -> text.append(origin + " " + hash + "\n"));
            ClusterFiles.writeSecretFile(file, text.toString().getBytes(ISO_8859_1));
        }
        return new TokenEdits(
                originsByHash.keySet().stream()
                        .filter(hash -> "added".equals(originsByHash.get(hash)))
                        .collect(Collectors.toSet()),
                originsByHash.keySet().stream()
                        .filter(hash -> credentials.findUser(hash) == null)
                        .collect(Collectors.toSet()));
    }
}
