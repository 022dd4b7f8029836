package io.tidemark.simulation.process;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Sends the signals for which {@link ProcessHandle} has no method. */
public final class Signals {
    private Signals() {}

    /** Sends {@code signal}, a name such as {@code STOP}, to all {@code processes} with one command. */
    public static void sendSignal(String signal, List<ProcessHandle> processes)
            throws IOException, InterruptedException {
        List<String> command = new ArrayList<>(List.of("sh", "-c", "kill -s \"$@\"", "kill", signal));
        processes.forEach(process -> command.add(Long.toString(process.pid())));
        if (new ProcessBuilder(command).start().waitFor() != 0) {
            throw new IOException("cannot send SIG" + signal + " to the processes " + processes);
        }
    }
}
