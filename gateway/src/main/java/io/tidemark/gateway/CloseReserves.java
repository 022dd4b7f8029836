package io.tidemark.gateway;

import io.tidemark.escrow.ClaimResult;
import io.tidemark.escrow.Holder;
import io.tidemark.escrow.ResourceIds;
import io.tidemark.escrow.Slice;
import io.tidemark.margin.CloseCalculator;
import io.tidemark.margin.LiveOrders;
import io.tidemark.margin.MarginMath;
import io.tidemark.margin.PortfolioCalculator;
import io.tidemark.margin.PositionStore;
import io.tidemark.protocol.Money;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.AllocationDecoder;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.ReserveGrantDecoder;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Keeps each account's <em>close reserve</em>: the funds for the largest increase of its requirement that its live closes can
 * cause, with the losses that they have not frozen. The reserve belongs to the account, because closes of opposite legs share it. An opening
 * order can undo a hedge too, so the reserve also counts what its lots can add beyond their margin.
 *
 * <p>A fill that lowers the requirement can raise the need by as much, as when it opens a hedge of a position that has a resting close.
 * The shard withholds that margin until it has the {@link FillAcks acknowledgement}, and then grants what the slice lacked. Any other
 * deficit is claimed, and {@link CloseCancels} cancels closes if the claim fails.
 *
 * <p>The exact reserve takes a search of the portfolio. While {@link CloseSearches} defers that, the reserve is an estimate: it
 * grows by a bound for each lot that is ordered or filled, and once by the portfolio's slack. It never exceeds the sum of that slack
 * and the bounds of the closes.
 */
final class CloseReserves {
    /** The id of a reserve's claim is this plus the account. Smaller ids are of parked requests. */
    static final long FIRST_CLAIM_ID = 1L << Integer.SIZE;

    /** A channel selects another route about 400 ms after a link has broken, and a review starts 500 ms after a mark. */
    private static final long MIN_CLAIM_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(470);

    /** All groups start after an upgrade, and a shard allows a gateway as long for that. */
    private static final long UPGRADE_CLAIM_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(120);

    private final AccountStates accounts;
    private final Contracts contracts;
    private final Positions positions;
    private final Holder holder;
    private final SpreadExits exits;
    private final CloseSearches searches;
    private final UnchargedFills unchargedFills;
    private final CloseCancels cancels;
    private final FencedHedges fencedHedges;
    private final Consumer<GatewayMember> revaluationRequester;

    CloseReserves(
            AccountStates accounts,
            Contracts contracts,
            Positions positions,
            Holder holder,
            StepPermits permits,
            FencedHedges fencedHedges,
            CloseCancels cancels,
            Consumer<GatewayMember> revaluationRequester) {
        this.revaluationRequester = revaluationRequester;
        this.fencedHedges = fencedHedges;
        this.cancels = cancels;
        this.accounts = accounts;
        this.contracts = contracts;
        this.positions = positions;
        this.holder = holder;
        exits = new SpreadExits(contracts, positions, permits);
        unchargedFills = new UnchargedFills(contracts, positions);
        searches = new CloseSearches(positions, accounts.getAccounts().size());
    }

    /** Limits {@code cents} to just above any balance, so that a few such amounts can be added. */
    static long capCents(long cents) {
        return Math.min(cents, Money.MAX_CENTS + 1);
    }

    SpreadExits getExits() {
        return exits;
    }

    CloseSearches getSearches() {
        return searches;
    }

    /** Returns the reserves of the member's accounts in the current epoch. */
    long sumReserves(int member) {
        GatewayMember state = accounts.findMember(member);
        return state == null
                ? 0
                : state.accounts.stream()
                        .filter(account -> account.closeReserveEpoch == holder.getEpoch())
                        .mapToLong(account -> account.closeReserve)
                        .sum();
    }

