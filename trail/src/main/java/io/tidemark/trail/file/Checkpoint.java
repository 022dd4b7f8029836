package io.tidemark.trail.file;

import io.tidemark.protocol.admin.AdminJson;
import io.tidemark.protocol.base.InvalidInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * What a trail holds durably.
 *
 * @param gateways by gateway number
 * @param committedLengths by relative path, the files that are being appended to. Their bytes beyond these lengths follow {@code gateways}
 */
public record Checkpoint(int version, long clusterId, List<Progress> gateways, Map<String, Long> committedLengths) {
    public static final int VERSION = 1;

    /**
     * How far one gateway is recorded.
     *
     * @param position of the gateway's first event that is not recorded
     * @param lastEventTimeUs of the event before {@code position}, or 0 if that is not recorded. It tells a restored cluster from the original
     * @param completeUntilUs the gateway's events before this Unix time are recorded, or in a {@link Gap}
     */
    public record Progress(long position, long lastEventTimeUs, long completeUntilUs) {
        public static final Progress START = new Progress(0, 0, 0);
    }

    public Progress getProgress(int gateway) {
        return gateway < gateways.size() ? gateways.get(gateway) : Progress.START;
    }

    Checkpoint withCommittedLengths(Map<String, Long> lengths) {
        return new Checkpoint(version, clusterId, gateways, lengths);
    }

    /** Returns nothing for a directory in which no recorder has committed. */
    static Optional<Checkpoint> read(Path directory) throws IOException {
        Path file = directory.resolve(TrailLayout.CHECKPOINT_FILE);
        try {
            Checkpoint checkpoint = AdminJson.read(Files.readAllBytes(file), Checkpoint.class);
            if (checkpoint.version != VERSION) {
                throw new IOException(file + " has format version " + checkpoint.version + "; expected " + VERSION);
            }
            return Optional.of(checkpoint);
        } catch (NoSuchFileException absent) {
            return Optional.empty();
        } catch (InvalidInputException error) {
            throw new IOException(file + " is damaged: " + error.getMessage(), error);
        }
    }
}
