package io.tidemark.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cli.cluster.ClusterDirectory;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.reference.csv.ExchangeWriter;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.server.config.ClusterPlan;
import io.tidemark.server.config.ReplicaDefinition;
import io.tidemark.server.config.Topology;
import io.tidemark.server.config.tuning.Tuning;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The behaviour of the cluster commands that needs no running node. */
class ClusterCommandTest {
    @TempDir
    Path directory;

    private Exchange exchange;
    private Path exchangeDirectory;
    private Path dataDirectory;

    @BeforeEach
    void writeExchange() throws IOException {
        exchange = new Exchange(ClientLibraryTest.buildReferenceData().build());
        exchangeDirectory = Files.createDirectory(directory.resolve("exchange"));
        dataDirectory = directory.resolve("data");
        ExchangeWriter.write(exchange, exchangeDirectory);
    }

    @Test
    void busyPortIsNamedAndNothingIsCreated() throws IOException {
        int basePort = ForkPorts.findFreeRange(new GroupLayout(1, 1, 1));
        try (var socket = new ServerSocket(basePort + 4, 1, InetAddress.getLoopbackAddress())) {
            CommandResult result = runClusterCommand("start", "--exchange", exchangeDirectory, "--base-port", basePort);

            assertThat(result.exitCode()).isEqualTo(1);
            assertThat(result.errorOutput()).hasLineCount(1).contains("127.0.0.1:" + socket.getLocalPort());
            assertThat(dataDirectory).doesNotExist();
        }
    }

    @Test
    void unbalancedPositionsAreLoadedAndNamed() throws IOException {
        String contract = exchange.referenceData().getContract(0).name();
        Files.writeString(
                exchangeDirectory.resolve("positions.csv"),
                "account,contract,long,short\n%s,%s,1,0\n"
                        .formatted(exchange.referenceData().getAccountName(0), contract));

        CommandResult result =
                runClusterCommand("init", "--exchange", exchangeDirectory, "--hosts", "a.test,b.test,c.test");

        result.assertSuccess();
        assertThat(result.errorOutput()).contains("long and short lots differ", contract + " +1");
    }

    @Test
    void optionsThatContradictAnExistingClusterAreRefused() throws IOException {
        createCluster();
        Files.writeString(exchangeDirectory.resolve("members.csv"), "M9,5\n", StandardOpenOption.APPEND);

        assertInvalidInput(runClusterCommand("start", "--exchange", exchangeDirectory), "different exchange");
        assertInvalidInput(runClusterCommand("start", "--shards", 2), "--shards is 2");
    }

    @Test
    void missingClusterOrExchangeIsNamed() {
        assertInvalidInput(runClusterCommand("status"), dataDirectory + " has no cluster.toml");
        assertInvalidInput(runClusterCommand("start"), "--exchange is required");
    }

    @Test
    void nodeThatExitsAtStartUpIsReportedWithItsLog() throws IOException {
        createCluster();

        CommandResult result = runClusterCommand("start", "--java-option=-XX:+NoSuchOption");

        assertThat(result.exitCode()).isEqualTo(1);
        assertThat(result.errorOutput()).contains("exited with code 1", "NoSuchOption");
    }

    @Test
    void processThatReusesANodesPidIsNotStopped() throws IOException {
        createCluster();
        Process unrelated = new ProcessBuilder("sleep", "60").start();
        try {
            Files.writeString(
                    Files.createDirectory(dataDirectory.resolve("run")).resolve("gateway-0-a.pid"),
                    unrelated.pid() + "\n");

            assertThat(runClusterCommand("stop").assertSuccess()).startsWith("Stopped 0 nodes");
            assertThat(unrelated.isAlive()).isTrue();
        } finally {
            unrelated.destroyForcibly();
        }
    }

    @Test
    void eachHostGetsOneReplicaOfAGroupAtMostAndOnlyItsOwnSecrets() throws IOException {
        runClusterCommand("init", "--exchange", exchangeDirectory, "--hosts", "a.test,b.test,c.test,d.test")
                .assertSuccess();

        assertThat(ClusterDirectory.open(dataDirectory).topology().nodes())
                .extracting(ReplicaDefinition::getGroup, node -> node.address().host())
                .doesNotHaveDuplicates();
        Path bundle = dataDirectory.resolve("hosts/d.test");
        try (Stream<Path> files = Files.walk(bundle)) {
            assertThat(files.filter(Files::isRegularFile)
                            .map(file -> bundle.relativize(file).toString()))
                    .containsExactlyInAnyOrder(
                            "cluster.toml",
                            "exchange.bin",
                            "node-credentials.toml",
                            "tls/ca.pem",
                            "tls/d.test.p12",
                            "systemd/tidemark.target",
                            "systemd/tidemark-node-3.service");
        }
        for (String secret : List.of("node-credentials.toml", "tls/d.test.p12")) {
            assertThat(Files.getPosixFilePermissions(bundle.resolve(secret)))
                    .isEqualTo(PosixFilePermissions.fromString("rw-------"));
        }
        assertThat(Files.readAllLines(bundle.resolve("systemd/tidemark-node-3.service")))
                .as("the target stops after the node, and an invalid configuration is not restarted")
                .contains(
                        "After=network-online.target tidemark.target",
                        "RestartPreventExitStatus="
                                + CommandResult.runCommand(
                                                "node", "--config", bundle.resolve("absent.toml"), "--id", "engine-0-a")
                                        .exitCode());
        Topology topology = Topology.read(bundle.resolve("cluster.toml"));
        assertThat(topology.nodes())
                .filteredOn(node -> node.address().host().equals("d.test"))
                .isNotEmpty()
                .allSatisfy(
                        node -> assertThat(topology.createNodeTlsContext(node)).isNotNull());
    }

