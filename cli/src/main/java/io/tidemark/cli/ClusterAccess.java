package io.tidemark.cli;

import io.tidemark.cli.cluster.ClusterDirectory;
import io.tidemark.client.core.ClientConfig;
import io.tidemark.protocol.wire.UserRole;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The {@code --data} option of the commands that address a cluster. */
final class ClusterAccess {
    @Option(
            names = "--data",
            required = true,
            paramLabel = "DIR",
            description = "The cluster's directory, with its topology and credentials.")
    Path dataDirectory;

    ClusterDirectory openCluster() throws IOException {
        return ClusterDirectory.open(dataDirectory);
    }

    ClientConfig createClientConfig(UserRole role) throws IOException {
        return openCluster().createClientConfig(role);
    }
}
