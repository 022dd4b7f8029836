package io.tidemark.gateway;

import io.tidemark.escrow.ClaimResult;
import io.tidemark.escrow.Holder;
import io.tidemark.escrow.ResourceIds;
import io.tidemark.escrow.Slice;
import io.tidemark.margin.CloseCalculator;
import io.tidemark.protocol.Money;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.AllocationDecoder;
import io.tidemark.protocol.wire.Reason;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.List;

/**
 * Keeps each account's <em>close reserve</em>: the funds for the largest increase of its requirement that its live closes can
 * cause. The reserve belongs to the account, because closes of opposite legs share it.
 *
 * <p>A fill can raise the need, as when it opens a hedge of a position that has a resting close. The reserve then claims the
 * difference, and the caller cancels the closes if the claim fails.
 *
 * <p>The exact reserve takes a search of the portfolio. While {@link CloseSearches} defers that, the reserve is an estimate: it
 * grows by a bound for each lot that is ordered or filled, and once by the portfolio's slack. It never exceeds the sum of that slack
 * and the bounds of the closes.
 */
final class CloseReserves {
    /** The id of a reserve's claim is this plus the account. Smaller ids are of parked requests. */
    static final long FIRST_CLAIM_ID = 1L << Integer.SIZE;

    private final AccountStates accounts;
    private final Contracts contracts;
    private final Positions positions;
    private final Holder holder;
    private final SpreadExits exits;
    private final CloseSearches searches;

