package io.tidemark.ledger;

import io.tidemark.protocol.Messages;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.LoggedCommandDecoder;
import io.tidemark.protocol.wire.LoggedCommandPartDecoder;
import java.io.ByteArrayOutputStream;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Joins the {@code LoggedCommandPart}s of a command that exceeds a log command. Nothing is applied before the last part, so
 * a leader that fails in between leaves no effect, and the client sends the command again.
 */
final class CommandAssembler {
    /** Exceeds the changes that one node serves at a time. */
    private static final int MAX_INCOMPLETE_COUNT = 32;

    private final Map<Long, ByteArrayOutputStream> prefixesByDigest = new LinkedHashMap<>();

    /** Returns the {@code LoggedCommand} if {@code part} completes it. Parts of a concurrent retry are duplicates. */
    Optional<LoggedCommandDecoder> addPart(LoggedCommandPartDecoder part) {
        if (part.start() == 0 && !prefixesByDigest.containsKey(part.digest())) {
            if (prefixesByDigest.size() == MAX_INCOMPLETE_COUNT) {
                prefixesByDigest.remove(prefixesByDigest.keySet().iterator().next());
            }
            prefixesByDigest.put(part.digest(), new ByteArrayOutputStream());
        }
        ByteArrayOutputStream prefix = prefixesByDigest.get(part.digest());
        if (prefix == null || prefix.size() != part.start()) {
            return Optional.empty();
        }
        byte[] content = new byte[part.contentLength()];
        part.getContent(content, 0, content.length);
        prefix.writeBytes(content);
        if (prefix.size() < part.totalLength()) {
            return Optional.empty();
        }
        prefixesByDigest.remove(part.digest());
        return Optional.of(Messages.wrapDecoder(new LoggedCommandDecoder(), new UnsafeBuffer(prefix.toByteArray()), 0));
    }

    void onLeaderChange() {
        prefixesByDigest.clear();
    }

    void writeSnapshot(DataOutput output) throws IOException {
        Snapshots.writeEach(output, prefixesByDigest.entrySet(), entry -> {
            output.writeLong(entry.getKey());
            Snapshots.writeBytes(output, entry.getValue().toByteArray());
        });
    }

    void readSnapshot(DataInput input) throws IOException {
        if (Snapshots.getVersion(input) >= 2) {
            Snapshots.readEach(input, () -> {
                var prefix = new ByteArrayOutputStream();
                prefixesByDigest.put(input.readLong(), prefix);
                prefix.writeBytes(Snapshots.readBytes(input));
            });
        }
    }
}
