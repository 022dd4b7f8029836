package io.tidemark.server.config;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.admin.InheritedTokens;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RevocationFileTest {
    private static final String FIRST_HASH = Tokens.hashToken("first");
    private static final String SECOND_HASH = Tokens.hashToken("second");
    private static final String UNCHANGED_HASH = Tokens.hashToken("unchanged");

    @Test
    void onlyLaterDataRevokesAnInheritedToken(@TempDir Path directory) throws IOException {
        var file = new RevocationFile(directory.resolve("node-credentials.toml"));
        var older = new InheritedTokens(1, Map.of(0, FIRST_HASH, 1, UNCHANGED_HASH));
        var newer = new InheritedTokens(2, Map.of(0, SECOND_HASH, 1, UNCHANGED_HASH));

        assertThat(file.addInheritedTokens(older)).isEmpty();
        assertThat(file.addInheritedTokens(newer)).isEmpty();
        assertThat(file.addInheritedTokens(older)).containsExactly(FIRST_HASH);
        assertThat(file.addInheritedTokens(newer)).isEmpty();
        assertThat(file.readHashes()).containsExactly(FIRST_HASH);
        assertThat(file.readLatestInheritedHashes()).isEqualTo(newer.hashesByMember());
    }
}
