package io.tidemark.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecentFillsTest {
    @ParameterizedTest
    @ValueSource(ints = {1, -1})
    void gainIsExactForTwoFillsAndAnUpperBoundForMore(int sign) {
        var random = new Random(1);
        var fills = new RecentFills();
        for (int epoch = 0; epoch < 2_000; epoch++) {
            long markLotValue = 90L + random.nextInt(21);
            long expectedGain = 0;
            for (int fillCount = 1; fillCount <= 6; fillCount++) {
                long boughtLots = sign * (1L + random.nextInt(9));
                long lotValue = 90L + random.nextInt(21);
                fills.addFill(epoch, /* nowNs= */ epoch, boughtLots, lotValue);
                expectedGain += Math.max(0, boughtLots * (markLotValue - lotValue));

                var gain = new WideSum();
                fills.addGain(epoch, markLotValue, gain);
                assertThat(gain.divideRoundingDown(1))
                        .as("epoch %d after %d fills", epoch, fillCount)
                        .isBetween(expectedGain, fillCount <= 2 ? expectedGain : Long.MAX_VALUE);
            }
        }
    }
}
