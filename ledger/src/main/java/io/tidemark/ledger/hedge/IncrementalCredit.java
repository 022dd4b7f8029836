package io.tidemark.ledger.hedge;

import io.tidemark.reference.exchange.PositionStore;
import io.tidemark.reference.model.Bounds;
import io.tidemark.reference.model.MarginMath;
import io.tidemark.reference.model.PortfolioTerms;
import io.tidemark.reference.model.Spread;
import java.util.BitSet;

/**
 * The hedge credit of one large account at one set of lot margins, as a sum over its products and spreads. A change of a position
 * recomputes its product, that product's spreads, and a later spread only if an earlier one has left it another delta. So its cost does not
 * depend on the size of the portfolio.
 */
final class IncrementalCredit {
    /** No sum over all products overflows while the gross margin and the calendar charge of each are at most this. */
    private static final long MAX_PRODUCT_CENTS = Long.MAX_VALUE / 2 / Bounds.MAX_PRODUCT_COUNT;

    private final PositionStore positions;
    private final int account;
    private LotMargins margins;
    private final PortfolioTerms terms;

    // By product. The offset is its gross margin less its scan and its calendar charge.
    private final long[] offsetCents;
    private final long[] scanCents;
    private final long[] deltas;
    private final BitSet changedProducts = new BitSet();

    // By spread.
    private final long[] spreadCounts;
    private final long[] spreadCents;
    private final BitSet changedSpreads = new BitSet();

    private long totalCents;

    IncrementalCredit(PositionStore positions, int account, LotMargins margins) {
        this.positions = positions;
        this.account = account;
        this.margins = margins;
        terms = margins.terms;
        offsetCents = new long[terms.calendarCharges.length];
        scanCents = new long[offsetCents.length];
        deltas = new long[offsetCents.length];
        spreadCounts = new long[terms.spreads.length];
        spreadCents = new long[spreadCounts.length];
        onPositionsReplaced();
    }

    LotMargins getMargins() {
        return margins;
    }

    /** Returns this object or a new one, at {@code newMargins}. */
    IncrementalCredit switchMargins(LotMargins newMargins) {
        if (newMargins.terms != terms) {
            return new IncrementalCredit(positions, account, newMargins);
        }
        margins = newMargins;
        onPositionsReplaced();
        return this;
    }

    /** A contract that was listed after these margins has no position while they are in use. */
    void onPositionChanged(int contract) {
        if (contract < terms.products.length) {
            changedProducts.set(terms.products[contract]);
        }
    }

    void onPositionsReplaced() {
        changedProducts.set(0, offsetCents.length);
    }

    long computeCredit() {
        for (int product = changedProducts.nextSetBit(0);
                product >= 0;
                product = changedProducts.nextSetBit(product + 1)) {
            if (!tryUpdateProduct(product)) {
                return margins.calculator.computeOffsetMargin(positions, account);
            }
        }
        changedProducts.clear();
        for (int spread = changedSpreads.nextSetBit(0); spread >= 0; spread = changedSpreads.nextSetBit(spread + 1)) {
            updateSpread(spread);
        }
        changedSpreads.clear();
        return Math.max(0, totalCents);
    }

    /** Returns false if an amount exceeds {@link #MAX_PRODUCT_CENTS}. */
    private boolean tryUpdateProduct(int product) {
        long grossCents = 0;
        long signedScanCents = 0;
        long longDelta = 0;
        long shortDelta = 0;
        for (int contract : terms.contractsByProduct[product]) {
            int entry = positions.findEntry(account, contract);
            if (entry >= 0) {
                long longLots = positions.getEntryLongLots(account, entry);
                long shortLots = positions.getEntryShortLots(account, entry);
                long lotMargin = margins.centsByContract[contract];
                long positionCents = MarginMath.multiplySaturated(longLots + shortLots, lotMargin);
                if (positionCents > MAX_PRODUCT_CENTS - grossCents) {
                    return false;
                }
                grossCents += positionCents;
                signedScanCents += (longLots - shortLots) * lotMargin;
                longDelta += Math.max(0, longLots - shortLots) * terms.weights[contract];
                shortDelta += Math.max(0, shortLots - longLots) * terms.weights[contract];
            }
        }
        long calendarCents =
                MarginMath.multiplySaturated(terms.calendarCharges[product], Math.min(longDelta, shortDelta));
        if (calendarCents > MAX_PRODUCT_CENTS) {
            return false;
        }
        scanCents[product] = Math.abs(signedScanCents);
        deltas[product] = longDelta - shortDelta;
        totalCents -= offsetCents[product];
        offsetCents[product] = grossCents - scanCents[product] - calendarCents;
        totalCents += offsetCents[product];
        markSpreads(product, /* firstSpread= */ 0);
        return true;
    }

    private void updateSpread(int index) {
        Spread spread = terms.spreads[index];
        long count = spread.computeCount(
                computeRemainingDelta(spread.productA(), index), computeRemainingDelta(spread.productB(), index));
        if (count != spreadCounts[index]) {
            spreadCounts[index] = count;
            markSpreads(spread.productA(), index + 1);
            markSpreads(spread.productB(), index + 1);
        }
        totalCents -= spreadCents[index];
        spreadCents[index] = count == 0
                ? 0
                : computeLegCredit(spread, spread.productA(), count * spread.ratioA())
                        + computeLegCredit(spread, spread.productB(), count * spread.ratioB());
        totalCents += spreadCents[index];
    }

    /** Returns the product's delta that the spreads before {@code endSpread} leave. */
    private long computeRemainingDelta(int product, int endSpread) {
        long usedDelta = 0;
        for (int index : terms.spreadsByProduct[product]) {
            if (index >= endSpread) {
                break;
            }
            Spread spread = terms.spreads[index];
            usedDelta += spreadCounts[index] * (spread.productA() == product ? spread.ratioA() : spread.ratioB());
        }
        return deltas[product] - Long.signum(deltas[product]) * usedDelta;
    }

    private long computeLegCredit(Spread spread, int product, long usedDelta) {
        return MarginMath.computeSpreadCredit(
                spread.creditRate(), usedDelta, scanCents[product], Math.abs(deltas[product]));
    }

    private void markSpreads(int product, int firstSpread) {
        for (int spread : terms.spreadsByProduct[product]) {
            if (spread >= firstSpread) {
                changedSpreads.set(spread);
            }
        }
    }
}
