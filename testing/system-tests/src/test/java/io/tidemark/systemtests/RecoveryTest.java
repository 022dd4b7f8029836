package io.tidemark.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cli.Tidemark;
import io.tidemark.cli.cluster.ClusterDirectory;
import io.tidemark.cli.cluster.LocalCluster;
import io.tidemark.cli.cluster.NodeProcess;
import io.tidemark.cli.cluster.NodeReport;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.net.Endpoint;
import io.tidemark.recovery.directory.Manifest;
import io.tidemark.reference.ReferenceData;
import io.tidemark.server.config.ProcessConfig;
import io.tidemark.server.config.ReplicaDefinition;
import io.tidemark.server.config.Topology;
import io.tidemark.server.export.PrimaryGuard;
import io.tidemark.server.http.PlainHttpClient;
import io.tidemark.workload.generate.WorkloadGenerator;
import io.tidemark.workload.generate.scenario.Preset;
import io.tidemark.workload.generate.scenario.Scenario;
import io.tidemark.workload.generate.scenario.WorkloadOptions;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.agrona.IoUtil;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A cluster trades, is backed up, and loses its site. The tests recover from what it leaves. */
class RecoveryTest {
    private static final Path ALERTS_FILE = Path.of("../../docs/standby-alerts.yml");
    private static final String EARLY_ID = "900000000001";
    private static final String LATE_ID = "900000000002";

    @TempDir
    static Path directory;

    private static ClusterDirectory original;
    private static String member;
    private static Endpoint standbyAddress;
    private static CommandResult recoveryBesideTheCluster;
    private static CommandResult recoveryBesideTheStandby;
    private static String standbyMetrics;

    @BeforeAll
    static void loseSite() throws Exception {
        var workload = WorkloadGenerator.generate(WorkloadOptions.builder(Preset.SMALL, Scenario.ORDINARY)
                .duration(Duration.ofSeconds(3))
                .build());
        ReferenceData data = workload.exchange().referenceData();
        member = data.getMember(0).name();
        try (var cluster = TestCluster.start(
                directory,
                workload.exchange(),
                "--nodes=3",
                "--cores=1",
                "--tls",
                "--set=warm_up_cpu_seconds=0",
                "--set=log_retention_kib=1024")) {
            original = cluster.getDirectory();
            standbyAddress = new Endpoint("127.0.0.1", ForkPorts.findFreeRange(new GroupLayout(1, 1, 1)));
            Files.writeString(
                    original.getTopologyFile(),
                    "standby = \"" + standbyAddress + "\"\n" + Files.readString(original.getTopologyFile()));
            Process standby = startStandby("standby");
            try {
                workload.writeTo(directory.resolve("workload"));
                var replay = CompletableFuture.supplyAsync(
                        () -> cluster.runCommand("replay", "--tape", directory.resolve("workload/tape.csv")));
                cluster.runCommand("desk", "deposit", member, "1", "--id", EARLY_ID)
                        .assertSuccess();
                cluster.runCommand("cluster", "backup", "--output", directory.resolve("backup"))
                        .assertSuccess();
                replay.join().assertSuccess();
                cluster.runCommand("desk", "deposit", member, "1", "--id", LATE_ID)
                        .assertSuccess();
                awaitStandby();
                recoveryBesideTheCluster = recoverCluster("refused", "--from", directory.resolve("backup"));
                new LocalCluster(original).killNodes();
                recoveryBesideTheStandby = recoverCluster("refused", "--from", directory.resolve("standby"));
            } finally {
                standby.destroyForcibly().waitFor();
                System.out.print(Files.readString(directory.resolve("standby.log")));
            }
        }
    }

