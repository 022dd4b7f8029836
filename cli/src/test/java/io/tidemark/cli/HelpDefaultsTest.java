package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;
import picocli.CommandLine.Help;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Model.PositionalParamSpec;

class HelpDefaultsTest {
    @Test
    void requiredArgumentShowsNoDefault() {
        assertThat(streamCommands(Tidemark.createCommandLine())
                        .flatMap(command -> command.getCommandSpec().args().stream()
                                .filter(argument -> argument.required()
                                        && renderHelp(command, argument).contains("Default:"))
                                .map(argument ->
                                        command.getCommandSpec().qualifiedName() + " " + argument.paramLabel())))
                .isEmpty();
    }

    private static Stream<CommandLine> streamCommands(CommandLine command) {
        return Stream.concat(
                Stream.of(command),
                command.getSubcommands().values().stream().flatMap(HelpDefaultsTest::streamCommands));
    }

    private static String renderHelp(CommandLine command, ArgSpec argument) {
        Help help = command.getHelp();
        Help.Layout layout = help.createDefaultLayout();
        if (argument instanceof OptionSpec option) {
            layout.addOption(option, help.parameterLabelRenderer());
        } else {
            layout.addPositionalParameter((PositionalParamSpec) argument, help.parameterLabelRenderer());
        }
        return layout.toString();
    }
}
