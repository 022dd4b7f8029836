package io.tidemark.cli.cluster;

import io.tidemark.client.core.ClientConfig;
import io.tidemark.protocol.wire.UserRole;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The {@code --data} option of the commands that address a cluster. */
public final class ClusterAccess {
    @Option(
            names = "--data",
            required = true,
            paramLabel = "DIR",
            description = "The cluster's directory, with its topology and credentials.")
    public Path dataDirectory;

    public ClusterDirectory openCluster() throws IOException {
        return ClusterDirectory.open(dataDirectory);
    }

    public ClientConfig createClientConfig(UserRole role) throws IOException {
        return openCluster().createClientConfig(role);
    }
}
