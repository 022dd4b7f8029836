package io.tidemark.gateway.close;

import static io.tidemark.reference.model.MarginMath.capCents;

import io.tidemark.escrow.holder.Holder;
import io.tidemark.gateway.credit.SampledMargins;
import io.tidemark.gateway.order.ConfirmedPositions;
import io.tidemark.gateway.order.OrderRequirement;
import io.tidemark.gateway.order.Requirement;
import io.tidemark.gateway.state.AccountState;
import io.tidemark.gateway.state.Contracts;
import io.tidemark.gateway.state.GatewayMember;
import io.tidemark.gateway.state.Order;
import io.tidemark.gateway.state.OrderTable;
import io.tidemark.gateway.state.OrderedLots;
import io.tidemark.gateway.state.Positions;
import io.tidemark.gateway.state.ReserveState;
import io.tidemark.gateway.state.UnconfirmedRequest;
import io.tidemark.margin.CreditRanges;
import io.tidemark.margin.LinearBounds;
import io.tidemark.reference.exchange.PositionStore;
import io.tidemark.reference.model.MarginMath;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Computes the <em>need</em> of an account: an upper bound of the hedge credit that its orders can remove from its confirmed positions,
 * less the margin that the shard retains from their fills. It moves no funds and sends nothing.
 */
public final class ReserveNeeds {
    /** The need of an account with more orders counts their retained margin only with a bisection. */
    private static final int MAX_VISITED_ORDER_COUNT = 16;

    // In place of the key of a bisected order.
    public static final long NO_LEG = 0;
    public static final long FURTHER_LEG = -1;

    /** The ranges of an account with at most this many held and ordered contracts take about as long as the update of its linear need. */
    private static final int MAX_SMALL_ENTRY_COUNT = 16;

    // A bisection uses a member's budget of log time by the size of its account. That allows it a few percent of a
    // core.
    private static final long ENTRY_CHARGE_NS = TimeUnit.MICROSECONDS.toNanos(20);
    private static final long ORDER_CHARGE_NS = TimeUnit.MICROSECONDS.toNanos(1);
    private static final long MAX_CHARGE_NS = TimeUnit.MILLISECONDS.toNanos(200);

    private final Holder holder;
    private final Contracts contracts;
    private final SampledMargins margins;
    private final ConfirmedPositions confirmed;
    private final Positions positions;
    private final OrderTable orders;
    private final OrderRequirement versions = new OrderRequirement();

    /** Not replicated. */
    private long evaluationCount;

    public ReserveNeeds(
            Holder holder,
            Contracts contracts,
            SampledMargins margins,
            ConfirmedPositions confirmed,
            Positions positions,
            OrderTable orders) {
        this.holder = holder;
        this.contracts = contracts;
        this.margins = margins;
        this.confirmed = confirmed;
        this.positions = positions;
        this.orders = orders;
    }

    public long getEvaluationCount() {
        return evaluationCount;
    }

    /** Returns false if the account's member has used up its budget. */
    boolean tryChargeBisection(AccountState account, long nowNs) {
        GatewayMember member = account.member;
        if (member.bisectionChargeEndNs >= nowNs + MAX_CHARGE_NS) {
            return false;
        }
        member.bisectionChargeEndNs = Math.max(member.bisectionChargeEndNs, nowNs)
                + countEntries(account) * ENTRY_CHARGE_NS
                + account.orderCount * ORDER_CHARGE_NS;
        return true;
    }

    /** Returns whether {@link #computeNeed} counts the retained margin. */
    private static boolean countsRetention(AccountState account, long bisectedKey) {
        return bisectedKey != NO_LEG || account.orderCount <= MAX_VISITED_ORDER_COUNT;
    }

    /** Returns the linear need of a large account with further lots whose bound is {@code furtherBound}. It takes constant time. */
    static long computeLinearNeed(AccountState account, long furtherBound) {
        ReserveState reserve = account.reserve;
        long bound = Math.min(reserve.orderedBound, reserve.baseNeed + reserve.addedBound) + furtherBound;
        return reserve.orderedBound + furtherBound == 0
                ? 0
                : Math.min(reserve.hedgeCredit, reserve.linearSlack + bound);
    }

    boolean isLarge(AccountState account) {
        return countEntries(account) > MAX_SMALL_ENTRY_COUNT;
    }

    /** Returns whether the credit of the confirmed positions depends on a stale mark. */
    boolean hasStaleLots(AccountState account) {
        return margins.hasRange(confirmed.getLots(), account.index);
    }

