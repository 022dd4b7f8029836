package io.tidemark.gateway.close;

import io.tidemark.escrow.holder.Holder;
import io.tidemark.escrow.policy.ResourceIds;
import io.tidemark.gateway.credit.SampledMargins;
import io.tidemark.gateway.order.ConfirmedPositions;
import io.tidemark.gateway.state.AccountState;
import io.tidemark.gateway.state.AccountStates;
import io.tidemark.gateway.state.GatewayMember;
import io.tidemark.gateway.state.OrderTable;
import io.tidemark.gateway.state.Positions;
import io.tidemark.margin.CreditRanges;
import io.tidemark.protocol.wire.AllocationDecoder;
import io.tidemark.protocol.wire.ReserveGrantDecoder;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.PositionStore;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import java.util.stream.IntStream;

/** The events that change the confirmed positions or the credit of many accounts at once: a sweep, a spread, an expiry, a fence and an upgrade. */
public final class ReserveChanges {
    private final AccountStates accounts;
    private final Positions positions;
    private final OrderTable orders;
    private final Holder holder;
    private final SampledMargins margins;
    private final ConfirmedPositions confirmed;
    private final CloseReserves reserves;
    private final ReserveClaims claims;
    private final LossHolds lossHolds;

    /** Whether the reserves are those of release 0.4.0, and no positions are confirmed. */
    private boolean isUpgradePending;

    public ReserveChanges(
            AccountStates accounts,
            Positions positions,
            OrderTable orders,
            Holder holder,
            SampledMargins margins,
            ConfirmedPositions confirmed,
            CloseReserves reserves,
            ReserveClaims claims,
            LossHolds lossHolds) {
        this.accounts = accounts;
        this.positions = positions;
        this.orders = orders;
        this.holder = holder;
        this.margins = margins;
        this.confirmed = confirmed;
        this.reserves = reserves;
        this.claims = claims;
        this.lossHolds = lossHolds;
    }

    /** Follows an {@code Allocation} that the holder has applied. A sweep must find the funds that the orders do not need. */
    public void onAllocation(AllocationDecoder allocation) {
        if (allocation.allowance() == 0 && ResourceIds.isFunds(allocation.resource())) {
            GatewayMember member = accounts.findMember(ResourceIds.getOwner(allocation.resource()));
            if (member != null) {
                reserves.releaseEstimates(member);
            }
        }
    }

    /** Must precede the announcement of new spreads, after which the shards grant their credit. */
    public void applyTerms(ReferenceData terms) {
        ReferenceData previous = margins.getTerms();
        CreditRanges previousRanges = margins.getCreditRanges();
        margins.applyTerms(terms);
        boolean hasNewSpread = terms.getHedgeVersion() > previous.getHedgeVersion();
        boolean hasExpiry = IntStream.range(0, previous.getContractCount())
                .anyMatch(contract -> terms.isExpired(contract) && !previous.isExpired(contract));
        if (!hasNewSpread && !hasExpiry) {
            return;
        }
        for (AccountState account : accounts.getAccounts()) {
            account.reserve.hedgedProducts = -1;
            if (hasNewSpread
                    && account.reserve.hasConfirmedLots
                    && (account.orderedLots > 0 || account.reserve.hasUnconfirmedLots)) {
                previousRanges.loadPositions(confirmed.getLots(), account.index);
                reserves.reviewReserve(account, previousRanges.getMaxCredit());
            }
            if (hasExpiry && hasExpiredLots(account, terms)) {
                reserves.confirmPositions(account);
            }
        }
    }

    /** Precedes the holder's move to a new epoch. */
    public void dropReserves() {
        for (AccountState account : accounts.getAccounts()) {
            claims.abandonClaim(account);
            reserves.dropReserve(account);
        }
    }

    /** Follows the holder's move to a new epoch. The confirmations precede the epoch's first request, so its grants account for them. */
    public void adoptAccounts() {
        accounts.getAccounts().forEach(this::adoptAccount);
    }

    /** Confirms the last fills of an account that moves, and frees its reserve. It has no order. */
    public void releaseReserve(AccountState account) {
        claims.abandonClaim(account);
        reserves.getExits().endExit(account);
        lossHolds.reviewHold(account);
        reserves.confirmPositions(account);
    }

    /** Follows {@link #releaseReserve}, once the account has left. */
    public void forgetAccount(AccountState account) {
        reserves.dropReserve(account);
        account.reserve.hedgedProducts = -1;
    }

    /** Takes effect in the first entry after an upgrade. */
    public void adoptUpgradedReserves() {
        if (!isUpgradePending) {
            return;
        }
        isUpgradePending = false;
        margins.sampleMarks();
        for (GatewayMember member : accounts.getMembers()) {
            // Release 0.4.0 counted its own estimates, and the reserves of fenced epochs.
            holder.setEstimate(member.getFundsSlice(), 0);
            member.frozen = Arrays.stream(member.frozenByEngine).sum()
                    + member.accounts.stream()
                            .mapToLong(account -> account.reserve.getTotalCents())
                            .sum();
        }
        for (AccountState account : accounts.getAccounts()) {
            claims.abandonClaim(account);
            lossHolds.adoptUpgradedLosses(account);
            adoptAccount(account);
        }
    }

    /** Applies a grant that a shard of release 0.4.0 has sent before the upgrade. */
    public void onGrant(ReserveGrantDecoder grant) {
        if (grant.epoch() == holder.getEpoch()) {
            reserves.addGrant(accounts.getAccount(grant.account()), grant.amount());
        }
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        output.writeBoolean(isUpgradePending);
    }

    public void readSnapshot(DataInput input) throws IOException {
        isUpgradePending = input.readBoolean();
    }

    /** The shard may have more fills of earlier epochs, whose credit it must not grant until they are confirmed. */
    public void adoptAccount(AccountState account) {
        boolean canHaveHedge = positions.canHoldBothSides(account);
        account.reserve.fencedOrderCount = canHaveHedge
                ? (int) orders.streamOrders(account)
                        .filter(order -> order.epoch != holder.getEpoch())
                        .count()
                : 0;
        if (canHaveHedge || account.reserve.isActive()) {
            reserves.adoptReserve(account);
        }
    }

    private boolean hasExpiredLots(AccountState account, ReferenceData terms) {
        PositionStore lots = confirmed.getLots();
        return IntStream.range(0, lots.getEntryCount(account.index))
                .anyMatch(entry -> terms.isExpired(lots.getEntryContract(account.index, entry)));
    }
}
