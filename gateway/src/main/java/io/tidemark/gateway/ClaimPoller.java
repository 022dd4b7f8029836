package io.tidemark.gateway;

import io.tidemark.escrow.holder.Claim;
import io.tidemark.escrow.holder.Holder;
import io.tidemark.gateway.check.ParkedRequests;
import io.tidemark.gateway.close.ReserveClaims;
import io.tidemark.gateway.state.AccountState;
import io.tidemark.gateway.state.AccountStates;

/** Passes the results of the holder's claims to the parked requests and the close reserves that wait for them. */
final class ClaimPoller {
    private final Holder holder;
    private final AccountStates accounts;
    private final ParkedRequests parkedRequests;
    private final ReserveClaims reserveClaims;

    ClaimPoller(Holder holder, AccountStates accounts, ParkedRequests parkedRequests, ReserveClaims reserveClaims) {
        this.holder = holder;
        this.accounts = accounts;
        this.parkedRequests = parkedRequests;
        this.reserveClaims = reserveClaims;
    }

    /** Must follow each message to the holder, and its move to a new epoch. */
    void pollResolvedClaims() {
        for (Claim claim = holder.pollResolvedClaim(); claim != null; claim = holder.pollResolvedClaim()) {
            if (isOfReserve(claim)) {
                reserveClaims.onClaimResolved(getAccount(claim), claim.getResult());
            } else {
                parkedRequests.onClaimResolved(getAccount(claim), claim.getResult());
            }
        }
    }

    /** Ends the holder's entry. A resumed request can change a slice again. */
    void endEntry() {
        holder.markDueSlices();
        do {
            holder.flushSlices();
            for (Claim claim = holder.findTimedOutClaim(); claim != null; claim = holder.findTimedOutClaim()) {
                // The closes of an unfunded reserve can trade, so its claim gets no more time.
                holder.extendClaim(claim, isOfReserve(claim) ? 0 : parkedRequests.extendDeadline(getAccount(claim)));
            }
            pollResolvedClaims();
        } while (holder.hasDirtySlices());
    }

    private AccountState getAccount(Claim claim) {
        return accounts.getAccount(
                Math.toIntExact(claim.getId() - (isOfReserve(claim) ? ReserveClaims.FIRST_CLAIM_ID : 0)));
    }

    private static boolean isOfReserve(Claim claim) {
        return claim.getId() >= ReserveClaims.FIRST_CLAIM_ID;
    }
}