    /**
     * Returns what a further order of {@code lots} adds to the need of the reserve. One that can raise the requirement also
     * funds what the live closes lack, because it may fill in their place.
     */
    long computeAddedReserve(AccountState account, int contract, boolean isLong, boolean isOpening, int lots) {
        CloseCalculator calculator = contracts.getCloseCalculator();
        PositionStore held = positions.getHeldLots();
        if (account.isReserveEstimated) {
            releaseExcess(account);
        }
        boolean hasFencedHedge = hasFencedHedge(account);
        if (!hasFencedHedge && !account.holdsBothSides()) {
            return 0;
        }
        dropFencedReserve(account);
        boolean isDeferred = searches.isDeferred(account) && account.unfundedReserve == 0;
        searches.recordSearch(account);
        long fundedCents = account.closeReserve + account.requestedReserve - account.revokedReserve;
        long need = isDeferred ? computeNeedWith(account, contract, isLong, isOpening, lots) : 0;
        // This saves two passes over a large portfolio. An opening order then also funds what the marks have added,
        // from idle funds.
        if (isDeferred
                && need - fundedCents
                        <= (isOpening ? account.member.getFundsSlice().getIdle() : 0)) {
            return Math.max(0, need - fundedCents);
        }
        if (!hasFencedHedge
                && !calculator.canAddIncrease(
                        held, positions.getLiveOrders(), account.index, contract, isLong, isOpening, lots)) {
            return 0;
        }
        need = isDeferred ? need : computeNeedWith(account, contract, isLong, isOpening, lots);
        PositionStore closing = positions.getClosingLots();
        long liveNeed = computeNeed(account);
        boolean fundsDeficit = liveNeed > fundedCents
                && !exits.tryKeepCloses(account, liveNeed - fundedCents)
                && (isOpening || calculator.computeRelease(held, closing, account.index, contract, isLong, lots) < 0);
        return Math.max(0, need - (fundsDeficit ? fundedCents : liveNeed));
    }

    /** Returns false if the reserve is the same without the account's opening orders. */
    boolean mayFundOpeningOrders(AccountState account) {
        PositionStore held = positions.getHeldLots();
        LiveOrders orders = positions.getLiveOrders();
        return orders.opening().getEntryCount(account.index) > 0
                && (CloseCalculator.isLargePortfolio(held, account.index)
                        || contracts.getCloseCalculator().sumOpeningExcess(held, orders, account.index) > 0);
    }

    /** Returns whether the next change of the reserve may do without a search. An estimate starts only from a funded reserve. */
    boolean allowsEstimate(AccountState account) {
        return searches.isDeferred(account)
                && account.unfundedReserve == 0
                && account.revokedReserve == 0
                && !hasFencedHedge(account);
    }

    boolean hasFencedHedge(AccountState account) {
        return fencedHedges.hasFencedHedge(account);
    }

    /** The account's last order of a fenced epoch ends the bounds of {@link FencedHedges}. */
    void onFencedOrderEnded(AccountState account) {
        if (hasReserve(account)) {
            searches.scheduleSearch(account);
        }
    }

    /** Returns what an estimate must add for a further order of {@code lots}, which each have {@code unfrozenLotLoss}. */
    long computeEstimatedIncrease(
            AccountState account, int contract, boolean isOpening, int lots, long unfrozenLotLoss) {
        dropFencedReserve(account);
        long slack = account.isReserveEstimated ? account.unfundedSlack : computeUnfundedSlack(account);
        long maxReserve = account.isReserveEstimated ? account.maxReserve : computeMaxReserve(account);
        return Math.min(
                capCents(contracts.getCloseCalculator().computeUnfrozenBound(contract, isOpening, lots)
                        + slack
                        + capCents(MarginMath.multiplySaturated(lots, unfrozenLotLoss))),
                Math.max(0, maxReserve - account.closeReserve));
    }

    /** Follows the funding of {@link #computeEstimatedIncrease}, before the positions count the lots. */
    void addEstimatedLots(AccountState account, int contract, boolean isOpening, int lots) {
        startEstimate(account);
        account.unfundedSlack = 0;
        account.liveCloseBound = capCents(account.liveCloseBound
                + contracts.getCloseCalculator().computeUnfrozenBound(contract, isOpening, lots));
    }

