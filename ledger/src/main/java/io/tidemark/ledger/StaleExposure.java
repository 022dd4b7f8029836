package io.tidemark.ledger;

import io.tidemark.margin.Contract;
import io.tidemark.margin.MarginMath;
import io.tidemark.margin.PositionStore;
import io.tidemark.margin.ReferenceData;
import java.util.BitSet;
import java.util.Map;

/** Bounds the losses that one set of stale engines can hide from a shard. It is immutable. */
final class StaleExposure {
    private final ReferenceData referenceData;
    private final BitSet staleEngines;

    /** A trade on one engine can move the marks of the product's contracts on all engines. */
    private final BitSet staleProducts = new BitSet();

    /** The most that a fill on a stale engine can lose per cent of its freeze. */
    private final double maxLossRatio;

    /** @param earlierMarginRates by product, a lower margin rate at which a live order or a hidden fill may have frozen its credit */
    StaleExposure(
            ReferenceData referenceData, BitSet staleEngines, Marks marks, Map<Integer, Long> earlierMarginRates) {
        this.referenceData = referenceData;
        this.staleEngines = (BitSet) staleEngines.clone();
        double ratio = 0;
        for (int index = 0; index < referenceData.getContractCount(); index++) {
            Contract contract = referenceData.getContract(index);
            if (staleEngines.get(contract.engine()) && !referenceData.isExpired(index)) {
                staleProducts.set(contract.product());
                // Marks move beyond narrowed limits, and fills may precede the narrowing.
                long lowerBound = Math.min(contract.lowerLimit(), marks.getLowerBound(index));
                long upperBound = Math.max(contract.upperLimit(), marks.getUpperBound(index));
                long range = referenceData.computeLotValue(index, upperBound)
                        - referenceData.computeLotValue(index, lowerBound);
                long minLotMargin =
                        referenceData.computeLotMargin(index, Math.max(lowerBound, Math.min(upperBound, 0)));
                long marginRate = referenceData.getProduct(contract.product()).marginRate();
                long earlierRate = earlierMarginRates.getOrDefault(contract.product(), marginRate);
                if (earlierRate < marginRate) {
                    // The lot margin is rounded up by less than a cent.
                    minLotMargin = Math.max(
                            contract.minMarginCents(),
                            MarginMath.multiplyDivide(Math.max(0, minLotMargin - 1), earlierRate, marginRate));
                }
                ratio = Math.max(ratio, (double) MarginMath.roundDownToCents(range) / Math.max(1, minLotMargin));
            }
        }
        maxLossRatio = ratio;
    }

    boolean isComputedFrom(ReferenceData data, BitSet engines) {
        return referenceData.equals(data) && staleEngines.equals(engines);
    }

    /**
     * Returns what the member would lose at the adverse daily limits: on its known positions, and on those that its {@link
     * LedgerMember#exposedCredit} may have opened. {@code positions} has its sums over all accounts.
     */
    long computeLoss(LedgerMember member, PositionStore positions, Marks marks) {
        var gain = new WideSum();
        for (int entry = 0; entry < positions.getEntryCount(member.index); entry++) {
            int index = positions.getEntryContract(member.index, entry);
            Contract contract = referenceData.getContract(index);
            if (staleProducts.get(contract.product())) {
                long longLots = positions.getEntryLongLots(member.index, entry);
                long shortLots = positions.getEntryShortLots(member.index, entry);
                // A stale engine may have closed either side of an offsetting pair.
                long offsetLots = staleEngines.get(contract.engine()) ? 0 : Math.min(longLots, shortLots);
                long value = member.valuation.getLotValue(index);
                // An operator's mark may already be beyond a limit.
                long fall = Math.max(0, value - referenceData.computeLotValue(index, marks.getLowerBound(index)));
                long rise = Math.max(0, referenceData.computeLotValue(index, marks.getUpperBound(index)) - value);
                gain.addProduct(longLots - offsetLots, -fall);
                gain.addProduct(shortLots - offsetLots, -rise);
            }
        }
        return WideSum.clampResult((long) Math.ceil(member.exposedCredit * maxLossRatio))
                - gain.divideRoundingDown(MarginMath.VALUE_UNITS_PER_CENT);
    }
}
