package io.tidemark.workload.replay;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LongSpoolTest {
    @ParameterizedTest(name = "{0} bytes of memory")
    @ValueSource(ints = {0, 10_000, 1_000_000})
    void valuesAreReadBackWhetherOrNotTheySpill(int memoryBytes, @TempDir Path directory) throws IOException {
        var random = new SplittableRandom(5);
        long[] values = LongStream.concat(
                        LongStream.of(Long.MIN_VALUE, Long.MAX_VALUE),
                        random.longs(20_000).map(value -> value >> random.nextInt(64)))
                .toArray();
        LongStream.Builder readValues = LongStream.builder();

        try (var spool = new LongSpool(directory, memoryBytes, 100)) {
            LongStream.of(values).forEach(spool::appendLong);
            for (LongSpool.Reader reader = spool.openReader(); reader.hasRemaining(); ) {
                readValues.add(reader.readLong());
            }
        }

        assertThat(readValues.build().toArray()).isEqualTo(values);
        assertThat(directory).isEmptyDirectory();
    }
}
