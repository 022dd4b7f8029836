package io.tidemark.server.directory;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import io.tidemark.protocol.base.InvalidInputException;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HexFormat;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * Reserves a data directory for one process, and records whose data it holds. A log that is replayed by another node, or
 * on other opening data, would silently produce a different state.
 */
public final class DataDirectoryLock implements AutoCloseable {
    public static final String FILE_NAME = "node.lock";

    private static final String FORMAT_PREFIX = "v1 ";
    private static final int MAX_FILE_LENGTH = 1_024;

    private final FileChannel channel;

    /**
     * Creates {@code directory} if it is missing.
     *
     * @param owner one line of text
     * @param previousOwners what the earlier releases recorded. It is replaced, so they refuse the directory
     */
    public DataDirectoryLock(Path directory, String owner, List<String> previousOwners) throws IOException {
        createDirectoryDurably(directory.toAbsolutePath());
        channel = FileChannel.open(directory.resolve(FILE_NAME), CREATE, READ, WRITE, SYNC);
        try {
            if (channel.tryLock() == null) {
                throw new IOException(directory + " is in use by another process");
            }
            claimDirectory(directory, owner, previousOwners);
        } catch (IOException | RuntimeException e) {
            channel.close();
            throw e;
        }
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }

    /** A record with a bad checksum is replaced, because a damaged disk must not prevent the node's recovery. */
    private void claimDirectory(Path directory, String owner, List<String> previousOwners) throws IOException {
        String content = new String(Channels.newInputStream(channel).readNBytes(MAX_FILE_LENGTH), ISO_8859_1);
        String recordedOwner = content.lines().skip(1).findFirst().orElse("");
        if (previousOwners.contains(recordedOwner) || !content.equals(formatRecord(recordedOwner))) {
            byte[] record = formatRecord(owner).getBytes(ISO_8859_1);
            try {
                Channels.newOutputStream(channel.position(0)).write(record);
                channel.truncate(record.length);
            } catch (IOException e) {
                throw new IOException("storage failure in " + directory + ": " + e.getMessage(), e);
            }
        } else if (!recordedOwner.equals(owner)) {
            throw new InvalidInputException(directory + " holds the data of " + recordedOwner + ", but this is " + owner
                    + "; restore the topology and exchange files, or use an empty directory");
        }
    }

    /** Refuses a directory that a process has locked, or that records another owner than this replica. Changes nothing. */
    public static void checkIsStoppedReplica(Path directory, String replicaName, long clusterId) throws IOException {
        Path file = directory.resolve(FILE_NAME);
        if (!Files.exists(file)) {
            return;
        }
        try (FileChannel lockChannel = FileChannel.open(file, READ)) {
            if (lockChannel.tryLock(0, Long.MAX_VALUE, /* shared= */ true) == null) {
                throw new InvalidInputException(directory + " is in use by a running node; stop all nodes first");
            }
            String content = new String(Channels.newInputStream(lockChannel).readNBytes(MAX_FILE_LENGTH), ISO_8859_1);
            String owner = content.lines().skip(1).findFirst().orElse("");
            String expectedPrefix =
                    "node " + replicaName + " of cluster " + HexFormat.of().toHexDigits(clusterId);
            if (content.equals(formatRecord(owner)) && !owner.startsWith(expectedPrefix)) {
                throw new InvalidInputException(file + " shows the data of " + owner + "; expected " + expectedPrefix);
            }
        }
    }

    /** Returns {@code owner}, one line of text, behind a line with its checksum. */
    public static String formatRecord(String owner) {
        CRC32C checksum = new CRC32C();
        checksum.update(owner.getBytes(ISO_8859_1));
        return FORMAT_PREFIX + HexFormat.of().toHexDigits((int) checksum.getValue()) + "\n" + owner + "\n";
    }

    /** Syncs the entry of each new directory, or a power loss could remove it with all the synced files in it. */
    public static void createDirectoryDurably(Path directory) throws IOException {
        Path parent = directory.getParent();
        if (parent != null && !Files.isDirectory(directory)) {
            createDirectoryDurably(parent);
            Files.createDirectories(
                    directory, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
            try (FileChannel parentChannel = FileChannel.open(parent, READ)) {
                parentChannel.force(true);
            }
        }
    }
}
