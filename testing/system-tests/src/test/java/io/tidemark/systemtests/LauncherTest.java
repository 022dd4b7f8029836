package io.tidemark.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The launcher script, with stand-ins for {@code java} and {@code mvn} that show how they were called. */
class LauncherTest {
    @TempDir
    Path directory;

    private Path home;

    @BeforeEach
    void installLauncher() throws IOException {
        home = Files.createDirectory(directory.resolve("a home")).toRealPath();
        Files.copy(Path.of("../../tidemark"), home.resolve("tidemark"), StandardCopyOption.COPY_ATTRIBUTES);
        Files.createSymbolicLink(
                Files.createDirectory(directory.resolve("bin")).resolve("link"), home.resolve("tidemark"));
        writeProgram("java", "printf '%s\\n' \"$@\"");
        writeProgram("mvn", "mkdir -p cli/target && touch cli/target/tidemark.jar");
    }

    @Test
    void unpackedArchiveRunsThroughASymbolicLinkWithoutABuild() throws Exception {
        assertThat(runLauncher(0))
                .endsWith("-jar\n" + home.resolve("tidemark.jar") + "\ntwo words\n")
                .doesNotContain("building");
    }

    /** B531 */
    @ParameterizedTest
    @ValueSource(strings = {"verifier", "model", "benchmarks"})
    void archiveHasTheJarThatARunScriptStarts(String module) throws Exception {
        Path script = Files.createDirectory(home.resolve(module)).resolve("run");
        Files.copy(Path.of("../..", module, "run"), script, StandardCopyOption.COPY_ATTRIBUTES);
        String jarName = "tidemark-" + module + ".jar";

        assertThat(runProgram(script, 0)).endsWith("-jar\n" + home.resolve(jarName) + "\ntwo words\n");
        assertThat(Path.of("../../release/src/assembly/archive.xml"))
                .content()
                .contains("<outputDirectory>" + module + "<", ">" + jarName + "<");
    }

    @Test
    void checkoutIsBuiltOnlyIfTheJarIsMissingOrStale() throws Exception {
        Path source = createCheckout();
        assertThat(runLauncher(0)).contains("building", "cli/target/tidemark.jar");
        assertThat(runLauncher(0)).doesNotContain("building");

        Files.setLastModifiedTime(source, FileTime.from(Instant.now().plusSeconds(5)));

        assertThat(runLauncher(0)).contains("building");
    }

    @Test
    void failedBuildShowsItsOutputAndRunsNothing() throws Exception {
        createCheckout();
        writeProgram("mvn", "echo compilation error; exit 3");

        assertThat(runLauncher(1)).contains("compilation error").doesNotContain("-jar");
    }

    private Path createCheckout() throws IOException {
        Path sourceDirectory = Files.createDirectories(home.resolve("cli/src/main"));
        Files.createFile(home.resolve("pom.xml"));
        Files.createFile(home.resolve("cli/pom.xml"));
        return Files.createFile(sourceDirectory.resolve("Main.java"));
    }

    private void writeProgram(String name, String script) throws IOException {
        Path program = Files.writeString(directory.resolve("bin").resolve(name), "#!/bin/sh\n" + script + "\n");
        Files.setPosixFilePermissions(program, PosixFilePermissions.fromString("rwx------"));
    }

    private String runLauncher(int expectedExitCode) throws Exception {
        return runProgram(directory.resolve("bin/link"), expectedExitCode);
    }

    private String runProgram(Path program, int expectedExitCode) throws Exception {
        var builder = new ProcessBuilder(program.toString(), "two words").redirectErrorStream(true);
        builder.environment().put("JAVA_HOME", directory.toString());
        builder.environment().put("PATH", directory.resolve("bin") + File.pathSeparator + System.getenv("PATH"));
        Process launcher = builder.start();
        String output = new String(launcher.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertThat(launcher.waitFor()).as(output).isEqualTo(expectedExitCode);
        return output;
    }
}
