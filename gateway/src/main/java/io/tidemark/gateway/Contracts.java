package io.tidemark.gateway;

import io.tidemark.margin.Bounds;
import io.tidemark.margin.Contract;
import io.tidemark.margin.ExchangeSettings;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.Reason;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/** The current terms and marks of the contracts. */
final class Contracts {
    private final ExchangeSettings settings;
    private final long[] marks;

    Contracts(ExchangeSettings settings) {
        this.settings = settings;
        marks = settings.getReferenceData().getContracts().stream()
                .mapToLong(Contract::settlementPrice)
                .toArray();
    }

    boolean isKnown(int contract) {
        return contract >= 0 && contract < marks.length;
    }

    Contract getContract(int contract) {
        return settings.getReferenceData().getContract(contract);
    }

    long getMark(int contract) {
        return marks[contract];
    }

    void setMark(int contract, long price) {
        marks[contract] = price;
    }

    /** Checks the price, which is {@link Messages#NO_PRICE} for a market order, and the range of the quantity. */
    Reason validateTerms(int contract, long price, long quantity) {
        if (price != Messages.NO_PRICE) {
            if (!getContract(contract).isWithinDailyLimits(price)) {
                return Reason.PRICE_LIMIT;
            }
            if (!getContract(contract).isOnTick(price)) {
                return Reason.INVALID_PRICE;
            }
        }
        return quantity < 1 || quantity > Bounds.MAX_ORDER_QUANTITY ? Reason.INVALID_QUANTITY : Reason.NONE;
    }

    long getMaxOrderQuantity(int contract) {
        return settings.getReferenceData()
                .getProduct(getContract(contract).product())
                .maxOrderQuantity();
    }

    long selectFreezePrice(int contract, long price) {
        return getContract(contract).selectFreezePrice(price, marks[contract]);
    }

    long computeLotMargin(int contract, long price) {
        return settings.getReferenceData().computeLotMargin(contract, price);
    }

    long loadContracts(int[] contracts, int count) {
        long sum = 0;
        for (int index = 0; index < count; index++) {
            sum += getContract(contracts[index]).product()
                    + getContract(contracts[index]).weight()
                    + marks[contracts[index]];
        }
        return sum;
    }

    void writeSnapshot(DataOutput output) throws IOException {
        Snapshots.writeLongs(output, marks);
    }

    void readSnapshot(DataInput input) throws IOException {
        Snapshots.readLongs(input, marks);
    }
}
