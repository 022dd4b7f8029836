package io.tidemark.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cli.cluster.ClusterDirectory;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.Release;
import io.tidemark.protocol.user.Tokens;
import io.tidemark.protocol.wire.UserRole;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.server.access.RevocationFile;
import io.tidemark.workload.generate.WorkloadGenerator;
import io.tidemark.workload.generate.scenario.Preset;
import io.tidemark.workload.generate.scenario.Scenario;
import io.tidemark.workload.generate.scenario.WorkloadOptions;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.DisabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/** Runs the README's commands through the launcher, as a user does. Only {@code mvn verify} builds what they need. */
@DisabledIfSystemProperty(named = "quick", matches = ".*")
class ReadmeTest {
    private static final Path CHECKOUT = Path.of("../..").toAbsolutePath().normalize();
    private static final GroupLayout SMALL_LAYOUT = new GroupLayout(3, 2, 1);

    @TempDir
    Path directory;

    @Test
    void commandsRunInTheCheckout() throws Exception {
        runReadmeCommands(CHECKOUT);
    }

    @Test
    void commandsRunInTheArchive() throws Exception {
        String name = "tidemark-" + Release.VERSION;
        runCommand(directory, "tar xzf '" + CHECKOUT.resolve("cli/target/" + name + ".tar.gz") + "'");
        Path home = directory.resolve(name);

        assertThat(List.of(
                        "client/javadoc/io/tidemark/client/MemberClient.html",
                        "client/src/main/java/io/tidemark/client/MemberClient.java",
                        "protocol/src/main/resources/client-protocol.xml",
                        "protocol/src/main/resources/protocol-types.xml",
                        "server/src/main/resources/api/openapi.yaml"))
                .allSatisfy(file -> assertThat(home.resolve(file)).isNotEmptyFile());
        runReadmeCommands(home);
        assertThat(runCommand(home, "benchmarks/run policies --rate 200 --duration 1 --commit-us 2000"))
                .contains("| 2000 |");
        try (Stream<Path> files = Files.walk(home)) {
            for (Path page :
                    files.filter(file -> file.toString().endsWith(".md")).toList()) {
                DocumentationTest.checkLinks(page);
            }
        }
    }

    @Test
    void manualsRestoreWorksAfterTheOperatorsTokenWasReplaced() throws Exception {
        Path original = directory.resolve("original");
        Path restored = directory.resolve("restored");
        Path backup = directory.resolve("backup");
        Exchange exchange = WorkloadGenerator.generate(WorkloadOptions.builder(Preset.SMALL, Scenario.ORDINARY)
                        .duration(Duration.ofMillis(100))
                        .build())
                .exchange();
        try (var cluster = TestCluster.start(original, exchange, "--nodes=3")) {
            String oldToken = cluster.getDirectory().readCredentials().getFirstToken(UserRole.OPERATOR);
            cluster.runCommand("cluster", "backup", "--output", backup).assertSuccess();
            cluster.runCommand(
                            "desk", "replace-user-token", "admin", "--token-output", directory.resolve("admin.token"))
                    .assertSuccess();
            cluster.runCommand("cluster", "stop").assertSuccess();

            String commands = Pattern.compile("(?s)[.]/tidemark cluster recover --from BACKUP.*?(?=```)")
                    .matcher(Files.readString(CHECKOUT.resolve("docs/operations.md")))
                    .results()
                    .findFirst()
                    .orElseThrow()
                    .group()
                    .replace("NEW", restored.toString())
                    .replace("BACKUP", backup.toString());
            assertThat(runCommand(CHECKOUT, "set -e\n" + commands)).contains("Started 3 of 3 nodes");
            assertThat(ClusterDirectory.open(restored).topology().clusterId())
                    .as("the id that shuts out a node that was not restored")
                    .isNotEqualTo(cluster.getDirectory().topology().clusterId());
            assertThat(restored.resolve(RevocationFile.FILE_NAME)).content().contains(Tokens.hashToken(oldToken));
        } finally {
            if (ClusterDirectory.isInitialized(restored)) {
                new TestCluster(ClusterDirectory.open(restored)).close();
            }
        }
    }

    /** Only the directory and the ports are changed, so that tests can run side by side. */
    private void runReadmeCommands(Path home) throws Exception {
        List<String> commands = Pattern.compile("(?m)^\\./tidemark [^#\\n]*")
                .matcher(Files.readString(home.resolve("README.md")))
                .results()
                .map(command -> command.group().replace("/tmp/", directory + "/"))
                .toList();
        assertThat(commands).hasSizeGreaterThan(5);
        try {
            for (String command : commands) {
                boolean opensPorts = command.contains(" demo") || command.contains(" cluster start");
                String output = runCommand(
                        home, command + (opensPorts ? " --base-port " + ForkPorts.findFreeRange(SMALL_LAYOUT) : ""));
                if (command.contains(" cluster start")) {
                    assertThat(output).contains("Started 3 of 3 nodes");
                }
                if (command.contains(" demo") || command.contains(" audit")) {
                    assertThat(output).contains("Audit passed");
                }
            }
        } finally {
            if (ClusterDirectory.isInitialized(directory.resolve("cluster"))) {
                new TestCluster(ClusterDirectory.open(directory.resolve("cluster"))).close();
            }
        }
    }

    static String runCommand(Path workingDirectory, String command) throws Exception {
        Process process = new ProcessBuilder("bash", "-c", command)
                .directory(workingDirectory.toFile())
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(process.waitFor()).as("%s%n%s", command, output).isZero();
        return output;
    }
}
