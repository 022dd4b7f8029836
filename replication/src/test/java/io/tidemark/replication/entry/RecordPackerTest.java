package io.tidemark.replication.entry;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.protocol.HeapBuffer;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class RecordPackerTest {
    private static final int CAPACITY = 1 << 16;
    private static final int GROUP_COUNT = PackingContext.PREDICTED_GROUP_COUNT + 8;

    private final SplittableRandom random = new SplittableRandom(1);
    private final HeapBuffer entry = new HeapBuffer(new byte[CAPACITY]);
    private final ByteBuffer expectedRecords = ByteBuffer.allocate(CAPACITY).order(ByteOrder.LITTLE_ENDIAN);
    private final long[] positions = new long[GROUP_COUNT];
    private PendingRecords records = new PendingRecords();
    private RecordUnpacker unpacker = new RecordUnpacker();

    @Test
    void restoresRandomRecordsAcrossLeadersAndSnapshots() throws IOException {
        for (int index = 0; index < 5_000; index++) {
            boolean isFirst = random.nextInt(200) == 0;
            records = isFirst ? new PendingRecords() : records;
            unpacker = random.nextInt(50) == 0 ? copyThroughSnapshot(unpacker) : unpacker;
            for (int count = random.nextInt(6); count > 0; count--) {
                addRandomRecord();
            }

            verifyEntry(isFirst);
        }
    }

    @Test
    void repeatedMessageTakesOneByteAndATagForEachWordOfItsBody() {
        byte[] message = createMessage(/* type= */ 1, /* bodyLength= */ 24);
        addMessages(3, message);
        verifyEntry(/* isFirst= */ true);

        addMessages(3, message);

        assertThat(verifyEntry(/* isFirst= */ false)).isEqualTo(EntryFormat.HEADER_LENGTH + 1 + 1 + 1 + 3);
    }

    @Test
    void longestRecordsOfTheWorstKindFit() {
        int capacity = 1_000;
        byte[][] messages =
                new byte[(PendingRecords.getMaxRecordsLength(capacity) - EntryFormat.CHANNEL_HEADER_LENGTH) / 3][];
        Arrays.fill(messages, new byte[] {-1});
        positions[GROUP_COUNT - 1] = Long.MAX_VALUE - capacity;
        addMessages(GROUP_COUNT - 1, messages);
        entry.wrap(new byte[capacity]);

        assertThat(verifyEntry(/* isFirst= */ true)).isGreaterThan(capacity - 30);
    }

    @Test
    void refusesAnEntryWhosePredecessorWasSkipped() {
        byte[] message = createMessage(/* type= */ 1, /* bodyLength= */ 0);
        addMessages(3, message);
        records.buildEntry(entry, /* isFirst= */ true, 0, 0);
        addMessages(3, message);
        int length = records.buildEntry(entry, /* isFirst= */ false, 0, 0);

        assertThatThrownBy(() -> unpacker.unpackEntry(entry, 0, length)).hasMessageContaining("end with the entry");
    }

    /** Returns the length of the entry. */
    private int verifyEntry(boolean isFirst) {
        int entryLength = records.buildEntry(entry, isFirst, 0, 0);
        byte[] unpacked = new byte[unpacker.unpackEntry(entry, 0, entryLength)];
        unpacker.getRecords().getBytes(0, unpacked);

        assertThat(unpacked).isEqualTo(Arrays.copyOf(expectedRecords.array(), expectedRecords.position()));
        expectedRecords.clear();
        return entryLength;
    }

    private void addRandomRecord() {
        int group = random.nextInt(random.nextBoolean() ? 3 : GROUP_COUNT);
        byte[][] messages = new byte[random.nextInt(5)][];
        Arrays.setAll(messages, index -> createRandomMessage());
        switch (random.nextInt(5)) {
            case 0 -> {
                long position = random.nextBoolean() ? Long.MAX_VALUE : random.nextLong(1L << random.nextInt(60));
                boolean isStalled = random.nextBoolean();
                records.addAcknowledgement(group, position, isStalled);
                putChannelHeader(EntryFormat.ACKNOWLEDGEMENT, isStalled ? 1 : 0, group, position);
            }
            case 1, 2 -> addMessages(group, messages);
            default -> {
                var command = new ByteArrayOutputStream();
                Arrays.stream(messages).forEach(command::writeBytes);
                records.addCommand(new HeapBuffer(command.toByteArray()), 0, command.size());
                expectedRecords
                        .put(EntryFormat.COMMAND)
                        .putShort((short) command.size())
                        .put(command.toByteArray());
            }
        }
    }

    private void addMessages(int group, byte[]... messages) {
        ByteBuffer frames = ByteBuffer.allocate(CAPACITY).order(ByteOrder.LITTLE_ENDIAN);
        Arrays.stream(messages)
                .forEach(message -> frames.putShort((short) message.length).put(message));
        records.addMessages(group, positions[group], new HeapBuffer(frames.array()), 0, frames.position());
        putChannelHeader(EntryFormat.MESSAGES, frames.position(), group, positions[group]);
        expectedRecords.put(frames.array(), 0, frames.position());
        positions[group] += frames.position();
    }

    private void putChannelHeader(byte type, int length, int group, long position) {
        expectedRecords
                .put(type)
                .putShort((short) length)
                .putShort((short) group)
                .putLong(position);
    }

    /** There are more types than slots, and some messages are too long for one, or have no header. */
    private byte[] createRandomMessage() {
        if (random.nextInt(8) == 0) {
            byte[] bytes = new byte[random.nextInt(20)];
            random.nextBytes(bytes);
            return bytes;
        }
        int type = random.nextInt(random.nextBoolean() ? 4 : 140);
        return createMessage(type, /* bodyLength= */ type * 13 % 140);
    }

    private byte[] createMessage(int type, int bodyLength) {
        ByteBuffer message = ByteBuffer.allocate(Long.BYTES + bodyLength).order(ByteOrder.LITTLE_ENDIAN);
        message.putShort((short) bodyLength)
                .putShort((short) type)
                .putShort((short) 1)
                .putShort((short) 5);
        while (message.hasRemaining()) {
            message.put((byte) (random.nextBoolean() ? 0 : random.nextInt()));
        }
        return message.array();
    }

    private static RecordUnpacker copyThroughSnapshot(RecordUnpacker source) throws IOException {
        var snapshot = new ByteArrayOutputStream();
        source.context.writeSnapshot(new DataOutputStream(snapshot));
        var copy = new RecordUnpacker();
        copy.context.readSnapshot(new DataInputStream(new ByteArrayInputStream(snapshot.toByteArray())));
        return copy;
    }
}
