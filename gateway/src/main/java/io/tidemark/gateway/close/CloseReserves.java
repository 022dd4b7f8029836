package io.tidemark.gateway.close;

import static io.tidemark.reference.model.MarginMath.capCents;

import io.tidemark.escrow.holder.Holder;
import io.tidemark.escrow.holder.Slice;
import io.tidemark.gateway.credit.SampledMargins;
import io.tidemark.gateway.order.ConfirmedPositions;
import io.tidemark.gateway.order.Requirement;
import io.tidemark.gateway.state.AccountState;
import io.tidemark.gateway.state.AccountStates;
import io.tidemark.gateway.state.Contracts;
import io.tidemark.gateway.state.GatewayMember;
import io.tidemark.gateway.state.LogClock;
import io.tidemark.gateway.state.Order;
import io.tidemark.gateway.state.ReserveState;
import io.tidemark.protocol.Money;
import io.tidemark.protocol.base.DeskOrderIds;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.OrderFilledDecoder;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.reference.model.MarginMath;
import io.tidemark.replication.entry.StateMachine;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Keeps each account's <em>close reserve</em> at its {@linkplain ReserveNeeds need}. The shard grants the hedge credit of the
 * {@linkplain ConfirmedPositions confirmed positions}, so that credit less the reserve must be at most the credit after any fills.
 *
 * <p>One part of the reserve is frozen from the slice. The other is credit that the shard <em>withholds</em>, as when a fill opens a hedge
 * behind a resting close. A confirmation changes the credit and both parts at once, and needs no funds, because a fill only narrows
 * the possible positions. So only new marks or terms leave a deficit, which {@link ReserveReviews} resolves.
 *
 * <p>A large account keeps the linear need while that takes at most half of the idle slice, or of one that the shard is expected to refill.
 * Otherwise a pass over the portfolio computes a <em>base</em>, to which later orders add their linear bounds until those exceed that half.
 */
public final class CloseReserves {
    public static final long NOT_LINEAR = -1;

    /** A confirmation takes time linear in the portfolio, here and at the shard. */
    private static final long LARGE_CONFIRMATION_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(50);

    private static final long UNKNOWN_CARRIED_DEFICIT = Long.MAX_VALUE;

    private enum Resize {
        /** Keeps or takes the linear need if that is affordable. */
        ORDINARY,
        /** Releases what only the linear need requires. */
        TIGHT,
        /** Like {@link #ORDINARY}, without a budget for the bisection. Any deficit awaits funding. */
        REVIEW,
        /** Like {@link #REVIEW}, and keeps only the relaxed need. The rest becomes the carried deficit. */
        RELAXED
    }

    private final LogClock clock;
    private final AccountStates accounts;

    private final Contracts contracts;
    private final Holder holder;
    private final SampledMargins margins;
    private final ConfirmedPositions confirmed;
    private final ReserveNeeds needs;
    private final SpreadExits exits;

    private final List<AccountState> scheduledAccounts;

    /** When the large ones of {@link #scheduledAccounts} are resized. */
    private long scheduleDeadlineNs = StateMachine.NO_DEADLINE;

    /** The earliest time for which a resize of this entry has requested a review. */
    private long reviewTimeNs = StateMachine.NO_DEADLINE;

    public CloseReserves(
            LogClock clock,
            AccountStates accounts,
            Contracts contracts,
            Holder holder,
            SampledMargins margins,
            ConfirmedPositions confirmed,
            ReserveNeeds needs,
            SpreadExits exits) {
        this.clock = clock;
        this.accounts = accounts;

        this.contracts = contracts;
        this.holder = holder;
        this.margins = margins;
        this.confirmed = confirmed;
        this.needs = needs;
        this.exits = exits;
        scheduledAccounts = new ArrayList<>(accounts.getAccounts().size());
    }

    public SpreadExits getExits() {
        return exits;
    }

