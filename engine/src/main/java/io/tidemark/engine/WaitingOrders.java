package io.tidemark.engine;

import io.tidemark.protocol.base.Snapshots;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Orders that are off the book, by account: the first waits for a top-up, and the others wait behind it. */
final class WaitingOrders {
    private final Map<Integer, Set<Order>> queuesByAccount = new TreeMap<>();

    boolean hasQueue(int account) {
        return !queuesByAccount.isEmpty() && queuesByAccount.containsKey(account);
    }

    void appendOrder(Order order) {
        queuesByAccount
                .computeIfAbsent(order.account, account -> new LinkedHashSet<>())
                .add(order);
    }

    /** Returns the order that holds the account's claim. The account must have a queue. */
    Order getFirstOrder(int account) {
        return queuesByAccount.getOrDefault(account, Set.of()).iterator().next();
    }

    void removeOrder(Order order) {
        queuesByAccount.computeIfPresent(
                order.account, (account, queue) -> queue.remove(order) && queue.isEmpty() ? null : queue);
    }

    void writeSnapshot(DataOutput output) throws IOException {
        List<Order> orders =
                queuesByAccount.values().stream().flatMap(Collection::stream).toList();
        Snapshots.writeEach(output, orders, order -> order.writeSnapshot(output));
    }

    void readSnapshot(DataInput input, OrderTable orders) throws IOException {
        Snapshots.readEach(input, () -> appendOrder(Order.readSnapshot(input, orders)));
    }
}