    /**
     * Releases what the estimates of a member hold in excess.
     *
     * @param isRefillExpected whether only the slice is short, so that an account beyond its rate of searches keeps its estimate
     */
    void releaseEstimates(GatewayMember member, boolean isRefillExpected) {
        List<AccountState> scheduledAccounts = searches.getScheduledAccounts();
        for (int index = 0; member.scheduledSearchCount > 0 && index < scheduledAccounts.size(); index++) {
            AccountState account = scheduledAccounts.get(index);
            if (account.member == member
                    && account.isReserveEstimated
                    && (!isRefillExpected || searches.tryChargeSearch(account))) {
                releaseExcess(account);
            }
        }
    }

    /** Replaces the estimates that are due by exact reserves. */
    void adjustDueReserves() {
        for (AccountState account = searches.pollDueAccount(); account != null; account = searches.pollDueAccount()) {
            adjustReserve(account);
        }
    }

    /** Returns whether the account has closes that are neither funded nor allowed without funds. */
    boolean awaitsFunding(AccountState account) {
        return account.unfundedReserve > 0
                && account.closeReserveEpoch == holder.getEpoch()
                && !exits.tryKeepCloses(account, account.unfundedReserve);
    }

    /** Cancels closes of the account, so that its reserve falls by at least {@code cents}. */
    void revokeReserve(AccountState account, long cents) {
        long maxCents = Math.max(0, account.closeReserve - cents);
        // The marks may have moved so that the closes need less.
        releaseExcess(account);
        if (account.closeReserve > maxCents) {
            account.revokedReserve = Math.max(account.revokedReserve, account.closeReserve - maxCents);
            cancels.cancelExcess(account, maxCents, Reason.SHORTFALL);
        }
    }

    /** Follows an {@code Allocation} that the holder has applied. A sweep must find all that the closes do not need. */
    void onAllocation(AllocationDecoder allocation) {
        if (allocation.allowance() == 0 && ResourceIds.isFunds(allocation.resource())) {
            GatewayMember member = accounts.findMember(ResourceIds.getOwner(allocation.resource()));
            if (member != null) {
                releaseEstimates(member, /* isRefillExpected= */ false);
            }
        }
    }

    /** Returns the unfrozen loss of each lot of a new close. It adds nothing to the need of the reserve. */
    long computeUnfrozenLoss(AccountState account, int contract, boolean isLong, int lots, long price) {
        return contracts
                .getCloseCalculator()
                .computeUnfrozenLoss(
                        positions.getHeldLots(),
                        positions.getLiveOrders(),
                        account.index,
                        contract,
                        isLong,
                        lots,
                        price);
    }

    /** Returns the unfrozen loss of each of the open {@code lots} of a further version. It adds nothing to the need of the reserve. */
    long computeUnfrozenLoss(Order close, int lots, long price) {
        return contracts
                .getCloseCalculator()
                .computeReplacedLoss(
                        positions.getHeldLots(),
                        positions.getLiveOrders(),
                        close.account,
                        close.contract,
                        close.isLongSide(),
                        lots,
                        price,
                        close.heldLots,
                        close.reservedLossLots,
                        close.reservedLotLoss);
    }

    /** Returns the most that the released margin can secure of the loss of a lot that has frozen {@code lotFreeze}. */
    long computeMaxUnfrozenLoss(int contract, boolean isLong, long price, long lotFreeze) {
        long excess = contracts.getCloseCalculator().computeExcessLoss(contract, isLong, price);
        return Math.max(0, Math.min(excess - lotFreeze, contracts.getPortfolio().getLotMargin(contract)));
    }

    /** Makes the reserve count {@code lotLoss} for {@code lots} of {@code close}, and returns whether that is a change. */
    boolean setUnfrozenLoss(AccountState account, Order close, long lotLoss, int lots) {
        if (lotLoss == close.reservedLotLoss && lots == close.reservedLossLots) {
            return false;
        }
        if (account.isReserveEstimated && close.reservedLossLots == 0) {
            account.liveCloseBound =
                    capCents(account.liveCloseBound + capCents(MarginMath.multiplySaturated(lots, lotLoss)));
        }
        positions.setUnfrozenLoss(close, lotLoss, lots);
        return true;
    }

