package io.tidemark.benchmarks.floor;

import io.tidemark.benchmarks.reference.OrderSource;
import io.tidemark.benchmarks.reference.Placement;
import io.tidemark.benchmarks.reference.ReferenceCommand;
import io.tidemark.reference.model.Bounds;
import io.tidemark.replication.io.ReplicaIds;
import io.tidemark.workload.replay.driver.ReplayTarget;
import java.io.IOException;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Replica 0 of each group is its leader, and node {@code n} listens on TCP port {@code basePort + n}. */
@Command(name = "floor", description = "Run groups of a bare leader and two followers that sync and answer.")
public final class FloorCommand extends ReferenceCommand {
    @Option(names = "--groups", paramLabel = "N", description = "Number of groups.")
    int groupCount = 1;

    @Option(
            names = "--pipeline-depth",
            paramLabel = "N",
            description = "Most batches of a group that await a follower's acknowledgement.")
    int pipelineDepth = 1;

    /** Off by default, since it only adds latency unless many groups saturate one disk. See journal/reference-systems.md. */
    @Option(names = "--batch-interval-us", paramLabel = "N", description = "Least time between two batches of a group.")
    int batchIntervalUs;

    @Override
    protected int getGroupCount() {
        return groupCount;
    }

    @Override
    protected List<String> getNodeJavaOptions() {
        return List.of("-XX:+UseSerialGC", "-Xmx64m", "-XX:TieredStopAtLevel=1");
    }

    @Override
    protected void runNode(int node, Path directory, Runnable onReady) throws IOException {
        Bounds.checkRange("--pipeline-depth", pipelineDepth, 1, 64);
        Placement placement = getPlacement();
        var log = new FloorLog(directory);
        try (ServerSocketChannel listener = ServerSocketChannel.open()) {
            listener.bind(Sockets.getAddress(placement, node));
            onReady.run();
            if (ReplicaIds.getReplica(node) == 0) {
                List<SocketChannel> followers =
                        List.of(Sockets.connectToNode(placement, node + 1), Sockets.connectToNode(placement, node + 2));
                new FloorLeader(listener, followers, log, pipelineDepth, TimeUnit.MICROSECONDS.toNanos(batchIntervalUs))
                        .serveClients();
            } else {
                FloorFollower.followLeader(listener, log);
            }
        }
    }

    @Override
    protected ReplayTarget.Driver openDriver(OrderSource orders, int[] groups, ReplayTarget.Listener listener)
            throws IOException {
        return new FloorDriver(getPlacement(), orders, groups, listener);
    }
}