    /** Returns what stale marks add to the greatest credit of the confirmed positions, beyond their credit at the latest marks. */
    long computeExcessCredit(AccountState account) {
        if (!hasStaleLots(account)) {
            return 0;
        }
        long credit = contracts.getPortfolio().computeOffsetMargin(confirmed.getLots(), account.index);
        return Math.max(0, loadPositions(account).getMaxCredit() - Math.max(0, credit));
    }

    /** Starts a computation on the confirmed positions, without any order. */
    CreditRanges loadPositions(AccountState account) {
        evaluationCount++;
        CreditRanges ranges = margins.getCreditRanges();
        ranges.loadPositions(confirmed.getLots(), account.index);
        account.reserve.hedgedProducts = ranges.getHedgedProducts();
        return ranges;
    }

    /** Caches the figures of {@link #computeLinearNeed}. It follows {@link #loadPositions}, and the account has no unconfirmed fills. */
    void updateLinearFigures(AccountState account) {
        ReserveState reserve = account.reserve;
        CreditRanges ranges = margins.getCreditRanges();
        LinearBounds bounds = margins.getLinearBounds();
        PositionStore lots = confirmed.getLots();
        reserve.marginVersion = margins.getVersion();
        reserve.hedgeCredit = ranges.getMaxCredit();
        reserve.isLarge = reserve.hasConfirmedLots && isLarge(account);
        reserve.linearSlack =
                reserve.isLarge ? bounds.computeSlack(lots, account.index, ranges.getMaxSpreadCredit()) : 0;
        reserve.orderedBound = reserve.isLarge ? sumOrderedBounds(account) : 0;
        reserve.clearBase();
    }

    /**
     * Returns the need of the live orders and of {@code further}. It follows {@link #loadPositions}. Without {@code further} it also
     * follows {@link #updateLinearFigures}, and sets the base of a large account's linear need.
     *
     * @param bisectedKey the key of the order whose leg is bisected, {@link #FURTHER_LEG} or {@link #NO_LEG}
     */
    long computeNeed(AccountState account, @Nullable Requirement further, long bisectedKey) {
        CreditRanges ranges = margins.getCreditRanges();
        if (ranges.getMaxCredit() == 0) {
            return 0;
        }
        if (bisectedKey == FURTHER_LEG && further != null) {
            ranges.selectLeg(further.contract, further.isLongSide(), further.isOpening);
        }
        addLiveOrders(ranges, account, bisectedKey);
        boolean countsRetention = countsRetention(account, bisectedKey);
        boolean visitsOrders = countsRetention && hasClosingLots(account);
        if (account.reserve.isLarge && further == null && bisectedKey == NO_LEG) {
            account.reserve.baseNeed = ranges.computeReserve();
            account.reserve.addedBound = sumSlackRises(account);
            if (!visitsOrders) {
                return account.reserve.baseNeed;
            }
        }
        if (visitsOrders) {
            for (Order order = orders.findFirstOrder(account); order != null; order = orders.findNextOrder(order)) {
                // The shard retains nothing for a fenced epoch.
                if (!order.isOpening && order.lotMargin < 0 && order.epoch == holder.getEpoch()) {
                    addRetention(ranges, order, further != null && further.replaced == order ? further : null);
                }
            }
        }
        if (further != null) {
            addFurtherLots(ranges, further, countsRetention);
        }
        return ranges.computeReserve();
    }

    /**
     * Returns the <em>relaxed</em> need of the live orders, in which every close retains what it would if it were entered now. It bisects
     * the leg of the order with the largest bound unless the account has a bisected order. It follows {@link #loadPositions}, and visits all orders.
     */
    long computeRelaxedNeed(AccountState account) {
        var retentions = new PositionStore();
        List<Order> liveOrders = orders.streamOrders(account).toList();
        liveOrders.forEach(order -> addRetention(order, /* sign= */ 1, retentions));
        if (account.reserve.bisectedOrderKey == NO_LEG) {
            account.reserve.bisectedOrderKey = liveOrders.stream()
                    .max(Comparator.comparingLong(order ->
                            margins.getLinearBounds().computeBound(order.contract, order.isOpening, order.heldLots)))
                    .map(order -> order.key)
                    .orElse(NO_LEG);
        }
        CreditRanges ranges = margins.getCreditRanges();
        addLiveOrders(ranges, account, account.reserve.bisectedOrderKey);
        ranges.addRetentions(retentions);
        return ranges.computeReserve();
    }