    /**
     * Returns what {@code further} adds to the reserve if that takes only constant time, and otherwise {@link #NOT_LINEAR}. Its order takes
     * {@code otherCents} of the slice besides.
     */
    public long computeLinearIncrease(AccountState account, Requirement further, long otherCents) {
        ReserveState reserve = account.reserve;
        if (!reserve.hasConfirmedLots) {
            return 0;
        }
        margins.sampleMarksIfDue();
        if (!canRemoveCredit(account, further.contract)) {
            return 0;
        }
        long bound = margins.getLinearBounds().computeBound(further.contract, further.isOpening, further.lots);
        if (bound == 0 && further.isOpening) {
            return 0;
        }
        if (reserve.isLarge ? isOutdated(account) : needs.isLarge(account)) {
            resizeReserve(account, Resize.ORDINARY);
        }
        long need = ReserveNeeds.computeLinearNeed(account, bound);
        long increase = Math.max(0, need - reserve.getUsableCents());
        long excess = Math.max(increase, need - reserve.baseNeed);
        if (!reserve.isLarge || reserve.deficit > 0 || 2 * excess + otherCents > getExpectedFunds(account)) {
            return NOT_LINEAR;
        }
        setLinear(account, true);
        return increase;
    }

    /** Returns the need with {@code further}. {@code bisectedKey} is as in {@link ReserveNeeds#computeNeed}, and subject to the member's budget. */
    public long computeNeed(AccountState account, Requirement further, long bisectedKey) {
        margins.sampleMarksIfDue();
        if (account.reserve.isLinear || account.reserve.hasUnconfirmedLots) {
            resizeReserve(account, Resize.TIGHT);
        }
        needs.loadPositions(account);
        boolean isBisected = bisectedKey != ReserveNeeds.NO_LEG && needs.tryChargeBisection(account, clock.getNowNs());
        return needs.computeNeed(account, further, isBisected ? bisectedKey : ReserveNeeds.NO_LEG);
    }

    /**
     * Returns what an order must add for {@code need}. An order that can remove credit also funds what the live orders lack,
     * because it may fill in their place.
     */
    public long toIncrease(AccountState account, long need, long otherCents) {
        ReserveState reserve = account.reserve;
        long increase = Math.max(0, need - reserve.getUsableCents());
        if (increase == 0 || increase + otherCents <= getIdleFunds(account)) {
            return increase;
        }
        if (isOutdated(account)) {
            resizeReserve(account, Resize.TIGHT);
        }
        long allowedDeficit = allowsDeficit(account) ? reserve.deficit - reserve.carriedDeficit : 0;
        return Math.max(0, need - reserve.getUsableCents() - allowedDeficit);
    }

    /** Follows the failure of a claim. Returns whether the relaxed need lowers the deficit. */
    boolean tryRelaxReserve(AccountState account) {
        ReserveState reserve = account.reserve;
        long previousDeficit = reserve.deficit - reserve.carriedDeficit;
        resizeReserve(account, Resize.RELAXED);
        return reserve.deficit - reserve.carriedDeficit < previousDeficit;
    }

    /** Has the shard withhold {@code cents} for the losses of the account's closes, and returns {@code spentReserve} of the reserve to it. */
    void setLossHold(AccountState account, long cents, long spentReserve) {
        if (cents != account.reserve.lossHold) {
            account.reserve.lossHold = cents;
            changeReserve(account, -spentReserve, /* withheldCents= */ 0);
            confirmed.beginConfirmation(account, holder.getEpoch());
            confirmed.endConfirmation(account, /* withheldChange= */ 0, spentReserve, /* hasNewHold= */ true);
        }
    }

