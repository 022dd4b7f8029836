package io.tidemark.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class OutputFailureTest {
    @Test
    @EnabledOnOs(OS.LINUX)
    void commandFailsIfItsOutputCannotBeWritten() throws Exception {
        Process process = createProcess().redirectOutput(new File("/dev/full")).start();

        assertThat(process.getErrorStream())
                .asString(UTF_8)
                .contains("cannot write to standard output", "No space left");
        assertThat(process.waitFor()).isOne();
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void closedPipeIsNotReported() throws Exception {
        Process process = createProcess().start();
        process.getInputStream().close();

        assertThat(process.getErrorStream()).asString(UTF_8).isEmpty();
        assertThat(process.waitFor()).isOne();
    }

    private static ProcessBuilder createProcess() {
        var builder = new ProcessBuilder(
                ProcessHandle.current().info().command().orElseThrow(),
                "-cp",
                System.getProperty("java.class.path"),
                Tidemark.class.getName(),
                "--version");
        builder.environment().put("LC_ALL", "C");
        return builder;
    }
}
