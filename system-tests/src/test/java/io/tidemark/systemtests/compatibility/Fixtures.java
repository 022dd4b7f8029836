package io.tidemark.systemtests.compatibility;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The recorded cluster directories: one zip file for each release that changed a stored format. */
final class Fixtures {
    static final Path DIRECTORY = Path.of("src/test/fixtures");

    private Fixtures() {}

    /** Stores the named files and subdirectories of {@code directory}. */
    static void packFixture(Path directory, List<String> names, Path fixture) throws IOException {
        try (FileSystem zip = FileSystems.newFileSystem(fixture, Map.of("create", true))) {
            for (String name : names) {
                copyTree(directory.resolve(name), zip.getPath(name));
            }
        }
    }

    static void unpackFixture(Path fixture, Path newDirectory) throws IOException {
        try (FileSystem zip = FileSystems.newFileSystem(fixture)) {
            copyTree(zip.getPath("/"), newDirectory);
        }
    }

    private static void copyTree(Path source, Path target) throws IOException {
        try (Stream<Path> paths = Files.walk(source)) {
            for (Path path : paths.toList()) {
                Files.copy(path, target.resolve(source.relativize(path).toString()));
            }
        }
    }
}