    /** Follows the addition of {@code lots} to an order, for which the caller has taken {@code cents} from the slice. */
    public void onLotsOrdered(AccountState account, int contract, boolean isOpening, int lots, long cents) {
        ReserveState reserve = account.reserve;
        if (reserve.isLarge) {
            long bound = margins.getLinearBounds().computeBound(contract, isOpening, lots);
            reserve.orderedBound = capCents(reserve.orderedBound + bound);
            reserve.addedBound = reserve.hasBase() ? capCents(reserve.addedBound + bound) : 0;
        }
        if (cents > 0) {
            changeReserve(account, cents, /* withheldCents= */ 0);
            if (reserve.deficit > 0) {
                resizeReserve(account, Resize.TIGHT);
            }
        }
    }

    /** Follows the addition of a step or of an exempt close, which the reserve may not cover. */
    public void onUnfundedClose(AccountState account) {
        setLinear(account, false);
        resizeReserve(account, Resize.REVIEW);
    }

    /** Follows the end of {@code lots} of an order without a fill, and returns the cents that this releases into the slice. */
    public long onLotsReleased(AccountState account, int contract, boolean isOpening, int lots) {
        ReserveState reserve = account.reserve;
        long bound = reserve.isLarge || reserve.isActive()
                ? margins.getLinearBounds().computeBound(contract, isOpening, lots)
                : 0;
        if (bound == 0) {
            return 0;
        }
        if (!reserve.isLarge || isOutdated(account) || reserve.orderedBound > Money.MAX_CENTS) {
            return resizeReserve(account, Resize.ORDINARY);
        }
        reserve.orderedBound -= bound;
        if (!reserve.isLinear) {
            // One pass serves all releases of the entry.
            scheduleResize(account);
            return 0;
        }
        long excess =
                Math.max(0, reserve.getTotalCents() - ReserveNeeds.computeLinearNeed(account, /* furtherBound= */ 0));
        long releasedCents = Math.min(excess, reserve.frozenCents);
        changeReserve(account, -releasedCents, /* withheldCents= */ 0);
        holder.releaseCredit(account.member.getFundsSlice(), releasedCents, holder.getEpoch());
        if (excess > releasedCents || reserve.hasBase()) {
            scheduleResize(account);
        }
        return releasedCents;
    }

    /**
     * Follows a fill that the positions already include. Its lots count as ordered until they are confirmed.
     *
     * @param retainedCents what the shard withholds of the margin that the fill releases
     */
    public void onFilled(AccountState account, Order order, OrderFilledDecoder fill, long retainedCents) {
        ReserveState reserve = account.reserve;
        if (reserve.isExitingSpread) {
            exits.onFilled(account, order, fill.quantity(), fill.price());
        }
        boolean isBust = DeskOrderIds.getKind(order.orderId) == Reason.TRADE_BUSTED;
        long fillId = isBust ? order.orderId : fill.tradeId();
        long heldCents = isBust ? computeBustCost(order, fill) : 0;
        if (retainedCents > 0 && order.epoch == holder.getEpoch()) {
            changeReserve(account, /* frozenCents= */ 0, retainedCents);
            heldCents += retainedCents;
        }
        if (heldCents > 0) {
            confirmed.announceRetention(account, order.contract, fillId, heldCents);
        }
        if (reserve.hasConfirmedLots || account.holdsBothSides() || reserve.isActive()) {
            reserve.hasUnconfirmedLots = true;
            scheduleResize(account);
        }
    }

    /** Precedes the removal of {@code order}, which holds nothing.  */
    public void onOrderEnded(AccountState account, Order order) {
        ReserveState reserve = account.reserve;
        reserve.bisectedOrderKey = reserve.bisectedOrderKey == order.key ? 0 : reserve.bisectedOrderKey;

        reserve.fencedOrderCount -= reserve.fencedOrderCount > 0 && order.epoch != holder.getEpoch() ? 1 : 0;
    }

    /** Confirms the account's positions at once. */
    void confirmPositions(AccountState account) {
        account.reserve.hasUnconfirmedLots = true;
        resizeReserve(account, Resize.ORDINARY);
    }

    /** Resizes the reserve after new marks or terms, so that {@link #awaitsFunding} shows any deficit. */
    void reviewReserve(AccountState account) {
        resizeReserve(account, account.reserve.isRelaxed ? Resize.RELAXED : Resize.REVIEW);
    }

