package io.tidemark.reference.settings;

import io.tidemark.protocol.Messages;
import io.tidemark.protocol.base.Snapshots;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Keeps the marks of contracts whose listing has not arrived yet: it comes from shard 0, and a mark can come from another group, or
 * overtake it. A mark replaces the earlier one of the same kind and source, which bounds the memory.
 */
public final class EarlyMessages {
    @FunctionalInterface
    public interface Handler {
        void onMessage(int sourceGroup, DirectBuffer buffer, int offset);
    }

    private static final int CONTRACT_SHIFT = Integer.SIZE;
    private static final int TEMPLATE_SHIFT = Short.SIZE;

    /** By contract, template id and source group. */
    private final NavigableMap<Long, byte[]> messages = new TreeMap<>();

    /** The message has a fixed length. */
    public void addMessage(int contract, int sourceGroup, DirectBuffer buffer, int offset) {
        byte[] message = new byte[Messages.getFixedLength(buffer, offset)];
        buffer.getBytes(offset, message);
        messages.put(
                (long) contract << CONTRACT_SHIFT
                        | (long) Messages.getTemplateId(buffer, offset) << TEMPLATE_SHIFT
                        | sourceGroup,
                message);
    }

    /** Passes on the messages of the first {@code contractCount} contracts. The handler may add them again. */
    public void releaseMessages(int contractCount, Handler handler) {
        Map<Long, byte[]> known = messages.headMap((long) contractCount << CONTRACT_SHIFT);
        Map<Long, byte[]> released = new TreeMap<>(known);
        known.clear();
        released.forEach((key, message) -> handler.onMessage(key.shortValue(), new UnsafeBuffer(message), 0));
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        Snapshots.writeEach(output, messages.entrySet(), entry -> {
            output.writeLong(entry.getKey());
            Snapshots.writeBytes(output, entry.getValue());
        });
    }

    public void readSnapshot(DataInput input) throws IOException {
        Snapshots.readEach(input, () -> messages.put(input.readLong(), Snapshots.readBytes(input)));
    }
}
