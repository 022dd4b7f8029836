package io.tidemark.margin;

import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.PositionStore;
import io.tidemark.reference.model.MarginMath;
import io.tidemark.reference.model.PortfolioTerms;

/**
 * Holds the current marks and computes an account's portfolio requirement and profit at them, exactly and without
 * allocating. The formulas are in docs/formats.md. Not thread-safe.
 */
public final class PortfolioCalculator {
    private final ReferenceData referenceData;
    private final PortfolioTerms terms;
    private final ProductTotals totals;

    // By contract.
    private final long[] marks;
    private final long[] lotMargins;
    private final long[] peakLotMargins;
    private final long[] lotValues;

    private long marginVersion;

    /** Creates a calculator whose marks are the settlement prices. */
    public PortfolioCalculator(ReferenceData referenceData) {
        this.referenceData = referenceData;
        terms = referenceData.portfolioTerms;
        totals = new ProductTotals(terms, /* variantCount= */ 1);
        marks = new long[referenceData.getContractCount()];
        lotMargins = new long[marks.length];
        peakLotMargins = new long[marks.length];
        lotValues = new long[marks.length];
        resetMarks();
    }

    /** Sets every mark to its contract's settlement price. */
    public void resetMarks() {
        for (int contract = 0; contract < marks.length; contract++) {
            setMark(contract, referenceData.getContract(contract).settlementPrice());
        }
    }

    /** Sets a mark. The caller checks an operator's price with {@code Contract.isValidMark}. */
    public void setMark(int contract, long price) {
        marks[contract] = price;
        long lotMargin = referenceData.computeLotMargin(contract, price);
        marginVersion += lotMargin == lotMargins[contract] ? 0 : 1;
        lotMargins[contract] = lotMargin;
        peakLotMargins[contract] = Math.max(peakLotMargins[contract], lotMargin);
        lotValues[contract] = referenceData.computeLotValue(contract, price);
    }

    public long getMark(int contract) {
        return marks[contract];
    }

    /** Returns the margin of one lot at the mark, in cents. */
    public long getLotMargin(int contract) {
        return lotMargins[contract];
    }

    /** Returns the highest {@link #getLotMargin} since the latest {@link #setPeakLotMargin}. */
    public long getPeakLotMargin(int contract) {
        return peakLotMargins[contract];
    }

    /** Sets the peak to {@code cents}, or to the current lot margin if that is higher. */
    public void setPeakLotMargin(int contract, long cents) {
        peakLotMargins[contract] = Math.max(cents, lotMargins[contract]);
    }

    /** Returns a number that changes with every lot margin. */
    public long getMarginVersion() {
        return marginVersion;
    }

    /** Returns the value of one lot at the mark, in units of 10<sup>-4</sup>. */
    public long getLotValue(int contract) {
        return lotValues[contract];
    }

    /** Returns the value of the account's net positions at the marks, in units of 10<sup>-4</sup>. */
    public long computeValue(PositionStore positions, int account) {
        long value = 0;
        for (int entry = positions.getEntryCount(account) - 1; entry >= 0; entry--) {
            long netLots = positions.getEntryLongLots(account, entry) - positions.getEntryShortLots(account, entry);
            long lotValue = lotValues[positions.getEntryContract(account, entry)];
            value = Math.addExact(value, Math.multiplyExact(netLots, lotValue));
        }
        return value;
    }

    /**
     * Returns the account's profit since the last settlement, in units of 10<sup>-4</sup>. Sum it over a member's
     * accounts before {@link MarginMath#roundDownToCents}.
     */
    public long computeProfit(PositionStore positions, int account) {
        return Math.subtractExact(computeValue(positions, account), positions.getCost(account));
    }

    /** Returns the account's portfolio requirement in cents, or {@code Long.MAX_VALUE} if a term reaches that. */
    public long computeRequirement(PositionStore positions, int account) {
        loadTotals(positions, account);
        return totals.computeRequirement();
    }

    /** Returns the account's gross margin less its requirement, in cents. No closes can raise the requirement by more. */
    public long computeOffsetMargin(PositionStore positions, int account) {
        loadTotals(positions, account);
        return totals.computeGrossMargin() - totals.computeRequirement();
    }

    /** Returns the sum of the account's credits for spreads, in cents, or 0 if its gross margin overflows. */
    public long computeCredits(PositionStore positions, int account) {
        loadTotals(positions, account);
        return totals.computeGrossMargin() == Long.MAX_VALUE ? 0 : totals.computeCredits();
    }

    /** Returns the margin of all of the account's lots without any offset, in cents, or {@code Long.MAX_VALUE}. */
    public long computeGrossMargin(PositionStore positions, int account) {
        long cents = 0;
        for (int entry = 0; entry < positions.getEntryCount(account); entry++) {
            long lots = positions.getEntryLongLots(account, entry) + positions.getEntryShortLots(account, entry);
            long lotMargin = lotMargins[positions.getEntryContract(account, entry)];
            cents += Math.min(MarginMath.multiplySaturated(lots, lotMargin), Long.MAX_VALUE - cents);
        }
        return cents;
    }

    private void loadTotals(PositionStore positions, int account) {
        totals.clearProducts();
        int entryCount = positions.getEntryCount(account);
        for (int entry = 0; entry < entryCount; entry++) {
            int contract = positions.getEntryContract(account, entry);
            totals.addPosition(
                    totals.getOrAddProduct(terms.products[contract]),
                    /* variant= */ 0,
                    positions.getEntryLongLots(account, entry),
                    positions.getEntryShortLots(account, entry),
                    lotMargins[contract],
                    terms.weights[contract]);
        }
        totals.findSpreads();
    }
}
