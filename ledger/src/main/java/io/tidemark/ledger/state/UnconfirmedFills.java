package io.tidemark.ledger.state;

import io.tidemark.marks.ContractPrices;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.PositionStore;
import io.tidemark.reference.model.MarginMath;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.BitSet;
import java.util.TreeMap;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * One member's purchases and sales of each contract since its last confirmation or settlement. A withdrawal values the contract at the low
 * of that time without the sales, or at the high without the purchases, whichever is worse. That is at most the profit of any subset of the
 * fills at any price in the range, so it does not depend on the order in which fills and prices arrive.
 */
public final class UnconfirmedFills {
    /** Values are those of lots, in units of 10<sup>-4</sup>. */
    private static final class Totals {
        /** The totals have lapsed once the contract's count differs. */
        final long confirmationCount;

        final WideSum boughtValue = new WideSum();
        final WideSum negatedSoldValue = new WideSum();
        long boughtLots;
        long soldLots;
        long lowestValue = Long.MAX_VALUE;
        long highestValue = Long.MIN_VALUE;

        Totals(long confirmationCount) {
            this.confirmationCount = confirmationCount;
        }
    }

    private static final Totals NO_FILLS = new Totals(0);

    private final Int2ObjectHashMap<Totals> totalsByContract = new Int2ObjectHashMap<>();

    /** The profit that release 0.4.0 had not confirmed at an upgrade on this trading day, in cents. */
    private long importedProfit;

    /** {@code boughtLots} is negative for a sale. Takes constant time. */
    void addFill(int contract, long boughtLots, long lotValue, Marks marks) {
        Totals totals = getTotals(contract, marks);
        if (totals == NO_FILLS) {
            totals = new Totals(marks.getConfirmationCount(contract));
            totalsByContract.put(contract, totals);
        }
        if (boughtLots > 0) {
            totals.boughtLots += boughtLots;
            totals.boughtValue.addProduct(boughtLots, lotValue);
        } else {
            totals.soldLots -= boughtLots;
            totals.negatedSoldValue.addProduct(boughtLots, lotValue);
        }
        totals.lowestValue = Math.min(totals.lowestValue, lotValue);
        totals.highestValue = Math.max(totals.highestValue, lotValue);
    }

    /** Applies a settlement, which has moved the whole profit into cash. */
    public void confirmAll() {
        totalsByContract.clear();
        importedProfit = 0;
    }

    /** Returns the contracts in which {@code member} has a position or an unconfirmed fill. {@code positions} has its sums over all accounts. */
    public BitSet listContracts(int member, PositionStore positions, Marks marks) {
        BitSet contracts = new BitSet();
        totalsByContract.forEachInt(
                (contract, totals) -> contracts.set(contract, getTotals(contract, marks) != NO_FILLS));
        for (int entry = 0; entry < positions.getEntryCount(member); entry++) {
            if (positions.getEntryLongLots(member, entry) + positions.getEntryShortLots(member, entry) > 0) {
                contracts.set(positions.getEntryContract(member, entry));
            }
        }
        return contracts;
    }

    /** Returns the part of the member's profit that does not count toward a withdrawal, in cents. */
    long computeUnconfirmedProfit(
            int member, WideSum profit, Valuation valuation, PositionStore positions, Marks marks, ReferenceData data) {
        var worstProfit = new WideSum();
        worstProfit.copyFrom(profit);
        listContracts(member, positions, marks).stream().forEach(contract -> {
            long netLots = positions.getLots(member, contract, /* longSide= */ true)
                    - positions.getLots(member, contract, /* longSide= */ false);
            ContractPrices prices = marks.priceSets.getPrices(contract);
            worstProfit.add(computeWorstChange(
                    getTotals(contract, marks),
                    netLots,
                    valuation.getLotValue(contract),
                    data.computeLotValue(contract, prices.low),
                    data.computeLotValue(contract, prices.high)));
        });
        return importedProfit
                + profit.divideRoundingDown(MarginMath.VALUE_UNITS_PER_CENT)
                - worstProfit.divideRoundingDown(MarginMath.VALUE_UNITS_PER_CENT);
    }

    void writeSnapshot(DataOutput output) throws IOException {
        output.writeLong(importedProfit);
        Snapshots.writeEach(output, new TreeMap<>(totalsByContract).entrySet(), entry -> {
            Totals totals = entry.getValue();
            output.writeInt(entry.getKey());
            Snapshots.writeLongs(
                    output,
                    totals.confirmationCount,
                    totals.boughtLots,
                    totals.soldLots,
                    totals.lowestValue,
                    totals.highestValue);
            totals.boughtValue.writeSnapshot(output);
            totals.negatedSoldValue.writeSnapshot(output);
        });
    }

    void readSnapshot(DataInput input) throws IOException {
        importedProfit = input.readLong();
        Snapshots.readEach(input, () -> {
            int contract = input.readInt();
            var totals = new Totals(input.readLong());
            totals.boughtLots = input.readLong();
            totals.soldLots = input.readLong();
            totals.lowestValue = input.readLong();
            totals.highestValue = input.readLong();
            totals.boughtValue.readSnapshot(input);
            totals.negatedSoldValue.readSnapshot(input);
            totalsByContract.put(contract, totals);
        });
    }

    /** Returns the worst profit of a contract less its profit at {@code markValue}, which is never positive. */
    private static WideSum computeWorstChange(
            Totals totals, long netLots, long markValue, long lowValue, long highValue) {
        long low = Math.min(Math.min(lowValue, markValue), totals.lowestValue);
        var changeAtLow = new WideSum();
        changeAtLow.addProduct(netLots, low - markValue);
        changeAtLow.addProduct(totals.soldLots, low);
        changeAtLow.add(totals.negatedSoldValue);

        long high = Math.max(Math.max(highValue, markValue), totals.highestValue);
        var changeAtHigh = new WideSum();
        changeAtHigh.addProduct(netLots, high - markValue);
        changeAtHigh.addProduct(-totals.boughtLots, high);
        changeAtHigh.add(totals.boughtValue);
        return WideSum.selectMinimum(changeAtLow, changeAtHigh);
    }

    private Totals getTotals(int contract, Marks marks) {
        Totals totals = totalsByContract.get(contract);
        return totals != null && totals.confirmationCount == marks.getConfirmationCount(contract) ? totals : NO_FILLS;
    }
}
