package io.tidemark.server.directory;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.replication.io.DiskFile;
import io.tidemark.replication.io.FileDisk;
import io.tidemark.server.loop.Worker;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A process's knowledge that some group has lost committed entries. The prescribed restore would discard whatever the cluster
 * accepted afterwards, so from then on {@link RestoreGuard} lets nothing commit. Each replica's directory records it, and no
 * backup from before the loss does. Thread-safe.
 */
public final class RestoreRequirement implements AutoCloseable {
    private static final String ADVICE = "No group accepts orders or transfers. "
            + "Stop all nodes and restore the whole cluster with 'tidemark cluster recover': see \"Lost entries\" in docs/operations.md";

    /** What the status of any node says. */
    public static final String STATUS = "A group has lost committed entries; the nodes' logs name it. " + ADVICE;

    static final String FILE_NAME = "restore-required";

    private static final Logger LOG = LoggerFactory.getLogger(RestoreRequirement.class);

    private final List<Path> directories;
    private final CompletableFuture<String> cause = new CompletableFuture<>();
    private final CompletableFuture<Void> filesWritten;

    /** Adopts the cause that an earlier process has recorded in any of {@code directories}. */
    public RestoreRequirement(List<Path> directories) throws IOException {
        this.directories = directories;
        filesWritten = cause.thenAcceptAsync(
                this::writeFiles,
                task -> Worker.createThreadFactory(FILE_NAME).newThread(task).start());
        for (Path directory : directories) {
            if (Files.exists(directory.resolve(FILE_NAME))) {
                String content = new String(Files.readAllBytes(directory.resolve(FILE_NAME)), UTF_8).strip();
                setCause(content.isEmpty() ? "a group has lost committed entries" : content);
            }
        }
    }

    /** Returns which group has lost entries and what proves that, or null while no loss is known. */
    @Nullable
    String findCause() {
        return cause.getNow(null);
    }

    public boolean isActive() {
        return cause.isDone();
    }

    /** Only the first call has an effect. */
    public void setCause(String description) {
        if (cause.complete(description)) {
            LOG.error("{}. {}", description, ADVICE);
        }
    }

    /** Runs {@code listener} once a loss is known, on the thread that learns of it. */
    public void addListener(Runnable listener) {
        var unused = cause.thenRun(listener);
    }

    /** Waits until a known loss is recorded. */
    @Override
    public void close() {
        if (isActive()) {
            filesWritten.join();
        }
    }

    private void writeFiles(String description) {
        for (Path directory : directories) {
            try (var disk = new FileDisk(directory, () -> {});
                    DiskFile file = disk.openFile(FILE_NAME)) {
                file.write(0, ByteBuffer.wrap((description + "\n").getBytes(UTF_8)));
                file.sync();
                disk.syncDirectory();
            } catch (IOException error) {
                LOG.error("cannot write {}: {}", directory.resolve(FILE_NAME), error.toString());
            }
        }
    }
}
