package io.tidemark.ledger.hedge;

import io.tidemark.reference.exchange.PositionStore;
import io.tidemark.reference.model.PortfolioTerms;
import java.util.Arrays;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Computes the hedge credits of the accounts in one {@link PositionStore}, whose changes the caller must report. The result always equals
 * {@code PortfolioCalculator.computeOffsetMargin}, so nothing here is in snapshots.
 *
 * <p>Most accounts are small and idle, so they have a {@link CreditFormula}, which makes new marks cheap. A large one has an {@link
 * IncrementalCredit}, which makes a change of a position cheap.
 */
public final class CreditCache {
    /** A pass over this many positions counts as constant time. */
    public static final int MAX_SMALL_POSITION_COUNT = 32;

    /** An {@link IncrementalCredit} has a slot for each product and spread of the exchange, so this bounds its memory. */
    private static final int MAX_SLOTS_PER_POSITION = 16;

    /** Shared by the accounts without a formula. */
    private static final int[] NO_FORMULA = {CreditFormula.OUTDATED};

    /** While its member is being revalued, an account is valued at two sets of margins. */
    private static final class LargeAccount {
        IncrementalCredit lastUsed;
        IncrementalCredit other;

        LargeAccount(PositionStore positions, int account, LotMargins margins) {
            lastUsed = new IncrementalCredit(positions, account, margins);
            other = new IncrementalCredit(positions, account, margins);
        }

        long computeCredit(LotMargins margins) {
            if (lastUsed.getMargins() != margins) {
                IncrementalCredit next = other.getMargins() == margins ? other : other.switchMargins(margins);
                other = lastUsed;
                lastUsed = next;
            }
            return lastUsed.computeCredit();
        }
    }

    private final PositionStore positions;
    private final Int2ObjectHashMap<LargeAccount> largeAccounts = new Int2ObjectHashMap<>();
    private int[][] formulas = {};
    private long[] scanCents = {};
    private @Nullable FormulaCompiler compiler;

    public CreditCache(PositionStore positions) {
        this.positions = positions;
    }

    public void onPositionChanged(int account, int contract) {
        LargeAccount largeAccount = invalidateFormula(account);
        if (largeAccount != null) {
            largeAccount.lastUsed.onPositionChanged(contract);
            largeAccount.other.onPositionChanged(contract);
        }
    }

    public void onPositionsReplaced(int account) {
        LargeAccount largeAccount = invalidateFormula(account);
        if (largeAccount != null) {
            largeAccount.lastUsed.onPositionsReplaced();
            largeAccount.other.onPositionsReplaced();
        }
    }

    public long computeCredit(int account, LotMargins margins) {
        if (getFormula(account)[CreditFormula.HEDGE_VERSION] != margins.hedgeVersion) {
            if (positions.getEntryCount(account) == 0) {
                return 0;
            }
            LargeAccount largeAccount = findOrAddLargeAccount(account, margins);
            if (largeAccount != null) {
                return largeAccount.computeCredit(margins);
            }
            compileFormula(account, margins);
        }
        return peekCredit(account, margins);
    }

    /** Like {@link #computeCredit}, for margins that are used once. It replaces nothing in the cache. */
    public long peekCredit(int account, LotMargins margins) {
        int[] formula = getFormula(account);
        return formula[CreditFormula.HEDGE_VERSION] == margins.hedgeVersion
                        && CreditFormula.isEvaluable(formula, margins)
                ? CreditFormula.computeCredit(formula, margins, scanCents)
                : margins.calculator.computeOffsetMargin(positions, account);
    }

    private int[] getFormula(int account) {
        return account < formulas.length ? formulas[account] : NO_FORMULA;
    }

    /** Returns null for a small account. */
    private @Nullable LargeAccount invalidateFormula(int account) {
        int[] formula = getFormula(account);
        if (formula == NO_FORMULA) {
            return largeAccounts.get(account);
        }
        formula[CreditFormula.HEDGE_VERSION] = CreditFormula.OUTDATED;
        return null;
    }

    /** An account that has become large stays so. */
    private @Nullable LargeAccount findOrAddLargeAccount(int account, LotMargins margins) {
        LargeAccount largeAccount = largeAccounts.get(account);
        if (largeAccount == null && isLarge(positions.getEntryCount(account), margins.terms)) {
            largeAccount = new LargeAccount(positions, account, margins);
            largeAccounts.put(account, largeAccount);
            setFormula(account, NO_FORMULA);
        }
        return largeAccount;
    }

    private static boolean isLarge(int positionCount, PortfolioTerms terms) {
        return positionCount > MAX_SMALL_POSITION_COUNT
                && terms.calendarCharges.length + terms.spreads.length <= MAX_SLOTS_PER_POSITION * positionCount;
    }

    private void compileFormula(int account, LotMargins margins) {
        if (compiler == null || !compiler.hasTermsOf(margins)) {
            compiler = new FormulaCompiler(margins);
            scanCents = new long[Math.max(scanCents.length, margins.terms.calendarCharges.length)];
        }
        setFormula(account, compiler.compileFormula(positions, account, getFormula(account)));
    }

    private void setFormula(int account, int[] formula) {
        int oldLength = formulas.length;
        if (account >= oldLength) {
            formulas = Arrays.copyOf(formulas, account + 1 + oldLength / 2);
            Arrays.fill(formulas, oldLength, formulas.length, NO_FORMULA);
        }
        formulas[account] = formula;
    }
}
