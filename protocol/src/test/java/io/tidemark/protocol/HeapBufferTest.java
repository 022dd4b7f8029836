package io.tidemark.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIndexOutOfBoundsException;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HeapBufferTest {
    private final byte[] targetBytes = new byte[8];
    private final HeapBuffer source = wrapRange(new byte[] {1, 2, 3, 4, 5, 6, 7, 8}, 1, 4);
    private final HeapBuffer target = wrapRange(targetBytes, 2, 4);

    @Test
    void copiesRelativeToBothWrappedRanges() {
        target.putBytes(1, source, 1, 3);

        assertThat(targetBytes).containsExactly(0, 0, 0, 3, 4, 5, 0, 0);
    }

    @ParameterizedTest
    @CsvSource({"-1,0,1", "0,-1,1", "2,0,3", "0,2,3", "0,0,5", "0,0,-1"})
    void refusesCopyBeyondEitherWrappedRange(int index, int sourceIndex, int length) {
        assertThatIndexOutOfBoundsException().isThrownBy(() -> target.putBytes(index, source, sourceIndex, length));
        assertThat(targetBytes).containsOnly(0);
    }

    private static HeapBuffer wrapRange(byte[] bytes, int offset, int length) {
        HeapBuffer buffer = new HeapBuffer(bytes);
        buffer.wrap(bytes, offset, length);
        return buffer;
    }
}
