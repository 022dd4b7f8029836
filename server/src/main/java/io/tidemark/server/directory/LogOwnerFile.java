package io.tidemark.server.directory;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.replication.io.Disk;
import io.tidemark.replication.io.DiskFile;
import io.tidemark.server.config.ProcessConfig;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;

/** In a replica's directory: the name of the process whose write-ahead log may hold entries that the directory lacks. */
public final class LogOwnerFile {
    public static final String FILE_NAME = "write-ahead-log-owner";

    private LogOwnerFile() {}

    public static void writeOwner(Disk replicaDisk, String processName) throws IOException {
        replicaDisk.deleteFile(FILE_NAME);
        try (DiskFile file = replicaDisk.openFile(FILE_NAME)) {
            file.write(
                    0,
                    ByteBuffer.wrap(DataDirectoryLock.formatRecord(processName).getBytes(ISO_8859_1)));
            file.sync();
        }
        replicaDisk.syncDirectory();
    }

    /** Refuses a directory that was replaced while its process ran: it is not locked, and the write-ahead log has frames of its predecessor. */
    public static void checkExists(Path directory) throws IOException {
        if (!Files.exists(directory.resolve(FILE_NAME))) {
            throw new IOException(directory + " has been removed or replaced, which requires a restart of the process");
        }
    }

    /**
     * Refuses a replica that has been moved to another process without the last entries of its log. A damaged file is ignored,
     * because it must not prevent the replica's recovery.
     */
    public static void checkOwner(Path directory, String replicaName, String processName) throws IOException {
        Path file = directory.resolve(FILE_NAME);
        String content = Files.exists(file) ? Files.readString(file, ISO_8859_1) : "";
        // Release 0.2.0 wrote the name of a shared process without a checksum.
        boolean isBareName = ProcessConfig.isValidName(content);
        String owner =
                isBareName ? content : content.lines().skip(1).findFirst().orElse("");
        if ((isBareName || content.equals(DataDirectoryLock.formatRecord(owner))) && !owner.equals(processName)) {
            throw new InvalidInputException(replicaName + " was last run by " + owner
                    + ", which did not stop cleanly; start and stop " + owner + " with its former topology first");
        }
    }
}
