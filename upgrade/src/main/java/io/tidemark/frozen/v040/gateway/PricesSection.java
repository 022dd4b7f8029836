package io.tidemark.frozen.v040.gateway;

import static io.tidemark.upgrade.reflect.PrivateFields.getField;

import io.tidemark.frozen.v040.margin.ReferenceData;
import io.tidemark.frozen.v040.protocol.GroupLayout;
import io.tidemark.protocol.base.Snapshots;
import java.io.DataOutput;
import java.io.IOException;
import java.util.BitSet;

/** Writes a gateway's marks. They are stale until each owner's first price set has replaced them. */
final class PricesSection {
    private static final long STALE_TIME_NS = -2_000_000_000L;

    private PricesSection() {}

    static void writeProbes(MarkProbes probes, DataOutput output) throws IOException {
        int engineCount = getField(probes, "layout", GroupLayout.class).engineCount();
        Snapshots.writeBits(output, getField(probes, "unreachableGroups", BitSet.class));
        output.writeLong(/* nextProbeNs */ 0);
        output.writeBoolean(/* hasHadLeader */ true);
        for (int engine = 0; engine < engineCount; engine++) {
            output.writeLong(/* no unanswered probe */ Long.MIN_VALUE);
        }
        // The times of the answered probes, and of each owner's polls.
        for (int index = 0; index < engineCount + engineCount * engineCount; index++) {
            output.writeLong(STALE_TIME_NS);
        }
        output.writeInt(/* feedTimesNs */ 0);
    }

    static void writeContracts(Contracts contracts, DataOutput output) throws IOException {
        ReferenceData data = getField(contracts, "terms", ReferenceData.class);
        for (int contract = 0; contract < data.getContractCount(); contract++) {
            output.writeLong(contracts.getMark(contract));
        }
        writeEmptyPriceSets(data, output);
    }

    private static void writeEmptyPriceSets(ReferenceData data, DataOutput output) throws IOException {
        output.writeInt(data.getContractCount());
        for (var terms : data.getContracts()) {
            long price = terms.settlementPrice();
            Snapshots.writeLongs(output, price, price, price, terms.lowerLimit(), terms.upperLimit());
            output.writeShort(/* isLead and isIdleLead */ 0);
        }
        Snapshots.writeBits(output, /* receivedContracts */ new BitSet());
        Snapshots.writeBits(output, /* pendingContracts */ new BitSet());
        for (int product = 0; product < data.getProductCount(); product++) {
            output.writeInt(/* lead */ ReferenceData.NOT_FOUND);
        }
    }
}