    /** Returns the loss of each of {@code lots} beyond the margin that it releases. A replaced order has {@code ownLots} reserved. */
    long computeSecuredLoss(AccountState account, int contract, boolean isLong, int lots, int ownLots, long price) {
        if (contracts.computeLoss(contract, /* isBuy= */ !isLong, price) == 0) {
            return 0;
        }
        positions.getClosingLots().addLots(account.index, contract, isLong, -ownLots);
        CloseCalculator calculator = contracts.getCloseCalculator();
        long lotLoss = calculator.computeExcessLoss(contract, isLong, price)
                - calculator.computeReleasedLoss(
                        positions.getHeldLots(),
                        positions.getClosingLots(),
                        account.index,
                        contract,
                        isLong,
                        lots,
                        price);
        positions.getClosingLots().addLots(account.index, contract, isLong, ownLots);
        return lotLoss;
    }

    /**
     * Judges a close for which {@link #computeAddedReserve} is {@code addedCents}, and whose funds were refused with {@code denial}, as a step out of a spread.
     *
     * @return {@code NONE} if it is recorded as one, {@link Request#PARKED} while it waits for the permit, or {@code denial}
     */
    Reason judgeStep(
            Request request,
            AccountState account,
            int contract,
            boolean isLong,
            int lots,
            long addedCents,
            Reason denial) {
        if (!exits.canTakeStep(account)) {
            return denial;
        }
        long deficit = Math.max(0, computeDeficit(account));
        long increase = deficit == 0
                ? addedCents
                : Math.max(
                        0,
                        computeNeedWith(account, contract, isLong, /* isOpening= */ false, lots)
                                - computeNeed(account));
        return switch (exits.addStep(account, contract, isLong, lots, deficit, increase)) {
            case ADDED -> {
                account.unfundedReserve = deficit + increase;
                yield Reason.NONE;
            }
            case AWAITS_PERMIT -> {
                if (request.permitDeadlineNs == 0 && !request.isOvertaking) {
                    request.permitDeadlineNs = searches.getNowNs() + CreditCheck.LEASE_WAIT_TIMEOUT_NS;
                }
                yield request.isOvertaking || searches.getNowNs() < request.permitDeadlineNs ? Request.PARKED : denial;
            }
            case REFUSED -> denial;
        };
    }

    /** Adds {@code cents} that the caller has taken from the slice, for closes that the positions already count. */
    void addReserve(AccountState account, long cents) {
        if (cents > 0) {
            dropFencedReserve(account);
            changeReserve(account, cents);
            if (account.unfundedReserve > 0) {
                account.unfundedReserve = Math.max(0, computeDeficit(account));
            }
        }
    }

    /** Follows the end of {@code lots} of an order without a fill, and returns the cents that this releases. */
    long onLotsReleased(AccountState account, int contract, boolean isOpening, int lots) {
        if (isOpening
                && account.closingLots > 0
                && !contracts.getCloseCalculator().canExceedLotMargin(contract)) {
            return 0;
        }
        if (!canEstimate(account) || account.member.getFundsSlice().getIdle() == 0) {
            return releaseExcess(account);
        }
        removeBound(account, contracts.getCloseCalculator().computeUnfrozenBound(contract, isOpening, lots));
        long excess = Math.max(0, account.closeReserve - account.liveCloseBound - account.filledCloseBound);
        changeReserve(account, -excess);
        holder.releaseCredit(account.member.getFundsSlice(), excess, holder.getEpoch());
        return excess;
    }

