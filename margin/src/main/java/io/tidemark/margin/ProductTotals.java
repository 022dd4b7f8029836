package io.tidemark.margin;

import io.tidemark.reference.model.MarginMath;
import io.tidemark.reference.model.PortfolioTerms;
import io.tidemark.reference.model.Spread;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The totals of one portfolio in each of its products, and the requirement that follows from them (docs/formats.md).
 *
 * <p>Products are numbered in the order of their addition, so a small portfolio touches few cache lines. A product can have
 * several <em>variants</em> of its totals, of which one is selected. Selecting another takes constant time. Not thread-safe.
 */
public final class ProductTotals {
    /** Receives one leg of a spread: the product's index, and the part of its absolute {@code delta} that the spread uses. */
    @FunctionalInterface
    public interface LegListener {
        void onLeg(int index, long creditRate, long usedDelta, long delta);
    }

    // The fields of a variant.
    private static final int GROSS_CENTS = 0;
    private static final int SIGNED_SCAN_CENTS = 1;
    private static final int LONG_DELTA = 2;
    private static final int SHORT_DELTA = 3;
    private static final int VARIANT_LENGTH = 4;

    private static final int ABSENT = -1;

    private final PortfolioTerms terms;
    private final int productLength;
    private final int[] indexesByProduct;
    private final long[] variants;

    // By index.
    private final int[] products;
    private final int[] selectedOffsets;
    private final long[] remainingDeltas;
    private int productCount;

    /** The spreads between the products, in priority order. */
    private final int[] spreads;

    private int spreadCount;

    public ProductTotals(PortfolioTerms terms, int variantCount) {
        int capacity = terms.calendarCharges.length;
        this.terms = terms;
        productLength = variantCount * VARIANT_LENGTH;
        indexesByProduct = new int[capacity];
        Arrays.fill(indexesByProduct, ABSENT);
        variants = new long[capacity * productLength];
        products = new int[capacity];
        selectedOffsets = new int[capacity];
        remainingDeltas = new long[capacity];
        spreads = new int[terms.spreads.length];
    }

    public void clearProducts() {
        while (productCount > 0) {
            indexesByProduct[products[--productCount]] = ABSENT;
        }
        spreadCount = 0;
    }

    /** Returns the index of {@code product}. A new product has no lots, and variant 0 selected. */
    public int getOrAddProduct(int product) {
        int index = indexesByProduct[product];
        if (index == ABSENT) {
            index = productCount++;
            indexesByProduct[product] = index;
            products[index] = product;
            clearLots(index);
        }
        return index;
    }

    /** Empties all variants of a product, and selects variant 0. */
    public void clearLots(int index) {
        for (int offset = index * productLength; offset < (index + 1) * productLength; offset += VARIANT_LENGTH) {
            variants[offset + GROSS_CENTS] = 0;
            variants[offset + SIGNED_SCAN_CENTS] = 0;
            variants[offset + LONG_DELTA] = 0;
            variants[offset + SHORT_DELTA] = 0;
        }
        selectVariant(index, 0);
    }

    /** Adds all lots of one contract. The gross margin bounds every sum of scans, so those need no overflow checks. */
    public void addPosition(int index, int variant, long longLots, long shortLots, long lotMargin, int weight) {
        int offset = index * productLength + variant * VARIANT_LENGTH;
        long grossCents = MarginMath.multiplySaturated(longLots + shortLots, lotMargin);
        // Position limits keep a product's weighted lots within Bounds.MAX_POSITION_LIMIT.
        long delta = (longLots - shortLots) * weight;
        long negativeMask = delta >> 63;
        variants[offset + GROSS_CENTS] = addSaturated(variants[offset + GROSS_CENTS], grossCents);
        variants[offset + SIGNED_SCAN_CENTS] += (longLots - shortLots) * lotMargin;
        variants[offset + LONG_DELTA] += delta & ~negativeMask;
        variants[offset + SHORT_DELTA] -= delta & negativeMask;
    }

    public void selectVariant(int index, int variant) {
        selectedOffsets[index] = index * productLength + variant * VARIANT_LENGTH;
    }

    /** Must be called once after the last product is added. Until then, the requirement includes no credits. */
    public void findSpreads() {
        spreadCount = productCount < 2 ? 0 : terms.findSpreads(products, productCount, indexesByProduct, spreads);
    }

    /** Replaces the totals of variant 0 of a product. Its gross margin is then unknown. */
    public void setNetTotals(int index, long signedScanCents, long longDelta, long shortDelta) {
        int offset = index * productLength;
        variants[offset + GROSS_CENTS] = 0;
        variants[offset + SIGNED_SCAN_CENTS] = signedScanCents;
        variants[offset + LONG_DELTA] = longDelta;
        variants[offset + SHORT_DELTA] = shortDelta;
    }

