package io.tidemark.audit.ideal;

import io.tidemark.audit.reserve.CloseCalculator;
import io.tidemark.margin.PortfolioCalculator;
import io.tidemark.reference.exchange.PositionStore;
import io.tidemark.reference.model.MarginMath;
import java.util.ArrayList;
import java.util.List;

/**
 * One member's single balance. Its portfolio is valued only while a rejection is being judged.
 *
 * <p>The close reserve of a large portfolio counts with its bound for as long as the judged requests fit even so. A verdict that
 * excuses a rejection therefore always rests on the exact reserve.
 */
final class IdealFunds {
    /** Trades move the marks all the time, and the cluster is allowed this long to follow them too. */
    private static final long MAX_VALUATION_AGE_US = 250_000;

    final Headroom available = new Headroom(0);

    private final PortfolioCalculator calculator;
    private final PositionStore positions;
    private final IdealCloses closes;
    private final List<Account> accounts = new ArrayList<>();
    private final List<Account> staleAccounts = new ArrayList<>();
    private long cashCents;
    private long frozenCents;

    /** Includes the close reserves. */
    private long requirementCents;

    private long profit;
    private boolean hasReserveBounds;
    private long valuationTimeUs;
    private long valuationMarkVersion;

    /** When the member's cash, positions or orders last changed. */
    long lastChangeUs;

    /** The amount of that change if it was a deposit, and otherwise 0. */
    long lastDepositCents;

    /** One of the member's accounts, with its figures as of its last valuation. */
    final class Account {
        private final int index;
        private long portfolioCents;
        private long reserveCents;
        private long accountProfit;
        private boolean isReserveStale;
        private boolean isPortfolioStale;
        private boolean isReserveBound;

        Account(int index) {
            this.index = index;
            accounts.add(this);
            invalidatePortfolio();
        }

        void invalidateReserve() {
            if (!isReserveStale) {
                isReserveStale = true;
                staleAccounts.add(this);
            }
        }

        void invalidatePortfolio() {
            isPortfolioStale = true;
            invalidateReserve();
        }

        private void revalueAccount() {
            if (isPortfolioStale) {
                requirementCents -= portfolioCents;
                profit -= accountProfit;
                portfolioCents = calculator.computeRequirement(positions, index);
                accountProfit = calculator.computeProfit(positions, index);
                requirementCents += portfolioCents;
                profit += accountProfit;
            }
            isPortfolioStale = false;
            isReserveStale = false;
            computeReserve(/* usesBound= */ CloseCalculator.isLargePortfolio(positions, index));
        }

        private void computeReserve(boolean usesBound) {
            requirementCents -= reserveCents;
            reserveCents = usesBound ? closes.computeReserveBound(index) : closes.computeReserve(index);
            requirementCents += reserveCents;
            isReserveBound = usesBound && reserveCents > 0;
            hasReserveBounds |= isReserveBound;
        }
    }

    IdealFunds(long cashCents, PortfolioCalculator calculator, PositionStore positions, IdealCloses closes) {
        this.cashCents = cashCents;
        this.calculator = calculator;
        this.positions = positions;
        this.closes = closes;
    }

    void addCash(long cents, long nowUs) {
        cashCents += cents;
        lastChangeUs = nowUs;
        lastDepositCents = Math.max(0, cents);
    }

    void addFrozenCents(long cents, long nowUs) {
        frozenCents += cents;
        lastChangeUs = nowUs;
        lastDepositCents = 0;
    }

    /** Makes the next {@link #refreshAvailable} use the current marks, however recent the last valuation is. */
    void expireValuation() {
        valuationTimeUs = Long.MIN_VALUE;
    }

    /** Brings {@link #available} up to date. It is exact if it is below {@code neededCents} or a watched amount. */
    void refreshAvailable(long neededCents, long markVersion, long nowUs) {
        if (markVersion != valuationMarkVersion && nowUs >= valuationTimeUs + MAX_VALUATION_AGE_US) {
            accounts.forEach(Account::invalidatePortfolio);
            valuationMarkVersion = markVersion;
            valuationTimeUs = nowUs;
        }
        staleAccounts.forEach(Account::revalueAccount);
        staleAccounts.clear();
        if (computeAvailable() < available.getMaxWatchedAmount()) {
            available.resolveBoundsAbove(computeAvailable());
        }
        if (hasReserveBounds && computeAvailable() < Math.max(neededCents, available.getMaxWatchedAmount())) {
            hasReserveBounds = false;
            for (Account account : accounts) {
                if (account.isReserveBound) {
                    account.computeReserve(/* usesBound= */ false);
                }
            }
        }
        available.add(computeAvailable() - available.get());
    }

    private long computeAvailable() {
        long recordedEquity = Math.max(0, cashCents + Math.min(0, MarginMath.roundDownToCents(profit)));
        return recordedEquity - requirementCents - frozenCents;
    }
}