    /**
     * Follows a fill that the positions already include. Returns the cents to request from the shard.
     *
     * @param isWithheld whether the shard withholds the margin that the fill frees, for the current epoch
     * @param hadUnfrozenLoss whether the reserve counted a loss for the lots, which no estimate follows
     * @param lossCents the part of that loss that the fill has incurred
     */
    long onFilled(
            AccountState account,
            Order order,
            int lots,
            long price,
            boolean isWithheld,
            boolean hadUnfrozenLoss,
            long lossCents) {
        if (account.isExitingSpread) {
            exits.onFilled(account, order, lots, price);
        } else if (account.closingLots == 0 && !hasReserve(account)) {
            return 0;
        }
        dropFencedReserve(account);
        if (order.epoch == holder.getEpoch()) {
            unchargedFills.addFill(order, lots);
        }
        if (!canEstimate(account)) {
            if (account.isExitingSpread) {
                // The trade may move the marks, which arrive later.
                searches.scheduleSearch(account);
            }
        } else if (!hadUnfrozenLoss && tryEstimateFill(account, order, lots)) {
            return 0;
        }
        chargeFills(account, order.epoch == holder.getEpoch() ? lossCents : 0);
        long deficit = computeDeficit(account);
        // A new mark or an inexact bound can raise the need by more than the fill has freed.
        long freedCents = isWithheld && !exits.isExempt(account.member) && deficit > account.unfundedReserve
                ? Math.min(deficit - account.unfundedReserve, computeFreedMargin(order, lots))
                : 0;
        long requestedCents = freedCents;
        if (freedCents > 0 && holder.tryTake(account.member.getFundsSlice(), freedCents)) {
            changeReserve(account, freedCents);
            requestedCents = 0;
        }
        account.requestedReserve += requestedCents;
        account.filledCloseBound = account.closeReserve;
        coverDeficit(account, deficit - freedCents);
        return requestedCents;
    }

    void onGrant(ReserveGrantDecoder grant) {
        if (grant.epoch() == holder.getEpoch()) {
            AccountState account = accounts.getAccount(grant.account());
            account.requestedReserve -= grant.requestedAmount();
            changeReserve(account, grant.amount());
            // Closes may have filled on the requested amount.
            account.filledCloseBound = account.closeReserve;
            adjustReserve(account);
        }
    }

    void onClaimResolved(AccountState account, ClaimResult result) {
        long claimedCents = account.claimedCloseReserve;
        account.claimedCloseReserve = 0;
        if (result == ClaimResult.GRANTED) {
            dropFencedReserve(account);
            changeReserve(account, claimedCents);
        }
        long deficit = computeDeficit(account);
        if (result == ClaimResult.GRANTED) {
            coverDeficit(account, deficit);
        } else if (result == ClaimResult.DENIED && (deficit < claimedCents || account.followsEarlierRequest)) {
            // A cancel may have lowered the deficit to an amount that the member has. The deadline stays.
            applySearch(account, deficit);
            if (deficit > 0) {
                claimDeficit(account, deficit, /* followsEarlierRequest= */ false);
            }
        } else {
            cancelUnfundedCloses(account, deficit, result);
        }
    }

    void writeSnapshot(DataOutput output) throws IOException {
        List<AccountState> holdingAccounts = accounts.getAccounts().stream()
                .filter(account -> account.closeReserve > 0
                        || account.claimedCloseReserve > 0
                        || account.requestedReserve > 0
                        || account.unfundedReserve > 0
                        || unchargedFills.hasFills(account))
                .toList();
        Snapshots.writeEach(output, holdingAccounts, account -> {
            output.writeInt(account.index);
            output.writeLong(account.closeReserve);
            output.writeLong(account.claimedCloseReserve);
            output.writeInt(account.closeReserveEpoch);
            Snapshots.writeLongs(output, account.requestedReserve, account.unfundedReserve, account.revokedReserve);
            output.writeLong(account.claimedCloseReserve > 0 ? account.reserveDeadlineNs : 0);
            output.writeBoolean(account.claimedCloseReserve > 0 && account.followsEarlierRequest);
        });
        exits.writeSnapshot(output);
        searches.writeSnapshot(output, accounts);
        unchargedFills.writeSnapshot(output);
    }

