package io.tidemark.server.config.edit;

import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.protocol.net.Endpoint;
import io.tidemark.server.config.ClusterFiles;
import io.tidemark.server.config.ProcessConfig;
import io.tidemark.server.config.ReplicaDefinition;
import io.tidemark.server.config.TomlTable;
import io.tidemark.server.config.Topology;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Gives processes another machine in a topology file. Their replicas and loops stay, so the routes of running nodes remain valid. */
public final class NodeRelocation {
    private NodeRelocation() {}

    /** Raises the incarnation of each process. A port stays unless another process on {@code host} has it. */
    public static void relocateProcesses(Path file, List<ProcessConfig> processes, String host) throws IOException {
        Topology topology = Topology.read(file);
        List<ReplicaDefinition> replicas = processes.stream()
                .flatMap(process -> topology.listReplicas(process).stream())
                .toList();
        List<ReplicaDefinition> residents = topology.nodes().stream()
                .filter(node -> node.address().host().equals(host) && !replicas.contains(node))
                .toList();
        checkDistinctGroups(replicas, residents, host);
        int portOffset = computePortOffset(replicas, residents);
        Map<String, Map<String, String>> valuesByNode = new LinkedHashMap<>();
        for (ReplicaDefinition replica : replicas) {
            Map<String, String> values = new LinkedHashMap<>();
            values.put("host", TomlTable.quoteString(host));
            values.put("port", Integer.toString(replica.address().port() + portOffset));
            values.put("http_port", Integer.toString(replica.httpAddress().port() + portOffset));
            Endpoint fixAddress = replica.fixAddress();
            values.put("fix_port", fixAddress == null ? "" : Integer.toString(fixAddress.port() + portOffset));
            if (!replica.address().host().equals(host)
                    && !Set.of("0.0.0.0", "::").contains(replica.bindHost())) {
                values.put("bind_host", "");
            }
            values.put("original_host", TomlTable.quoteString(replica.originalHost()));
            values.put(
                    "incarnation", Integer.toString(topology.getIncarnation(topology.getProcessOf(replica.id())) + 1));
            valuesByNode.put(replica.name(), values);
        }
        TopologyEditor.writeKeys(file, valuesByNode, edited -> checkTls(topology, edited, host));
    }

    /** The hosts of a cluster on one machine fail together anyway. */
    private static void checkDistinctGroups(
            List<ReplicaDefinition> replicas, List<ReplicaDefinition> residents, String host) {
        for (ReplicaDefinition replica : replicas) {
            for (ReplicaDefinition resident : residents) {
                if (replica.getGroup() == resident.getGroup() && !ReplicaDefinition.isLoopbackHost(host)) {
                    throw new InvalidInputException(host + " already has " + resident.name()
                            + ", so its loss would stop the group of " + replica.name());
                }
            }
        }
    }

    private static int computePortOffset(List<ReplicaDefinition> replicas, List<ReplicaDefinition> residents) {
        BitSet ports = collectPorts(replicas);
        BitSet usedPorts = collectPorts(residents);
        return ports.intersects(usedPorts) ? usedPorts.length() - ports.nextSetBit(0) : 0;
    }

    private static BitSet collectPorts(List<ReplicaDefinition> replicas) {
        var ports = new BitSet();
        replicas.forEach(replica -> replica.listEndpoints().forEach(endpoint -> ports.set(endpoint.port())));
        return ports;
    }

    private static void checkTls(Topology topology, Topology edited, String host) {
        Path directory = topology.tlsDirectory();
        if (!Objects.equals(directory, edited.tlsDirectory())) {
            throw new InvalidInputException("the host " + host + " would turn TLS " + (directory == null ? "on" : "off")
                    + "; first set tls = " + (directory != null) + " in " + topology.file());
        }
        if (directory != null && !Files.exists(ClusterFiles.getKeyStoreFile(directory, host))) {
            throw new InvalidInputException(
                    ClusterFiles.getKeyStoreFile(directory, host) + " is missing; provide a certificate for " + host
                            + " from an authority in ca.pem (docs/security.md#tls)");
        }
    }
}
