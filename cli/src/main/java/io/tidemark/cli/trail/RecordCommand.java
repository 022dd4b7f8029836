package io.tidemark.cli.trail;

import io.tidemark.cli.cluster.ClusterDirectory;
import io.tidemark.cli.desk.api.ApiAccess;
import io.tidemark.client.core.ClientConfig;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.protocol.net.Tls;
import io.tidemark.protocol.wire.UserRole;
import io.tidemark.trail.Recorder;
import io.tidemark.trail.file.TrailLayout;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

@Command(
        name = "record",
        description =
                "Write the events of all gateways to the order trail, until SIGTERM. A restart continues where it stopped.")
public final class RecordCommand implements Callable<Integer> {
    private static final int STOP_TIMEOUT_SECONDS = 10;

    @Option(
            names = "--data",
            paramLabel = "DIR",
            description = "The cluster's directory. The command acts as its first read-only user.")
    private @Nullable Path dataDirectory;

    @Option(
            names = "--seeds",
            paramLabel = "HOST:PORT,...",
            description = "Instead of --data: the binary ports of any replicas.")
    private @Nullable String seeds;

    @Option(
            names = "--token-file",
            paramLabel = "FILE",
            description = "With --seeds: a file that holds the token of a read-only user.")
    private @Nullable String tokenFile;

    @Option(
            names = "--ca-file",
            paramLabel = "FILE",
            description = "With --seeds: the cluster's ca.pem, if it uses TLS.")
    private @Nullable Path authorityFile;

    @Option(
            names = "--output",
            paramLabel = "DIR",
            description = "The trail's directory. Default with --data: its subdirectory trail.")
    private @Nullable Path outputDirectory;

    @Override
    public Integer call() throws IOException {
        Recorder recorder = createRecorder();
        CompletableFuture<Boolean> isStopped = new CompletableFuture<>();
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            recorder.requestStop();
            isStopped
                    .completeOnTimeout(false, STOP_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                    .join();
        }));
        try {
            recorder.run();
        } finally {
            isStopped.complete(true);
        }
        return ExitCode.OK;
    }

    private Recorder createRecorder() throws IOException {
        if (dataDirectory != null) {
            if (seeds != null || tokenFile != null || authorityFile != null) {
                throw new InvalidInputException("--data cannot be combined with --seeds, --token-file or --ca-file");
            }
            ClusterDirectory cluster = ClusterDirectory.open(dataDirectory);
            return new Recorder(
                    cluster.createClientConfig(UserRole.READ_ONLY),
                    Objects.requireNonNullElse(outputDirectory, cluster.path().resolve(TrailLayout.DIRECTORY_NAME)));
        }
        if (seeds == null || tokenFile == null || outputDirectory == null) {
            throw new InvalidInputException("either --data, or --seeds with --token-file and --output, is required");
        }
        ClientConfig config = ClientConfig.create(seeds, ApiAccess.readToken(tokenFile));
        return new Recorder(
                config.withTls(authorityFile == null ? null : Tls.createClientContext(authorityFile)), outputDirectory);
    }
}
