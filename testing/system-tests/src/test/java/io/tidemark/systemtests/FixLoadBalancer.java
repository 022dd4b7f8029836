package io.tidemark.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.net.Endpoint;
import io.tidemark.replication.io.ReplicaIds;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** A process of HAProxy with the configuration of {@code docs/fix.md}, in front of gateway 0. */
final class FixLoadBalancer implements AutoCloseable {
    private final Endpoint address;
    private final Process process;

    FixLoadBalancer(TestCluster cluster, Path directory) throws IOException {
        try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            address = new Endpoint("127.0.0.1", socket.getLocalPort());
        }
        String manual = Files.readString(Path.of("../../docs/fix.md"));
        int start = manual.indexOf("listen fix");
        String config = manual.substring(start, manual.indexOf("```", start)).replace(":9878", ":" + address.port());
        for (int replica = 0; replica < ReplicaIds.REPLICA_COUNT; replica++) {
            var node = cluster.getDirectory().topology().nodes().get(ReplicaIds.getNode(0, replica));
            config = config.replace(
                    "gateway-0-%c.example:7102 check port 7101".formatted('a' + replica),
                    "%s:%d check port %d"
                            .formatted(
                                    node.fixAddress().host(),
                                    node.fixAddress().port(),
                                    node.httpAddress().port()));
        }
        assertThat(config).as("HAProxy configuration").doesNotContain(".example");
        Path configFile = Files.writeString(directory.resolve("haproxy.cfg"), config);
        process = new ProcessBuilder("/usr/sbin/haproxy", "-db", "-n", "100", "-f", configFile.toString())
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve("haproxy.log").toFile())
                .start();
    }

    List<Endpoint> listAddresses() {
        return List.of(address);
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }
}