    /** Like {@link #computeRelaxedNeed(AccountState)}, for some of the orders. */
    long computeRelaxedNeed(
            AccountState account, PositionStore closingLots, PositionStore openingLots, PositionStore retentions) {
        CreditRanges ranges = margins.getCreditRanges();
        selectLeg(ranges, account.reserve.bisectedOrderKey);
        ranges.addOrders(closingLots, /* isOpening= */ false);
        ranges.addOrders(openingLots, /* isOpening= */ true);
        ranges.addRetentions(retentions);
        return ranges.computeReserve();
    }

    /** Adds the cents that {@code order} retains in a relaxed need to {@code retentions}, or removes them if {@code sign} is -1. */
    void addRetention(Order order, long sign, PositionStore retentions) {
        if (!order.isOpening) {
            long lotCents = -versions.computeFigures(order).getMaxLotMargin();
            // An outdated mark proves nothing about a loss.
            if (margins.isCurrent(order.contract)) {
                lotCents = Math.max(lotCents, -contracts.computeUncoveredLoss(order));
            }
            lotCents = Math.max(0, Math.min(lotCents, margins.getRanges().getMinMargin(order.contract)));
            long cents = capCents(MarginMath.multiplySaturated(order.heldLots, lotCents));
            retentions.addLots(order.account, order.contract, order.isLongSide(), sign * cents);
        }
    }

    private int countEntries(AccountState account) {
        return confirmed.getLots().getEntryCount(account.index) + account.orderedEntryCount;
    }

    private long sumOrderedBounds(AccountState account) {
        LinearBounds bounds = margins.getLinearBounds();
        OrderedLots lots = positions.getOrderedLots();
        long sum = 0;
        for (int row = account.firstOrderedRow; row != OrderedLots.NO_ROW; row = lots.getNextRow(row)) {
            int contract = lots.getContract(row);
            sum = capCents(sum
                    + bounds.computeBound(contract, /* isOpening= */ false, lots.getLots(row, /* isOpening= */ false))
                    + bounds.computeBound(contract, /* isOpening= */ true, lots.getLots(row, /* isOpening= */ true)));
        }
        return sum;
    }

    private long sumSlackRises(AccountState account) {
        OrderedLots lots = positions.getOrderedLots();
        long sum = 0;
        for (int row = account.firstOrderedRow; row != OrderedLots.NO_ROW; row = lots.getNextRow(row)) {
            long lotCount = lots.getLots(row, /* isOpening= */ false) + lots.getLots(row, /* isOpening= */ true);
            sum = capCents(sum + margins.getLinearBounds().computeSlackRise(lots.getContract(row), lotCount));
        }
        return sum;
    }

    private boolean hasClosingLots(AccountState account) {
        OrderedLots lots = positions.getOrderedLots();
        int row = account.firstOrderedRow;
        while (row != OrderedLots.NO_ROW && lots.getLots(row, /* isOpening= */ false) == 0) {
            row = lots.getNextRow(row);
        }
        return row != OrderedLots.NO_ROW;
    }

    private void addLiveOrders(CreditRanges ranges, AccountState account, long bisectedKey) {
        selectLeg(ranges, bisectedKey);
        OrderedLots lots = positions.getOrderedLots();
        for (int row = account.firstOrderedRow; row != OrderedLots.NO_ROW; row = lots.getNextRow(row)) {
            addOrderedLots(ranges, row, /* isOpening= */ false);
            addOrderedLots(ranges, row, /* isOpening= */ true);
        }
    }

    private void addOrderedLots(CreditRanges ranges, int row, boolean isOpening) {
        OrderedLots lots = positions.getOrderedLots();
        ranges.addOrder(
                lots.getContract(row), /* isLong= */ true, isOpening, lots.getLots(row, isOpening, /* isLong= */ true));
        ranges.addOrder(
                lots.getContract(row),
                /* isLong= */ false,
                isOpening,
                lots.getLots(row, isOpening, /* isLong= */ false));
    }

    private void selectLeg(CreditRanges ranges, long bisectedKey) {
        if (bisectedKey > NO_LEG) {
            Order bisected = orders.getByKey(bisectedKey);
            ranges.selectLeg(bisected.contract, bisected.isLongSide(), bisected.isOpening);
        }
    }

    private static void addFurtherLots(CreditRanges ranges, Requirement further, boolean canRetain) {
        ranges.addOrder(further.contract, further.isLongSide(), further.isOpening, further.lots);
        if (canRetain && further.replaced == null && further.lotMargin < 0) {
            ranges.addRetention(further.contract, further.isLongSide(), further.lots, -further.lotMargin, 0, 0);
        }
    }

    /** From the first unconfirmed version that retains less than the confirmed one, any version can have had fills with that less. */
    private static void addRetention(CreditRanges ranges, Order close, @Nullable Requirement further) {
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
