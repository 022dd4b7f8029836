package io.tidemark.server.session.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class BackPressureTimerTest {
    /** The congested group takes one request in 10 ms. The user's cancels wait in its socket until the overload starts. */
    @Test
    @ExpectedToFail(
            value = "B374: a very slow engine holds a member's requests for seconds without starting an overload",
            withExceptions = AssertionError.class)
    void congestionThatAdmitsFewRequestsBecomesAnOverload() {
        var timer = new BackPressureTimer(/* maxBurstCount= */ 6_000);
        long nowNs = 0;

        for (int admittedCount = 0; admittedCount < 800; admittedCount++) {
            nowNs += MILLISECONDS.toNanos(10);
            timer.recordCongestion(admittedCount, /* recentAdmittedCount= */ 0, /* canStart= */ true, nowNs);
        }

        assertThat(timer.isOverloaded(nowNs)).isTrue();
    }
}
