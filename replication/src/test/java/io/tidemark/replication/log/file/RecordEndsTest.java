package io.tidemark.replication.log.file;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RecordEndsTest {
    @Test
    void returnsTheOffsetsOfShortAndLongRecords() {
        var random = new SplittableRandom(1);
        var ends = new RecordEnds();
        int[] offsets = new int[5_000];
        int offset = 0;
        for (int record = 0; record < offsets.length; record++) {
            offset += record < 3 ? 1 << 16 : random.nextInt(40, record % 100 == 0 ? 1 << 20 : 400);
            offsets[record] = offset;
            ends.addOffset(offset);
            assertThat(ends.getOffset(record)).isEqualTo(offset);
        }

        assertThat(IntStream.range(0, ends.getRecordCount())
                        .map(ends::getOffset)
                        .toArray())
                .isEqualTo(offsets);
    }
}
