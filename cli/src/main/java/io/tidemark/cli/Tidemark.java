package io.tidemark.cli;

import io.tidemark.cli.cluster.command.ClusterCommand;
import io.tidemark.cli.desk.DeskCommand;
import io.tidemark.cli.io.ErrorReporter;
import io.tidemark.cli.io.StandardOutput;
import io.tidemark.cli.trail.RecordCommand;
import io.tidemark.protocol.Release;
import java.io.PrintStream;
import java.nio.charset.Charset;
import java.util.List;
import java.util.Locale;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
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
        versionProvider = Tidemark.ReleaseVersion.class)
public final class Tidemark {
    private static final List<Class<?>> SUBCOMMANDS = List.of(
            DemoCommand.class,
            GenerateCommand.class,
            SimulateCommand.class,
            NodeCommand.class,
            ClusterCommand.class,
            ReplayCommand.class,
            MembersCommand.class,
            DeskCommand.class,
            RecordCommand.class,
            MergeCommand.class,
            AuditCommand.class,
            HelpCommand.class);

    private Tidemark() {}

    public static void main(String[] arguments) {
        Locale.setDefault(Locale.ROOT);
        var standardOutput = new StandardOutput();
        System.setOut(new PrintStream(standardOutput, /* autoFlush= */ true, Charset.defaultCharset()));
        // Building the options of every subcommand is a large part of a node's start, so only the named one is built.
        List<Class<?>> named = SUBCOMMANDS.stream()
                .filter(type -> arguments.length > 0
                        && type.getAnnotation(Command.class).name().equals(arguments[0])
                        && type != HelpCommand.class)
                .toList();
        CommandLine command = createRootCommand(named.isEmpty() ? SUBCOMMANDS : named);
        command.setOut(command.getOut()); // Shares one buffer with all subcommands.
        int exitCode = command.execute(arguments);
        command.getOut().flush();
        // A PrintStream throws no exception.
        if (System.out.checkError()) {
            standardOutput
                    .describeFailure()
                    .ifPresent(cause -> command.getErr()
                            .println("tidemark: cannot write to standard output, so the output is incomplete: "
                                    + cause));
            exitCode = Math.max(exitCode, ExitCode.SOFTWARE);
        }
        System.exit(exitCode);
    }

    /** Creates the parser. Commands print to its {@code getOut()} and {@code getErr()}, which tests replace. */
    public static CommandLine createCommandLine() {
        return createRootCommand(SUBCOMMANDS);
    }

    /** Creates a parser for {@code command} that reports errors as the tidemark command does. */
    public static CommandLine createCommandLine(Object command) {
        return configureParser(new CommandLine(command));
    }

    private static CommandLine createRootCommand(List<Class<?>> subcommands) {
        var root = new CommandLine(new Tidemark());
        subcommands.forEach(root::addSubcommand);
        return configureParser(root);
    }

    private static CommandLine configureParser(CommandLine parser) {
        ErrorReporter errorReporter = new ErrorReporter();
        return parser.setCaseInsensitiveEnumValuesAllowed(true)
                .setExpandAtFiles(false)
                .setParameterExceptionHandler(errorReporter)
                .setExecutionExceptionHandler(errorReporter);
    }

    static final class ReleaseVersion implements IVersionProvider {
        @Override
        public String[] getVersion() {
            return new String[] {"tidemark " + Release.VERSION};
        }
    }
}
