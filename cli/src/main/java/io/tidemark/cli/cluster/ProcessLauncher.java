package io.tidemark.cli.cluster;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.agrona.SystemUtil;

/**
 * Starts processes in one new session, without this process's terminal or pipes. Their parent is a shell, which exits after
 * the last of them. A session for each would need no shell, but Linux schedules every session as a group, and hundreds of
 * groups make threads wait beside idle cores ({@code journal/shared-disk.md}).
 */
final class ProcessLauncher implements AutoCloseable {
    private final Process shell;

    ProcessLauncher(Path directory, Map<String, String> environment) throws IOException {
        ProcessBuilder builder = new ProcessBuilder(SystemUtil.isLinux() ? "setsid" : "nohup", "bash", "--posix")
                .directory(directory.toFile())
                .redirectError(ProcessBuilder.Redirect.DISCARD);
        builder.environment().putAll(environment);
        shell = builder.start();
        shell.outputWriter().write("trap wait EXIT\n");
    }

    /** Returns the pid of a new process whose output is appended to {@code logFile}. */
    long startProcess(List<String> command, Path logFile) throws IOException {
        String words = command.stream().map(ProcessLauncher::quoteWord).collect(Collectors.joining(" "));
        // A background command would otherwise ignore these two signals.
        return queryNumber("(trap - INT QUIT; exec %s) </dev/null >>%s 2>&1 & echo $!"
                .formatted(words, quoteWord(logFile.toString())));
    }

    /** Waits for a process of this launcher. */
    long awaitExitCode(long pid) throws IOException {
        return queryNumber("wait " + pid + "; echo $?");
    }

    /** Leaves the processes running. */
    @Override
    public void close() throws IOException {
        shell.outputWriter().close();
        shell.inputReader().close();
    }

    private long queryNumber(String script) throws IOException {
        shell.outputWriter().append(script).append('\n').flush();
        String line = shell.inputReader().readLine();
        if (line == null) {
            throw new IOException("the shell that starts the nodes has exited; check that bash is on PATH");
        }
        return Long.parseLong(line);
    }

    private static String quoteWord(String word) {
        return "'" + word.replace("'", "'\\''") + "'";
    }
}