    /** Like {@link #reviewReserve}, and takes the credit that new spreads add to {@code previousCredit} for the reserve. */
    void reviewReserve(AccountState account, long previousCredit) {
        resizeReserve(account, Resize.REVIEW, previousCredit);
    }

    /** Confirms the fills of the member's accounts, and releases what only their linear needs require. */
    void releaseEstimates(GatewayMember member) {
        for (int index = 0; index < scheduledAccounts.size(); index++) {
            if (scheduledAccounts.get(index).member == member) {
                resizeReserve(scheduledAccounts.get(index), Resize.TIGHT);
            }
        }
        for (int index = 0; member.linearReserve > 0 && index < member.accounts.size(); index++) {
            if (member.accounts.get(index).reserve.isLinear) {
                resizeReserve(member.accounts.get(index), Resize.TIGHT);
            }
        }
    }

    /** Releases all that the member's reserves do not need at the latest marks. */
    public void releaseExcess(GatewayMember member) {
        margins.sampleMarks();
        for (AccountState account : member.accounts) {
            if (account.reserve.getTotalCents() > 0 || account.reserve.hasUnconfirmedLots) {
                resizeReserve(account, Resize.RELAXED);
            }
        }
    }

    /** Returns whether the account has orders that are neither funded nor allowed without funds. */
    boolean awaitsFunding(AccountState account) {
        return account.reserve.isDeficitDue && !allowsDeficit(account);
    }

    boolean isOutdated(AccountState account) {
        return account.reserve.hasConfirmedLots && account.reserve.marginVersion != margins.getVersion();
    }

    /** Returns the earliest time for which a resize has requested a review since the previous call. */
    long pollReviewTimeNs() {
        long timeNs = reviewTimeNs;
        reviewTimeNs = StateMachine.NO_DEADLINE;
        return timeNs;
    }

    /** Adds {@code cents} that the shard has lent for the reserve. */
    void addGrant(AccountState account, long cents) {
        changeReserve(account, cents, /* withheldCents= */ 0);
        resizeReserve(account, Resize.REVIEW);
    }

    /** Drops the account's reserve, which the shard reclaims with its epoch. */
    void dropReserve(AccountState account) {
        ReserveState reserve = account.reserve;
        changeReserve(account, -reserve.frozenCents, -reserve.withheldCredit);
        confirmed.clearLots(account);
        reserve.hedgeCredit = 0;
        reserve.isLarge = false;
        reserve.linearSlack = 0;
        reserve.orderedBound = 0;
        reserve.clearBase();
        reserve.isLinear = false;
        reserve.deficit = 0;
        reserve.isDeficitDue = false;
        reserve.carriedDeficit = 0;
        reserve.heldDeficit = 0;
        reserve.isRelaxed = false;
        reserve.bisectedOrderKey = ReserveNeeds.NO_LEG;
    }

    /** Confirms the first positions after a fence or an upgrade. What the orders lack beyond their earlier deficit is a carried one. */
    void adoptReserve(AccountState account) {
        account.reserve.hasUnconfirmedLots = true;
        account.reserve.carriedDeficit = UNKNOWN_CARRIED_DEFICIT;
        resizeReserve(account, Resize.REVIEW, /* previousCredit= */ Long.MAX_VALUE);
    }

    /** Must precede the holder's end of the entry. */
    public void resizeScheduledReserves() {
        int keptCount = 0;
        for (int index = 0; index < scheduledAccounts.size(); index++) {
            AccountState account = scheduledAccounts.get(index);
            boolean canWait = account.reserve.isLarge && (account.reserve.isLinear || !account.reserve.isActive());
            if (canWait && clock.getNowNs() < scheduleDeadlineNs && getExpectedFunds(account) > 0) {
                scheduledAccounts.set(keptCount++, account);
            } else {
                account.reserve.isResizeScheduled = false;
                resizeReserve(account, Resize.ORDINARY);
            }
        }
        while (scheduledAccounts.size() > keptCount) {
            scheduledAccounts.remove(scheduledAccounts.size() - 1);
        }
        scheduleDeadlineNs = keptCount == 0 ? StateMachine.NO_DEADLINE : scheduleDeadlineNs;
    }

