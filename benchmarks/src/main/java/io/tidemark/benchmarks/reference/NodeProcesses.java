package io.tidemark.benchmarks.reference;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Child processes that exit when their standard input closes, so that none outlives even a killed parent. */
final class NodeProcesses implements AutoCloseable {
    private static final String READY_LINE = "ready";

    private final List<Process> processes = new ArrayList<>();

    /** Called in a child. */
    static void reportReady() {
        System.out.println(READY_LINE);
    }

    /** Called in a child: starts the thread that ends it with its parent. */
    static void exitWithParent() {
        Thread watcher = new Thread(NodeProcesses::exitAtEndOfInput, "parent-watcher");
        watcher.setDaemon(true);
        watcher.start();
    }

    private static void exitAtEndOfInput() {
        try {
            System.in.transferTo(OutputStream.nullOutputStream());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        System.exit(0);
    }

    void startProcess(List<String> command) throws IOException {
        processes.add(new ProcessBuilder(command)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start());
    }

    void awaitReady() throws IOException {
        for (Process process : processes) {
            if (process.inputReader(UTF_8).lines().noneMatch(READY_LINE::equals)) {
                throw new IOException("node process " + process.pid() + " exited before it was ready");
            }
        }
    }

    /** Returns the pid of the first process that exits. */
    long awaitFirstExit() {
        var exits = processes.stream().map(Process::onExit).toArray(CompletableFuture<?>[]::new);
        return ((Process) CompletableFuture.anyOf(exits).join()).pid();
    }

    @Override
    public void close() {
        processes.forEach(Process::destroy);
        processes.forEach(process -> process.onExit().join());
    }
}
