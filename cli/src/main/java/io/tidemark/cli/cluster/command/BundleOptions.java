package io.tidemark.cli.cluster.command;

import io.tidemark.cli.cluster.HostBundles;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The options of the commands that write a directory for each host. */
final class BundleOptions {
    @Option(
            names = "--install-directory",
            paramLabel = "DIR",
            defaultValue = "/opt/tidemark",
            description = "Where each host has the unpacked archive.")
    Path installDirectory;

    @Option(
            names = "--state-directory",
            paramLabel = "DIR",
            defaultValue = "/var/lib/tidemark",
            description = "Where each host has its configuration and data.")
    Path stateDirectory;

    @Option(names = "--user", paramLabel = "NAME", description = "The account that runs the nodes.")
    String user = "tidemark";

    HostBundles createBundles() {
        return new HostBundles(installDirectory, stateDirectory, user);
    }
}