    /** The hosts are loopback addresses, because the command checks that no node responds. */
    @Test
    void placeReplacesTheUnitsOfEachHostAndKeepsTheirSettings() throws IOException {
        runClusterCommand(
                        "init",
                        "--exchange",
                        exchangeDirectory,
                        "--hosts",
                        "127.0.0.1,127.0.0.2,127.0.0.3",
                        "--nodes",
                        9,
                        "--user",
                        "risk",
                        "--state-directory",
                        "/srv/risk",
                        "--base-port",
                        ForkPorts.findFreeRange(new GroupLayout(1, 1, 1)))
                .assertSuccess();
        assertInvalidInput(runClusterCommand("place", "--nodes", 4), "expected 3 for one a host");

        runClusterCommand("place", "--nodes", 3).assertSuccess();

        Path bundle = dataDirectory.resolve("hosts/127.0.0.2");
        assertThat(bundle.resolve("systemd").toFile().list())
                .containsExactlyInAnyOrder("tidemark.target", "tidemark-node-1.service");
        assertThat(Files.readAllLines(bundle.resolve("systemd/tidemark-node-1.service")))
                .contains(
                        "User=risk",
                        "RequiresMountsFor=/srv/risk/nodes/node-1",
                        "RequiresMountsFor=/srv/risk/nodes/ledger-0-b/archive",
                        "ExecStart=/opt/tidemark/tidemark node --config /srv/risk/cluster.toml --id node-1");
        assertThat(Topology.read(bundle.resolve("cluster.toml")).processes()).hasSize(3);
    }

    /** B529 */
    @ParameterizedTest
    @CsvSource({"/mnt/fast/risk, /mnt/fast/risk", "../risk-data, /var/lib/risk-data"})
    void unitMayWriteToAConfiguredDataDirectory(String configuredPath, String hostPath) throws IOException {
        int basePort = ForkPorts.findFreeRange(new GroupLayout(1, 1, 1));
        runClusterCommand(
                        "init",
                        "--exchange",
                        exchangeDirectory,
                        "--hosts",
                        "127.0.0.1,127.0.0.2,127.0.0.3",
                        "--base-port",
                        basePort)
                .assertSuccess();
        Path topologyFile = dataDirectory.resolve("cluster.toml");
        Files.writeString(
                topologyFile,
                Files.readString(topologyFile)
                        .replaceFirst("(?m)^data_directory = .*", "data_directory = '" + configuredPath + "'"));

        runClusterCommand("place", "--nodes", 3).assertSuccess();

        List<String> unit =
                Files.readAllLines(dataDirectory.resolve("hosts/127.0.0.2/systemd/tidemark-node-1.service"));
        assertThat(unit).contains("RequiresMountsFor=" + hostPath + "/node-1");
        assertThat(unit)
                .filteredOn(line -> line.startsWith("ReadWritePaths="))
                .containsExactly("ReadWritePaths=/var/lib/tidemark", "ReadWritePaths=" + hostPath);
    }

    @Test
    void tooFewHostsOrAnUnsafeUnitValueAreRefused() {
        assertInvalidInput(
                runClusterCommand("init", "--exchange", exchangeDirectory, "--hosts", "a.test,b.test"),
                "--hosts has 2 entries");
        assertInvalidInput(
                runClusterCommand(
                        "init",
                        "--exchange",
                        exchangeDirectory,
                        "--hosts",
                        "a.test,b.test,c.test",
                        "--user",
                        "two\nlines"),
                "not a valid account name");
        assertThat(dataDirectory).doesNotExist();
    }

    private void createCluster() throws IOException {
        GroupLayout layout = ClusterDirectory.selectLayout(exchange, null);
        ClusterDirectory.create(
                dataDirectory,
                ClusterPlan.createLocal(layout, ForkPorts.findFreeRange(layout), Tuning.DEFAULTS),
                exchange);
    }

    private CommandResult runClusterCommand(String subcommand, Object... options) {
        return CommandResult.runCommand(
                Stream.concat(Stream.of("cluster", subcommand, "--data", dataDirectory), Stream.of(options))
                        .toArray());
    }

    private static void assertInvalidInput(CommandResult result, String expectedText) {
        assertThat(result.errorOutput()).hasLineCount(1).contains(expectedText);
        assertThat(result.exitCode()).isEqualTo(2);
    }
}
