package io.tidemark.benchmarks.scenario;

import picocli.CommandLine.Command;

/** Groups the scenario commands. */
@Command(
        name = "scenario",
        description = "Play a failure on a cluster, and print each figure beside its target.",
        subcommands = {
            DrainCommand.class,
            OrdinaryCommand.class,
            FloodCommand.class,
            LimitRaceCommand.class,
            PriceMoveCommand.class,
            GatewayLossCommand.class,
            TransfersCommand.class,
            OverloadCommand.class,
        })
public final class ScenariosCommand {}