    public long getNextDeadlineNs() {
        return scheduleDeadlineNs;
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        confirmed.writeSnapshot(output);
        for (AccountState account : accounts.getAccounts()) {
            account.reserve.writeSnapshot(output);
        }
        for (GatewayMember member : accounts.getMembers()) {
            output.writeLong(member.bisectionChargeEndNs);
        }
        Snapshots.writeEach(output, scheduledAccounts, account -> output.writeInt(account.index));
        output.writeLong(scheduleDeadlineNs);
        exits.writeSnapshot(output);
    }

    public void readSnapshot(DataInput input) throws IOException {
        confirmed.readSnapshot(input);
        for (AccountState account : accounts.getAccounts()) {
            account.reserve.readSnapshot(input);
            account.member.withheldCredit += account.reserve.withheldCredit;
            account.member.linearReserve += account.reserve.isLinear ? account.reserve.getTotalCents() : 0;
        }
        for (GatewayMember member : accounts.getMembers()) {
            member.bisectionChargeEndNs = input.readLong();
        }
        Snapshots.readEach(input, () -> scheduleResize(accounts.getAccount(input.readInt())));
        scheduleDeadlineNs = input.readLong();
        exits.readSnapshot(input, accounts);
    }

    /** Returns the loss of a bust's lots, and their margin if they open. No freeze covers those while the shard has only the confirmation. */
    private long computeBustCost(Order order, OrderFilledDecoder fill) {
        margins.sampleMarks();
        long lotCents = Math.max(0, contracts.computeLoss(order.contract, order.isBuy, fill.price()))
                + (order.isOpening ? margins.getRanges().getMaxMargin(order.contract) : 0);
        return capCents(MarginMath.multiplySaturated(fill.quantity(), lotCents));
    }

    private boolean canRemoveCredit(AccountState account, int contract) {
        return margins.getCreditRanges().canRemoveCredit(account.reserve.hedgedProducts, contract);
    }

    private boolean allowsDeficit(AccountState account) {
        return exits.allowsDeficit(account, account.reserve.deficit - account.reserve.carriedDeficit);
    }

    private long resizeReserve(AccountState account, Resize kind) {
        long previousCredit = Long.MAX_VALUE;
        if (account.reserve.hasUnconfirmedLots) {
            previousCredit =
                    isOutdated(account) ? needs.loadPositions(account).getMaxCredit() : account.reserve.hedgeCredit;
        }
        return resizeReserve(account, kind, previousCredit);
    }