    @Test
    void backupGivesAHaltedClusterThatPassesTheAudit() throws Exception {
        assertThat(recoveryBesideTheCluster.errorOutput()).contains("of the old cluster accepts connections");
        assertThat(CommandResult.runCommand("cluster", "start", "--data", directory.resolve("backup"))
                        .errorOutput())
                .contains("is a backup or a standby");
        // The refused attempt has left this directory incomplete.
        assertThat(CommandResult.runCommand("cluster", "start", "--data", directory.resolve("refused"))
                        .errorOutput())
                .contains("has not finished; repeat it");

        recoverCluster("refused", "--from", directory.resolve("backup")).assertSuccess();

        try (var cluster = new TestCluster(ClusterDirectory.open(directory.resolve("refused")))) {
            assertThat(cluster.getDirectory().topology().clusterId())
                    .isNotEqualTo(original.topology().clusterId());
            cluster.startMissingNodes();
            assertThat(cluster.runCommand("desk", "transfers", member, "1").assertSuccess())
                    .contains(EARLY_ID)
                    .doesNotContain(LATE_ID);
            assertThat(cluster.runCommand("desk", "withdraw", member, "1", "--id", LATE_ID)
                            .errorOutput())
                    .contains("halted");
            cluster.runCommand("desk", "resume", "--market").assertSuccess();
            cluster.runCommand("desk", "withdraw", member, "1", "--id", LATE_ID).assertSuccess();
            cluster.runCommand("audit").assertSuccess();
        }
    }

    /** B1004. */
    @Test
    void clusterThatHasChangedItsAddressesSinceTheBackupIsFound() throws Exception {
        Path backup = copyTree("backup", "relocated-backup");
        Path topologyFile =
                Files.createDirectory(directory.resolve("relocated")).resolve("cluster.toml");
        Files.writeString(backup.resolve("origin"), topologyFile + "\n");
        Manifest.writeManifest(backup);
        ReadmeTest.runCommand(directory, "cp -a data/tls relocated/");
        try (var listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            Files.writeString(
                    topologyFile,
                    Files.readString(original.getTopologyFile())
                            .replaceFirst("http_port = [0-9]+", "http_port = " + listener.getLocalPort()));

            assertThat(recoverCluster("beside-relocated", "--from", backup).errorOutput())
                    .contains("accepts connections at 127.0.0.1:" + listener.getLocalPort());
        }
    }

    @Test
    void damagedPartialOrMixedBackupIsRefusedWithTheNameOfTheFile() throws Exception {
        Path backup = copyTree("backup", "damaged");
        Path file;
        try (Stream<Path> files = Files.walk(backup.resolve("groups/ledger-0"))) {
            file = files.filter(Files::isRegularFile).findFirst().orElseThrow();
        }
        byte[] content = Files.readAllBytes(file);
        content[content.length / 2] ^= 1;
        Files.write(file, content);
        assertThat(recoverCluster("unused", "--from", backup).errorOutput())
                .contains(file + " does not match its hash");

        Files.delete(file);
        assertThat(recoverCluster("unused", "--from", backup).errorOutput()).contains(file + " is missing");

        content[content.length / 2] ^= 1;
        Files.write(file, content);
        Path foreignFile = Files.write(file.resolveSibling("snapshot-000000000000999999"), content);
        assertThat(recoverCluster("unused", "--from", backup).errorOutput()).contains(foreignFile + " is not listed");

        Files.delete(backup.resolve("manifest"));
        assertThat(recoverCluster("unused", "--from", backup).errorOutput()).contains("manifest is missing");
    }

    @Test
    void oneSurvivingNodeGivesABundleForEachNewHost() throws Exception {
        Topology survivor = copyCluster("survivor");
        deleteDisks(survivor, survivor.processes().subList(0, 2));
        // The replicas of a process share a host, and the host names decide nothing else.
        String text = Files.readString(survivor.file());
        for (ReplicaDefinition node : survivor.nodes()) {
            int hostNumber = survivor.processes().indexOf(survivor.getProcessOf(node.id())) + 1;
            text = text.replaceFirst(
                    "(?s)(name = \"" + node.name() + "\".*?host = \")127.0.0.1", "$1127.0.0." + hostNumber);
        }
        Files.writeString(survivor.file(), text);

        String output = recoverCluster(
                        "moved", "--from", directory.resolve("survivor"), "--hosts", "a.test,b.test,c.test")
                .assertSuccess();

        assertThat(output).contains("give every client");
        assertThat(hasLateDeposit("moved")).isTrue();
        Topology host = Topology.read(directory.resolve("moved/hosts/b.test/cluster.toml"));
        assertThat(host.standby()).isNull();
        assertThat(host.nodes())
                .filteredOn(node -> node.address().host().equals("b.test"))
                .hasSize(host.layout().getGroupCount())
                .allSatisfy(node -> {
                    assertThat(node.dataDirectory()).isDirectoryContaining("glob:**/snapshot-*");
                    assertThat(host.createNodeTlsContext(node)).isNotNull();
                });
        assertThat(directory.resolve("moved/hosts/b.test/systemd")).isDirectoryContaining("glob:**.service");
    }

