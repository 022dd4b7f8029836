package io.tidemark.engine;

import static io.tidemark.protocol.Messages.wrapDecoder;

import io.tidemark.margin.ExchangeSettings;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.wire.AmendOrderDecoder;
import io.tidemark.protocol.wire.PlaceOrderDecoder;
import io.tidemark.protocol.wire.RemoveOrderDecoder;
import io.tidemark.replication.entry.InputCursor;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Loads what the gateways' next messages will touch into the processor's cache. Each loop follows one more reference, so
 * its cache misses overlap. It changes no state. {@code journal/hot-groups.md} has the gain.
 */
final class OrderPrefetcher {
    static final int WINDOW_LENGTH = 128;

    private final OrderTable orders;
    private final BookPrefetcher bookPrefetcher;
    private final PlaceOrderDecoder place = new PlaceOrderDecoder();
    private final RemoveOrderDecoder remove = new RemoveOrderDecoder();
    private final AmendOrderDecoder amend = new AmendOrderDecoder();

    // Each message searches the order table, a new order for a duplicate of its key.
    private final int[] gateways = new int[WINDOW_LENGTH];
    private final long[] keys = new long[WINDOW_LENGTH];
    private final @Nullable Order[] candidates = new Order[WINDOW_LENGTH];
    private int searchCount;

    private final Order[] foundOrders = new Order[WINDOW_LENGTH];
    private int foundCount;

    private InputCursor input = new InputCursor();

    /** The number of inputs of the last window that are not applied yet. */
    private int prefetchedCount;

    /** The compiler would remove a load whose value is not stored. */
    @SuppressWarnings("UnusedVariable")
    private long loadedValues;

    OrderPrefetcher(OrderTable orders, Books books, ExchangeSettings settings) {
        bookPrefetcher = new BookPrefetcher(books, settings);
        this.orders = orders;
    }

    void setInput(InputCursor input) {
        this.input = input;
        prefetchedCount = 0;
    }

    /** Must be called before each message is applied. */
    void beforeInput() {
        if (--prefetchedCount < 0) {
            prefetchedCount = WINDOW_LENGTH - 1;
            fillWindow();
            loadWindow();
        }
    }

    private void fillWindow() {
        for (int count = 0; count < WINDOW_LENGTH && input.moveToNext(); count++) {
            addMessage(input.getSourceGroup(), input.getBuffer(), input.getOffset());
        }
    }

    private void addMessage(int sourceGroup, DirectBuffer buffer, int offset) {
        switch (Messages.getTemplateId(buffer, offset)) {
            case PlaceOrderDecoder.TEMPLATE_ID -> addNewOrder(sourceGroup, wrapDecoder(place, buffer, offset));
            case RemoveOrderDecoder.TEMPLATE_ID ->
                addSearch(sourceGroup, wrapDecoder(remove, buffer, offset).orderKey());
            case AmendOrderDecoder.TEMPLATE_ID ->
                addSearch(sourceGroup, wrapDecoder(amend, buffer, offset).orderKey());
            default -> {}
        }
    }

    private void loadWindow() {
        loadedValues += orders.loadBuckets(gateways, keys, searchCount)
                + orders.loadUnusedOrders(bookPrefetcher.getOrderCount());
        for (int index = 0; index < searchCount; index++) {
            candidates[index] = orders.getFirstInBucket(gateways[index], keys[index]);
        }
        while (searchCount > 0) {
            loadedValues += loadCandidates();
            advanceSearches();
        }
        loadedValues += loadNeighbours() + bookPrefetcher.loadWindow();
        foundCount = 0;
    }

    private void addNewOrder(int gateway, PlaceOrderDecoder order) {
        bookPrefetcher.addOrder(order);
        addSearch(gateway, order.orderKey());
    }

    private void addSearch(int gateway, long key) {
        gateways[searchCount] = gateway;
        keys[searchCount++] = key;
    }

    private long loadCandidates() {
        long sum = 0;
        for (int index = 0; index < searchCount; index++) {
            Order candidate = candidates[index];
            sum += candidate == null ? 0 : candidate.loadFields();
        }
        return sum;
    }

    /** Keeps the searches that have not ended, each at the next order of its bucket. */
    private void advanceSearches() {
        int remainingCount = 0;
        for (int index = 0; index < searchCount; index++) {
            Order candidate = candidates[index];
            if (candidate != null && candidate.key == keys[index]) {
                foundOrders[foundCount++] = candidate;
            } else if (candidate != null && candidate.nextInBucket != null) {
                candidates[remainingCount] = candidate.nextInBucket;
                keys[remainingCount++] = keys[index];
            }
        }
        searchCount = remainingCount;
    }

    private long loadNeighbours() {
        long sum = 0;
        for (int index = 0; index < foundCount; index++) {
            Order order = foundOrders[index];
            sum += Order.loadLinks(order.previous) + Order.loadLinks(order.next);
            sum += order.level == null ? 0 : order.level.loadFields();
        }
        return sum;
    }
}
