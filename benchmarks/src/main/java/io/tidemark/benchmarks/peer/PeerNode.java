package io.tidemark.benchmarks.peer;

import static java.util.stream.Collectors.joining;

import io.aeron.archive.Archive;
import io.aeron.archive.ArchiveThreadingMode;
import io.aeron.archive.client.AeronArchive;
import io.aeron.cluster.ClusteredMediaDriver;
import io.aeron.cluster.ConsensusModule;
import io.aeron.cluster.service.ClusteredServiceContainer;
import io.aeron.driver.MediaDriver;
import io.tidemark.benchmarks.reference.Placement;
import java.io.File;
import java.nio.file.Path;
import java.util.Arrays;
import org.agrona.CloseHelper;

/** One member of the cluster: media driver, archive, consensus module and service in one process. */
final class PeerNode implements AutoCloseable {
    /** {@code fdatasync} before a recorded position advances. Aeron's default, 0, never syncs. */
    private static final int FILE_SYNC_LEVEL = 1;

    private static final String LOCAL_CONTROL_CHANNEL = "aeron:ipc?term-length=64k";

    private final ClusteredMediaDriver driver;
    private final ClusteredServiceContainer service;

    PeerNode(Placement placement, int node, Path directory, PeerSettings settings) {
        MediaDriver.Context driverContext = settings.createDriverContext();
        String replicationChannel = "aeron:udp?endpoint=" + placement.getHost(node) + ":0";
        File clusterDirectory = directory.resolve("cluster").toFile();
        var archiveContext = new Archive.Context()
                .archiveDir(directory.resolve("archive").toFile())
                .controlChannel("aeron:udp?endpoint=" + PeerEndpoint.ARCHIVE.getAddress(placement, node))
                .localControlChannel(LOCAL_CONTROL_CHANNEL)
                .replicationChannel(replicationChannel)
                .threadingMode(ArchiveThreadingMode.SHARED)
                .idleStrategySupplier(settings::createIdleStrategy)
                .fileSyncLevel(FILE_SYNC_LEVEL)
                .catalogFileSyncLevel(FILE_SYNC_LEVEL);
        var consensusContext = new ConsensusModule.Context()
                .clusterMemberId(node)
                .clusterMembers(formatMembers(placement))
                .clusterDir(clusterDirectory)
                .ingressChannel(settings.formatDataChannel())
                .logChannel(settings.formatDataChannel())
                .replicationChannel(replicationChannel)
                .archiveContext(createArchiveClientContext())
                .idleStrategySupplier(settings::createIdleStrategy)
                .fileSyncLevel(FILE_SYNC_LEVEL);
        driver = ClusteredMediaDriver.launch(driverContext, archiveContext, consensusContext);
        service = ClusteredServiceContainer.launch(new ClusteredServiceContainer.Context()
                .aeronDirectoryName(driverContext.aeronDirectoryName())
                .clusterDir(clusterDirectory)
                .archiveContext(createArchiveClientContext())
                .idleStrategySupplier(settings::createIdleStrategy)
                .clusteredService(new FundsService()));
    }

    private static AeronArchive.Context createArchiveClientContext() {
        return new AeronArchive.Context()
                .controlRequestChannel(LOCAL_CONTROL_CHANNEL)
                .controlResponseChannel(LOCAL_CONTROL_CHANNEL);
    }

    private static String formatMembers(Placement placement) {
        return placement
                .getNodes()
                .mapToObj(node -> Arrays.stream(PeerEndpoint.values())
                        .map(endpoint -> endpoint.getAddress(placement, node))
                        .collect(joining(",", node + ",", "")))
                .collect(joining("|"));
    }

    @Override
    public void close() {
        CloseHelper.closeAll(service, driver);
    }
}
