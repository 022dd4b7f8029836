package io.tidemark.server.loop;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class CorePinningTest {
    private static final String HEADER = "         CPU0   CPU1   CPU2";
    private static final String NETWORK = "  NET_RX:  9000      1      2";

    @Test
    void findsCoreThatCompletesMostDiskRequests() {
        assertThat(CorePinning.findDiskInterruptCore(List.of(HEADER, NETWORK, "   BLOCK:    10      0    800")))
                .hasValue(2);
    }

    @Test
    void findsNoCoreIfDiskInterruptsAreSpreadOrAbsent() {
        assertThat(CorePinning.findDiskInterruptCore(List.of(HEADER, NETWORK, "   BLOCK:   700    600    800")))
                .isEmpty();
        assertThat(CorePinning.findDiskInterruptCore(List.of(HEADER, NETWORK, "   BLOCK:     0      0      0")))
                .isEmpty();
    }
}
