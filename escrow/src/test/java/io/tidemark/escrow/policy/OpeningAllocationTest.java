package io.tidemark.escrow.policy;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.GroupLayout;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.Exchange;
import org.junit.jupiter.api.Test;

class OpeningAllocationTest {
    private static final int GROUP_LIMIT = 2_000;

    @Test
    void engineOfTheLargestContractCoversHalfOfAGroupLimit() {
        ReferenceData referenceData = ReferenceData.builder()
                .addProduct("P", "0.1", "0", 1_000_000, GROUP_LIMIT)
                .addContract("FULL", "P", 0, "10", "1", "100", "50", "150", "0", 10)
                .addContract("MINI", "P", 1, "1", "1", "100", "50", "150", "0", 1)
                .addMember("M", "1000")
                .addAccount("A0", "M", 0, "G")
                .addAccount("A1", "M", 1, "G")
                .build();
        var layout = new GroupLayout(2, 2, 1);
        var opening = new OpeningAllocation(new Exchange(referenceData), layout, AllocationPolicy.createDefault());
        long limit = ResourceIds.getGroupLimit(0, 0, /* isLong= */ true);

        assertThat(opening.getSlice(limit, layout.getEngineGroup(0))).isGreaterThanOrEqualTo(GROUP_LIMIT / 2);
        assertThat(opening.getCommitted(limit)).isLessThanOrEqualTo(GROUP_LIMIT);
    }
}
