package io.tidemark.ledger;

import io.tidemark.margin.MarginMath;
import io.tidemark.margin.ReferenceData;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Map;
import java.util.Set;
import org.agrona.collections.IntArrayList;

/** A member's cash, and its profit and requirement at one {@link Valuation}. Money is in cents. */
final class LedgerMember {
    final int index;

    /** In ascending order. */
    final IntArrayList accounts = new IntArrayList();

    /** Since the last settlement, in units of 10<sup>-4</sup>. */
    final WideSum profit = new WideSum();

    final WideSum requirement = new WideSum();
    final UnconfirmedFills unconfirmedFills = new UnconfirmedFills();
    Valuation valuation;

    /** What the member's oldest withdrawal withholds from grants. */
    long withdrawalHold;

    /** Since no member last had a deficit, or since an operator's release. */
    long settlementGains;

    /**
     * While a feed is stale, the least that the gateways have had on loan for that engine in the current exposure interval. The freeze of an
     * unreported fill stays on loan, so this covers all such fills before the interval, and excludes recalled idle credit.
     */
    long exposedCredit;

    /** The version of the marks that the figures must have before a claim is denied. */
    long denialVersion;

    /** The arrival of the last fill at a worse price than the mark. */
    long lastLosingFillTimeNs;

    // Of the current trading day.
    long openingCash;
    long deposits;
    long withdrawals;
    long fillCount;

    LedgerMember(int index, long openingCash, Valuation valuation) {
        this.index = index;
        this.openingCash = openingCash;
        this.valuation = valuation;
    }

    long getCash() {
        return openingCash + deposits - withdrawals;
    }

    long getRequirement() {
        return requirement.divideRoundingDown(1);
    }

    long getMarkedEquity() {
        return getCash() + profit.divideRoundingDown(MarginMath.VALUE_UNITS_PER_CENT);
    }

    /** Returns the recorded equity once no loss is pending: a net gain counts only after settlement. */
    long getTargetEquity() {
        return getTargetEquityAfter(0);
    }

    /** Returns what {@link #getTargetEquity} would be after a further {@code loss}. */
    long getTargetEquityAfter(long loss) {
        return Math.max(0, Math.min(getCash(), getMarkedEquity() - loss));
    }

    /** A loss never makes the sum negative, because its counterparty may have withdrawn it already. */
    void addSettlementProfit(long settledProfit) {
        settlementGains = Math.max(0, WideSum.clampResult(settlementGains + settledProfit));
    }

    long getMarginCall() {
        return Math.max(0, getRequirement() - getMarkedEquity());
    }

    void writeSnapshot(DataOutput output, Set<Long> writtenVersions) throws IOException {
        valuation.writeSnapshot(output, writtenVersions);
        output.writeLong(settlementGains);
        output.writeLong(exposedCredit);
        profit.writeSnapshot(output);
        requirement.writeSnapshot(output);
        output.writeLong(openingCash);
        output.writeLong(deposits);
        output.writeLong(withdrawals);
        output.writeLong(fillCount);
        output.writeLong(withdrawalHold);
        output.writeLong(denialVersion);
        output.writeLong(lastLosingFillTimeNs);
        unconfirmedFills.writeSnapshot(output);
    }

    void readSnapshot(DataInput input, ReferenceData referenceData, Map<Long, Valuation> readVersions)
            throws IOException {
        valuation = Valuation.readSnapshot(input, referenceData, readVersions);
        settlementGains = input.readLong();
        exposedCredit = input.readLong();
        profit.readSnapshot(input);
        requirement.readSnapshot(input);
        openingCash = input.readLong();
        deposits = input.readLong();
        withdrawals = input.readLong();
        fillCount = input.readLong();
        withdrawalHold = input.readLong();
        denialVersion = input.readLong();
        lastLosingFillTimeNs = input.readLong();
        unconfirmedFills.readSnapshot(input);
    }
}
