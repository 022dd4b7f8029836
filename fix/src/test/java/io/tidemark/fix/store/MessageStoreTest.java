package io.tidemark.fix.store;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class MessageStoreTest {
    private int createdChunkCount;
    private final ObjectPool<MessageQueue.Chunk> pool = new ObjectPool<>(() -> {
        createdChunkCount++;
        return new MessageQueue.Chunk();
    });
    private MessageStore store = new MessageStore(pool);

    @Test
    void renumberingCopiesNoReport() {
        for (int index = 0; index < 30_000; index++) {
            store.append('8', 0, US_ASCII.encode("37=" + index + "\1" + "150=F\1"));
        }
        int previousCount = createdChunkCount;

        store.renumberReports(1, 20_000, 2);

        assertThat(createdChunkCount).isEqualTo(previousCount);
        assertThat(readMessages(2)).hasSize(30_000);
    }

    @Test
    void renumberingMatchesAListAcrossSnapshots() throws IOException {
        var random = new SplittableRandom(1);
        List<String> expected = new ArrayList<>();
        long firstSeqNum = 1;
        for (int round = 0; round < 200; round++) {
            for (int count = random.nextInt(100); count > 0; count--) {
                char type = random.nextInt(3) == 0 ? '0' : '8';
                String body = "58=" + round + "x".repeat(random.nextInt(300)) + "\1";
                store.append(type, 0, US_ASCII.encode(body));
                expected.add(type + body);
            }
            int confirmedCount = random.nextInt(expected.size() / 2 + 1);
            int sentCount = random.nextInt(expected.size() + 1);
            long newSeqNum = random.nextInt(1, 1_000);

            store.renumberReports(firstSeqNum + confirmedCount, firstSeqNum + sentCount - 1, newSeqNum);
            if (random.nextBoolean()) {
                restoreStore();
            }

            for (int index = 0; index < sentCount; index++) {
                expected.set(index, expected.get(index).replaceFirst("^858=", "897=Y\00158="));
            }
            expected.subList(0, confirmedCount).clear();
            expected.removeIf(message -> message.startsWith("0"));
            firstSeqNum = newSeqNum;
            assertThat(readMessages(firstSeqNum)).isEqualTo(expected);
        }
    }

    private List<String> readMessages(long firstSeqNum) {
        List<String> messages = new ArrayList<>();
        var message = new StoredMessage();
        for (long seqNum = firstSeqNum; seqNum < store.getNextSeqNum(); seqNum++) {
            assertThat(store.readNext(seqNum, message)).isEqualTo(seqNum);
            messages.add(message.type + US_ASCII.decode(message.body).toString());
        }
        return messages;
    }

    private void restoreStore() throws IOException {
        var bytes = new ByteArrayOutputStream();
        store.writeSnapshot(new DataOutputStream(bytes));
        store = new MessageStore(pool);
        store.readSnapshot(new DataInputStream(new ByteArrayInputStream(bytes.toByteArray())));
    }
}
