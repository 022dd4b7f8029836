package io.tidemark.audit.promise;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class IdRangesTest {
    @Test
    void behavesAsASetAndMergesConsecutiveIds() {
        var ranges = new IdRanges();
        Set<Long> expectedIds = new HashSet<>();

        new SplittableRandom(1)
                .longs(5_000, 1, 301)
                .forEach(id -> assertThat(ranges.addId(id)).as("id %d", id).isEqualTo(expectedIds.add(id)));

        assertThat(ranges.getRangeCount()).isOne();
    }
}
