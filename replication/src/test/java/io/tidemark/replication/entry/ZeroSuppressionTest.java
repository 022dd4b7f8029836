package io.tidemark.replication.entry;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.HeapBuffer;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ZeroSuppressionTest {
    private static final int OFFSET = 8;
    private static final int CAPACITY = 100;

    @Test
    void restoresEveryPatternOfZerosAtEveryLength() {
        var random = new SplittableRandom(1);
        for (int tag = 0; tag < 256; tag++) {
            for (int length = 0; length <= 24; length++) {
                byte[] input = new byte[length];
                int nonZeroCount = 0;
                for (int index = 0; index < length; index++) {
                    int bit = tag >> (index % 8) & 1;
                    input[index] = (byte) (bit * random.nextInt(1, 256));
                    nonZeroCount += bit;
                }
                byte[] packed = packBytes(input);

                assertThat(packed).hasSize(OFFSET + (length + 7) / 8 + nonZeroCount);
                assertThat(unpackBytes(packed, length)).isEqualTo(input);
            }
        }
    }

    private static byte[] packBytes(byte[] input) {
        var target = new HeapBuffer(new byte[OFFSET + CAPACITY]);
        int endOffset = ZeroSuppression.packBytes(new HeapBuffer(input), 0, input.length, target, OFFSET);
        return Arrays.copyOf(target.byteArray(), endOffset);
    }

    private static byte[] unpackBytes(byte[] packed, int length) {
        var target = new HeapBuffer(new byte[CAPACITY]);
        assertThat(ZeroSuppression.unpackBytes(new HeapBuffer(packed), OFFSET, target, 0, length))
                .isEqualTo(packed.length);
        return Arrays.copyOf(target.byteArray(), length);
    }
}
