package io.tidemark.recovery.directory;

import io.tidemark.replication.io.DiskFile;
import io.tidemark.replication.io.FileDisk;
import io.tidemark.server.directory.DataDirectoryLock;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Operations on directory trees. */
public final class Directories {
    private Directories() {}

    /** Creates {@code directory} durably and with mode 0700, if it is missing. */
    public static FileDisk createDisk(Path directory) throws IOException {
        DataDirectoryLock.createDirectoryDurably(directory.toAbsolutePath());
        return openDisk(directory);
    }

    /** Replaces a file durably, and creates {@code directory} if it is missing. */
    public static void writeFile(Path directory, String name, byte[] content) throws IOException {
        FileDisk disk = createDisk(directory);
        disk.deleteFile(name);
        try (DiskFile file = disk.openFile(name)) {
            file.write(0, ByteBuffer.wrap(content));
            file.sync();
        }
        disk.syncDirectory();
    }

    /** The result holds no resource but the files that are opened on it. */
    public static FileDisk openDisk(Path directory) {
        return new FileDisk(directory, () -> {});
    }

    /** Returns the entries in the order of their names, or none if {@code directory} is missing. */
    public static List<Path> listEntries(Path directory) throws IOException {
        try (Stream<Path> entries = Files.isDirectory(directory) ? Files.list(directory) : Stream.of()) {
            return entries.sorted().toList();
        }
    }

    /** Also returns true for a missing directory, and for the root of an empty file system. */
    public static boolean isEmpty(Path directory) throws IOException {
        return listEntries(directory).stream().allMatch(entry -> entry.endsWith(OutputDirectory.FILE_SYSTEM_ENTRY));
    }

    /** Returns {@code root} and everything below it, with each directory behind its entries. Follows no link. */
    public static List<Path> listTree(Path root) throws IOException {
        try (Stream<Path> paths = Files.walk(root)) {
            return paths.sorted(Comparator.reverseOrder()).toList();
        }
    }

    public static void deleteTree(Path root) throws IOException {
        for (Path path : listTree(root)) {
            Files.delete(path);
        }
    }
}
