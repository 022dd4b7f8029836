package io.tidemark.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.protocol.GroupLayout;
import io.tidemark.server.config.PlacedTopologies;
import io.tidemark.server.config.ReplicaDefinition;
import io.tidemark.server.config.Topology;
import io.tidemark.server.directory.DataDirectoryLock;
import io.tidemark.upgrade.FrozenRelease;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.DefaultLocale;

class OpeningDigestsTest {
    private Topology topology;
    private ReplicaDefinition replica;
    private OpeningDigests digests;

    @BeforeEach
    void readExchangeFile(@TempDir Path directory) throws IOException {
        topology = PlacedTopologies.createTopology(directory, new GroupLayout(1, 1, 1), 3);
        replica = topology.nodes().get(0);
        Files.writeString(topology.exchangeFile(), "opening data");
        digests = new OpeningDigests(topology);
    }

    /** B521 */
    @Test
    void exchangeFileIsReadOnceForAllReplicasAndReleases() throws IOException {
        Files.delete(topology.exchangeFile());

        for (ReplicaDefinition node : topology.nodes()) {
            digests.lockDataDirectory(node).close();
        }

        Files.writeString(topology.exchangeFile(), "other opening data");
        assertThatThrownBy(() -> new OpeningDigests(topology).lockDataDirectory(replica))
                .hasMessageContaining("holds the data of");
    }

    /** B528 */
    @Test
    @DefaultLocale("ar-EG")
    void nodeOpensItsOwnDirectoryUnderALocaleWithOtherDigits() throws IOException {
        digests.lockDataDirectory(replica).close();
        digests.lockDataDirectory(replica).close();

        assertThat(getLockFile()).content().endsWith("version " + NodeSettings.STATE_MACHINE_VERSION + "\n");
    }

    @Test
    void nodeOpensADirectoryThatAnEarlierReleaseMarkedUnderSuchALocale() throws IOException {
        long digest = digests.computeDigest(FrozenRelease.V0_4_0.getStateMachineVersion());
        String owner =
                "node " + replica.name() + " of cluster " + HexFormat.of().toHexDigits(topology.clusterId())
                        + " with opening digest " + HexFormat.of().toHexDigits(digest) + " and state machine version ?";
        Files.createDirectories(replica.dataDirectory());
        Files.writeString(getLockFile(), DataDirectoryLock.formatRecord(owner));

        digests.lockDataDirectory(replica).close();

        assertThat(getLockFile()).content().endsWith("version " + NodeSettings.STATE_MACHINE_VERSION + "\n");
    }

    private Path getLockFile() {
        return replica.dataDirectory().resolve(DataDirectoryLock.FILE_NAME);
    }
}
