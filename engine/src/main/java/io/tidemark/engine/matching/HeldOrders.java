package io.tidemark.engine.matching;

import io.tidemark.engine.book.BookOrder;
import io.tidemark.engine.book.BookOrderPool;
import io.tidemark.engine.book.BookOrderTable;
import io.tidemark.protocol.base.Snapshots;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Orders that are off the book, by contract and in order of priority: the first has more makers than one step allows, and
 * the others wait behind it. The contracts take turns.
 */
public final class HeldOrders {
    private final BookOrderPool pool;

    /** Each queue holds slots by sequence number. */
    private final Map<Integer, NavigableMap<Long, Integer>> queuesByContract = new TreeMap<>();

    /** The keys of the map, because the orders of other contracts must not allocate. */
    private final BitSet contracts = new BitSet();

    private int nextContract;

    public HeldOrders(BookOrderPool pool) {
        this.pool = pool;
    }

    boolean isEmpty() {
        return contracts.isEmpty();
    }

    boolean hasEarlierOrder(BookOrder order) {
        return contracts.get(order.getContract())
                && getQueue(order.getContract()).firstKey() < order.getSequence();
    }

    boolean containsOrder(BookOrder order) {
        return contracts.get(order.getContract())
                && getQueue(order.getContract()).containsKey(order.getSequence());
    }

    void addOrder(BookOrder order) {
        contracts.set(order.getContract());
        queuesByContract
                .computeIfAbsent(order.getContract(), contract -> new TreeMap<>())
                .put(order.getSequence(), order.getSlot());
    }

    void removeOrder(BookOrder order) {
        NavigableMap<Long, Integer> queue = getQueue(order.getContract());
        queue.remove(order.getSequence());
        if (queue.isEmpty()) {
            queuesByContract.remove(order.getContract());
            contracts.clear(order.getContract());
        }
    }

    /** Removes the first order of the contract whose turn it is, and returns a new view of it. */
    BookOrder removeNextOrder() {
        int contract = contracts.nextSetBit(contracts.length() > nextContract ? nextContract : 0);
        nextContract = contract + 1;
        BookOrder order =
                new BookOrder(pool).moveTo(getQueue(contract).firstEntry().getValue());
        removeOrder(order);
        return order;
    }

    void writeSnapshot(DataOutput output) throws IOException {
        output.writeInt(nextContract);
        List<Integer> slots = queuesByContract.values().stream()
                .flatMap(queue -> queue.values().stream())
                .toList();
        BookOrder order = new BookOrder(pool);
        Snapshots.writeEach(output, slots, slot -> order.moveTo(slot).writeSnapshot(output));
    }

    void readSnapshot(DataInput input, BookOrderTable orders) throws IOException {
        nextContract = input.readInt();
        Snapshots.readEach(input, () -> addOrder(BookOrder.readSnapshot(input, orders)));
    }

    private NavigableMap<Long, Integer> getQueue(int contract) {
        return Objects.requireNonNull(queuesByContract.get(contract));
    }
}
