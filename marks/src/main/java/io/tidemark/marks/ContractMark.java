package io.tidemark.marks;

import static io.tidemark.marks.PriceMath.add;
import static io.tidemark.marks.PriceMath.clamp;

import io.tidemark.protocol.base.Snapshots;
import io.tidemark.reference.model.Contract;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.math.BigInteger;

/** An owner's state of one contract. Unless it is the lead, its value is the lead's value in its own scale, plus its spread. */
final class ContractMark {
    final int contract;
    final ContractReport report;
    final ContractEvidence evidence = new ContractEvidence();
    final ContractPrices prices = new ContractPrices();

    /** Today's. The reference data has the next day's prices and expiries before the owner closes the day. */
    Contract terms;

    boolean isExpired;

    /** Whether it was listed since the last settlement. */
    boolean isNew;

    /** The price before rounding and bounds. */
    long value;

    /** Whether the lead has reported since this contract's last counted report. */
    boolean isReportDue = true;

    /** Whether the report of the latest poll counts toward durations. That of an early poll only adds its trades. */
    boolean isPollPeriodic = true;

    /** Of the latest mark from shard 0. A report with a lower number may predate that mark. */
    long markNumber;

    private final RecentBands spreadBands = new RecentBands(ContractEvidence.TRADE_REPORT_COUNT);
    private long spread;

    /** The part of the spread that may be a move which the lead has yet to make. */
    private long provisionalSpread;

    /** What the contract's evidence has added to the spread since its confirmation. */
    private long unconfirmedSpread;

    // The move of this contract for a move of the lead, as a reduced fraction.
    private long scaleNumerator = 1;
    private long scaleDenominator = 1;

    // The lead's values since the latest periodic poll of this contract, and since the poll before.
    private long leadLowSincePoll;
    private long leadHighSincePoll;
    private long leadLow;
    private long leadHigh;

    ContractMark(int contract, Contract terms, ContractReport report) {
        this.contract = contract;
        this.terms = terms;
        this.report = report;
    }

    void beginDay(Contract dayTerms, boolean hasExpired) {
        terms = dayTerms;
        isExpired = hasExpired;
        isNew = false;
        prices.resetPrices(terms);
        value = prices.mark;
        unconfirmedSpread = 0;
        discardEvidence();
    }

    /** Discards the trades, because a trade is judged by the current limits. */
    void setLimits(long lowerLimit, long upperLimit) {
        terms = terms.withPrices(terms.settlementPrice(), lowerLimit, upperLimit);
        prices.widenBounds(lowerLimit, upperLimit);
        evidence.discardTrades();
    }

    void discardEvidence() {
        evidence.discardAll();
        spreadBands.clear();
        provisionalSpread = 0;
    }

    void confirmMark() {
        prices.resetRange();
        unconfirmedSpread = 0;
    }

    /** Applies an operator's mark that can precede any move of the lead since the previous poll, and so confirms none of them. */
    void setDelayedMark(long price, ContractMark lead) {
        long leadFall = add(lead.value, -leadHigh);
        long leadRise = add(lead.value, -leadLow);
        discardEvidence();
        setOperatorMark(price);
        rebaseSpread(lead);
        confirmMark();
        observeLeadMove(leadFall);
        observeLeadMove(leadRise);
        unconfirmedSpread = -scaleMove(add(leadFall, leadRise));
    }

    void setOperatorMark(long price) {
        value = price;
        prices.mark = price;
        prices.widenBounds(price, price);
        extendRange(price);
    }

    /** The value stops at the bounds too, so only the feed's next price uses wider ones. */
    void setFeedMark(long price) {
        value = clamp(price, prices.lowerBound, prices.upperBound);
        updateMark();
    }

    /** Bounds stop a move and never cause one, so an unchanged value keeps its mark. */
    void setValue(long newValue) {
        if (newValue != value) {
            value = newValue;
            updateMark();
        }
    }

    /** Makes the current value the spread to {@code lead}. */
    void rebaseSpread(ContractMark lead) {
        setScale(lead);
        spread = add(value, -scaleMove(lead.value));
        provisionalSpread = 0;
        spreadBands.clear();
        leadLow = lead.value;
        leadHigh = lead.value;
        leadLowSincePoll = lead.value;
        leadHighSincePoll = lead.value;
    }

    /** Converts a move of the lead into this contract's prices. */
    long scaleMove(long leadMove) {
        return PriceMath.scale(leadMove, scaleNumerator, scaleDenominator);
    }

    long unscaleMove(long move) {
        return PriceMath.scale(move, scaleDenominator, scaleNumerator);
    }

    void beginPoll(long leadValue, boolean isPeriodic) {
        isPollPeriodic = isPeriodic;
        if (isPeriodic) {
            leadLow = leadLowSincePoll;
            leadHigh = leadHighSincePoll;
            leadLowSincePoll = leadValue;
            leadHighSincePoll = leadValue;
        }
    }

    /** Follows a move of the lead, except as far as the provisional spread has anticipated it. */
    void followLead(long previousLeadValue, long leadValue) {
        leadLow = Math.min(leadLow, leadValue);
        leadHigh = Math.max(leadHigh, leadValue);
        leadLowSincePoll = Math.min(leadLowSincePoll, leadValue);
        leadHighSincePoll = Math.max(leadHighSincePoll, leadValue);
        long move = add(scaleMove(leadValue), -scaleMove(previousLeadValue));
        setSpread(add(spread, -clamp(move, Math.min(0, provisionalSpread), Math.max(0, provisionalSpread))), leadValue);
    }

