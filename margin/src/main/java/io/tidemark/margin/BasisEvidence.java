package io.tidemark.margin;

import static io.tidemark.margin.MarkCalculator.selectMedian;
import static io.tidemark.margin.MarkEvents.MEDIAN_SHARE;
import static io.tidemark.margin.MarkEvents.NO_CONTRACT;
import static io.tidemark.margin.TradeWindow.FULL_SHARE;

/**
 * Measures a contract's distance from the lead, which becomes its basis when it takes the lead.
 *
 * <p>The contract's own price may have anticipated a move of the whole product. So each trade of its <em>reference contract</em> is one sample
 * of the distance, as far as the contract's prices before and after that trade both show it. The contract's engine records the samples at the
 * contract's next trade or operator's mark, and only later samples displace them.
 */
final class BasisEvidence {
    /** The {@code markStamp} of a trade. */
    static final long NO_MARK = Long.MAX_VALUE;

    private final MarkEvents events;
    private final MarkTerms terms;
    private final WeightedValues distances = new WeightedValues(2 * MarkEvents.MAX_BASE_LOTS + 1);
    private final TradeWindow.Trade sample = new TradeWindow.Trade();

    BasisEvidence(MarkEvents events, MarkTerms terms) {
        this.events = events;
        this.terms = terms;
    }

    /**
     * Adds a sample for each new trade or operator's mark of the reference contract. The contract is about to trade at {@code price}, or to
     * get an operator's mark with {@code markStamp}.
     */
    void recordSamples(int contract, long price, long markStamp) {
        int reference = findReferenceContract(contract);
        if (reference == NO_CONTRACT) {
            return;
        }
        TradeWindow samples = events.getContractEvents(contract).distanceSamples;
        int day = events.getAnchor(contract).closedDay();
        int latest = samples.getTradeCount() - 1;
        long firstStamp = samples.isAtOrAfter(latest, day, 0) ? samples.getStamp(latest) + 1 : 0;
        for (int other : events.getContracts(events.getProduct(contract))) {
            Anchor anchor = events.getAnchor(other);
            if (anchor.revision() > 0
                    && anchor.closedDay() == day
                    && anchor.stamp() >= firstStamp
                    && anchor.stamp() < markStamp
                    && (other == reference || isLaterAgreeingMark(other, contract))) {
                long referencePrice = anchor.price() - events.getBasis(other);
                addSample(contract, price, other, anchor.stamp(), referencePrice, MEDIAN_SHARE, markStamp != NO_MARK);
            }
        }
        TradeWindow window = events.getWindow(reference);
        long missingShare = MEDIAN_SHARE;
        for (int index = window.getTradeCount() - 1;
                missingShare > 0 && window.isAtOrAfter(index, day, firstStamp);
                index--) {
            long share = Math.min(
                    MEDIAN_SHARE,
                    -Math.floorDiv(-window.getQuantity(index) * FULL_SHARE, events.getBaseLots(reference)));
            long referencePrice = window.getPrice(index) - window.getBasis(index);
            addSample(
                    contract,
                    price,
                    reference,
                    window.getStamp(index),
                    referencePrice,
                    share,
                    /* areBothMarked= */ false);
            missingShare -= share;
        }
    }

    /** Returns the median of today's samples. The current basis makes up a missing share, and an operator's mark bounds earlier samples. */
    long computeDistance(int contract) {
        TradeWindow samples = events.getContractEvents(contract).distanceSamples;
        Anchor anchor = events.getAnchor(contract);
        long basis = events.getBasis(contract);
        long missingShare = MEDIAN_SHARE;
        for (int index = samples.getTradeCount() - 1;
                missingShare > 0 && samples.isAtOrAfter(index, anchor.closedDay(), 0);
                index--) {
            long share = Math.min(missingShare, samples.getShare(index));
            long distance = samples.getPrice(index);
            distances.addValue(
                    samples.getStamp(index) < anchor.stamp()
                            ? selectMedian(basis, distance, anchor.getDistance())
                            : distance,
                    share);
            missingShare -= share;
        }
        distances.addValue(basis, missingShare);
        return distances.takeMedian();
    }

    /** Returns the contract of today's latest lead trade if that is another one, and otherwise the largest other contract. */
    private int findReferenceContract(int contract) {
        TradeWindow leadWindow = events.getLeadWindow(contract);
        int latest = leadWindow.getTradeCount() - 1;
        if (leadWindow.isAtOrAfter(latest, events.getAnchor(contract).closedDay(), 0)
                && leadWindow.getContract(latest) != contract) {
            return leadWindow.getContract(latest);
        }
        int largest = NO_CONTRACT;
        for (int other : events.getContracts(events.getProduct(contract))) {
            if (other != contract
                    && (largest == NO_CONTRACT || events.isLargerThan(other, events.getOpenInterest(other), largest))) {
                largest = other;
            }
        }
        return largest;
    }

    /** Returns whether the anchor of {@code other} agrees with the lead, and follows an operator's mark of {@code contract}. */
    private boolean isLaterAgreeingMark(int other, int contract) {
        Anchor anchor = events.getAnchor(other);
        return events.getAnchor(contract).revision() > 0
                && anchor.stamp() > events.getAnchor(contract).stamp()
                && anchor.getDistance() == events.getBasis(other);
    }

    /** With {@code areBothMarked}, an operator has moved both contracts, so the earlier price has anticipated nothing. */
    private void addSample(
            int contract,
            long price,
            int reference,
            long stamp,
            long referencePrice,
            long share,
            boolean areBothMarked) {
        Anchor anchor = events.getAnchor(contract);
        TradeWindow window = events.getWindow(contract);
        if (window.isFull() && window.isAtOrAfter(0, anchor.closedDay(), stamp)) {
            // The event arrived from another engine after the contract's previous trade had left the window.
            return;
        }
        int before = window.getTradeCount() - 1;
        while (window.isAtOrAfter(before, anchor.closedDay(), stamp)) {
            before--;
        }
        long impliedPrice = MarkCalculator.convertPrice(
                terms.getWidestTerms(contract), terms.getWidestTerms(reference), referencePrice, anchor.price());
        long basis = events.getBasis(contract);
        long distanceBefore;
        if (anchor.stamp() <= stamp && !events.isAfterAnchor(window, before, contract)) {
            distanceBefore = areBothMarked
                    ? anchor.getDistance()
                    : selectMedian(basis, anchor.getDistance(), anchor.price() - impliedPrice);
        } else if (window.isAtOrAfter(before, anchor.closedDay(), 0)) {
            long distanceAtTrade = window.getLimitVersion(before) == TradeWindow.NOT_LEAD
                    ? window.getPrice(before) - window.getImpliedPrice(before)
                    : window.getBasis(before);
            distanceBefore = areBothMarked
                    ? distanceAtTrade
                    : selectMedian(basis, distanceAtTrade, window.getPrice(before) - impliedPrice);
        } else {
            distanceBefore = basis;
        }
        long priceAfter = before + 1 < window.getTradeCount() ? window.getPrice(before + 1) : price;
        sample.closedDay = anchor.closedDay();
        sample.stamp = stamp;
        sample.contract = reference;
        sample.price = selectMedian(basis, distanceBefore, priceAfter - impliedPrice);
        sample.share = (int) share;
        events.getContractEvents(contract).distanceSamples.addTrade(sample);
    }
}
