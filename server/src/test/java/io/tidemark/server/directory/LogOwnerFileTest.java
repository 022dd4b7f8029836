package io.tidemark.server.directory;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.replication.io.FileDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LogOwnerFileTest {
    private static final String REPLICA = "ledger-0-c";

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(strings = {"node-2", REPLICA})
    void onlyTheOwnerOpensTheDirectory(String owner) throws IOException {
        writeOwner(owner);

        LogOwnerFile.checkOwner(directory, REPLICA, owner);
        assertThatThrownBy(() -> LogOwnerFile.checkOwner(directory, REPLICA, "node-0"))
                .hasMessageContaining(REPLICA + " was last run by " + owner);
    }

    @Test
    void fileOfThePreviousReleaseNamesItsOwner() throws IOException {
        Files.writeString(directory.resolve(LogOwnerFile.FILE_NAME), "node-2");

        LogOwnerFile.checkOwner(directory, REPLICA, "node-2");
        assertThatThrownBy(() -> LogOwnerFile.checkOwner(directory, REPLICA, "node-0"))
                .hasMessageContaining("was last run by node-2");
    }

    @Test
    void noFlippedBitOrTruncationStopsTheOwner() throws IOException {
        writeOwner("node-12");
        byte[] intactBytes = Files.readAllBytes(directory.resolve(LogOwnerFile.FILE_NAME));

        for (int bit = 0; bit < intactBytes.length * Byte.SIZE; bit++) {
            byte[] bytes = intactBytes.clone();
            bytes[bit / Byte.SIZE] ^= (byte) (1 << bit % Byte.SIZE);
            assertOwnerStarts("node-12", bytes);
        }
        for (int length = 0; length < intactBytes.length; length++) {
            assertOwnerStarts("node-12", Arrays.copyOf(intactBytes, length));
        }
    }

    private void writeOwner(String owner) throws IOException {
        try (var disk = new FileDisk(directory, () -> {})) {
            LogOwnerFile.writeOwner(disk, owner);
        }
    }

    private void assertOwnerStarts(String owner, byte[] content) throws IOException {
        Files.write(directory.resolve(LogOwnerFile.FILE_NAME), content);
        assertThatCode(() -> LogOwnerFile.checkOwner(directory, REPLICA, owner)).doesNotThrowAnyException();
    }
}
