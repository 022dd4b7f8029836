package io.tidemark.cli;

import io.tidemark.cli.desk.DeskCommand;
import java.util.Objects;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.HelpCommand;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.ScopeType;

/** The entry point. Exits with 0 on success, 1 if the operation failed, and 2 for invalid input. */
@Command(
        name = "tidemark",
        description = "A replicated pre-trade margin and position-limit gate for a futures exchange.",
        scope = ScopeType.INHERIT,
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        sortOptions = false,
        usageHelpWidth = 100,
        versionProvider = Tidemark.ManifestVersion.class,
        subcommands = {
            DemoCommand.class,
            GenerateCommand.class,
            SimulateCommand.class,
            NodeCommand.class,
            ClusterCommand.class,
            ReplayCommand.class,
            MembersCommand.class,
            DeskCommand.class,
            MergeCommand.class,
            AuditCommand.class,
            HelpCommand.class,
        })
public final class Tidemark {
    private Tidemark() {}

    public static void main(String[] arguments) {
        System.exit(createCommandLine().execute(arguments));
    }

    /** Creates the parser. Commands print to its {@code getOut()} and {@code getErr()}, which tests replace. */
    public static CommandLine createCommandLine() {
        return createCommandLine(new Tidemark());
    }

    /** Creates a parser for {@code command} that reports errors as the tidemark command does. */
    public static CommandLine createCommandLine(Object command) {
        ErrorReporter errorReporter = new ErrorReporter();
        return new CommandLine(command)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExpandAtFiles(false)
                .setParameterExceptionHandler(errorReporter)
                .setExecutionExceptionHandler(errorReporter);
    }

    static final class ManifestVersion implements IVersionProvider {
        @Override
        public String[] getVersion() {
            String version = Tidemark.class.getPackage().getImplementationVersion();
            return new String[] {"tidemark " + Objects.requireNonNullElse(version, "(not packaged)")};
        }
    }
}
