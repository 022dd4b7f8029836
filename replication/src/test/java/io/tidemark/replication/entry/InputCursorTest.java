package io.tidemark.replication.entry;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.HeapBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class InputCursorTest {
    private record Input(int sourceGroup, String text) {}

    @Test
    void visitsCommandsAndMessagesInOrderAndSkipsAcknowledgements() {
        var records = new PendingRecords();
        records.addAcknowledgement(1, 0, true);
        records.addMessages(7, 0, new HeapBuffer(new byte[] {1, 0, 'a', 2, 0, 'b', 'c'}), 0, 7);
        records.addCommand(new HeapBuffer(new byte[] {'d', 'e'}), 0, 2);
        records.addMessages(0, 0, new HeapBuffer(new byte[] {1, 0, 'f'}), 0, 3);
        records.addAcknowledgement(2, 0, false);
        var packed = new HeapBuffer(new byte[256]);
        var unpacker = new RecordUnpacker();
        int length = unpacker.unpackEntry(packed, 0, records.buildEntry(packed, false, 0, 0));
        var entry = unpacker.getRecords();

        InputCursor cursor = new InputCursor().wrapRecords(entry, 0, length);
        List<Input> inputs = new ArrayList<>();
        while (cursor.moveToNext()) {
            String text =
                    entry.getStringWithoutLengthAscii(cursor.getOffset(), cursor.getEndOffset() - cursor.getOffset());
            inputs.add(new Input(cursor.getSourceGroup(), text));
        }

        assertThat(inputs)
                .containsExactly(
                        new Input(7, "a"),
                        new Input(7, "bc"),
                        new Input(InputCursor.NO_GROUP, "de"),
                        new Input(0, "f"));
        assertThat(cursor.moveToNext()).isFalse();
    }
}
