package io.tidemark.server.session;

import static io.tidemark.server.session.SimulatedServers.LEDGER;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.admin.AdminCodec;
import io.tidemark.protocol.admin.ArchiveQuery;
import io.tidemark.protocol.admin.LedgerRequest;
import io.tidemark.protocol.wire.AdminReplyDecoder;
import io.tidemark.protocol.wire.AdminStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StalledArchiveTest {
    @ParameterizedTest
    @CsvSource({"admin, 16", "ALPHA, 1"})
    void stalledReadsBlockNoOtherCallAndAreBounded(String user, int readCount, @TempDir Path directory)
            throws IOException {
        var servers = new SimulatedServers(directory, Map.of());
        TestClient client = servers.logOn(servers.awaitLeader(LEDGER), user);
        var read = new ArchiveQuery.ListFills(new ArchiveQuery.Selection("ALPHA", 1, null, null));
        servers.stallArchives();
        for (int index = 0; index < readCount; index++) {
            client.send(AdminCodec.encodeCall(index, read));
        }

        client.send(AdminCodec.encodeCall(100, new LedgerRequest.LocateMember("ALPHA", null)));
        assertThat(client.awaitFrame(new AdminReplyDecoder()))
                .extracting(AdminReplyDecoder::correlationId, AdminReplyDecoder::status)
                .containsExactly(100L, AdminStatus.OK);

        client.send(AdminCodec.encodeCall(101, read));
        assertThat(client.awaitFrame(new AdminReplyDecoder()).status()).isEqualTo(AdminStatus.RETRY);
    }
}
