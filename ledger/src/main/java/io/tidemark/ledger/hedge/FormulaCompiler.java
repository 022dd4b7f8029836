package io.tidemark.ledger.hedge;

import io.tidemark.margin.ProductTotals;
import io.tidemark.reference.exchange.PositionStore;
import io.tidemark.reference.model.PortfolioTerms;
import java.util.Arrays;

/** Derives the {@link CreditFormula} of an account under one set of terms. */
final class FormulaCompiler implements ProductTotals.LegListener {
    private final PortfolioTerms terms;
    private final int hedgeVersion;
    private final ProductTotals totals;

    /** By the index of a product in {@link #totals}. */
    private final boolean[] isSpreadLeg;

    private final int[] formula;
    private int length;

    FormulaCompiler(LotMargins margins) {
        terms = margins.terms;
        hedgeVersion = margins.hedgeVersion;
        totals = new ProductTotals(terms, /* variantCount= */ 1);
        isSpreadLeg = new boolean[terms.calendarCharges.length];
        int maxTermCount = terms.products.length + 2 * terms.spreads.length;
        formula = new int[CreditFormula.HEADER_LENGTH + maxTermCount * CreditFormula.TERM_LENGTH];
    }

    boolean hasTermsOf(LotMargins margins) {
        return hedgeVersion == margins.hedgeVersion && terms.products.length >= margins.terms.products.length;
    }

    /** Returns the formula, in {@code previous} if it fits there. */
    int[] compileFormula(PositionStore positions, int account, int[] previous) {
        long totalLots = loadTotals(positions, account);
        long calendarCents = totals.computeCalendarCharge();
        length = CreditFormula.HEADER_LENGTH;
        formula[CreditFormula.HEDGE_VERSION] = hedgeVersion;
        formula[CreditFormula.TOTAL_LOTS] = CreditFormula.TOO_MANY_LOTS;
        if (Math.max(totalLots, calendarCents) <= Integer.MAX_VALUE) {
            formula[CreditFormula.TOTAL_LOTS] = (int) totalLots;
            formula[CreditFormula.CALENDAR_CENTS] = (int) calendarCents;
            formula[CreditFormula.PRODUCT_COUNT] = totals.getProductCount();
            Arrays.fill(isSpreadLeg, 0, totals.getProductCount(), false);
            totals.visitLegs(this);
            formula[CreditFormula.LEGS_END] = length;
            addPositions(positions, account);
            formula[CreditFormula.POSITIONS_END] = length;
        }
        int[] result = previous.length >= length ? previous : new int[length + 2 * CreditFormula.TERM_LENGTH];
        System.arraycopy(formula, 0, result, 0, length);
        return result;
    }

    @Override
    public void onLeg(int index, long creditRate, long usedDelta, long delta) {
        isSpreadLeg[index] = true;
        addTerm(index, creditRate, usedDelta, delta);
    }

    /** Loads the positions at a lot margin of 1, and returns their weighted lots, capped above an {@code int}. */
    private long loadTotals(PositionStore positions, int account) {
        totals.clearProducts();
        long totalLots = 0;
        for (int entry = 0, count = positions.getEntryCount(account); entry < count; entry++) {
            int contract = positions.getEntryContract(account, entry);
            long longLots = positions.getEntryLongLots(account, entry);
            long shortLots = positions.getEntryShortLots(account, entry);
            int index = totals.getOrAddProduct(terms.products[contract]);
            totals.addPosition(
                    index, /* variant= */ 0, longLots, shortLots, /* lotMargin= */ 1, terms.weights[contract]);
            totalLots = Math.min(Integer.MAX_VALUE + 1L, totalLots + (longLots + shortLots) * terms.weights[contract]);
        }
        totals.findSpreads();
        return totalLots;
    }

    private void addPositions(PositionStore positions, int account) {
        for (int entry = 0, count = positions.getEntryCount(account); entry < count; entry++) {
            int contract = positions.getEntryContract(account, entry);
            int index = totals.getIndex(terms.products[contract]);
            if (isSpreadLeg[index] || totals.hasOffsettingLots(index)) {
                long longLots = positions.getEntryLongLots(account, entry);
                long shortLots = positions.getEntryShortLots(account, entry);
                addTerm(index, contract, longLots - shortLots, longLots + shortLots);
            }
        }
    }

    private void addTerm(int productIndex, long first, long second, long third) {
        formula[length++] = productIndex;
        formula[length++] = (int) first;
        formula[length++] = (int) second;
        formula[length++] = (int) third;
    }
}
