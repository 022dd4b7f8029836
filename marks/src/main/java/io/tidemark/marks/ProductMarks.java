package io.tidemark.marks;

import static io.tidemark.marks.PriceMath.INFINITY;
import static io.tidemark.marks.PriceMath.add;
import static io.tidemark.marks.PriceMath.clamp;

import io.tidemark.protocol.base.Snapshots;
import io.tidemark.reference.ReferenceData;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Objects;
import java.util.SortedMap;
import java.util.stream.Stream;

/** Computes the marks of one product from its contracts' reports and operators' marks, by the rules in {@code docs/formats.md}. */
final class ProductMarks {
    /** After this many equal reports, further ones change nothing: quotes have stood, trades have expired, and spreads have followed. */
    private static final int SETTLING_REPORT_COUNT =
            ContractEvidence.QUOTE_REPORT_COUNT + 2 * ContractEvidence.TRADE_REPORT_COUNT;

    /** The lead is idle after this many reports of other contracts' trades without a trade or a two-sided quote of its own. */
    private static final int IDLE_REPORT_COUNT = 100;

    private static final Comparator<ContractMark> LEAD_ORDER = Comparator.<ContractMark, Boolean>comparing(
                    mark -> !mark.isExpired)
            .thenComparing(mark -> !mark.isNew)
            .thenComparingInt(mark -> mark.terms.weight())
            .thenComparingLong(mark -> mark.report.settledOpenInterest)
            .thenComparingInt(mark -> -mark.contract);

    /** Includes the expired contracts, which keep their final prices. */
    ContractMark[] contracts;

    private ContractMark lead;

    /** A copy of the setting. Trades and quotes then only widen the ranges. */
    private boolean hasFeed;

    private long equalReportCount = SETTLING_REPORT_COUNT;
    private long idleReportCount;

    ProductMarks(ContractMark first) {
        contracts = new ContractMark[] {first};
        lead = first;
        lead.prices.isLead = true;
    }

    /** The new contract starts at the price that the lead implies. */
    void addContract(ContractMark added) {
        contracts = Arrays.copyOf(contracts, contracts.length + 1);
        contracts[contracts.length - 1] = added;
        added.rebaseSpread(lead);
        if (isFollower(added) && !lead.isExpired) {
            added.setValue(add(added.value, added.scaleMove(add(lead.value, -lead.terms.settlementPrice()))));
            added.rebaseSpread(lead);
            added.confirmMark();
        }
    }

    void beginDay(ReferenceData data) {
        for (ContractMark mark : contracts) {
            mark.beginDay(data.getContract(mark.contract), data.isExpired(mark.contract));
        }
        setIdleReportCount(0);
        rebaseSpreads();
        selectLead(data);
    }

    /** A change of the lead moves no mark. */
    void selectLead(ReferenceData data) {
        int designated = data.findDesignatedLead(lead.terms.product());
        ContractMark selected = Stream.of(contracts)
                .filter(mark -> designated == ReferenceData.NOT_FOUND || mark.contract == designated)
                .max(LEAD_ORDER)
                .orElseThrow();
        if (selected != lead) {
            setIdleReportCount(0);
            lead.prices.isLead = false;
            lead = selected;
            lead.prices.isLead = true;
            lead.evidence.discardLeadTrades();
            rebaseSpreads();
        }
    }

    void beginPoll(int engine, boolean isPeriodic) {
        for (ContractMark mark : contracts) {
            if (mark.terms.engine() == engine) {
                mark.beginPoll(lead.value, isPeriodic);
            }
        }
    }

    /** Applies and empties the reports of the contracts on {@code engine}. With {@code isCurrentDay} false they count as empty. */
    void applyReports(int engine, boolean isCurrentDay) {
        if (lead.terms.engine() == engine && !lead.isExpired) {
            applyReport(lead, isCurrentDay);
        }
        for (ContractMark mark : contracts) {
            if (mark.terms.engine() == engine && isFollower(mark)) {
                applyReport(mark, isCurrentDay);
            }
        }
    }

    /** Must follow each change of a report's bid or offer. */
    void onInputChange() {
        equalReportCount = 0;
    }

    /** Returns whether reports without trades and with unchanged quotes would change nothing. */
    boolean isSettled() {
        return equalReportCount >= SETTLING_REPORT_COUNT || lead.isExpired;
    }

    /** A single mark states a spread, also if it is the lead's. A mark of the whole product moves the others as the lead would. */
    void setOperatorMark(ContractMark marked, long price, boolean isWholeProduct) {
        long leadMove = marked.unscaleMove(add(price, -marked.prices.mark));
        for (ContractMark mark : contracts) {
            if (mark == marked || (isWholeProduct && !mark.isExpired)) {
                mark.discardEvidence();
                mark.setValue(mark == marked ? mark.value : add(mark.value, mark.scaleMove(leadMove)));
            }
        }
        marked.setOperatorMark(price);
        if (isWholeProduct || marked == lead) {
            rebaseSpreads();
        } else {
            marked.rebaseSpread(lead);
        }
    }

    void setHasFeed(boolean isEnabled) {
        hasFeed = isEnabled;
    }

    /**
     * Applies a feed's prices by contract, within the bounds. The other contracts move as the lead does if it has a price, or else as the
     * first that has one. It confirms nothing, so a feed cannot make gains withdrawable.
     */
    void setFeedMarks(SortedMap<Integer, Long> prices) {
        ContractMark reference = prices.containsKey(lead.contract)
                ? lead
                : Stream.of(contracts)
                        .filter(mark -> mark.contract == prices.firstKey())
                        .findFirst()
                        .orElseThrow();
        long previousMark = reference.prices.mark;
        reference.setFeedMark(Objects.requireNonNull(prices.get(reference.contract)));
        long leadMove = reference.unscaleMove(add(reference.prices.mark, -previousMark));
        for (ContractMark mark : contracts) {
            if (mark != reference && !mark.isExpired) {
                mark.setFeedMark(prices.getOrDefault(mark.contract, add(mark.value, mark.scaleMove(leadMove))));
            }
        }
        lead.evidence.discardLeadTrades();
        rebaseSpreads();
    }