    public int getIndex(int product) {
        return indexesByProduct[product];
    }

    public int getProductCount() {
        return productCount;
    }

    public int getSpreadCount() {
        return spreadCount;
    }

    /** Returns a spread between the products. Position 0 has the highest priority. */
    public Spread getSpread(int position) {
        return terms.spreads[spreads[position]];
    }

    /** Returns the requirement of the selected variants in cents, or {@code Long.MAX_VALUE} if a term reaches that. */
    public long computeRequirement() {
        long grossCents = computeGrossMargin();
        // Lots opened near price 0 can need any margin later. The member is in a margin call either way.
        return grossCents == Long.MAX_VALUE ? grossCents : Math.min(computeNetRequirement(), grossCents);
    }

    long computeGrossMargin() {
        long grossCents = 0;
        for (int index = 0; index < productCount; index++) {
            grossCents = addSaturated(grossCents, variants[selectedOffsets[index] + GROSS_CENTS]);
        }
        return grossCents;
    }

    /** Returns the scans and calendar charges less the credits. The gross margin must be below {@code Long.MAX_VALUE}. */
    public long computeNetRequirement() {
        long scanCents = 0;
        for (int index = 0; index < productCount; index++) {
            scanCents += Math.abs(variants[selectedOffsets[index] + SIGNED_SCAN_CENTS]);
        }
        return addSaturated(scanCents - computeCredits(), computeCalendarCharge());
    }

    /** Returns the sum of the products' calendar charges in cents, or {@code Long.MAX_VALUE}. */
    public long computeCalendarCharge() {
        long cents = 0;
        for (int index = 0; index < productCount; index++) {
            int offset = selectedOffsets[index];
            long offsetDelta = Math.min(variants[offset + LONG_DELTA], variants[offset + SHORT_DELTA]);
            cents = addSaturated(
                    cents, MarginMath.multiplySaturated(terms.calendarCharges[products[index]], offsetDelta));
        }
        return cents;
    }

    /** Returns the credits that {@link #computeNetRequirement} subtracts. */
    public long computeCredits() {
        return consumeSpreads(/* listener= */ null);
    }

    /** Passes both legs of each spread that the deltas form to {@code listener}. */
    public void visitLegs(LegListener listener) {
        consumeSpreads(listener);
    }

    /** Returns whether the product's scan is below its gross margin. */
    public boolean hasOffsettingLots(int index) {
        int offset = selectedOffsets[index];
        return Math.abs(variants[offset + SIGNED_SCAN_CENTS]) < variants[offset + GROSS_CENTS];
    }

    /** Forms spreads in priority order. Returns their total credit in cents, or 0 if their legs go to {@code listener}. */
    private long consumeSpreads(@Nullable LegListener listener) {
        for (int index = 0; index < productCount; index++) {
            int offset = selectedOffsets[index];
            remainingDeltas[index] = variants[offset + LONG_DELTA] - variants[offset + SHORT_DELTA];
        }
        long creditCents = 0;
        for (int position = 0; position < spreadCount; position++) {
            Spread spread = getSpread(position);
            int indexA = indexesByProduct[spread.productA()];
            int indexB = indexesByProduct[spread.productB()];
            long count = spread.computeCount(remainingDeltas[indexA], remainingDeltas[indexB]);
            if (count > 0) {
                creditCents += consumeDelta(indexA, count * spread.ratioA(), spread.creditRate(), listener);
                creditCents += consumeDelta(indexB, count * spread.ratioB(), spread.creditRate(), listener);
            }
        }
        return creditCents;
    }

    /** Takes {@code usedDelta} out of a product's remaining delta. */
    private long consumeDelta(int index, long usedDelta, long creditRate, @Nullable LegListener listener) {
        int offset = selectedOffsets[index];
        remainingDeltas[index] -= Long.signum(remainingDeltas[index]) * usedDelta;
        long delta = Math.abs(variants[offset + LONG_DELTA] - variants[offset + SHORT_DELTA]);
        if (listener != null) {
            listener.onLeg(index, creditRate, usedDelta, delta);
            return 0;
        }
        return MarginMath.computeSpreadCredit(
                creditRate, usedDelta, Math.abs(variants[offset + SIGNED_SCAN_CENTS]), delta);
    }

    private static long addSaturated(long first, long second) {
        long sum = first + second;
        return sum < 0 ? Long.MAX_VALUE : sum;
    }
}
