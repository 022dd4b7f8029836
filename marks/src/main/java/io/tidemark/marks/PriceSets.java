package io.tidemark.marks;

import io.tidemark.protocol.Messages;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.Flag;
import io.tidemark.protocol.wire.PriceSetDecoder;
import io.tidemark.reference.ReferenceData;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntConsumer;
import org.agrona.DirectBuffer;

/**
 * The latest price set of every owner, as a gateway or a shard has received it. A contract's row can precede its listing, which comes from
 * shard 0. A contract without a row is at its settlement price.
 */
public final class PriceSets {
    private final PriceSetDecoder decoder = new PriceSetDecoder();
    private final List<ContractPrices> rows = new ArrayList<>();
    private final BitSet receivedContracts = new BitSet();

    /** The rows that have not been passed to a listener, because their price set is incomplete or their contract unknown. */
    private final BitSet pendingContracts = new BitSet();

    private ReferenceData referenceData;
    private int[] leadsByProduct = {};

    public PriceSets(ReferenceData referenceData) {
        setReferenceData(referenceData);
    }

    /** Follows each change of the reference data. A new contract's prices are then readable. */
    public void setReferenceData(ReferenceData data) {
        referenceData = data;
        addRows(data.getContractCount());
        leadsByProduct = new int[data.getProductCount()];
        Arrays.fill(leadsByProduct, ReferenceData.NOT_FOUND);
        for (int contract = 0; contract < data.getContractCount(); contract++) {
            if (!receivedContracts.get(contract)) {
                rows.get(contract).resetPrices(data.getContract(contract));
            }
            updateLead(contract);
        }
    }

    /**
     * Applies a {@code PriceSet}, and returns its decoder. If that completes the price set, {@code changeListener} receives each known
     * contract that was in it.
     */
    public PriceSetDecoder onPriceSet(DirectBuffer buffer, int offset, IntConsumer changeListener) {
        PriceSetDecoder.ContractsDecoder row =
                Messages.wrapDecoder(decoder, buffer, offset).contracts();
        while (row.hasNext()) {
            int contract = row.next().contract();
            addRows(contract + 1);
            rows.get(contract).decodeRow(row);
            receivedContracts.set(contract);
            pendingContracts.set(contract);
        }
        if (decoder.complete() == Flag.TRUE) {
            for (int contract = pendingContracts.nextSetBit(0);
                    contract >= 0 && contract < referenceData.getContractCount();
                    contract = pendingContracts.nextSetBit(contract + 1)) {
                pendingContracts.clear(contract);
                updateLead(contract);
                changeListener.accept(contract);
            }
        }
        return decoder;
    }

    /** For reads only. The object stays the same. */
    public ContractPrices getPrices(int contract) {
        return rows.get(contract);
    }

    /** Returns the product's lead, or {@code NOT_FOUND} before its first price set. */
    public int findLead(int product) {
        return leadsByProduct[product];
    }

    public ReferenceData getReferenceData() {
        return referenceData;
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        Snapshots.writeEach(output, rows, row -> row.writeSnapshot(output));
        Snapshots.writeBits(output, receivedContracts);
        Snapshots.writeBits(output, pendingContracts);
        for (int lead : leadsByProduct) {
            output.writeInt(lead);
        }
    }

    public void readSnapshot(DataInput input, ReferenceData data) throws IOException {
        setReferenceData(data);
        int rowCount = input.readInt();
        addRows(rowCount);
        for (int contract = 0; contract < rowCount; contract++) {
            rows.get(contract).readSnapshot(input);
        }
        Snapshots.readBits(input, receivedContracts);
        Snapshots.readBits(input, pendingContracts);
        for (int product = 0; product < leadsByProduct.length; product++) {
            leadsByProduct[product] = input.readInt();
        }
    }

    private void addRows(int rowCount) {
        while (rows.size() < rowCount) {
            rows.add(new ContractPrices());
        }
    }

    private void updateLead(int contract) {
        if (rows.get(contract).isLead) {
            leadsByProduct[referenceData.getContract(contract).product()] = contract;
        }
    }
}
