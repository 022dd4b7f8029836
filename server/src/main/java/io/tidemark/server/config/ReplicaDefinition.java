package io.tidemark.server.config;

import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.net.Endpoint;
import io.tidemark.replication.io.ReplicaIds;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One node of the topology.
 *
 * @param id its number in {@link ReplicaIds}
 * @param name its group's name and a replica letter, such as {@code gateway-3-b}
 * @param address where clients and peers reach it
 * @param fixAddress present only on a gateway that serves FIX
 * @param bindHost the local address of its listeners
 * @param incarnation rises when its process moves to another machine
 * @param originalHost its host before the first move. It determines the preferred leaders, on which running nodes must agree
 */
public record ReplicaDefinition(
        int id,
        String name,
        Endpoint address,
        Endpoint httpAddress,
        @Nullable Endpoint fixAddress,
        String bindHost,
        Path dataDirectory,
        int incarnation,
        String originalHost) {
    private static final Pattern LOOPBACK_HOST = Pattern.compile("localhost|::1|127(\\.[0-9]{1,3}){3}");

    public static String formatName(GroupLayout layout, int node) {
        return layout.getGroupName(ReplicaIds.getGroup(node)) + "-" + (char) ('a' + ReplicaIds.getReplica(node));
    }

    /** Decides by the text alone, so that the result is the same on every host and needs no name service. */
    public static boolean isLoopbackHost(String host) {
        return LOOPBACK_HOST.matcher(host).matches();
    }

    /** Returns the directory of a shard's archive files. */
    public Path getArchiveDirectory() {
        return dataDirectory.resolve("archive");
    }

    public int getGroup() {
        return ReplicaIds.getGroup(id);
    }

    /** Returns the local address on which to listen for connections to {@code endpoint}. */
    public Endpoint getBindAddress(Endpoint endpoint) {
        return new Endpoint(bindHost, endpoint.port());
    }

    boolean isLoopback() {
        return isLoopbackHost(address.host()) && isLoopbackHost(bindHost);
    }

    public List<Endpoint> listEndpoints() {
        return fixAddress == null ? List.of(address, httpAddress) : List.of(address, httpAddress, fixAddress);
    }
}