    @Test
    void backupReadsTheDirectoriesOfGroupsThatDoNotRespond() throws Exception {
        Path backup = directory.resolve("late-backup");

        CommandResult.runCommand("cluster", "backup", "--data", original.path(), "--output", backup)
                .assertSuccess();

        recoverCluster("late", "--from", backup).assertSuccess();
        assertThat(hasLateDeposit("late")).isTrue();
    }

    @Test
    void groupWithoutASurvivorIsNamed() throws Exception {
        Topology remains = copyCluster("remains");
        remains.nodes().stream()
                .filter(node -> node.name().startsWith("gateway-1-"))
                .forEach(node -> IoUtil.delete(node.dataDirectory().toFile(), /* ignoreFailures= */ false));

        assertThat(recoverCluster("without-gateway", "--from", directory.resolve("remains"))
                        .errorOutput())
                .contains("no source has a log of gateway-1");

        String output = recoverCluster(
                        "without-gateway",
                        "--from",
                        directory.resolve("remains"),
                        "--from",
                        directory.resolve("backup"))
                .assertSuccess();

        // B1006.
        assertThat(output).containsPattern("The log in \\S+/backup/groups/\\S+ ends first");
        String report = Files.readString(directory.resolve("without-gateway/lost-changes.jsonl"));
        assertThat(report).doesNotContain(EARLY_ID);
        assertThat(report.contains(LATE_ID))
                .as("the deposit is reported unless it is kept")
                .isNotEqualTo(hasLateDeposit("without-gateway"));
    }

    @Test
    void standbyIsPromotedOnlyOnceTheFirstSiteIsOff() throws Exception {
        Path standby = copyTree("standby", "promoted-standby");
        assertThat(recoveryBesideTheStandby.errorOutput()).contains("is in use by a standby");
        assertThat(recoverCluster("promoted", "--from", standby).errorOutput()).contains("--primary-is-off");

        recoverCluster("promoted", "--from", standby, "--primary-is-off").assertSuccess();

        assertThat(hasLateDeposit("promoted")).isTrue();
        assertThat(CommandResult.runCommand("cluster", "standby", "--data", original.path(), "--output", standby)
                        .errorOutput())
                .contains("must stay off");
    }

    /** B1001: its directory may replace that of a promoted standby. */
    @Test
    void standbyThatHasNeverFollowedTheClusterConfirmsNothing() throws Exception {
        Process standby = startStandby("empty-standby");
        try {
            TestCluster.waitUntil(
                    "the standby listens and finds no replica",
                    () -> Files.readString(directory.resolve("empty-standby.log"))
                            .contains("cannot copy"));

            assertThat(readConfirmation()).isNotEqualTo(PrimaryGuard.computeConfirmation(original.topology(), "x"));
        } finally {
            standby.destroyForcibly().waitFor();
        }
    }

    @Test
    void firstSiteWaitsForAConfirmationAfterARestart() throws Exception {
        copyCluster("restarted");
        try (var cluster = new TestCluster(ClusterDirectory.open(directory.resolve("restarted")))) {
            ClusterDirectory restarted = cluster.getDirectory();
            Path confirmation = Files.createFile(restarted.path().resolve(PrimaryGuard.CONFIRMATION_FILE));
            Files.setLastModifiedTime(confirmation, Files.getLastModifiedTime(original.getTopologyFile()));
            var node = new NodeProcess(restarted, restarted.topology().nodes().get(0));
            node.start(List.of(), List.of());
            TestCluster.waitUntil(
                    "the node waits", () -> Files.readString(node.getLogFile()).contains("may have been promoted"));

            TestCluster.waitUntil("the node runs", () -> {
                Files.writeString(confirmation, "");
                return cluster.listNodes().stream().anyMatch(report -> report.state() == NodeReport.State.NOT_READY);
            });

            // The other nodes start later than the confirmation, and rely on this one.
            cluster.startMissingNodes();
        }
    }