    /**
     * Confirms the account's fills and sets its reserve to its need, as far as that takes no claim. Returns the cents that become idle.
     *
     * @param previousCredit the credit that the shard grants so far, or {@code Long.MAX_VALUE} if that is the current one
     */
    private long resizeReserve(AccountState account, Resize kind, long previousCredit) {
        ReserveState reserve = account.reserve;

        boolean isDeficitDue =
                isReview(kind) || reserve.isDeficitDue || isOutdated(account) || margins.getStaleCount() > 0;
        confirmed.beginConfirmation(account, holder.getEpoch());
        boolean isCreditChangeExact = true;
        long excessCreditChange = 0;
        if (reserve.hasUnconfirmedLots) {
            reserve.hasUnconfirmedLots = false;
            boolean hadStaleLots = needs.hasStaleLots(account);
            long previousExcessCredit = needs.computeExcessCredit(account);
            isCreditChangeExact = !confirmed.confirmHeldLots(account, margins.getTerms())
                    || !(hadStaleLots || needs.hasStaleLots(account));
            excessCreditChange = needs.computeExcessCredit(account) - previousExcessCredit;
        }
        long previousCents = Math.min(reserve.getTotalCents(), reserve.baseNeed);
        needs.loadPositions(account);
        needs.updateLinearFigures(account);
        // The reserve that leaves the credit less the reserve unchanged at the latest marks.
        long covered = reserve.getTotalCents()
                + (previousCredit == Long.MAX_VALUE ? 0 : reserve.hedgeCredit - previousCredit - excessCreditChange);

        long need = ReserveNeeds.computeLinearNeed(account, /* furtherBound= */ 0);
        boolean isLinear = reserve.isLarge
                && (kind == Resize.ORDINARY || kind == Resize.REVIEW)
                && getExpectedFunds(account) > 0
                && reserve.carriedDeficit == 0
                && 2 * (need - Math.min(covered, previousCents)) <= getIdleFunds(account);
        if (!isLinear) {
            need = Math.min(reserve.isLarge ? need : Long.MAX_VALUE, computeLiveNeed(account, kind, covered));
        } else if (need > covered && holder.tryTake(account.member.getFundsSlice(), need - covered)) {
            changeReserve(account, need - covered, /* withheldCents= */ 0);
            covered = need;
        }
        if (confirmed.removesExpiredLots()) {
            // The shard frees the expired margin, on which a close that has filled meanwhile may have relied.
            covered = Math.max(covered, need);
        }
        setLinear(account, isLinear);
        long relaxedNeed = need;
        if (kind == Resize.RELAXED && need > 0) {
            needs.loadPositions(account);
            relaxedNeed = Math.min(need, needs.computeRelaxedNeed(account));
        }
        long releasedCents = applyNeed(account, kind, need, relaxedNeed, covered, isCreditChangeExact);
        reserve.isDeficitDue = isDeficitDue && reserve.deficit > reserve.carriedDeficit;
        if (reserve.isExitingSpread) {
            exits.reviewExit(account, reserve.deficit - reserve.carriedDeficit);
        }
        if (awaitsFunding(account)) {
            requestReview(isReview(kind) ? ReserveReviews.PASS_DELAY_NS : ReserveReviews.EARLY_PASS_DELAY_NS);
        } else if (!isReview(kind) && (reserve.isRelaxed || reserve.lossHold > 0)) {
            requestReview(ReserveReviews.PASS_DELAY_NS);
        }
        return releasedCents;
    }

    /** Without a budget for the bisection, the earlier bound stays in force until the next review. */
    private long computeLiveNeed(AccountState account, Resize kind, long covered) {
        long key = account.reserve.bisectedOrderKey;
        if (key == ReserveNeeds.NO_LEG || isReview(kind) || needs.tryChargeBisection(account, clock.getNowNs())) {
            return needs.computeNeed(account, /* further= */ null, key);
        }
        account.reserve.marginVersion = margins.getVersion() - 1;
        requestReview(ReserveReviews.PASS_DELAY_NS);
        return Math.min(
                needs.computeNeed(account, /* further= */ null, ReserveNeeds.NO_LEG),
                Math.max(0, covered + account.reserve.deficit));
    }

