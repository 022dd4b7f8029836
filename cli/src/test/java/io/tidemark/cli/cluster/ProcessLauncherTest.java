package io.tidemark.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class ProcessLauncherTest {
    private static final int SESSION_FIELD_INDEX = 5;

    @TempDir
    Path directory;

    @Test
    void passesShellSyntaxAsText() throws IOException {
        String text = "it's $(exit 1) `false` \"$HOME\" \\ * ; &\nsecond line";
        Path logFile = directory.resolve("it's $HOME.log");
        try (var launcher = new ProcessLauncher(directory, Map.of())) {
            long pid = launcher.startProcess(List.of("printf", "%s", text), logFile);

            assertThat(launcher.awaitExitCode(pid)).isZero();
        }
        assertThat(logFile).hasContent(text);
    }

    @Test
    void startsProcessesThatReceiveInterrupts() throws IOException {
        try (var launcher = new ProcessLauncher(directory, Map.of())) {
            Process child = new ProcessBuilder("sh", "-c", "kill -INT $$").start();
            long pid = launcher.startProcess(List.of("sh", "-c", "kill -INT $$"), directory.resolve("log"));

            assertThat(launcher.awaitExitCode(pid))
                    .isEqualTo(child.onExit().join().exitValue());
        }
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void startsAllProcessesInOneNewSession() throws IOException {
        Path logFile = directory.resolve("log");
        try (var launcher = new ProcessLauncher(directory, Map.of())) {
            for (int i = 0; i < 2; i++) {
                long pid = launcher.startProcess(List.of("cat", "/proc/self/stat"), logFile);
                assertThat(launcher.awaitExitCode(pid)).isZero();
            }
        }

        assertThat(Files.readAllLines(logFile).stream()
                        .map(ProcessLauncherTest::parseSession)
                        .distinct())
                .singleElement()
                .isNotEqualTo(parseSession(Files.readString(Path.of("/proc/self/stat"))));
    }

    private static String parseSession(String statLine) {
        return statLine.split(" ", -1)[SESSION_FIELD_INDEX];
    }
}
