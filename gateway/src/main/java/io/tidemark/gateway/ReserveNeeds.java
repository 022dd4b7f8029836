package io.tidemark.gateway;

import static io.tidemark.margin.MarginMath.capCents;

import io.tidemark.margin.CreditRanges;
import io.tidemark.margin.LinearBounds;
import io.tidemark.margin.MarginMath;
import io.tidemark.margin.PositionStore;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Computes the <em>need</em> of an account: an upper bound of the hedge credit that its orders can remove from its confirmed positions,
 * less the margin that the shard retains from their fills. It moves no funds and sends nothing.
 */
final class ReserveNeeds {
    /** The need counts the retained margin of this many closes of an account. */
    static final int MAX_RETAINED_CLOSE_COUNT = 16;

    // In place of the key of a bisected order.
    static final long NO_LEG = 0;
    static final long FURTHER_LEG = -1;

    /** The ranges of an account with at most this many held and ordered contracts take about as long as the update of its linear need. */
    private static final int MAX_SMALL_ENTRY_COUNT = 16;

    // The requests of a member's large accounts have 100 bisections a second, in bursts of 20.
    private static final long BISECTION_CHARGE_NS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final long MAX_BISECTION_CHARGE_NS = 20 * BISECTION_CHARGE_NS;

    private final SampledMargins margins;
    private final ConfirmedPositions confirmed;
    private final Positions positions;
    private final OrderTable orders;
    private final PositionStore noLots = new PositionStore();

    /** Not replicated. */
    private long evaluationCount;

    ReserveNeeds(SampledMargins margins, ConfirmedPositions confirmed, Positions positions, OrderTable orders) {
        this.margins = margins;
        this.confirmed = confirmed;
        this.positions = positions;
        this.orders = orders;
    }

    long getEvaluationCount() {
        return evaluationCount;
    }

    /** Returns false if the account is large, and its member has used up its bisections. */
    static boolean tryChargeBisection(AccountState account, long nowNs) {
        GatewayMember member = account.member;
        if (account.isLarge && member.bisectionChargeEndNs < nowNs + MAX_BISECTION_CHARGE_NS) {
            member.bisectionChargeEndNs = Math.max(member.bisectionChargeEndNs, nowNs) + BISECTION_CHARGE_NS;
            return true;
        }
        return !account.isLarge;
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

    /**
     * Returns the need of the live orders and of {@code further}. It follows {@link #loadPositions}.
     *
     * @param bisectedKey the key of the order whose leg is bisected, {@link #FURTHER_LEG} or {@link #NO_LEG}
     */
    long computeNeed(AccountState account, @Nullable FurtherLots further, long bisectedKey) {
        return computeNeed(
                account,
                positions.getClosingLots(),
                positions.getOpeningLots(),
                account.retainedKeys,
                further,
                bisectedKey);
    }

    /** Like {@link #computeNeed(AccountState, FurtherLots, long)}, for some of the orders. {@code retainedKeys} may include ended ones. */
    long computeNeed(
            AccountState account,
            PositionStore closingLots,
            PositionStore openingLots,
            @Nullable LongArrayList retainedKeys,
            @Nullable FurtherLots further,
            long bisectedKey) {
        CreditRanges ranges = margins.getCreditRanges();
        if (ranges.getMaxCredit() == 0) {
            return 0;
        }
        if (bisectedKey == FURTHER_LEG && further != null) {
            ranges.selectLeg(further.contract, further.isLong, further.isOpening);
        } else if (bisectedKey != NO_LEG) {
            Order bisected = orders.getByKey(bisectedKey);
            ranges.selectLeg(bisected.contract, bisected.isLongSide(), bisected.isOpening);
        }
        ranges.addOrders(closingLots, /* isOpening= */ false);
        ranges.addOrders(openingLots, /* isOpening= */ true);
        int retainedCount = retainedKeys == null ? 0 : retainedKeys.size();
        for (int index = 0; retainedKeys != null && index < retainedCount; index++) {
            Order close = orders.getBySlot(OrderTable.toSlot(retainedKeys.getLong(index)));
            if (close.key == retainedKeys.getLong(index) && !close.isOpening) {
                addRetention(ranges, close, further != null && further.replaced == close ? further : null);
            }
        }
        if (further != null) {
            ranges.addOrder(further.contract, further.isLong, further.isOpening, further.lots);
            if (further.replaced == null && further.lotMargin < 0 && retainedCount < MAX_RETAINED_CLOSE_COUNT) {
                ranges.addRetention(further.contract, further.isLong, further.lots, -further.lotMargin, 0, 0);
            }
        }
        return ranges.computeReserve();
    }

    /** Returns the need of the new order {@code further} without any other order. */
    long computeOwnNeed(AccountState account, FurtherLots further) {
        loadPositions(account);
        return computeNeed(account, noLots, noLots, /* retainedKeys= */ null, further, NO_LEG);
    }

    /** Returns what the account's retained closes release beyond their retention. */
    long sumUnretainedMargin(AccountState account) {
        long cents = 0;
        for (int index = 0; account.retainedKeys != null && index < account.retainedKeys.size(); index++) {
            Order close = orders.getByKey(account.retainedKeys.getLong(index));
            long lotCents = margins.getMaxLotMargin(close.contract) + close.lotMargin;
            cents += close.lotMargin < 0 && lotCents > 0
                    ? capCents(MarginMath.multiplySaturated(close.heldLots, lotCents))
                    : 0;
        }
        return cents;
    }

    /** From the first unconfirmed version that retains less than the confirmed one, any version can have had fills with that less. */
    private static void addRetention(CreditRanges ranges, Order close, @Nullable FurtherLots further) {
        long maxLotMargin = close.lotMargin;
        int lowLots = 0;
        for (UnconfirmedRequest version = close.firstPending; version != null; version = version.next) {
            if (version.kind == UnconfirmedRequest.Kind.AMENDMENT && !version.isOpening) {
                maxLotMargin = Math.max(maxLotMargin, version.lotMargin);
                lowLots =
                        maxLotMargin > close.lotMargin ? Math.max(lowLots, version.quantity - close.filledQuantity) : 0;
            }
        }
        int lots = close.heldLots;
        if (further != null && !further.isOpening) {
            maxLotMargin = Math.max(maxLotMargin, further.lotMargin);
            lowLots = maxLotMargin > close.lotMargin ? Math.max(lowLots, further.openQuantity) : 0;
            lots += further.lots;
        }
        ranges.addRetention(
                close.contract,
                close.isLongSide(),
                lots,
                Math.max(0, -close.lotMargin),
                Math.min(lots, lowLots),
                Math.max(0, -maxLotMargin));
    }
}
