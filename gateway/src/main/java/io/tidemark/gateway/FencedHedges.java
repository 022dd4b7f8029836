package io.tidemark.gateway;

import io.tidemark.escrow.Holder;
import io.tidemark.margin.CloseCalculator;
import io.tidemark.margin.LiveOrders;
import io.tidemark.margin.PositionStore;
import java.util.stream.Stream;

/**
 * Finds the accounts whose hedges the orders of a fenced epoch may have changed. The shard has freed the margin of those hedges, and
 * the reports of their last fills may still be in a channel. So the close reserve counts each opening order of such an account at a
 * bound that holds after any fills of the fenced orders.
 */
final class FencedHedges {
    private final Contracts contracts;
    private final Positions positions;
    private final OrderTable orders;
    private final Holder holder;

    // Scratch space. The losses include those of fenced closes.
    private final PositionStore noLots = new PositionStore();
    private final PositionStore maxHeldLots = new PositionStore();
    private final PositionStore uncertainLots = new PositionStore();
    private final LiveOrders currentOrders;

    FencedHedges(Contracts contracts, Positions positions, OrderTable orders, Holder holder) {
        this.contracts = contracts;
        this.positions = positions;
        this.orders = orders;
        this.holder = holder;
        currentOrders = new LiveOrders(
                new PositionStore(),
                new PositionStore(),
                positions.getLiveOrders().losses());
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

    /** Returns the live orders, without those of a fenced hedge. The result lasts until the next call. */
    LiveOrders getCurrentOrders(AccountState account) {
        LiveOrders liveOrders = positions.getLiveOrders();
        if (!hasFencedHedge(account)) {
            return liveOrders;
        }
        currentOrders.closing().copyAccount(liveOrders.closing(), account.index, account.index);
        currentOrders.opening().copyAccount(liveOrders.opening(), account.index, account.index);
        streamFencedOrders(account).forEach(order -> order.addLotsTo(currentOrders, /* sign= */ -1));
        return currentOrders;
    }

    /** Returns the reserve that {@code liveOrders} need. They must not include the orders of a fenced hedge. */
    long computeNeed(AccountState account, LiveOrders liveOrders) {
        CloseCalculator calculator = contracts.getCloseCalculator();
        PositionStore held = positions.getHeldLots();
        if (!hasFencedHedge(account)) {
            return account.holdsBothSides()
                    ? calculator.computeIncrease(held, liveOrders, account.index)
                    : liveOrders.losses().sumLossesBeyondMargin(account.index, contracts.getPortfolio());
        }
        // A fenced opening order counts as held lots with a close, which spans the same positions.
        maxHeldLots.copyAccount(held, account.index, account.index);
        uncertainLots.copyAccount(liveOrders.closing(), account.index, account.index);
        streamFencedOrders(account).forEach(order -> {
            maxHeldLots.addLots(account.index, order.contract, order.isBuy, order.reservedOpeningLots);
            uncertainLots.addLots(account.index, order.contract, order.isBuy, order.reservedOpeningLots);
            uncertainLots.addLots(account.index, order.contract, !order.isBuy, order.isOpening ? 0 : order.heldLots);
        });
        return calculator.computeIncrease(
                        held, new LiveOrders(liveOrders.closing(), noLots, liveOrders.losses()), account.index)
                + calculator.sumOpeningExcess(
                        maxHeldLots,
                        new LiveOrders(uncertainLots, liveOrders.opening(), liveOrders.losses()),
                        account.index);
    }

    private Stream<Order> streamFencedOrders(AccountState account) {
        return orders.streamOrders(account).filter(order -> order.epoch != holder.getEpoch());
    }
}
