package io.tidemark.recovery.directory;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.tidemark.server.config.ClusterFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/** Reserves a standby's directory for the standby or for its promotion, after which it never confirms the first site again. */
public final class StandbyLock implements Closeable {
    private static final String LOCK_FILE = "standby.lock";
    private static final String PROMOTION_FILE = "promoted";

    private final Path directory;
    private final FileChannel channel;

    public StandbyLock(Path directory) throws IOException {
        this.directory = directory;
        channel = FileChannel.open(directory.resolve(LOCK_FILE), CREATE, WRITE);
        if (channel.tryLock() == null) {
            channel.close();
            throw new IOException(directory + " is in use by a standby or a recovery; stop that process first");
        }
    }

    public static boolean isStandby(Path directory) {
        return Files.exists(directory.resolve(LOCK_FILE));
    }

    public boolean isPromoted() {
        return Files.exists(directory.resolve(PROMOTION_FILE));
    }

    public void markPromoted() throws IOException {
        ClusterFiles.writePublicFile(directory.resolve(PROMOTION_FILE), "A cluster was recovered from this standby.\n");
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}
