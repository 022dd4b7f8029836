package io.tidemark.server.connection;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.server.config.NodeCredentials;
import io.tidemark.server.config.UserCredentials;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CredentialsReloaderTest {
    @Test
    void startWaitsForTheRestOfAPartlyWrittenFile(@TempDir Path directory) throws Exception {
        Path file = directory.resolve("node-credentials.toml");
        NodeCredentials complete = NodeCredentials.generate(UserCredentials.generate(List.of("M")));
        complete.write(file);
        String text = Files.readString(file);
        String prefix = text.substring(0, text.indexOf("[member]"));
        var result = new FutureTask<>(() -> CredentialsReloader.readCompleteFile(file));
        var reader = new Thread(result);

        Files.writeString(file, prefix);
        reader.start();
        while (!result.isDone() && reader.getState() != Thread.State.TIMED_WAITING) {
            Thread.onSpinWait();
        }
        Files.writeString(file, text);

        assertThat(result.get().getTokenHashes()).isEqualTo(complete.getTokenHashes());
    }
}
