package io.tidemark.control;

import io.tidemark.protocol.Messages;
import io.tidemark.protocol.admin.AdminCodec;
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
import org.jspecify.annotations.Nullable;

/**
 * Joins the {@code LoggedCommandPart}s of a command that exceeds a log command. Nothing is applied before the last part, so
 * a leader that fails in between leaves no effect, and the client sends the command again.
 *
 * <p>The work on the longest command exceeds the election timeout, so empty parts spread it over several log entries.
 */
public final class CommandAssembler {
    /** Exceeds the changes that one node serves at a time. */
    private static final int MAX_INCOMPLETE_COUNT = 32;

    /** An empty part: {@code index} counts from 0, at which the command is parsed. */
    public record Step(ParsedCommand command, int index) {
        // A node submits two parts at a time, so steps that are two apart fall into different entries.
        public static final int CHECKSUM = 2;
        public static final int PLAN = 4;
        public static final int APPLY = AdminCodec.EMPTY_PART_COUNT - 1;
    }

    private final Map<Long, ByteArrayOutputStream> prefixesByDigest = new LinkedHashMap<>();

    /** A cache of the command with {@link #parsedDigest}. */
    private @Nullable ParsedCommand parsedCommand;

    private long parsedDigest;

    /** Returns the step if {@code part} follows the whole content. Parts of a concurrent retry are duplicates. */
    public Optional<Step> addPart(LoggedCommandPartDecoder part) {
        if (part.start() == 0 && !prefixesByDigest.containsKey(part.digest())) {
            if (prefixesByDigest.size() == MAX_INCOMPLETE_COUNT) {
                prefixesByDigest.remove(prefixesByDigest.keySet().iterator().next());
            }
            prefixesByDigest.put(part.digest(), new ByteArrayOutputStream());
        }
        ByteArrayOutputStream prefix = prefixesByDigest.get(part.digest());
        if (prefix == null || prefix.size() != Math.min(part.start(), part.totalLength())) {
            return Optional.empty();
        }
        if (part.start() < part.totalLength()) {
            byte[] content = new byte[part.contentLength()];
            part.getContent(content, 0, content.length);
            prefix.writeBytes(content);
            return Optional.empty();
        }
        if (parsedCommand == null || parsedDigest != part.digest()) {
            parsedDigest = part.digest();
            parsedCommand = new ParsedCommand(
                    Messages.wrapDecoder(new LoggedCommandDecoder(), new UnsafeBuffer(prefix.toByteArray()), 0));
        }
        var step = new Step(parsedCommand, part.start() - part.totalLength());
        if (step.index() == Step.APPLY) {
            prefixesByDigest.remove(part.digest());
            parsedCommand = null;
        }
        return Optional.of(step);
    }

    public void onLeaderChange() {
        prefixesByDigest.clear();
        parsedCommand = null;
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        Snapshots.writeEach(output, prefixesByDigest.entrySet(), entry -> {
            output.writeLong(entry.getKey());
            Snapshots.writeBytes(output, entry.getValue().toByteArray());
        });
    }

    public void readSnapshot(DataInput input) throws IOException {
        Snapshots.readEach(input, () -> {
            var prefix = new ByteArrayOutputStream();
            prefixesByDigest.put(input.readLong(), prefix);
            prefix.writeBytes(Snapshots.readBytes(input));
        });
    }
}
