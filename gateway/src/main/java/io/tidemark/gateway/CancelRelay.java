package io.tidemark.gateway;

import io.tidemark.escrow.Holder;
import io.tidemark.protocol.MessageWriter;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.RelayedCancelEncoder;
import java.util.List;

/** Sends the cancels that an operator's change awaits through a shard, if the gateway cannot reach their engines. */
final class CancelRelay {
    private final int gateway;
    private final Contracts contracts;
    private final OrderTable orders;
    private final Holder holder;
    private final MarkProbes markProbes;
    private final CloseCancels closeCancels;
    private final EngineChannels engines;
    private final MessageWriter writer;

    CancelRelay(
            int gateway,
            Contracts contracts,
            OrderTable orders,
            Holder holder,
            MarkProbes markProbes,
            CloseCancels closeCancels,
            EngineChannels engines,
            MessageWriter writer) {
        this.gateway = gateway;
        this.contracts = contracts;
        this.orders = orders;
        this.holder = holder;
        this.markProbes = markProbes;
        this.closeCancels = closeCancels;
        this.engines = engines;
        this.writer = writer;
    }

    /**
     * Relays the cancels of {@code account} if its reserve lacks funds only for orders that are ending on unreachable engines. Returns
     * their number, or 0. {@code shardGroup} responds to each once the order can no longer trade.
     */
    int relayCancels(AccountState account, int shardGroup, long changeNumber) {
        if (markProbes.areAllCurrent() || account.claimedReserve > 0 || closeCancels.isActive()) {
            return 0;
        }
        List<Order> endingOrders = orders.streamOrders(account)
                .filter(order ->
                        order.isCountedByReserve() && (order.isBeingCancelled() || order.epoch != holder.getEpoch()))
                .toList();
        if (endingOrders.stream().anyMatch(order -> engines.isResponsive(order.contract))) {
            return 0;
        }
        for (Order order : endingOrders) {
            // Gives an order of a fenced epoch the reason for its event.
            engines.requestRemoval(order, Reason.GATEWAY_FENCED);
            writer.send(
                    shardGroup,
                    writer.begin(new RelayedCancelEncoder())
                            .orderKey(order.key)
                            .changeNumber(changeNumber)
                            .gateway(gateway)
                            .engine(contracts.getContract(order.contract).engine()));
        }
        return endingOrders.size();
    }
}
