package io.tidemark.client;

import io.tidemark.protocol.admin.GatewayQuery.AccountPosition;
import io.tidemark.protocol.admin.GatewayQuery.OpenOrder;
import io.tidemark.protocol.wire.AccountSnapshotDecoder;
import java.util.ArrayList;
import java.util.List;

/** An account's state after its event {@code lastSequence}. It replaces events that are no longer retained. */
public record AccountSnapshot(
        String account, long lastSequence, List<OpenOrder> orders, List<AccountPosition> positions) {
    static AccountSnapshot decode(int gateway, AccountSnapshotDecoder snapshot, DirectoryCache directory) {
        String account = directory.resolveAccount(gateway, snapshot.account()).name();
        List<OpenOrder> orders = new ArrayList<>();
        for (var order : snapshot.orders()) {
            orders.add(new OpenOrder(
                    account,
                    order.orderId(),
                    directory.getContractName(gateway, order.contract()),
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
                    directory.getContractName(gateway, position.contract()),
                    position.longLots(),
                    position.shortLots()));
        }
        return new AccountSnapshot(account, snapshot.lastSequence(), List.copyOf(orders), List.copyOf(positions));
    }
}
