package io.tidemark.client;

import io.tidemark.client.core.Directory;
import io.tidemark.protocol.admin.GatewayQuery.AccountPosition;
import io.tidemark.protocol.admin.GatewayQuery.OpenOrder;
import io.tidemark.protocol.wire.AccountSnapshotDecoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** An account's state after its event {@code lastSequence}. It replaces events that are no longer retained. */
public record AccountSnapshot(
        String account, long lastSequence, List<OpenOrder> orders, List<AccountPosition> positions) {
    static AccountSnapshot decode(AccountSnapshotDecoder snapshot, Directory directory) {
        String account = Objects.requireNonNull(directory.findAccount(snapshot.account()))
                .name();
        List<OpenOrder> orders = new ArrayList<>();
        for (var order : snapshot.orders()) {
            orders.add(new OpenOrder(
                    account,
                    order.orderId(),
                    directory.getContracts().get(order.contract()).name(),
                    order.side(),
                    order.effect(),
                    order.timeInForce(),
                    order.price(),
                    order.quantity(),
                    order.filledQuantity(),
                    order.frozenAmount()));
        }
        List<AccountPosition> positions = new ArrayList<>();
        for (var position : snapshot.positions()) {
            positions.add(new AccountPosition(
                    account,
                    directory.getContracts().get(position.contract()).name(),
                    position.longLots(),
                    position.shortLots()));
        }
        return new AccountSnapshot(account, snapshot.lastSequence(), List.copyOf(orders), List.copyOf(positions));
    }
}