    /** The lead's own evidence allows it to move by at most {@code leadFall} (not positive) and {@code leadRise}. */
    void limitProvisionalSpread(long leadFall, long leadRise) {
        provisionalSpread = clamp(provisionalSpread, scaleMove(leadFall), scaleMove(leadRise));
    }

    /** Compares the evidence with every value that the lead had while the reported trades can have happened. */
    void updateSpread(long floor, long ceiling, long leadValue) {
        spreadBands.addBand(add(floor, -scaleMove(leadHigh)), add(ceiling, -scaleMove(leadLow)));
        setSpread(spreadBands.clampPrice(spread), leadValue);
    }

    /** Adds the price that the evidence shows to the range. */
    void observeEvidence(long floor, long ceiling) {
        long evidentPrice = clamp(prices.mark, floor, ceiling);
        if (evidentPrice != prices.mark) {
            extendRange(evidentPrice);
            releaseMark();
        }
    }

    /** Adds the extremes of the report's trades to the range. */
    void observeTrades() {
        extendRange(Math.min(prices.mark, report.tradedLow));
        extendRange(Math.max(prices.mark, report.tradedHigh));
    }

    /** Adds the price that the lead alone would imply after {@code leadMove} to the range. */
    void observeLeadMove(long leadMove) {
        if (leadMove != 0) {
            addImpliedPrice(leadMove);
        }
    }

    /** Returns the move that the lead has yet to make if {@code price} anticipates it. */
    long computeAnticipatedMove(long price) {
        return unscaleMove(add(add(price, -value), provisionalSpread));
    }

    /** Adds the prices that a move of the lead by {@code leadMove} would add to the range. */
    void observeAnticipatedMove(long leadMove) {
        if (leadMove != 0) {
            addImpliedPrice(leadMove);
            extendRange(
                    PriceMath.roundToTick(add(add(value, -provisionalSpread), scaleMove(leadMove)), terms.tickSize()));
        }
    }

    /** Lets a mark that a bound has stopped use wider bounds. Only new evidence does that, not the change of the limits. */
    void releaseMark() {
        if (value != prices.mark) {
            updateMark();
        }
    }

    void writeSnapshot(DataOutput output) throws IOException {
        Snapshots.writeLongs(output, terms.settlementPrice(), terms.lowerLimit(), terms.upperLimit(), value);
        Snapshots.writeLongs(output, spread, provisionalSpread, unconfirmedSpread, scaleNumerator, scaleDenominator);
        Snapshots.writeLongs(output, leadLowSincePoll, leadHighSincePoll, leadLow, leadHigh);
        output.writeBoolean(isExpired);
        output.writeBoolean(isNew);
        output.writeBoolean(isReportDue);
        output.writeBoolean(isPollPeriodic);
        output.writeLong(markNumber);
        prices.writeSnapshot(output);
        evidence.writeSnapshot(output);
        spreadBands.writeSnapshot(output);
    }

    void readSnapshot(DataInput input) throws IOException {
        terms = terms.withPrices(input.readLong(), input.readLong(), input.readLong());
        value = input.readLong();
        spread = input.readLong();
        provisionalSpread = input.readLong();
        unconfirmedSpread = input.readLong();
        scaleNumerator = input.readLong();
        scaleDenominator = input.readLong();
        leadLowSincePoll = input.readLong();
        leadHighSincePoll = input.readLong();
        leadLow = input.readLong();
        leadHigh = input.readLong();
        isExpired = input.readBoolean();
        isNew = input.readBoolean();
        isReportDue = input.readBoolean();
        isPollPeriodic = input.readBoolean();
        markNumber = input.readLong();
        prices.readSnapshot(input);
        evidence.readSnapshot(input);
        spreadBands.readSnapshot(input);
    }

    private void setScale(ContractMark lead) {
        boolean isProportional = hasPositivePrices() && lead.hasPositivePrices();
        long numerator = isProportional ? terms.settlementPrice() : 1;
        long denominator = isProportional ? lead.terms.settlementPrice() : 1;
        long divisor = BigInteger.valueOf(numerator)
                .gcd(BigInteger.valueOf(denominator))
                .longValue();
        scaleNumerator = numerator / divisor;
        scaleDenominator = denominator / divisor;
    }

    boolean hasPositivePrices() {
        return terms.lowerLimit() >= 0 && terms.settlementPrice() > 0;
    }

    private void setSpread(long newSpread, long leadValue) {
        long change = add(newSpread, -spread);
        spread = newSpread;
        provisionalSpread = add(change, provisionalSpread);
        unconfirmedSpread = add(change, unconfirmedSpread);
        setValue(add(scaleMove(leadValue), spread));
        if (change != 0) {
            // The value stays if the change replaces a move of the lead.
            addImpliedPrice(/* leadMove= */ 0);
        }
    }

    private void updateMark() {
        prices.mark = clamp(PriceMath.roundToTick(value, terms.tickSize()), prices.lowerBound, prices.upperBound);
        extendRange(prices.mark);
        addImpliedPrice(/* leadMove= */ 0);
    }

    private void addImpliedPrice(long leadMove) {
        extendRange(PriceMath.roundToTick(add(add(value, -unconfirmedSpread), scaleMove(leadMove)), terms.tickSize()));
    }

    private void extendRange(long price) {
        long boundedPrice = clamp(price, prices.lowerBound, prices.upperBound);
        prices.low = Math.min(prices.low, boundedPrice);
        prices.high = Math.max(prices.high, boundedPrice);
    }
}
