package io.tidemark.benchmarks;

import io.tidemark.benchmarks.bulk.BulkCommand;
import io.tidemark.benchmarks.check.StateMachinesCommand;
import io.tidemark.benchmarks.failover.FailoverCommand;
import io.tidemark.benchmarks.fix.FixCommand;
import io.tidemark.benchmarks.floor.FloorCommand;
import io.tidemark.benchmarks.load.LoadCommand;
import io.tidemark.benchmarks.peer.PeerCommand;
import io.tidemark.benchmarks.scenario.ScenariosCommand;
import io.tidemark.cli.Tidemark;
import java.util.Locale;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.HelpCommand;
import picocli.CommandLine.ScopeType;

/** The entry point of {@code benchmarks/run}. Each benchmark is a subcommand. */
@Command(
        name = "benchmarks/run",
        description = "Benchmarks, and the reference systems that Tidemark is compared with.",
        scope = ScopeType.INHERIT,
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        sortOptions = false,
        usageHelpWidth = 100,
        subcommands = {
            LoadCommand.class,
            ScenariosCommand.class,
            FailoverCommand.class,
            BulkCommand.class,
            FixCommand.class,
            FloorCommand.class,
            StateMachinesCommand.class,
            PeerCommand.class,
            PoliciesCommand.class,
            HelpCommand.class,
        })
public final class Benchmarks {
    private Benchmarks() {}

    public static void main(String[] arguments) {
        Locale.setDefault(Locale.ROOT);
        System.exit(createCommandLine().execute(arguments));
    }

    static CommandLine createCommandLine() {
        return Tidemark.createCommandLine(new Benchmarks());
    }
}
