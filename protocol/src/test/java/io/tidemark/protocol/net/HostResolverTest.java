package io.tidemark.protocol.net;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A child JVM takes its names from a hosts file. A named pipe in its place is a name service that does not respond. */
class HostResolverTest {
    public static void main(String[] arguments) throws Exception {
        Path hostsFile = Path.of(System.getProperty("jdk.net.hosts.file"));
        var endpoint = new Endpoint("node.example", 1);
        Files.writeString(hostsFile, "127.0.0.2 node.example\n");
        System.out.println(endpoint.resolveAddress().getAddress().getHostAddress());

        Files.writeString(hostsFile, "127.0.0.3 node.example\n");
        while (!endpoint.resolveAddress().getAddress().getHostAddress().equals("127.0.0.3")) {
            Thread.sleep(10);
        }

        Files.delete(hostsFile);
        new ProcessBuilder("mkfifo", hostsFile.toString()).start().waitFor();
        for (int attempt = 0; attempt < 3; attempt++) {
            Thread.sleep(600);
            System.out.println(endpoint.resolveAddress().getAddress().getHostAddress());
        }
    }

    @Test
    void addressFollowsItsNameAndOutlastsAnOutageOfTheNameService(@TempDir Path directory) throws Exception {
        Path output = directory.resolve("output");
        Process process = new ProcessBuilder(
                        ProcessHandle.current().info().command().orElseThrow(),
                        "-Djdk.net.hosts.file=" + directory.resolve("hosts"),
                        "-Dsun.net.inetaddr.ttl=0",
                        "-Dsun.net.inetaddr.negative.ttl=0",
                        "-cp",
                        System.getProperty("java.class.path"),
                        HostResolverTest.class.getName())
                .redirectErrorStream(true)
                .redirectOutput(output.toFile())
                .start();
        try {
            assertThat(process.waitFor(30, TimeUnit.SECONDS))
                    .as("no lookup blocks")
                    .isTrue();
        } finally {
            process.destroyForcibly();
        }

        assertThat(Files.readAllLines(output, UTF_8))
                .containsExactly("127.0.0.2", "127.0.0.3", "127.0.0.3", "127.0.0.3");
    }
}
