package io.tidemark.recovery.directory;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.protocol.user.Tokens;
import io.tidemark.server.config.ClusterFiles;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The SHA-256 of each file of a backup, in the format of {@code sha256sum}. */
public final class Manifest {
    static final String FILE_NAME = "manifest";

    private static final Pattern LINE = Pattern.compile("([0-9a-f]{64}) {2}(.+)");

    private Manifest() {}

    public static void writeManifest(Path backup) throws IOException {
        var text = new StringBuilder();
        computeHashes(backup).forEach((name, hash) -> text.append(hash + "  " + name + "\n"));
        ClusterFiles.writePublicFile(backup.resolve(FILE_NAME), text.toString());
    }

    /** Refuses a backup with a missing, changed or foreign file. */
    static void verifyFiles(Path backup) throws IOException {
        Path manifest = backup.resolve(FILE_NAME);
        if (!Files.exists(manifest)) {
            throw createError(manifest, "is missing");
        }
        Map<String, String> actualHashes = computeHashes(backup);
        for (String line : Files.readAllLines(manifest, ISO_8859_1)) {
            Matcher fields = LINE.matcher(line);
            if (!fields.matches()) {
                throw createError(manifest, "is damaged");
            }
            String hash = actualHashes.remove(fields.group(2));
            if (!fields.group(1).equals(hash)) {
                throw createError(
                        backup + "/" + fields.group(2),
                        hash == null ? "is missing" : "does not match its hash in " + manifest);
            }
        }
        if (!actualHashes.isEmpty()) {
            throw createError(backup.resolve(actualHashes.keySet().iterator().next()), "is not listed in " + manifest);
        }
    }

    private static Map<String, String> computeHashes(Path backup) throws IOException {
        Path root = backup.toRealPath();
        Map<String, String> hashes = new TreeMap<>();
        for (Path file : Directories.listTree(root)) {
            Path name = root.relativize(file);
            if (Files.isRegularFile(file) && OutputDirectory.isContent(name) && !name.startsWith(FILE_NAME)) {
                MessageDigest digest = Tokens.createSha256();
                Files.copy(file, new DigestOutputStream(OutputStream.nullOutputStream(), digest));
                hashes.put(name.toString(), HexFormat.of().formatHex(digest.digest()));
            }
        }
        return hashes;
    }

    private static InvalidInputException createError(Object file, String problem) {
        return new InvalidInputException("the backup is unusable: " + file + " " + problem);
    }
}
