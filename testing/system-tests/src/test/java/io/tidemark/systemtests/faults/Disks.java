package io.tidemark.systemtests.faults;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.agrona.IoUtil;

/** What can happen to the data directory of a node that is not running. */
final class Disks {
    private Disks() {}

    static void deleteDirectory(Path directory) {
        IoUtil.delete(directory.toFile(), /* ignoreFailures= */ false);
    }

    static void replaceWithCopy(Path source, Path target) throws IOException {
        deleteDirectory(target);
        try (Stream<Path> paths = Files.walk(source)) {
            for (Path path : paths.toList()) {
                Files.copy(path, target.resolve(source.relativize(path)), StandardCopyOption.COPY_ATTRIBUTES);
            }
        }
    }

    /** Flips bits in every file, and also truncates or deletes some. */
    static void damageFiles(Path directory, SplittableRandom random) throws IOException {
        try (Stream<Path> files = Files.walk(directory)) {
            for (Path file : files.filter(Files::isRegularFile).sorted().toList()) {
                byte[] bytes = Files.readAllBytes(file);
                for (int offset = 0; offset < bytes.length; offset += 8 << 10) {
                    bytes[random.nextInt(bytes.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
                }
                switch (random.nextInt(6)) {
                    case 0 -> Files.delete(file);
                    case 1 -> Files.write(file, Arrays.copyOf(bytes, random.nextInt(bytes.length + 1)));
                    default -> Files.write(file, bytes);
                }
            }
        }
    }
}
