package io.tidemark.gateway;

import static io.tidemark.margin.MarginMath.capCents;

import io.tidemark.margin.CreditRanges;
import io.tidemark.margin.LinearBounds;
import io.tidemark.margin.PositionStore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Computes the <em>need</em> of an account: an upper bound of the hedge credit that its orders can remove from its confirmed positions. It
 * moves no funds and sends nothing.
 */
final class ReserveNeeds {
    /** The ranges of an account with at most this many held and ordered contracts take about as long as the update of its linear need. */
    private static final int MAX_SMALL_ENTRY_COUNT = 16;

    // The requests of a member's large accounts have 100 bisections a second, in bursts of 20.
    private static final long BISECTION_CHARGE_NS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final long MAX_BISECTION_CHARGE_NS = 20 * BISECTION_CHARGE_NS;

    private final SampledMargins margins;
    private final ConfirmedPositions confirmed;
    private final Positions positions;
    private final Exposure exposure = new Exposure();

    /** Not replicated. */
    private long evaluationCount;

    ReserveNeeds(SampledMargins margins, ConfirmedPositions confirmed, Positions positions) {
        this.margins = margins;
        this.confirmed = confirmed;
        this.positions = positions;
    }

    long getEvaluationCount() {
        return evaluationCount;
    }

    /** Returns false if the member has used up its bisections. */
    static boolean tryChargeBisection(AccountState account, long nowNs) {
        GatewayMember member = account.member;
        if (account.isLarge && member.bisectionChargeEndNs >= nowNs + MAX_BISECTION_CHARGE_NS) {
            return false;
        }
        member.bisectionChargeEndNs = account.isLarge
                ? Math.max(member.bisectionChargeEndNs, nowNs) + BISECTION_CHARGE_NS
                : member.bisectionChargeEndNs;
        return true;
    }

    /** Returns the linear need of a large account with further lots whose bound is {@code addedBound}. It takes constant time. */
    static long computeLinearNeed(AccountState account, long addedBound) {
        long bound = account.orderedBound + addedBound;
        return bound == 0 ? 0 : Math.min(account.hedgeCredit, account.linearSlack + bound);
    }

    boolean isLarge(AccountState account) {
        return confirmed.getLots().getEntryCount(account.index)
                        + positions.getClosingLots().getEntryCount(account.index)
                        + positions.getOpeningLots().getEntryCount(account.index)
                > MAX_SMALL_ENTRY_COUNT;
    }

    /** Starts a computation on the confirmed positions, without any order. */
    CreditRanges loadPositions(AccountState account) {
        evaluationCount++;
        CreditRanges ranges = margins.getCreditRanges();
        ranges.loadPositions(confirmed.getLots(), account.index);
        return ranges;
    }

    /** Adds the account's live orders to the current computation. */
    CreditRanges addLiveOrders() {
        CreditRanges ranges = margins.getCreditRanges();
        ranges.addOrders(positions.getClosingLots(), /* isOpening= */ false);
        ranges.addOrders(positions.getOpeningLots(), /* isOpening= */ true);
        return ranges;
    }

    /** Caches the figures of {@link #computeLinearNeed}. It follows {@link #loadPositions}, and the account has no unconfirmed fills. */
    void updateLinearFigures(AccountState account) {
        CreditRanges ranges = margins.getCreditRanges();
        LinearBounds bounds = margins.getLinearBounds();
        PositionStore lots = confirmed.getLots();
        account.marginVersion = margins.getVersion();
        account.hedgeCredit = ranges.getMaxCredit();
        account.isLarge = account.hasConfirmedLots && isLarge(account);
        account.linearSlack =
                account.isLarge ? bounds.computeSlack(lots, account.index, ranges.getMaxSpreadCredit()) : 0;
        account.orderedBound = account.isLarge
                ? capCents(bounds.sumBounds(positions.getClosingLots(), /* isOpening= */ false, account.index)
                        + bounds.sumBounds(positions.getOpeningLots(), /* isOpening= */ true, account.index))
                : 0;
    }

    /** Returns the need of the current computation. It must include {@code bisected}, unless that is null. */
    long computeNeed(@Nullable Order bisected) {
        return bisected == null
                ? margins.getCreditRanges().computeReserve()
                : computeNeed(bisected, /* extraLots= */ 0, /* lotMargin= */ Long.MIN_VALUE);
    }

    /** Like {@link #computeNeed(Order)}, if the order gets a version with {@code extraLots} more lots and with {@code lotMargin}. */
    long computeNeed(Order bisected, int extraLots, long lotMargin) {
        long maxLotMargin =
                Math.max(lotMargin, exposure.computeFigures(bisected).getMaxLotMargin());
        return margins.getCreditRanges()
                .computeBisectedReserve(
                        bisected.contract,
                        bisected.isLongSide(),
                        bisected.isOpening,
                        extraLots + (bisected.isOpening ? bisected.reservedOpeningLots : bisected.heldLots),
                        Math.max(0, -maxLotMargin));
    }
}
