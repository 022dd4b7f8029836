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
 * contract's next trade, and only later samples displace them.
 */
final class BasisEvidence {
    private final MarkEvents events;
    private final MarkTerms terms;
    private final WeightedValues distances = new WeightedValues(2 * MarkEvents.MAX_BASE_LOTS + 1);
    private final TradeWindow.Trade sample = new TradeWindow.Trade();

    BasisEvidence(MarkEvents events, MarkTerms terms) {
        this.events = events;
        this.terms = terms;
    }

    /** Adds a sample for each new trade or operator's mark of the reference contract. The contract is about to trade at {@code price}. */
    void recordSamples(int contract, long price) {
        int reference = findReferenceContract(contract);
        if (reference == NO_CONTRACT) {
            return;
        }
        TradeWindow samples = events.getContractEvents(contract).distanceSamples;
        int day = events.getAnchor(contract).closedDay();
        int latest = samples.getTradeCount() - 1;
        long firstStamp = samples.isAtOrAfter(latest, day, 0) ? samples.getStamp(latest) + 1 : 0;
        Anchor anchor = events.getAnchor(reference);
        if (anchor.revision() > 0 && anchor.closedDay() == day && anchor.stamp() >= firstStamp) {
            long referencePrice = anchor.price() - events.getBasis(reference);
            addSample(contract, price, reference, anchor.stamp(), referencePrice, MEDIAN_SHARE);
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
            addSample(contract, price, reference, window.getStamp(index), referencePrice, share);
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

    private void addSample(int contract, long price, int reference, long stamp, long referencePrice, long share) {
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
            distanceBefore = anchor.getDistance();
        } else {
            distanceBefore =
                    window.isAtOrAfter(before, anchor.closedDay(), 0) ? window.getPrice(before) - impliedPrice : basis;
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