    /**
     * Ends the confirmation with a reserve of {@code relaxedNeed}, up to {@code covered}. Returns the cents that become idle. The slice
     * gets only what is certain to exceed {@code need}. The rest leaves the loan in the confirmation, which the shard must have first.
     *
     * @param isCoveredExact false if {@code covered} depends on a stale mark. The shard then takes all of the frozen reserve, and
     *     holds what the deficit grows by
     */
    private long applyNeed(
            AccountState account, Resize kind, long need, long relaxedNeed, long covered, boolean isCoveredExact) {
        ReserveState reserve = account.reserve;
        long keptCents = Math.max(0, Math.min(relaxedNeed, covered));
        long excess = Math.max(0, reserve.frozenCents - (isCoveredExact ? keptCents : 0));
        long releasedCents = isCoveredExact ? Math.min(excess, Math.max(0, covered - need)) : 0;
        long withheldChange = keptCents - (reserve.getTotalCents() - excess);
        changeReserve(account, -excess, withheldChange);
        long previousHold = reserve.getShardHold();
        long previousCarriedDeficit = reserve.carriedDeficit;
        long addedDeficit = Math.max(0, need - keptCents - reserve.deficit);
        reserve.carriedDeficit = previousCarriedDeficit == UNKNOWN_CARRIED_DEFICIT
                ? addedDeficit
                : Math.min(previousCarriedDeficit + (isCoveredExact ? 0 : addedDeficit), need - keptCents);
        if (kind == Resize.RELAXED && (reserve.isRelaxed || need - relaxedNeed >= reserve.carriedDeficit)) {
            reserve.carriedDeficit = need - relaxedNeed;
            reserve.isRelaxed = true;
        }
        reserve.isRelaxed &= reserve.carriedDeficit > 0;
        reserve.deficit = need - keptCents;
        // A new relaxation adds nothing to the hold while the reserve lacks funds, because that would deny its own
        // claim.
        boolean awaitsClaim = reserve.isRelaxed && reserve.deficit > reserve.carriedDeficit;
        reserve.heldDeficit =
                Math.min(reserve.deficit, Math.max(reserve.heldDeficit, awaitsClaim ? 0 : reserve.carriedDeficit));
        boolean hasNewHold =
                reserve.getShardHold() != previousHold || previousCarriedDeficit == UNKNOWN_CARRIED_DEFICIT;
        confirmed.endConfirmation(account, withheldChange, excess - releasedCents, hasNewHold);

        Slice funds = account.member.getFundsSlice();
        holder.releaseCredit(funds, releasedCents, holder.getEpoch());
        if (covered - keptCents > releasedCents) {
            holder.expireDenial(funds);
        }
        return releasedCents;
    }

    private void requestReview(long delayNs) {
        reviewTimeNs = Math.min(reviewTimeNs, clock.getNowNs() + delayNs);
    }

    private void scheduleResize(AccountState account) {
        if (!account.reserve.isResizeScheduled) {
            account.reserve.isResizeScheduled = true;
            scheduledAccounts.add(account);
            scheduleDeadlineNs = Math.min(scheduleDeadlineNs, clock.getNowNs() + LARGE_CONFIRMATION_DELAY_NS);
        }
    }

    private void changeReserve(AccountState account, long frozenCents, long withheldCents) {
        ReserveState reserve = account.reserve;
        reserve.frozenCents += frozenCents;
        reserve.withheldCredit += withheldCents;
        reserve.revokedCents = Math.max(0, reserve.revokedCents + Math.min(0, frozenCents + withheldCents));
        account.member.frozen = Math.addExact(account.member.frozen, frozenCents);
        account.member.withheldCredit += withheldCents;
        if (reserve.isLinear) {
            addEstimate(account.member, frozenCents + withheldCents);
        }
    }

    private void setLinear(AccountState account, boolean isLinear) {
        ReserveState reserve = account.reserve;
        if (reserve.isLinear != isLinear) {
            reserve.isLinear = isLinear;
            addEstimate(account.member, isLinear ? reserve.getTotalCents() : -reserve.getTotalCents());
        }
    }

    /** Tells the holder how much of the reserves a sweep may release. */
    private void addEstimate(GatewayMember member, long cents) {
        member.linearReserve += cents;
        holder.setEstimate(member.getFundsSlice(), member.linearReserve);
    }

    private static boolean isReview(Resize kind) {
        return kind == Resize.REVIEW || kind == Resize.RELAXED;
    }

    private static long getExpectedFunds(AccountState account) {
        return account.member.getFundsSlice().getExpectedIdle();
    }

    private static long getIdleFunds(AccountState account) {
        return account.member.getFundsSlice().getIdle();
    }
}