    /** Applies and confirms a single mark that the contract's engine has forwarded. */
    void setForwardedMark(ContractMark marked, long price) {
        if (marked == lead) {
            setOperatorMark(marked, price, /* isWholeProduct= */ false);
            marked.confirmMark();
        } else {
            marked.setDelayedMark(price, lead);
        }
    }

    void setLimits(ContractMark mark, long lowerLimit, long upperLimit) {
        boolean hadPositivePrices = mark.hasPositivePrices();
        mark.setLimits(lowerLimit, upperLimit);
        if (mark.hasPositivePrices() != hadPositivePrices) {
            rebaseSpreads();
        }
        onInputChange();
    }

    /** Makes the current values the spreads. */
    void rebaseSpreads() {
        lead.value = lead.prices.mark;
        for (ContractMark mark : contracts) {
            mark.rebaseSpread(lead);
        }
        onInputChange();
    }

    void writeSnapshot(DataOutput output) throws IOException {
        Snapshots.writeLongs(output, equalReportCount, idleReportCount);
        for (ContractMark mark : contracts) {
            mark.writeSnapshot(output);
        }
    }

    void readSnapshot(DataInput input) throws IOException {
        equalReportCount = input.readLong();
        idleReportCount = input.readLong();
        for (ContractMark mark : contracts) {
            mark.readSnapshot(input);
            lead = mark.prices.isLead ? mark : lead;
        }
    }

    private void applyReport(ContractMark mark, boolean isCurrentDay) {
        ContractReport report = mark.report;
        boolean isValid = isCurrentDay && report.markNumber >= mark.markNumber;
        boolean hasTrades = isValid && report.trades.getTradeCount() > 0;
        if (!isValid) {
            report.clearTrades();
        }
        mark.evidence.addTrades(report.trades, mark == lead);
        // While the lead's reports are late, a move of the whole product would look like a spread.
        boolean isCounted = mark.isPollPeriodic && (mark == lead || mark.isReportDue);
        if (isCounted) {
            mark.isReportDue = false;
            mark.evidence.countReport(isValid ? report.bid : -INFINITY, isValid ? report.offer : INFINITY);
        }
        long floor = mark.evidence.computeFloor(mark.terms);
        long ceiling = mark.evidence.computeCeiling(mark.terms);
        if (mark == lead) {
            updateLead(floor, ceiling, hasTrades);
        } else {
            long evidentPrice = clamp(mark.prices.mark, floor, ceiling);
            extendOtherRanges(mark, Math.min(evidentPrice, report.tradedLow));
            extendOtherRanges(mark, Math.max(evidentPrice, report.tradedHigh));
            if (isCounted && !hasFeed) {
                mark.updateSpread(floor, ceiling, lead.value);
            }
        }
        mark.observeEvidence(floor, ceiling);
        mark.observeTrades();
        report.clearTrades();
        if (mark == lead && (hasTrades || (report.bid > -INFINITY && report.offer < INFINITY))) {
            setIdleReportCount(0);
        } else if (hasTrades && isCounted) {
            setIdleReportCount(idleReportCount + 1);
        }
        if (hasTrades || !isValid) {
            onInputChange();
        }
    }

    /** As far as the lead's evidence allows, {@code evidentPrice} of {@code follower} may be a move of the whole product. */
    private void extendOtherRanges(ContractMark follower, long evidentPrice) {
        if (evidentPrice == follower.prices.mark) {
            return;
        }
        long leadMove = clamp(
                follower.computeAnticipatedMove(evidentPrice),
                Math.min(0, add(lead.evidence.computeFloor(lead.terms), -lead.value)),
                Math.max(0, add(lead.evidence.computeCeiling(lead.terms), -lead.value)));
        for (ContractMark mark : contracts) {
            if (mark != follower && !mark.isExpired) {
                mark.observeAnticipatedMove(leadMove);
            }
        }
    }

    private void updateLead(long floor, long ceiling, boolean hasTrades) {
        long previousValue = lead.value;
        long evidentValue = lead.evidence.updateLeadPrice(previousValue, lead.terms);
        if (hasFeed) {
            lead.observeLeadMove(add(evidentValue, -previousValue));
        } else {
            lead.setValue(evidentValue);
        }
        for (ContractMark mark : contracts) {
            if (isFollower(mark)) {
                if (lead.value != previousValue) {
                    mark.followLead(previousValue, lead.value);
                } else if (hasTrades) {
                    mark.releaseMark();
                }
                mark.observeLeadMove(add(evidentValue, -lead.value));
                mark.observeLeadMove(Math.min(0, add(lead.report.tradedLow, -lead.value)));
                mark.observeLeadMove(Math.max(0, add(lead.report.tradedHigh, -lead.value)));
                mark.limitProvisionalSpread(
                        Math.min(0, add(floor, -lead.value)), Math.max(0, add(ceiling, -lead.value)));
                mark.isReportDue |= lead.isPollPeriodic;
            }
        }
        equalReportCount = lead.value == previousValue ? equalReportCount + (lead.isPollPeriodic ? 1 : 0) : 0;
    }

    private boolean isFollower(ContractMark mark) {
        return mark != lead && !mark.isExpired;
    }

    private void setIdleReportCount(long count) {
        idleReportCount = count;
        lead.prices.isIdleLead = count >= IDLE_REPORT_COUNT && !hasFeed;
    }
}
