package io.tidemark.gateway;

import io.tidemark.escrow.ClaimResult;
import io.tidemark.escrow.Holder;
import io.tidemark.escrow.Slice;
import io.tidemark.protocol.Money;
import io.tidemark.protocol.base.Snapshots;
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
 */
final class CloseReserves {
    /** The id of a reserve's claim is this plus the account. Smaller ids are of parked requests. */
    static final long FIRST_CLAIM_ID = 1L << Integer.SIZE;

    private final AccountStates accounts;
    private final Contracts contracts;
    private final Positions positions;
    private final Holder holder;
    private final SpreadExits exits;

    CloseReserves(AccountStates accounts, Contracts contracts, Positions positions, Holder holder) {
        this.accounts = accounts;
        this.contracts = contracts;
        this.positions = positions;
        this.holder = holder;
        exits = new SpreadExits(contracts, positions);
    }

    /** Limits {@code cents} to just above any balance, so that a few such amounts can be added. */
    static long capCents(long cents) {
        return Math.min(cents, Money.MAX_CENTS + 1);
    }

    SpreadExits getExits() {
        return exits;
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

    /** Returns what a further close of {@code lots} adds to the need of the reserve. */
    long computeAddedIncrease(AccountState account, int contract, boolean isLong, int lots) {
        return capCents(contracts
                .getCloseCalculator()
                .computeAddedIncrease(
                        positions.getHeldLots(), positions.getClosingLots(), account.index, contract, isLong, lots));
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

    /** Records a further close that adds {@code increase} as an unfunded step out of a spread, if it is one. */
    boolean tryAddStep(AccountState account, int contract, boolean isLong, int lots, long increase) {
        return exits.tryAddStep(account, contract, isLong, lots, Math.max(0, computeDeficit(account)), increase);
    }

    /** Adds {@code cents} that the caller has taken from the slice. */
    void addReserve(AccountState account, long cents) {
        if (cents > 0) {
            dropFencedReserve(account);
            changeReserve(account, cents);
        }
    }

    /** Releases what the reserve no longer needs after a close has shrunk or ended without a fill, and returns that amount. */
    long releaseExcess(AccountState account) {
        if (account.closeReserve == 0 && account.claimedCloseReserve == 0 && !account.isExitingSpread) {
            return 0;
        }
        long deficit = computeDeficit(account);
        long excess = Math.max(0, -deficit);
        changeReserve(account, -excess);
        holder.releaseCredit(account.member.getFundsSlice(), excess, holder.getEpoch());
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
        } else if (account.closingLots == 0 && account.closeReserve == 0 && account.claimedCloseReserve == 0) {
            return Reason.NONE;
        }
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
    }

    /** The closes in a snapshot of version 1 have no reserve until their account's next fill. */
    void readSnapshot(DataInput input) throws IOException {
        if (Snapshots.getVersion(input) >= 2) {
            Snapshots.readEach(input, () -> {
                AccountState account = accounts.getAccount(input.readInt());
                account.closeReserve = input.readLong();
                account.claimedCloseReserve = input.readLong();
                account.closeReserveEpoch = input.readInt();
            });
            exits.readSnapshot(input, accounts);
        }
    }

    private Reason adjustReserve(AccountState account) {
        long deficit = computeDeficit(account);
        if (account.isExitingSpread) {
            exits.reviewExit(account, Math.max(0, deficit));
        }
        if (account.claimedCloseReserve > 0 && deficit >= account.claimedCloseReserve) {
            return Reason.NONE;
        }
        abandonClaim(account);
        if (deficit == 0) {
            return Reason.NONE;
        }
        Slice funds = account.member.getFundsSlice();
        if (deficit < 0) {
            // The ledger collects the increase that the fill has caused, so no order may reuse these funds first.
            changeReserve(account, deficit);
            holder.returnCredit(funds, -deficit, holder.getEpoch());
            return Reason.NONE;
        }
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

    private Reason judgeDeficit(AccountState account, long deficit, ClaimResult failure) {
        if (deficit <= 0 || exits.tryKeepCloses(account, deficit)) {
            return Reason.NONE;
        }
        return failure == ClaimResult.DENIED ? Reason.INSUFFICIENT_FUNDS : Reason.CREDIT_UNAVAILABLE;
    }

    /** Returns what the live closes need beyond the reserve, which is negative for an excess. */
    private long computeDeficit(AccountState account) {
        dropFencedReserve(account);
        long increase = account.closingLots == 0
                ? 0
                : contracts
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
