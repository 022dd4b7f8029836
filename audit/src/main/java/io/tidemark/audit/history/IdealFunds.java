package io.tidemark.audit.history;

import io.tidemark.margin.MarginMath;
import io.tidemark.margin.PortfolioCalculator;
import io.tidemark.margin.PositionStore;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** One member's single balance. Its portfolio is valued only when a rejection is being judged. */
final class IdealFunds {
    /** Trades move the marks all the time, and the cluster is allowed this long to follow them too. */
    private static final long MAX_VALUATION_AGE_US = 250_000;

    final Headroom available = new Headroom(0);

    private final Map<Integer, AccountFigures> figuresByAccount = new HashMap<>();
    private final Set<Integer> staleAccounts = new HashSet<>();
    private long cashCents;
    private long requirementCents;
    private long profit;
    private long unfrozenCents;
    private long valuationTimeUs;
    private long valuationMarkVersion;

    /** When the member's cash, positions or orders last changed. */
    long lastChangeUs;

    /** The amount of that change if it was a deposit, and otherwise 0. */
    long lastDepositCents;

    /** {@code requirementCents} includes the close reserve. */
    private record AccountFigures(long requirementCents, long profit) {}

    IdealFunds(long cashCents) {
        this.cashCents = cashCents;
    }

    void addCash(long cents) {
        cashCents += cents;
    }

    void recordChange(long nowUs, long depositCents) {
        lastChangeUs = nowUs;
        lastDepositCents = depositCents;
    }

    void invalidateAccount(int account) {
        staleAccounts.add(account);
    }

    /** Makes the next {@link #refreshAvailable} use the current marks, however recent the last valuation is. */
    void expireValuation() {
        valuationTimeUs = Long.MIN_VALUE;
    }

    /** Brings {@link #available} up to date with the cash, the positions and the marks. */
    void refreshAvailable(
            PortfolioCalculator calculator, PositionStore positions, IdealCloses closes, long markVersion, long nowUs) {
        if (markVersion != valuationMarkVersion && nowUs >= valuationTimeUs + MAX_VALUATION_AGE_US) {
            staleAccounts.addAll(figuresByAccount.keySet());
            valuationMarkVersion = markVersion;
            valuationTimeUs = nowUs;
        }
        if (!staleAccounts.isEmpty()) {
            staleAccounts.forEach(account -> revalueAccount(calculator, positions, closes, account));
            staleAccounts.clear();
        }
        long recordedEquity = Math.max(0, cashCents + Math.min(0, MarginMath.roundDownToCents(profit)));
        long updatedCents = recordedEquity - requirementCents;
        available.add(updatedCents - unfrozenCents);
        unfrozenCents = updatedCents;
    }

    private void revalueAccount(
            PortfolioCalculator calculator, PositionStore positions, IdealCloses closes, int account) {
        var figures = new AccountFigures(
                calculator.computeRequirement(positions, account) + closes.computeReserve(account),
                calculator.computeProfit(positions, account));
        AccountFigures previous =
                Objects.requireNonNullElse(figuresByAccount.put(account, figures), new AccountFigures(0, 0));
        requirementCents += figures.requirementCents() - previous.requirementCents();
        profit += figures.profit() - previous.profit();
    }
}
