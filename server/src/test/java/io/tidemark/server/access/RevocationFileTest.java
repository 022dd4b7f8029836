package io.tidemark.server.access;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.user.Tokens;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RevocationFileTest {
    @Test
    void failedWritesAreRepeatedTogether(@TempDir Path parent) throws Exception {
        Path credentialsFile = parent.resolve("missing").resolve("node-credentials.toml");
        List<String> hashes = List.of(Tokens.hashToken("first"), Tokens.hashToken("second"));
        BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();
        var file = new RevocationFile(credentialsFile, tasks::add);
        hashes.forEach(hash -> file.addHashes(List.of(hash)));
        for (int count = 0; count < 1 + hashes.size(); count++) {
            tasks.remove().run();
        }

        Files.createDirectory(credentialsFile.getParent());
        tasks.take().run();

        assertThat(hashes).allMatch(new RevocationFile(credentialsFile, Runnable::run)::containsHash);
    }
}