    @Test
    void standbyServesEverySeriesThatItsAlertsUse() throws Exception {
        MetricsTest.runPromtool("", "check", "rules", ALERTS_FILE.toString());
        MetricsTest.runPromtool(standbyMetrics, "check", "metrics");
        assertThat(standbyMetrics)
                .contains(Pattern.compile("tidemark_\\w+")
                        .matcher(Files.readString(ALERTS_FILE))
                        .results()
                        .map(MatchResult::group)
                        .toList());
    }

    private static Process startStandby(String name) throws IOException {
        var builder = new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED",
                "-XX:+UseSerialGC",
                Tidemark.class.getName(),
                "cluster",
                "standby",
                "--data=" + original.path(),
                "--output=" + directory.resolve(name),
                "--verification-interval=1");
        builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
        return builder.redirectErrorStream(true)
                .redirectOutput(directory.resolve(name + ".log").toFile())
                .start();
    }

    /** Waits until the standby has verified a checkpoint that follows this call, and has trimmed its files. */
    private static void awaitStandby() throws Exception {
        double startSeconds = System.currentTimeMillis() / 1e3;
        var client = new PlainHttpClient(null);
        TestCluster.waitUntil("the standby has verified a later checkpoint", () -> {
            try {
                standbyMetrics = client.sendGet(standbyAddress, "/metrics", null, TestCluster.TIMEOUT)
                        .getText();
            } catch (IOException notListening) {
                return false;
            }
            return readMetric("verified_timestamp_seconds") > startSeconds + 1;
        });
        assertThat(readMetric("lag_seconds")).isFinite();
        assertThat(readConfirmation()).isEqualTo(PrimaryGuard.computeConfirmation(original.topology(), "x"));
    }

    private static String readConfirmation() throws IOException {
        return new PlainHttpClient(null)
                .sendGet(standbyAddress, PrimaryGuard.CONFIRMATION_PATH + "x", null, TestCluster.TIMEOUT)
                .getText();
    }

    private static double readMetric(String name) {
        return standbyMetrics
                .lines()
                .filter(line -> line.startsWith("tidemark_standby_" + name + " "))
                .mapToDouble(line -> Double.parseDouble(line.split(" ", 2)[1].replace("Inf", "Infinity")))
                .findFirst()
                .orElseThrow();
    }

    /** Audits a recovered cluster, and returns whether its shard's snapshot records the late deposit. */
    private static boolean hasLateDeposit(String name) throws IOException {
        CommandResult.runCommand("audit", "--data", directory.resolve(name)).assertSuccess();
        try (Stream<Path> files = Files.list(directory.resolve(name + "/nodes/ledger-0-a"))) {
            Path snapshot = files.filter(Files::isRegularFile).findFirst().orElseThrow();
            return Files.readString(snapshot, StandardCharsets.ISO_8859_1).contains(LATE_ID);
        }
    }

    private static CommandResult recoverCluster(String name, Object... options) {
        return CommandResult.runCommand(
                Stream.concat(Stream.of("cluster", "recover", "--data", directory.resolve(name)), Stream.of(options))
                        .toArray());
    }

    private static void deleteDisks(Topology topology, List<ProcessConfig> processes) {
        for (ProcessConfig process : processes) {
            IoUtil.delete(process.dataDirectory().toFile(), /* ignoreFailures= */ false);
            topology.listReplicas(process)
                    .forEach(replica -> IoUtil.delete(replica.dataDirectory().toFile(), /* ignoreFailures= */ false));
        }
    }

    private static Topology copyCluster(String name) throws Exception {
        return ClusterDirectory.open(copyTree("data", name)).topology();
    }

    private static Path copyTree(String sourceName, String targetName) throws Exception {
        ReadmeTest.runCommand(directory, "cp -a " + sourceName + " " + targetName);
        return directory.resolve(targetName);
    }
}
