package io.tidemark.benchmarks.peer;

import io.tidemark.benchmarks.reference.OrderSource;
import io.tidemark.benchmarks.reference.ReferenceCommand;
import io.tidemark.workload.replay.driver.ReplayTarget;
import java.io.File;
import java.net.URI;
import java.net.URL;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** The members listen on the 15 UDP ports from {@code basePort}. */
@Command(name = "peer", description = "Run a central funds check on Aeron Cluster, with fsync on.")
public final class PeerCommand extends ReferenceCommand {
    @Mixin
    PeerSettings settings;

    @Override
    protected int getGroupCount() {
        return 1;
    }

    @Override
    protected List<String> getNodeJavaOptions() {
        return List.of(
                "-XX:+UseParallelGC",
                "-Xms512m",
                "-Xmx512m",
                "-Dagrona.disable.bounds.checks=true",
                "-Daeron.pre.touch.mapped.memory=true");
    }

    /** Puts first the Agrona that Aeron was built with, which the build copies beside this module's jar. */
    @Override
    protected String getNodeClassPath() {
        URL location = PeerCommand.class.getProtectionDomain().getCodeSource().getLocation();
        Path agrona = Path.of(URI.create(location.toString())).resolveSibling("peer-agrona.jar");
        return agrona + File.pathSeparator + super.getNodeClassPath();
    }

    @Override
    protected void runNode(int node, Path directory, Runnable onReady) throws InterruptedException {
        var member = new PeerNode(getPlacement(), node, directory, settings);
        Runtime.getRuntime().addShutdownHook(new Thread(member::close));
        onReady.run();
        Thread.sleep(Long.MAX_VALUE);
    }

    @Override
    protected ReplayTarget.Driver openDriver(OrderSource orders, int[] groups, ReplayTarget.Listener listener) {
        return new PeerDriver(getPlacement(), settings, orders, listener);
    }
}
