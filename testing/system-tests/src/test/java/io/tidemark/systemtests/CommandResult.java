package io.tidemark.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cli.Tidemark;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.stream.Stream;

/** The outcome of a {@code tidemark} command that ran in the test's JVM. */
public record CommandResult(int exitCode, String output, String errorOutput) {
    public static CommandResult runCommand(Object... arguments) {
        var output = new StringWriter();
        var errorOutput = new StringWriter();
        int exitCode = Tidemark.createCommandLine()
                .setOut(new PrintWriter(output))
                .setErr(new PrintWriter(errorOutput))
                .execute(Stream.of(arguments).map(Object::toString).toArray(String[]::new));
        return new CommandResult(exitCode, output.toString(), errorOutput.toString());
    }

    /** Returns the output. */
    public String assertSuccess() {
        assertThat(exitCode)
                .as("exit code of a command that printed%n%s%s", output, errorOutput)
                .isZero();
        return output;
    }
}
