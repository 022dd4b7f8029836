package io.tidemark.recovery;

import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.protocol.net.Endpoint;
import io.tidemark.recovery.directory.ConfigFiles;
import io.tidemark.server.config.Certificates;
import io.tidemark.server.config.ClusterFiles;
import io.tidemark.server.config.Topology;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Writes the topology file of a recovered cluster. Its new {@code cluster_id} shuts out the nodes and resume points of the old one. */
final class RecoveredTopology {
    private static final Pattern HOST_LINE = Pattern.compile("(?m)^[ \\t]*host[ \\t]*=[ \\t]*[\"']([^\"']*)[\"']");

    private RecoveredTopology() {}

    /** {@code hosts}, unless empty, replaces those of {@code source} in their order. */
    static String formatTopology(Topology source, List<String> hosts) throws IOException {
        String text = ConfigFiles.removeKeys(ConfigFiles.readTopologyText(source), "standby")
                .replace(formatId(source.clusterId()), formatId(new SecureRandom().nextLong()));
        if (hosts.isEmpty()) {
            return text;
        }
        List<String> oldHosts = listHosts(source);
        if (hosts.size() != oldHosts.size() || Set.copyOf(hosts).size() < hosts.size()) {
            throw new InvalidInputException(
                    "--hosts must name one different host for each of " + String.join(", ", oldHosts));
        }
        hosts.forEach(host -> new Endpoint(host, Endpoint.MAX_PORT));
        return HOST_LINE
                .matcher(ConfigFiles.removeKeys(text, "bind_host"))
                .replaceAll(line ->
                        Matcher.quoteReplacement("host = \"" + hosts.get(oldHosts.indexOf(line.group(1))) + "\""));
    }

    static Topology writeTopology(String text, Path directory) throws IOException {
        Path file = directory.resolve(ClusterFiles.TOPOLOGY_FILE);
        ClusterFiles.writePublicFile(file, text);
        Topology topology = Topology.read(file);
        if (!topology.nodes().stream().allMatch(node -> node.dataDirectory().startsWith(directory))) {
            throw new InvalidInputException("the topology must have each data_directory key on a line of its own");
        }
        return topology;
    }

    /** Replaces the authority and all key stores if a host has none, and returns whether it has. */
    static boolean completeCertificates(Topology topology) throws IOException {
        Path directory = topology.tlsDirectory();
        List<String> hosts = listHosts(topology);
        if (directory == null
                || hosts.stream().allMatch(host -> Files.exists(ClusterFiles.getKeyStoreFile(directory, host)))) {
            return false;
        }
        Certificates.generate(directory, hosts);
        return true;
    }

    private static List<String> listHosts(Topology topology) {
        return topology.nodes().stream()
                .map(node -> node.address().host())
                .distinct()
                .toList();
    }

    private static String formatId(long clusterId) {
        return HexFormat.of().toHexDigits(clusterId);
    }
}
