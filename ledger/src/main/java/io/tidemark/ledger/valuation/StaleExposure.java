package io.tidemark.ledger.valuation;

import io.tidemark.ledger.state.AdverseMargins;
import io.tidemark.ledger.state.LedgerMember;
import io.tidemark.ledger.state.Marks;
import io.tidemark.ledger.state.WideSum;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.PositionStore;
import io.tidemark.reference.model.Contract;
import io.tidemark.reference.model.MarginMath;
import java.util.BitSet;
import java.util.Map;

/** Bounds the losses and the rise of the requirement that stale feeds can hide from a shard. It is immutable. */
public final class StaleExposure {
    private final ReferenceData referenceData;
    private final BitSet staleEngines;
    private final BitSet staleContracts;
    private final long boundsRevision;

    /** The most that a fill on a stale engine can lose, and need as further margin, per cent of its freeze. */
    private final double maxLossRatio;

    /** @param earlierMarginRates by product, a lower margin rate at which a live order or a hidden fill may have frozen its credit */
    public StaleExposure(
            ReferenceData referenceData, FeedMonitor feeds, Marks marks, Map<Integer, Long> earlierMarginRates) {
        this.referenceData = referenceData;
        staleEngines = (BitSet) feeds.getStaleEngines().clone();
        staleContracts = (BitSet) feeds.getStaleContracts().clone();
        boundsRevision = marks.getBoundsRevision();
        double ratio = 0;
        for (int index = 0; index < referenceData.getContractCount(); index++) {
            Contract contract = referenceData.getContract(index);
            if (staleEngines.get(contract.engine()) && !referenceData.isExpired(index)) {
                long lowerBound = marks.getLowerBound(index);
                long upperBound = marks.getUpperBound(index);
                long range = referenceData.computeLotValue(index, upperBound)
                        - referenceData.computeLotValue(index, lowerBound);
                long maxLotMargin = Math.max(
                        referenceData.computeLotMargin(index, lowerBound),
                        referenceData.computeLotMargin(index, upperBound));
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
                long lotLoss = MarginMath.roundDownToCents(range) + maxLotMargin - minLotMargin;
                ratio = Math.max(ratio, (double) lotLoss / Math.max(1, minLotMargin));
            }
        }
        maxLossRatio = ratio;
    }

    public boolean isComputedFrom(ReferenceData data, FeedMonitor feeds, Marks marks) {
        return referenceData.equals(data)
                && boundsRevision == marks.getBoundsRevision()
                && staleEngines.equals(feeds.getStaleEngines())
                && staleContracts.equals(feeds.getStaleContracts());
    }

    /**
     * Returns what the member would lose, and need as further margin, at the adverse daily limits: on its known positions, and on those that
     * its {@link LedgerMember#exposedCredit} may have opened. {@code positions} has its sums over all accounts.
     */
    public long computeLoss(LedgerMember member, PositionStore positions, Marks marks) {
        var margins = new AdverseMargins(referenceData, member, positions);
        var gain = new WideSum();
        for (int entry = 0; entry < positions.getEntryCount(member.index); entry++) {
            int index = positions.getEntryContract(member.index, entry);
            if (staleContracts.get(index)) {
                Contract contract = referenceData.getContract(index);
                long longLots = positions.getEntryLongLots(member.index, entry);
                long shortLots = positions.getEntryShortLots(member.index, entry);
                // A stale engine may have closed either side of an offsetting pair.
                long offsetLots = staleEngines.get(contract.engine()) ? 0 : Math.min(longLots, shortLots);
                long mark = member.valuation.getMark(index);
                long lowerBound = Math.min(mark, marks.getLowerBound(index));
                long upperBound = Math.max(mark, marks.getUpperBound(index));
                gain.addProduct(offsetLots - longLots, computeLotLoss(index, mark, lowerBound));
                gain.addProduct(offsetLots - shortLots, computeLotLoss(index, mark, upperBound));
                margins.addPosition(entry, offsetLots, lowerBound, upperBound);
            }
        }
        return WideSum.clampResult((long) Math.ceil(member.exposedCredit * maxLossRatio))
                + margins.getRise()
                - gain.divideRoundingDown(MarginMath.VALUE_UNITS_PER_CENT);
    }

    private long computeLotLoss(int contract, long mark, long adversePrice) {
        return Math.abs(
                referenceData.computeLotValue(contract, adversePrice) - referenceData.computeLotValue(contract, mark));
    }
}
