package io.tidemark.margin;

import java.util.Arrays;
import java.util.BitSet;

/**
 * Holds the current marks and computes an account's portfolio requirement and profit at them, exactly and without
 * allocating. The formulas are in docs/formats.md. Not thread-safe.
 */
public final class PortfolioCalculator {
    private static final int END_OF_LIST = -1;

    private final ReferenceData referenceData;

    // By contract.
    private final int[] products;
    private final int[] weights;
    private final long[] marks;
    private final long[] lotMargins;
    private final long[] lotValues;

    // The spreads, linked into one list per first leg so that an account visits only those of its own products.
    private final Spread[] spreads;
    private final int[] firstSpreadByProduct;
    private final int[] nextSpread;

    // Scratch state of one computation. Between computations every exposure is zero and no spread is a candidate.
    private final Exposure[] exposures;
    private final int[] heldProducts;
    private int heldProductCount;
    private final BitSet candidateSpreads;

    /** An account's totals in one product. */
    private static final class Exposure {
        boolean held;
        long signedScanCents;
        long longDelta;
        long shortDelta;
        long remainingDelta;

        void clear() {
            held = false;
            signedScanCents = 0;
            longDelta = 0;
            shortDelta = 0;
            remainingDelta = 0;
        }

        /** Takes {@code usedDelta} out of the remaining delta and returns the credit that it earns. */
        long consumeDelta(long usedDelta, long creditRate) {
            remainingDelta -= Long.signum(remainingDelta) * usedDelta;
            return MarginMath.computeSpreadCredit(
                    creditRate, usedDelta, Math.abs(signedScanCents), Math.abs(longDelta - shortDelta));
        }
    }

    /** Creates a calculator whose marks are the settlement prices. */
    public PortfolioCalculator(ReferenceData referenceData) {
        this.referenceData = referenceData;
        products = referenceData.getContracts().stream()
                .mapToInt(Contract::product)
                .toArray();
        weights =
                referenceData.getContracts().stream().mapToInt(Contract::weight).toArray();
        marks = new long[products.length];
        lotMargins = new long[products.length];
        lotValues = new long[products.length];
        exposures = new Exposure[referenceData.getProductCount()];
        Arrays.setAll(exposures, product -> new Exposure());
        heldProducts = new int[exposures.length];
        spreads = referenceData.getSpreads().toArray(Spread[]::new);
        candidateSpreads = new BitSet(spreads.length);
        nextSpread = new int[spreads.length];
        firstSpreadByProduct = new int[exposures.length];
        Arrays.fill(firstSpreadByProduct, END_OF_LIST);
        for (int index = 0; index < spreads.length; index++) {
            nextSpread[index] = firstSpreadByProduct[spreads[index].productA()];
            firstSpreadByProduct[spreads[index].productA()] = index;
        }
        resetMarks();
    }

    /** Sets every mark to its contract's settlement price. */
    public void resetMarks() {
        for (int contract = 0; contract < marks.length; contract++) {
            setMark(contract, referenceData.getContract(contract).settlementPrice());
        }
    }

    /** Sets a mark. The caller checks an operator's price with {@link Contract#isValidMark}. */
    public void setMark(int contract, long price) {
        marks[contract] = price;
        lotMargins[contract] = referenceData.computeLotMargin(contract, price);
        lotValues[contract] = referenceData.computeLotValue(contract, price);
    }

    public long getMark(int contract) {
        return marks[contract];
    }

    /** Returns the margin of one lot at the mark, in cents. */
    public long getLotMargin(int contract) {
        return lotMargins[contract];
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

    /** Returns the account's portfolio requirement in cents, or {@code Long.MAX_VALUE} if a term exceeds that. */
    public long computeRequirement(PositionStore positions, int account) {
        try {
            long grossCents = accumulateExposures(positions, account);
            long scanCents = 0;
            long calendarCents = 0;
            for (int index = 0; index < heldProductCount; index++) {
                int product = heldProducts[index];
                Exposure exposure = exposures[product];
                scanCents += Math.abs(exposure.signedScanCents);
                long chargeCents = MarginMath.multiplySaturated(
                        referenceData.getProduct(product).calendarChargeCents(),
                        Math.min(exposure.longDelta, exposure.shortDelta));
                // Credits never exceed the scan, so charges beyond the gross margin cannot change the result.
                calendarCents += Math.min(chargeCents, grossCents - calendarCents);
                selectCandidateSpreads(product);
            }
            return Math.min(Math.addExact(scanCents - consumeCandidateSpreads(), calendarCents), grossCents);
        } catch (ArithmeticException overflow) {
            // Lots opened near price 0 can need any margin later. The member is in a margin call either way.
            return Long.MAX_VALUE;
        } finally {
            while (heldProductCount > 0) {
                exposures[heldProducts[--heldProductCount]].clear();
            }
            candidateSpreads.clear();
        }
    }

    /** Returns the gross margin. It bounds every sum of scans, so those need no overflow checks of their own. */
    private long accumulateExposures(PositionStore positions, int account) {
        long grossCents = 0;
        int entryCount = positions.getEntryCount(account);
        for (int entry = 0; entry < entryCount; entry++) {
            int contract = positions.getEntryContract(account, entry);
            long longLots = positions.getEntryLongLots(account, entry);
            long shortLots = positions.getEntryShortLots(account, entry);
            grossCents = Math.addExact(grossCents, Math.multiplyExact(longLots + shortLots, lotMargins[contract]));
            Exposure exposure = exposures[products[contract]];
            if (!exposure.held) {
                exposure.held = true;
                heldProducts[heldProductCount++] = products[contract];
            }
            // Position limits keep a product's weighted lots within Bounds.MAX_POSITION_LIMIT.
            long delta = (longLots - shortLots) * weights[contract];
            long negativeMask = delta >> 63;
            exposure.signedScanCents += (longLots - shortLots) * lotMargins[contract];
            exposure.longDelta += delta & ~negativeMask;
            exposure.shortDelta -= delta & negativeMask;
            exposure.remainingDelta += delta;
        }
        return grossCents;
    }

    private void selectCandidateSpreads(int product) {
        for (int index = firstSpreadByProduct[product]; index != END_OF_LIST; index = nextSpread[index]) {
            if (exposures[spreads[index].productB()].held) {
                candidateSpreads.set(index);
            }
        }
    }

    /** Forms spreads in priority order and returns their total credit in cents. */
    private long consumeCandidateSpreads() {
        long creditCents = 0;
        for (int index = candidateSpreads.nextSetBit(0); index >= 0; index = candidateSpreads.nextSetBit(index + 1)) {
            Spread spread = spreads[index];
            Exposure legA = exposures[spread.productA()];
            Exposure legB = exposures[spread.productB()];
            if (Long.signum(legA.remainingDelta) * Long.signum(legB.remainingDelta) < 0) {
                long count = Math.min(
                        Math.abs(legA.remainingDelta) / spread.ratioA(),
                        Math.abs(legB.remainingDelta) / spread.ratioB());
                creditCents += legA.consumeDelta(count * spread.ratioA(), spread.creditRate());
                creditCents += legB.consumeDelta(count * spread.ratioB(), spread.creditRate());
            }
        }
        return creditCents;
    }
}
