package io.tidemark.cli.cluster;

import io.tidemark.protocol.Role;
import java.util.List;

/** The JVM options of a node. {@code journal/node-processes.md} has the measurements behind them. */
final class NodeJavaOptions {
    private NodeJavaOptions() {}

    /** The maximum heap stays at the JVM's default, a quarter of the memory, and is used only if the state needs it. */
    static List<String> listOptions(Role role) {
        return List.of(
                // The order path does not allocate, so the collector without threads or a remembered set is enough.
                "-XX:+UseSerialGC",
                // Growing the heap takes a full collection. Pages that are never touched cost nothing.
                "-Xms256m",
                role == Role.LEDGER ? "-Xmn64m" : "-Xmn32m",
                "-XX:CICompilerCount=2",
                "-XX:+ExitOnOutOfMemoryError");
    }
}
