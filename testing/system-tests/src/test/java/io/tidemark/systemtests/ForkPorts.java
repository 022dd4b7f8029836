package io.tidemark.systemtests;

import io.tidemark.cli.cluster.LocalPorts;
import io.tidemark.protocol.GroupLayout;
import java.io.IOException;

/** Gives each test JVM ports of its own, so that none takes the port of a node that another has killed or not yet started. */
public final class ForkPorts {
    private static final int FIRST_PORT = 10_000;
    private static final int PORTS_PER_FORK = 500;
    private static final int RANGE_COUNT = 40;

    private ForkPorts() {}

    public static int findFreeRange(GroupLayout layout) throws IOException {
        int forkIndex =
                Integer.parseInt(System.getProperty("test.forkName", "fork-1").replace("fork-", "")) - 1;
        int minBasePort = FIRST_PORT + forkIndex % RANGE_COUNT * PORTS_PER_FORK;
        return LocalPorts.findFreeRange(layout, minBasePort, minBasePort + PORTS_PER_FORK * 3 / 4);
    }
}
