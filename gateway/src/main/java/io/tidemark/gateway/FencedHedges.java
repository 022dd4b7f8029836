package io.tidemark.gateway;

import io.tidemark.escrow.Holder;
import io.tidemark.margin.PositionStore;

/**
 * Finds the accounts whose hedges the orders of a fenced epoch may have changed. The shard has freed the margin of those hedges, and
 * the reports of their last fills may still be in a channel. So the close reserve counts each opening order of such an account at a
 * bound that holds for any positions.
 */
final class FencedHedges {
    private final Contracts contracts;
    private final Positions positions;
    private final OrderTable orders;
    private final Holder holder;
    private final PositionStore noLots = new PositionStore();

    FencedHedges(Contracts contracts, Positions positions, OrderTable orders, Holder holder) {
        this.contracts = contracts;
        this.positions = positions;
        this.orders = orders;
        this.holder = holder;
    }

    boolean hasFencedHedge(AccountState account) {
        int epoch = holder.getEpoch();
        if (account.checkedEpoch == epoch) {
            return false;
        }
        if (orders.streamOrders(account).allMatch(order -> order.epoch == epoch)) {
            account.checkedEpoch = epoch;
            return false;
        }
        return account.holdsBothSides()
                || orders.streamOrders(account)
                        .anyMatch(order -> order.epoch != epoch
                                && order.isBuy != (account.longLots > 0)
                                && (order.isOpening || order.firstPending != null));
    }

    /** Returns what {@code lots} opening lots can add beyond their margin, or 0 if the account has no fenced hedge. */
    long computeOpeningBound(AccountState account, int contract, int lots) {
        return lots > 0 && hasFencedHedge(account) ? computeBound(contract, lots) : 0;
    }

    /** Returns the sum of {@link #computeOpeningBound} over the account's orders of the current epoch. */
    long sumOpeningBounds(AccountState account) {
        if (account.checkedEpoch == holder.getEpoch()
                || positions.getOpeningLots().getEntryCount(account.index) == 0
                || !hasFencedHedge(account)) {
            return 0;
        }
        return orders.streamOrders(account)
                .filter(order -> order.epoch == holder.getEpoch())
                .mapToLong(order -> computeBound(order.contract, order.reservedOpeningLots))
                .reduce(0, (sum, cents) -> CloseReserves.capCents(sum + cents));
    }

    /** Like {@link #sumOpeningBounds(AccountState)}, over {@code openingLots}. */
    long sumOpeningBounds(AccountState account, PositionStore openingLots) {
        return hasFencedHedge(account)
                ? contracts.getCloseCalculator().sumBounds(noLots, openingLots, account.index)
                : 0;
    }

    private long computeBound(int contract, int lots) {
        return contracts.getCloseCalculator().computeUnfrozenBound(contract, /* isOpening= */ true, lots);
    }
}