    void readSnapshot(DataInput input) throws IOException {
        Snapshots.readEach(input, () -> {
            AccountState account = accounts.getAccount(input.readInt());
            account.closeReserve = input.readLong();
            account.claimedCloseReserve = input.readLong();
            account.closeReserveEpoch = input.readInt();
            account.requestedReserve = input.readLong();
            account.unfundedReserve = input.readLong();
            account.revokedReserve = input.readLong();
            account.reserveDeadlineNs = input.readLong();
            account.followsEarlierRequest = input.readBoolean();
        });
        exits.readSnapshot(input, accounts);
        searches.readSnapshot(input, accounts);
        unchargedFills.readSnapshot(input);
    }

    /** Makes the reserve exact, or cancels the closes that it cannot fund. */
    void adjustReserve(AccountState account) {
        coverDeficit(account, computeDeficit(account));
    }

    /** Like {@link #adjustReserve}, for orders that have rested without the reserve under an earlier release. */
    void adjustUpgradedReserve(AccountState account) {
        coverDeficit(account, computeDeficit(account), UPGRADE_CLAIM_TIMEOUT_NS);
    }

    /** Releases exactly what the reserve does not need, and returns that amount. */
    long releaseExcess(AccountState account) {
        if (!hasReserve(account) && !account.isExitingSpread) {
            return 0;
        }
        long deficit = computeDeficit(account);
        long excess = applySearch(account, deficit);
        if (deficit <= 0) {
            abandonClaim(account);
        }
        return excess;
    }

    private void coverDeficit(AccountState account, long deficit) {
        coverDeficit(account, deficit, MIN_CLAIM_TIMEOUT_NS);
    }

    /** A smaller claim keeps the deadline of the one that it replaces, so that fills cannot postpone the cancels. */
    private void coverDeficit(AccountState account, long deficit, long minTimeoutNs) {
        applySearch(account, deficit);
        if (account.claimedCloseReserve == 0) {
            account.reserveDeadlineNs = Math.max(holder.getParkDeadlineNs(), searches.getNowNs() + minTimeoutNs);
        } else if (deficit >= account.claimedCloseReserve) {
            return;
        }
        abandonClaim(account);
        if (deficit > 0) {
            claimDeficit(account, deficit, holder.isAwaitingCredit(account.member.getFundsSlice()));
        }
    }

    private void claimDeficit(AccountState account, long deficit, boolean followsEarlierRequest) {
        Slice funds = account.member.getFundsSlice();
        // A fill may have freed margin at the ledger, which an earlier denial does not include.
        holder.expireDenial(funds);
        ClaimResult result =
                holder.claimCredit(funds, deficit, FIRST_CLAIM_ID + account.index, account.reserveDeadlineNs);
        switch (result) {
            case GRANTED -> {
                changeReserve(account, deficit);
                account.unfundedReserve = 0;
            }
            case PENDING -> {
                account.claimedCloseReserve = deficit;
                account.followsEarlierRequest = followsEarlierRequest;
                revaluationRequester.accept(account.member);
            }
            default -> cancelUnfundedCloses(account, deficit, result);
        }
    }

    private static boolean hasReserve(AccountState account) {
        return account.closeReserve > 0
                || account.claimedCloseReserve > 0
                || account.unfundedReserve > 0
                || account.isReserveEstimated;
    }

    /** Returns the margin that a fill of {@code lots} has collected, less what it has added to the requirement. */
    private long computeFreedMargin(Order order, int lots) {
        PortfolioCalculator portfolio = contracts.getPortfolio();
        PositionStore held = positions.getHeldLots();
        int change = order.isOpening ? lots : -lots;
        held.addLots(order.account, order.contract, order.isLongSide(), -change);
        long before = capCents(portfolio.computeRequirement(held, order.account));
        held.addLots(order.account, order.contract, order.isLongSide(), change);
        long collected = order.isOpening
                ? capCents(MarginMath.multiplySaturated(lots, portfolio.getLotMargin(order.contract)))
                : 0;
        return Math.max(0, before + collected - capCents(portfolio.computeRequirement(held, order.account)));
    }

    private boolean canEstimate(AccountState account) {
        return account.closingLots > 0 && allowsEstimate(account);
    }

