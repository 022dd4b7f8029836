package io.tidemark.server.api.call;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ConcurrencyLimitTest {
    @Test
    void memberGetsHalfOfThePermitsThatTheOthersLeaveFree() {
        var limit = new ConcurrencyLimit("queries of members", 8, true);

        assertThat(Stream.of("A", "B", "C", "D").map(member -> acquireAllPermits(limit, member)))
                .containsExactly(4, 2, 1, 1);
        assertThat(limit.tryAcquirePermit("E")).contains("8 queries of members");

        limit.releasePermit("A");
        assertThat(limit.tryAcquirePermit("A")).contains("3 queries of A");
        assertThat(limit.tryAcquirePermit("E")).isNull();
    }

    @Test
    void operatorGetsAllPermits() {
        assertThat(acquireAllPermits(new ConcurrencyLimit("changes", 24, false), "desk"))
                .isEqualTo(24);
    }

    private static int acquireAllPermits(ConcurrencyLimit limit, String user) {
        int permitCount = 0;
        while (limit.tryAcquirePermit(user) == null) {
            permitCount++;
        }
        return permitCount;
    }
}
