package io.tidemark.cli.cluster.command;

import picocli.CommandLine.Command;

@Command(
        name = "cluster",
        description = "Start, inspect and stop a cluster, or prepare one for several hosts.",
        subcommands = {
            ClusterStartCommand.class,
            ClusterStatusCommand.class,
            ClusterStopCommand.class,
            ClusterPlaceCommand.class,
            ClusterInitCommand.class
        })
public final class ClusterCommand {}