    /** Returns false if the slice lacks what the fill adds to the estimate, or the estimate is at its cap, which a fill moves. */
    private boolean tryEstimateFill(AccountState account, Order order, int lots) {
        boolean disregardsSpreads = contracts.getCloseCalculator().disregardsSpreads();
        if (account.isReserveEstimated ? account.closeReserve >= account.maxReserve : disregardsSpreads) {
            return false;
        }
        long bound = contracts.getCloseCalculator().computeBound(order.contract, lots);
        long closedBound = contracts.getCloseCalculator().computeUnfrozenBound(order.contract, order.isOpening, lots);
        removeBound(account, closedBound);
        account.maxReserve = Long.MAX_VALUE;
        account.filledCloseBound = capCents(account.filledCloseBound + closedBound);
        // Any fill can lower the current requirement, and an opening one can also raise the worst.
        long riseCents = order.isOpening ? 2 * bound : bound;
        long addedSlack = order.isOpening ? contracts.getCloseCalculator().computeAddedSlack(order.contract, lots) : 0;
        if (disregardsSpreads) {
            // No bound covers the credits that a fill can add.
            riseCents = computeFreedMargin(order, lots);
            addedSlack = riseCents + bound;
        }
        account.liveCloseBound = capCents(account.liveCloseBound + addedSlack);
        long extraCents = Math.min(
                riseCents + account.unfundedSlack,
                account.liveCloseBound + account.filledCloseBound - account.closeReserve);
        if (extraCents > 0 && !holder.tryTake(account.member.getFundsSlice(), extraCents)) {
            return false;
        }
        addReserve(account, extraCents);
        account.unfundedSlack = 0;
        return true;
    }

    /** Removes the {@code bound} of lots that the positions no longer count as closing. */
    private void removeBound(AccountState account, long bound) {
        account.liveCloseBound = Math.max(0, account.liveCloseBound - bound);
        startEstimate(account);
    }

    /** Takes no funds. The next order or fill funds the slack. */
    void startEstimate(AccountState account) {
        dropFencedReserve(account);
        if (!account.isReserveEstimated) {
            account.isReserveEstimated = true;
            account.unfundedSlack = computeUnfundedSlack(account);
            account.liveCloseBound = Math.max(account.closeReserve, computeMaxNeed(account));
            account.maxReserve = computeMaxReserve(account);
            searches.scheduleSearch(account);
            countEstimate(account);
        }
    }

    /** The worst and the current requirement can each exceed the bounds of later fills by the slack. */
    private long computeUnfundedSlack(AccountState account) {
        CloseCalculator calculator = contracts.getCloseCalculator();
        PositionStore held = positions.getHeldLots();
        long slack = calculator.disregardsSpreads()
                ? calculator.computeIncreaseWithoutCredits(held, positions.getLiveOrders(), account.index)
                        - account.closeReserve
                : 2 * calculator.computeSlack(held, account.index);
        return Math.max(0, Math.min(slack, computeMaxNeed(account) - account.closeReserve));
    }

    private long computeMaxNeed(AccountState account) {
        return contracts
                .getCloseCalculator()
                .computeLinearIncrease(positions.getHeldLots(), positions.getLiveOrders(), account.index);
    }

    private long computeMaxReserve(AccountState account) {
        return contracts
                .getCloseCalculator()
                .computeMaxIncrease(positions.getHeldLots(), positions.getLiveOrders(), account.index);
    }

    /** Ends the estimate after a search that found {@code deficit}, frees any excess and returns its amount. */
    private long applySearch(AccountState account, long deficit) {
        long excess = Math.max(0, -deficit - account.requestedReserve);
        if (excess > 0) {
            // The ledger collects the increase that fills have caused, so no order may reuse those funds first.
            long slack = account.isReserveEstimated && account.filledCloseBound > 0
                    ? contracts.getCloseCalculator().computeSlack(positions.getHeldLots(), account.index)
                    : 0;
            long filledCents = Math.min(excess, account.filledCloseBound + slack);
            changeReserve(account, -excess);
            holder.returnCredit(account.member.getFundsSlice(), filledCents, holder.getEpoch());
            holder.releaseCredit(account.member.getFundsSlice(), excess - filledCents, holder.getEpoch());
        }
        account.unfundedReserve = Math.max(0, deficit);
        account.isReserveEstimated = false;
        account.unfundedSlack = 0;
        account.liveCloseBound = 0;
        account.filledCloseBound = 0;
        account.maxReserve = 0;
        countEstimate(account);
        if (account.isExitingSpread) {
            exits.reviewExit(account, account.unfundedReserve);
        }
        return excess;
    }

