package io.tidemark.recovery.directory;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.server.directory.DataDirectoryLock;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** A directory that is marked as incomplete while a command fills it. If that is interrupted, the next attempt empties it. */
public final class OutputDirectory implements Closeable {
    private static final String MARKER_FILE = "tidemark-incomplete";
    /** An empty file system has it. */
    static final String FILE_SYSTEM_ENTRY = "lost+found";

    private final Path path;
    private final FileChannel marker;

    private OutputDirectory(Path path, FileChannel marker) {
        this.path = path;
        this.marker = marker;
    }

    public static OutputDirectory create(Path path) throws IOException {
        List<Path> entries = Directories.listEntries(path).stream()
                .filter(entry -> !entry.endsWith(FILE_SYSTEM_ENTRY) && !entry.endsWith(MARKER_FILE))
                .toList();
        if (!entries.isEmpty() && (!Files.exists(path.resolve(MARKER_FILE)) || hasRunNodes(entries))) {
            throw new InvalidInputException(path + " is not empty; choose another directory");
        }
        Directories.createDisk(path);
        var directory =
                new OutputDirectory(path.toRealPath(), FileChannel.open(path.resolve(MARKER_FILE), CREATE, WRITE));
        try {
            if (directory.marker.tryLock() == null) {
                throw new IOException(path + " is in use by another process");
            }
            Directories.openDisk(path).syncDirectory();
            for (Path entry : entries) {
                Directories.deleteTree(entry);
            }
            return directory;
        } catch (IOException error) {
            directory.close();
            throw error;
        }
    }

    public static void checkIsComplete(Path path) {
        if (Files.exists(path.resolve(MARKER_FILE))) {
            throw new InvalidInputException(path.resolve(MARKER_FILE) + " shows that the command which wrote " + path
                    + " has not finished; repeat it");
        }
    }

    static boolean isContent(Path relativePath) {
        return !relativePath.startsWith(MARKER_FILE) && !relativePath.startsWith(FILE_SYSTEM_ENTRY);
    }

    public Path getPath() {
        return path;
    }

    /** All files must be durable. */
    public void markComplete() throws IOException {
        Files.delete(path.resolve(MARKER_FILE));
        Directories.openDisk(path).syncDirectory();
    }

    @Override
    public void close() throws IOException {
        marker.close();
    }

    private static boolean hasRunNodes(List<Path> entries) throws IOException {
        for (Path entry : entries) {
            if (Directories.listTree(entry).stream().anyMatch(file -> file.endsWith(DataDirectoryLock.FILE_NAME))) {
                return true;
            }
        }
        return false;
    }
}
