package io.tidemark.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.protocol.user.AccessRole;
import io.tidemark.protocol.user.Tokens;
import io.tidemark.protocol.wire.UserRole;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.server.config.tuning.Tuning;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterFilesTest {
    private static final GroupLayout FULL_LAYOUT = new GroupLayout(48, 16, 4);
    private static final Exchange EXCHANGE = new Exchange(ReferenceData.builder()
            .addProduct("ES", "0.05", "0", 10, 10)
            .addContract("ESH7", "ES", 0, "1", "1", "100", "50", "150", "1", 1)
            .addMember("ALPHA.1", "100")
            .addAccount("A1", "ALPHA.1", 0, "")
            .build());

    @TempDir
    Path directory;

    @Test
    void fullSizeLocalClusterFitsOneThousandPorts() throws IOException {
        Tuning tuning = Tuning.parse(Map.of("max_connections", "7", "metrics_access", "token"));
        Topology topology =
                ClusterFiles.generate(directory, ClusterPlan.createLocal(FULL_LAYOUT, 9_000, tuning), EXCHANGE);

        assertThat(topology.layout()).isEqualTo(FULL_LAYOUT);
        assertThat(topology.tuning()).isEqualTo(tuning);
        assertThat(topology.tlsDirectory()).isNull();
        assertThat(topology.nodes())
                .hasSize(204)
                .flatExtracting(ReplicaDefinition::listEndpoints)
                .allMatch(endpoint ->
                        endpoint.host().equals("127.0.0.1") && endpoint.port() >= 9_000 && endpoint.port() <= 9_999);
        assertThat(topology.getNode("engine-1-c").id()).isEqualTo(49 * 3 + 2);
    }

    @Test
    void replicasAndLeadersSpreadOverTheHosts() throws IOException {
        List<String> hosts = IntStream.range(0, 9)
                .mapToObj(index -> "host" + index + ".example")
                .toList();
        Topology topology = ClusterFiles.generate(
                directory, new ClusterPlan(FULL_LAYOUT, hosts, 9_000, false, Tuning.DEFAULTS), EXCHANGE);

        Map<String, Integer> leaderCounts = new HashMap<>();
        for (int group = 0; group < FULL_LAYOUT.getGroupCount(); group++) {
            List<String> groupHosts = topology.nodes().subList(3 * group, 3 * group + 3).stream()
                    .map(node -> node.address().host())
                    .toList();
            assertThat(groupHosts).doesNotHaveDuplicates();
            leaderCounts.merge(groupHosts.get(topology.getPreferredLeader(group)), 1, Integer::sum);
        }
        assertThat(leaderCounts.values()).hasSize(9).containsOnly(7, 8);
        assertThat(topology.tlsDirectory()).as("TLS was explicitly turned off").isNull();
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {"host = \"127.0.0.1\"|host = \"192.0.2.1\"", "fix_port|bind_host = \"0.0.0.0\" #"})
    void leavingLoopbackTurnsTlsOn(String original, String replacement) throws IOException {
        Topology topology = Topology.read(editTopology(original, replacement));

        assertThatThrownBy(() -> topology.createNodeTlsContext(topology.nodes().get(1)))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining("127.0.0.1.p12: cannot load the TLS key store");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            version = 1       | version = 2                       | version 2 is not supported
            version = 1       | version = = 1                     | cluster.toml:2: invalid TOML
            data_directory    | data_dir                          | unknown key 'data_dir'
            cluster_id = "    | cluster_id = "x                   | must be 16 lower-case hexadecimal digits
            port = 9000       | port = 70000                      | [[nodes]] entry 1: port 70000 is not between
            port = 9000       | port = "9000"                     | key 'port' must be a 32-bit integer
            port = 9003       | port = 9001                       | is used by both gateway-0-a and gateway-0-b
            127.0.0.1         | ../key                            | is not a host name
            gateway-0-b       | gateway-0-a                       | node gateway-0-a is listed twice
            engine-0-c        | engine-1-c                        | node engine-0-c is missing
            [tuning]          | tuning = {max_connections = 0}    | max_connections is '0'; expected an integer from 1
            [tuning]          | tuning = {metrics_access = 1}     | metrics_access is '1'; expected one of
            [tuning]          | tuning = {connections = 1}        | unknown setting 'connections'
            """)
    void invalidTopologyNamesTheCause(String original, String replacement, String expectedMessage) throws IOException {
        Path file = editTopology(original, replacement);

        assertThatThrownBy(() -> Topology.read(file))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageStartingWith(file.toString())
                .hasMessageContaining(expectedMessage);
    }

    @Test
    void secretsArePrivateAndNodesHoldOnlyHashes() throws IOException {
        var plan = new ClusterPlan(new GroupLayout(1, 1, 1), List.of("localhost"), 9_000, true, Tuning.DEFAULTS);
        Path nodeFile = ClusterFiles.generate(directory, plan, EXCHANGE).nodeCredentialsFile();
        String token =
                UserCredentials.read(directory.resolve("credentials.toml")).getFirstToken(UserRole.MEMBER);

        for (String name : List.of("credentials.toml", "node-credentials.toml", "tls/localhost.p12")) {
            assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(directory.resolve(name))))
                    .isEqualTo("rw-------");
        }
        assertThat(Files.readString(nodeFile)).doesNotContain(token);
        assertThat(NodeCredentials.read(nodeFile).findUser(Tokens.hashToken(token)))
                .isEqualTo(new Command.FileUser("ALPHA.1", AccessRole.MEMBER, Tokens.hashToken(token)));
        assertThatThrownBy(() -> ClusterFiles.generate(directory, plan, EXCHANGE))
                .hasMessageContaining("already exists");

        Files.setPosixFilePermissions(nodeFile, PosixFilePermissions.fromString("rw-r--r--"));
        assertThatThrownBy(() -> NodeCredentials.read(nodeFile)).hasMessageContaining("chmod 600");
    }

    private Path editTopology(String original, String replacement) throws IOException {
        ClusterFiles.generate(
                directory, ClusterPlan.createLocal(new GroupLayout(1, 1, 1), 9_000, Tuning.DEFAULTS), EXCHANGE);
        Path file = directory.resolve(ClusterFiles.TOPOLOGY_FILE);
        return Files.writeString(file, Files.readString(file).replaceFirst(Pattern.quote(original), replacement));
    }
}