    private void cancelUnfundedCloses(AccountState account, long deficit, ClaimResult failure) {
        if (deficit > 0 && !exits.tryKeepCloses(account, deficit)) {
            cancels.cancelExcess(
                    account,
                    account.closeReserve + account.requestedReserve,
                    failure == ClaimResult.DENIED ? Reason.INSUFFICIENT_FUNDS : Reason.CREDIT_UNAVAILABLE);
        }
    }

    /**
     * Returns to the shard what the latest fills and their {@code lossCents} have used of the reserve. Steps and exempt closes need no
     * reserve, and without live closes the search returns all of it.
     */
    private void chargeFills(AccountState account, long lossCents) {
        dropFencedReserve(account);
        if (lossCents == 0 && !unchargedFills.hasFills(account)) {
            return;
        }
        if (account.closeReserve > 0
                && account.closingLots > 0
                && !account.isExitingSpread
                && !exits.isExempt(account.member)) {
            long cents =
                    Math.min(account.closeReserve, Math.max(0, unchargedFills.computeIncrease(account) + lossCents));
            account.filledCloseBound = Math.max(0, account.filledCloseBound - cents);
            changeReserve(account, -cents);
            holder.returnCredit(account.member.getFundsSlice(), cents, holder.getEpoch());
        }
        unchargedFills.removeFills(account);
    }

    /** Charges the latest fills, and returns what the live closes need beyond the frozen and the requested cents, which may be negative. */
    private long computeDeficit(AccountState account) {
        chargeFills(account, /* lossCents= */ 0);
        return computeNeed(account) - account.closeReserve - account.requestedReserve;
    }

    private long computeNeed(AccountState account) {
        dropFencedReserve(account);
        if (account.closingLots == 0) {
            return 0;
        }
        if (account.holdsBothSides()) {
            searches.recordSearch(account);
        }
        return capCents(fencedHedges.computeNeed(account, fencedHedges.getCurrentOrders(account)));
    }

    private long computeNeedWith(AccountState account, int contract, boolean isLong, boolean isOpening, int lots) {
        LiveOrders orders = fencedHedges.getCurrentOrders(account);
        orders.addLots(account.index, contract, isLong, isOpening, lots);
        long need = capCents(fencedHedges.computeNeed(account, orders));
        orders.addLots(account.index, contract, isLong, isOpening, -lots);
        return need;
    }

    /** The ledger reclaims the credit of a fenced epoch itself. */
    private void dropFencedReserve(AccountState account) {
        if (account.closeReserveEpoch != holder.getEpoch()) {
            changeReserve(account, -account.closeReserve);
            account.requestedReserve = 0;
            account.unfundedReserve = 0;
            account.closeReserveEpoch = holder.getEpoch();
            unchargedFills.removeFills(account);
        }
    }

    private void abandonClaim(AccountState account) {
        if (account.claimedCloseReserve > 0) {
            holder.abandonClaim(FIRST_CLAIM_ID + account.index);
            account.claimedCloseReserve = 0;
        }
    }

    private void changeReserve(AccountState account, long cents) {
        account.closeReserve += cents;
        account.revokedReserve = Math.max(0, account.revokedReserve + Math.min(0, cents));
        account.member.frozen = Math.addExact(account.member.frozen, cents);
        countEstimate(account);
    }

    /** Tells the holder how much of the reserve a search may release, with the slack that the next order will take. */
    private void countEstimate(AccountState account) {
        long cents = account.isReserveEstimated ? account.closeReserve + account.unfundedSlack : 0;
        if (cents != account.countedEstimate) {
            holder.addEstimate(account.member.getFundsSlice(), cents - account.countedEstimate);
            account.countedEstimate = cents;
        }
    }
}
