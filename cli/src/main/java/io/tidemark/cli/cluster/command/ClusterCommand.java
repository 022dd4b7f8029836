package io.tidemark.cli.cluster.command;

import picocli.CommandLine.Command;

@Command(
        name = "cluster",
        description = "Start, inspect, stop, back up and recover a cluster, or prepare one for several hosts.",
        subcommands = {
            ClusterStartCommand.class,
            ClusterStatusCommand.class,
            ClusterStopCommand.class,
            ClusterPlaceCommand.class,
            ClusterMoveNodeCommand.class,
            ClusterInitCommand.class,
            ClusterBackupCommand.class,
            ClusterStandbyCommand.class,
            ClusterRecoverCommand.class
        })
public final class ClusterCommand {}
