package io.tidemark.model.escrow;

import io.tidemark.escrow.policy.AllocationPolicy;
import io.tidemark.escrow.policy.OpeningAllocation;
import io.tidemark.escrow.policy.ResourceIds;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.CarriedPositions;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.reference.model.Member;

/** One member with an account on each of two gateways. A lot needs one cent, and the first account carries one lot. */
record Setup(long resource, OpeningAllocation opening) {
    static final GroupLayout LAYOUT = new GroupLayout(2, 1, 1);
    static final AllocationPolicy POLICY = AllocationPolicy.createDefault();
    static final int CARRIED_LOTS = 1;

    static Setup create(boolean isFunds, int capacity) {
        ReferenceData referenceData = ReferenceData.builder()
                .addProduct("P", "0.01", "0", capacity, capacity)
                .addContract("C", "P", 0, "1", "1", "1", "1", "2", "0.01", 1)
                .addMember(new Member("M", capacity))
                .addAccount("A0", "M", 0, "")
                .addAccount("A1", "M", 1, "")
                .build();
        CarriedPositions positions = CarriedPositions.builder(referenceData)
                .add("A0", "C", CARRIED_LOTS, 0)
                .build();
        return new Setup(
                isFunds ? ResourceIds.getFunds(0) : ResourceIds.getMemberLimit(0, 0, true),
                new OpeningAllocation(new Exchange(referenceData, positions), LAYOUT, POLICY));
    }

    boolean isFunds() {
        return ResourceIds.isFunds(resource);
    }
}
