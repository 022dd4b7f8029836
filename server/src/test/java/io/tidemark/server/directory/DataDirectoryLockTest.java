package io.tidemark.server.directory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.protocol.base.InvalidInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class DataDirectoryLockTest {
    @TempDir
    Path directory;

    @Test
    @EnabledOnOs(OS.LINUX)
    void errorOfAFullDiskNamesTheDirectory(@TempDir Path fullDirectory) throws IOException {
        Files.createSymbolicLink(fullDirectory.resolve(DataDirectoryLock.FILE_NAME), Path.of("/dev/full"));

        assertThatThrownBy(() -> new DataDirectoryLock(fullDirectory, "owner", List.of()))
                .hasMessageContaining("storage failure in " + fullDirectory);
    }

    @Test
    void previousReleaseRefusesAnUpgradedDirectory() throws IOException {
        new DataDirectoryLock(directory, "old node a", List.of()).close();
        new DataDirectoryLock(directory, "node a", List.of("old node a")).close();

        assertThatThrownBy(() -> new DataDirectoryLock(directory, "old node a", List.of()))
                .hasMessageContaining("holds the data of node a");
    }

    @Test
    void directoryOfAnotherNodeIsRefused() throws IOException {
        new DataDirectoryLock(directory, "node a", List.of("old node a")).close();
        new DataDirectoryLock(directory, "node a", List.of("old node a")).close();

        assertThatThrownBy(() -> new DataDirectoryLock(directory, "node b", List.of("old node b")))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining("holds the data of node a, but this is node b");
    }

    @Test
    void damagedRecordIsReplaced() throws IOException {
        Path file = directory.resolve(DataDirectoryLock.FILE_NAME);
        new DataDirectoryLock(directory, "node a", List.of("old node a")).close();
        String intactRecord = Files.readString(file);
        Files.writeString(file, intactRecord.replace("node a", "node abc"));

        new DataDirectoryLock(directory, "node a", List.of("old node a")).close();
        assertThat(Files.readString(file)).isEqualTo(intactRecord);
    }
}
