package io.tidemark.ledger.state;

import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.model.MarginMath;
import io.tidemark.replication.entry.StateMachine;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Map;
import java.util.Set;
import org.agrona.collections.IntArrayList;

/** A member's cash, and its profit and requirement at one {@link Valuation}. Money is in cents. */
public final class LedgerMember {
    public final int index;

    /** In ascending order. */
    public final IntArrayList accounts = new IntArrayList();

    /** Since the last settlement, in units of 10<sup>-4</sup>. */
    public final WideSum profit = new WideSum();

    /** The gross margin of the reported positions, less the hedge credit of the confirmed ones. */
    public final WideSum margin = new WideSum();

    /** A cache of {@code HedgeCredits.listUnconfirmedAccounts}, which may also have confirmed accounts. */
    final ArrayList<AccountCredit> unconfirmedAccounts = new ArrayList<>();

    public final UnconfirmedFills unconfirmedFills = new UnconfirmedFills();
    public Valuation valuation;

    /** What the member's oldest withdrawal withholds from grants. */
    public long withdrawalHold;

    /** Since no member last had a deficit, or since an operator's release. */
    public long settlementGains;

    /**
     * While a feed is stale, the least that the gateways have had on loan for that engine in the current exposure interval. The freeze of an
     * unreported fill stays on loan, so this covers all such fills before the interval, and excludes recalled idle credit.
     */
    public long exposedCredit;

    /** The version of the marks that the figures must have before a claim is denied. */
    public long denialVersion;

    /** The arrival of the last fill at a worse price than the mark. */
    public long lastLosingFillTimeNs;

    /** Owned by {@code RemovedCreditHolds}. */
    public long holdReviewTimeNs = StateMachine.NO_DEADLINE;

    // Of the current trading day.
    public long openingCash;
    public long deposits;
    public long withdrawals;
    public long fillCount;

    LedgerMember(int index, long openingCash, Valuation valuation) {
        this.index = index;
        this.openingCash = openingCash;
        this.valuation = valuation;
    }

    public long getCash() {
        return openingCash + deposits - withdrawals;
    }

    public long getMargin() {
        return margin.divideRoundingDown(1);
    }

    public long getMarkedEquity() {
        return getCash() + profit.divideRoundingDown(MarginMath.VALUE_UNITS_PER_CENT);
    }

    /** Returns the recorded equity once no loss is pending: a net gain counts only after settlement. */
    public long getTargetEquity() {
        return getTargetEquityAfter(0);
    }

    /** Returns what {@link #getTargetEquity} would be after a further {@code loss}. */
    public long getTargetEquityAfter(long loss) {
        return Math.max(0, Math.min(getCash(), getMarkedEquity() - loss));
    }

    /** A loss never makes the sum negative, because its counterparty may have withdrawn it already. */
    public void addSettlementProfit(long settledProfit) {
        settlementGains = Math.max(0, WideSum.clampResult(settlementGains + settledProfit));
    }

    void writeSnapshot(DataOutput output, Set<Long> writtenVersions) throws IOException {
        valuation.writeSnapshot(output, writtenVersions);
        output.writeLong(settlementGains);
        output.writeLong(exposedCredit);
        profit.writeSnapshot(output);
        margin.writeSnapshot(output);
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
        margin.readSnapshot(input);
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