    CloseReserves(
            AccountStates accounts, Contracts contracts, Positions positions, Holder holder, StepPermits permits) {
        this.accounts = accounts;
        this.contracts = contracts;
        this.positions = positions;
        this.holder = holder;
        exits = new SpreadExits(contracts, positions, permits);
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

    /** Returns exactly what a further close of {@code lots} adds to the need of the reserve. */
    long computeAddedIncrease(AccountState account, int contract, boolean isLong, int lots) {
        if (!account.holdsBothSides()) {
            return 0;
        }
        if (account.isReserveEstimated) {
            releaseExcess(account);
        }
        long increase = capCents(contracts
                .getCloseCalculator()
                .computeAddedIncrease(
                        positions.getHeldLots(), positions.getClosingLots(), account.index, contract, isLong, lots));
        // Any number of closes that need nothing must pass.
        if (increase > 0 && searches.isDeferred(account)) {
            searches.tryChargeUrgentSearch(account);
        }
        searches.recordSearch(account);
        return increase;
    }

    /** Returns what an estimate must add for a further close of {@code lots}. */
    long computeEstimatedIncrease(AccountState account, int contract, int lots) {
        long slack = account.isReserveEstimated ? account.unfundedSlack : computeUnfundedSlack(account);
        return capCents(contracts.getCloseCalculator().computeBound(contract, lots) + slack);
    }

    /** Follows the funding of {@link #computeEstimatedIncrease}, before the positions count the lots as closing. */
    void addEstimatedClose(AccountState account, int contract, int lots) {
        startEstimate(account);
        account.unfundedSlack = 0;
        account.liveCloseBound =
                capCents(account.liveCloseBound + contracts.getCloseCalculator().computeBound(contract, lots));
    }

    /** Releases what the estimates of a member that is short of funds hold in excess. Returns whether there was any. */
    boolean releaseEstimates(GatewayMember member) {
        boolean hasReleased = false;
        List<AccountState> scheduledAccounts = searches.getScheduledAccounts();
        for (int index = 0; member.scheduledSearchCount > 0 && index < scheduledAccounts.size(); index++) {
            AccountState account = scheduledAccounts.get(index);
            if (account.member == member && account.isReserveEstimated && searches.tryChargeUrgentSearch(account)) {
                hasReleased |= releaseExcess(account) > 0;
            }
        }
        return hasReleased;
    }

    /** A new spread can turn positions with a live close into a hedge. */
    void scheduleHedgeSearches() {
        accounts.getAccounts().stream()
                .filter(account -> account.closingLots > 0 && account.holdsBothSides())
                .forEach(searches::scheduleSearch);
    }

    /** Follows an {@code Allocation} that the holder has applied. A sweep must find all that the closes do not need. */
    void onAllocation(AllocationDecoder allocation) {
        if (allocation.allowance() == 0 && ResourceIds.isFunds(allocation.resource())) {
            GatewayMember member = accounts.findMember(ResourceIds.getOwner(allocation.resource()));
            if (member != null) {
                releaseEstimates(member);
            }
        }
    }

    /** Returns the loss that a close of {@code lots} secures for each. A replaced order has {@code ownLots} reserved. */
    long computeSecuredLoss(AccountState account, int contract, boolean isLong, int lots, int ownLots, long price) {
        if (contracts.computeLoss(contract, /* isBuy= */ !isLong, price) == 0) {
            return 0;
        }
        positions.getClosingLots().addLots(account.index, contract, isLong, -ownLots);
        long lotLoss = contracts
                .getCloseCalculator()
                .computeSecuredLoss(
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

    /** Returns whether the closes of the hedge that includes {@code contract} can raise the requirement. */
    boolean canRaiseRequirement(AccountState account, int contract) {
        return contracts
                        .getCloseCalculator()
                        .computeHedgeIncrease(
                                positions.getHeldLots(), positions.getClosingLots(), account.index, contract)
                > 0;
    }

    /**
     * Judges a close that adds {@code increase}, and whose funds were refused with {@code denial}, as a step out of a spread.
     *
     * @return {@code NONE} if it is recorded as one, {@link Request#PARKED} while it waits for the permit, or {@code denial}
     */
    Reason judgeStep(
            Request request,
            AccountState account,
            int contract,
            boolean isLong,
            int lots,
            long increase,
            Reason denial) {
        if (!exits.canTakeStep(account)) {
            return denial;
        }
        return switch (exits.addStep(account, contract, isLong, lots, Math.max(0, computeDeficit(account)), increase)) {
            case ADDED -> Reason.NONE;
            case AWAITS_PERMIT ->
                searches.getNowNs() < request.arrivalNs + CreditCheck.LEASE_WAIT_TIMEOUT_NS ? Request.PARKED : denial;
            case REFUSED -> denial;
        };
    }

    /** Adds {@code cents} that the caller has taken from the slice. */
    void addReserve(AccountState account, long cents) {
        if (cents > 0) {
            dropFencedReserve(account);
            changeReserve(account, cents);
        }
    }

    /** Follows the end of {@code lots} of a close without a fill, and returns the cents that this releases. */
    long onCloseReduced(AccountState account, int contract, int lots) {
        if (!canEstimate(account)
                || (account.member.getFundsSlice().getIdle() == 0 && searches.tryChargeUrgentSearch(account))) {
            return releaseExcess(account);
        }
        removeBound(account, contracts.getCloseCalculator().computeBound(contract, lots));
        long excess = Math.max(0, account.closeReserve - account.liveCloseBound - account.filledCloseBound);
        changeReserve(account, -excess);
        holder.releaseCredit(account.member.getFundsSlice(), excess, holder.getEpoch());
        return excess;
    }

    /** Releases exactly what the reserve does not need, and returns that amount. */
    long releaseExcess(AccountState account) {
        if (!hasReserve(account) && !account.isExitingSpread) {
            return 0;
        }
        long deficit = computeDeficit(account);
        long excess = Math.max(0, -deficit);
        freeExcess(account, excess);
        if (deficit <= 0) {
            abandonClaim(account);
        }
        if (account.isExitingSpread) {
            exits.reviewExit(account, Math.max(0, deficit));
        }
        return excess;
    }

    /** Follows a fill that the positions already include. Returns the reason to cancel the closes, or {@code NONE}. */
    Reason onFilled(AccountState account, Order order, int lots, long price) {
        if (account.isExitingSpread) {
            exits.onFilled(account, order, lots, price);
        } else if (account.closingLots == 0 && !hasReserve(account)) {
            return Reason.NONE;
        }
        if (canEstimate(account)) {
            return tryEstimateFill(account, order, lots) ? Reason.NONE : adjustReserve(account);
        }
        if (account.isExitingSpread || (account.closingLots > 0 && account.holdsBothSides())) {
            // The trade may move the marks, which arrive later.
            searches.scheduleSearch(account);
        }
        account.filledCloseBound = account.closeReserve;
        return adjustReserve(account);
    }

    /** Returns the reason to cancel the closes, or {@code NONE}. */
    Reason onClaimResolved(AccountState account, ClaimResult result) {
        long claimedCents = account.claimedCloseReserve;
        account.claimedCloseReserve = 0;
        if (result == ClaimResult.GRANTED) {
            addReserve(account, claimedCents);
            return adjustReserve(account);
        }
        long deficit = computeDeficit(account);
        // A cancel may have lowered the deficit to an amount that the member has.
        return deficit < claimedCents && result == ClaimResult.DENIED
                ? adjustReserve(account)
                : judgeDeficit(account, deficit, result);
    }

    void writeSnapshot(DataOutput output) throws IOException {
        List<AccountState> holdingAccounts = accounts.getAccounts().stream()
                .filter(account -> account.closeReserve > 0 || account.claimedCloseReserve > 0)
                .toList();
        Snapshots.writeEach(output, holdingAccounts, account -> {
            output.writeInt(account.index);
            output.writeLong(account.closeReserve);
            output.writeLong(account.claimedCloseReserve);
            output.writeInt(account.closeReserveEpoch);
        });
        exits.writeSnapshot(output);
        searches.writeSnapshot(output, accounts);
    }

    void readSnapshot(DataInput input) throws IOException {
        Snapshots.readEach(input, () -> {
            AccountState account = accounts.getAccount(input.readInt());
            account.closeReserve = input.readLong();
            account.claimedCloseReserve = input.readLong();
            account.closeReserveEpoch = input.readInt();
        });
        exits.readSnapshot(input, accounts);
        searches.readSnapshot(input, accounts);
    }

    /** Makes the reserve exact. Returns the reason to cancel the closes, or {@code NONE}. */
    Reason adjustReserve(AccountState account) {
        long deficit = computeDeficit(account);
        freeExcess(account, Math.max(0, -deficit));
        if (account.isExitingSpread) {
            exits.reviewExit(account, Math.max(0, deficit));
        }
        if (account.claimedCloseReserve > 0 && deficit >= account.claimedCloseReserve) {
            return Reason.NONE;
        }
        abandonClaim(account);
        if (deficit <= 0) {
            return Reason.NONE;
        }
        Slice funds = account.member.getFundsSlice();
        // The fill has freed margin at the ledger, which an earlier denial does not include.
        holder.expireDenial(funds);
        ClaimResult result =
                holder.claimCredit(funds, deficit, FIRST_CLAIM_ID + account.index, holder.getParkDeadlineNs());
        switch (result) {
            case GRANTED -> changeReserve(account, deficit);
            case PENDING -> account.claimedCloseReserve = deficit;
            default -> {
                return judgeDeficit(account, deficit, result);
            }
        }
        return Reason.NONE;
    }

    private static boolean hasReserve(AccountState account) {
        return account.closeReserve > 0 || account.claimedCloseReserve > 0 || account.isReserveEstimated;
    }

    private boolean canEstimate(AccountState account) {
        return account.closingLots > 0 && searches.isDeferred(account);
    }

    /** Returns false if the slice lacks what the fill adds to the estimate. */
    private boolean tryEstimateFill(AccountState account, Order order, int lots) {
        long bound = contracts.getCloseCalculator().computeBound(order.contract, lots);
        long closedBound = order.isOpening ? 0 : bound;
        removeBound(account, closedBound);
        account.filledCloseBound = capCents(account.filledCloseBound + closedBound);
        if (order.isOpening) {
            account.liveCloseBound = capCents(
                    account.liveCloseBound + contracts.getCloseCalculator().computeAddedSlack(order.contract, lots));
        }
        // Any fill can lower the current requirement, and an opening one can also raise the worst.
        long extraCents = Math.min(
                (order.isOpening ? 2 * bound : bound) + account.unfundedSlack,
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

    private void startEstimate(AccountState account) {
        dropFencedReserve(account);
        if (!account.isReserveEstimated) {
            account.isReserveEstimated = true;
            account.unfundedSlack = computeUnfundedSlack(account);
            account.liveCloseBound = Math.max(account.closeReserve, computeMaxNeed(account));
            searches.scheduleSearch(account);
        }
    }

    /** The worst and the current requirement can each exceed the bounds of later fills by the slack. */
    private long computeUnfundedSlack(AccountState account) {
        dropFencedReserve(account);
        long slack = contracts.getCloseCalculator().computeSlack(positions.getHeldLots(), account.index);
        return Math.max(0, Math.min(2 * slack, computeMaxNeed(account) - account.closeReserve));
    }

    private long computeMaxNeed(AccountState account) {
        CloseCalculator calculator = contracts.getCloseCalculator();
        return capCents(calculator.sumBounds(positions.getClosingLots(), account.index)
                + calculator.computeSlack(positions.getHeldLots(), account.index));
    }

    /** Ends the estimate after a search. */
    private void freeExcess(AccountState account, long excess) {
        if (excess > 0) {
            // The ledger collects the increase that fills have caused, so no order may reuse those funds first.
            long filledCents = Math.min(excess, account.filledCloseBound);
            changeReserve(account, -excess);
            holder.returnCredit(account.member.getFundsSlice(), filledCents, holder.getEpoch());
            holder.releaseCredit(account.member.getFundsSlice(), excess - filledCents, holder.getEpoch());
        }
        account.isReserveEstimated = false;
        account.unfundedSlack = 0;
        account.liveCloseBound = 0;
        account.filledCloseBound = 0;
    }

    private Reason judgeDeficit(AccountState account, long deficit, ClaimResult failure) {
        if (deficit <= 0 || exits.tryKeepCloses(account, deficit)) {
            return Reason.NONE;
        }
        return failure == ClaimResult.DENIED ? Reason.INSUFFICIENT_FUNDS : Reason.CREDIT_UNAVAILABLE;
    }

    /** Returns what the live closes need beyond the reserve, which is negative for an excess. */
    private long computeDeficit(AccountState account) {
        dropFencedReserve(account);
        if (account.closingLots == 0 || !account.holdsBothSides()) {
            return -account.closeReserve;
        }
        searches.recordSearch(account);
        long increase = contracts
                .getCloseCalculator()
                .computeIncrease(positions.getHeldLots(), positions.getClosingLots(), account.index);
        return capCents(increase) - account.closeReserve;
    }

    /** The ledger reclaims the credit of a fenced epoch itself. */
    private void dropFencedReserve(AccountState account) {
        if (account.closeReserveEpoch != holder.getEpoch()) {
            changeReserve(account, -account.closeReserve);
            account.closeReserveEpoch = holder.getEpoch();
        }
    }

    private void abandonClaim(AccountState account) {
        if (account.claimedCloseReserve > 0) {
            holder.abandonClaim(FIRST_CLAIM_ID + account.index);
            account.claimedCloseReserve = 0;
        }
    }

    private static void changeReserve(AccountState account, long cents) {
        account.closeReserve += cents;
        account.member.frozen = Math.addExact(account.member.frozen, cents);
    }
}
