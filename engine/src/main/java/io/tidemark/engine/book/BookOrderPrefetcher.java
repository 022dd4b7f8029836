package io.tidemark.engine.book;

import static io.tidemark.protocol.Messages.wrapDecoder;

import io.tidemark.protocol.Messages;
import io.tidemark.protocol.wire.AmendOrderDecoder;
import io.tidemark.protocol.wire.ForwardedCancelDecoder;
import io.tidemark.protocol.wire.PlaceOrderDecoder;
import io.tidemark.protocol.wire.RemoveOrderDecoder;
import io.tidemark.protocol.wire.Side;
import io.tidemark.reference.settings.ExchangeSettings;
import io.tidemark.replication.entry.InputCursor;
import io.tidemark.replication.entry.WindowPrefetcher;
import org.agrona.DirectBuffer;

/**
 * Loads what the gateways' next messages will touch into the processor's cache. Each loop follows one more reference, so
 * its cache misses overlap. It changes no state. {@code journal/hot-groups.md} has the gain.
 */
public final class BookOrderPrefetcher extends WindowPrefetcher {

    private final BookOrderPool pool;
    private final BookOrder candidate;
    private final BookOrderTable orders;
    private final BookPrefetcher bookPrefetcher;
    private final PlaceOrderDecoder place = new PlaceOrderDecoder();
    private final RemoveOrderDecoder remove = new RemoveOrderDecoder();
    private final ForwardedCancelDecoder cancel = new ForwardedCancelDecoder();
    private final AmendOrderDecoder amend = new AmendOrderDecoder();

    // Each message searches the order table, a new order for a duplicate of its key.
    private final int[] gateways = new int[WINDOW_LENGTH];
    private final long[] keys = new long[WINDOW_LENGTH];
    private final int[] candidateSlots = new int[WINDOW_LENGTH];

    /** The new price of a replace, or {@code NO_PRICE}. */
    private final long[] newPrices = new long[WINDOW_LENGTH];

    private int searchCount;
    private int newOrderCount;

    private final int[] neighbourSlots = new int[2 * WINDOW_LENGTH];
    private int neighbourCount;

    public BookOrderPrefetcher(BookOrderPool pool, BookOrderTable orders, Books books, ExchangeSettings settings) {
        this.pool = pool;
        candidate = new BookOrder(pool);
        bookPrefetcher = new BookPrefetcher(pool, books, settings);
        this.orders = orders;
    }

    @Override
    protected void fillWindow(InputCursor input) {
        for (int count = 0; count < WINDOW_LENGTH && input.moveToNext(); count++) {
            addMessage(input.getSourceGroup(), input.getBuffer(), input.getOffset());
        }
    }

    private void addMessage(int sourceGroup, DirectBuffer buffer, int offset) {
        switch (Messages.getTemplateId(buffer, offset)) {
            case PlaceOrderDecoder.TEMPLATE_ID -> addNewOrder(sourceGroup, wrapDecoder(place, buffer, offset));
            case RemoveOrderDecoder.TEMPLATE_ID ->
                addSearch(sourceGroup, wrapDecoder(remove, buffer, offset).orderKey(), Messages.NO_PRICE);
            case ForwardedCancelDecoder.TEMPLATE_ID ->
                addSearch(wrapDecoder(cancel, buffer, offset).gateway(), cancel.orderKey(), Messages.NO_PRICE);
            case AmendOrderDecoder.TEMPLATE_ID ->
                addSearch(sourceGroup, wrapDecoder(amend, buffer, offset).orderKey(), amend.price());
            default -> {}
        }
    }

    @Override
    protected void loadWindow() {
        loadedValues += pool.loadFreeRecords(newOrderCount);
        newOrderCount = 0;
        for (int index = 0; index < searchCount; index++) {
            candidateSlots[index] = orders.getFirstInBucket(gateways[index], keys[index]);
        }
        while (searchCount > 0) {
            loadedValues += loadCandidates();
            advanceSearches();
        }
        loadedValues += loadNeighbours() + bookPrefetcher.loadWindow();
        neighbourCount = 0;
    }

    private void addNewOrder(int gateway, PlaceOrderDecoder order) {
        newOrderCount++;
        bookPrefetcher.addOrder(order.account(), order.contract(), order.sideRaw() == Side.BUY.value(), order.price());
        addSearch(gateway, order.orderKey(), Messages.NO_PRICE);
    }

    private void addSearch(int gateway, long key, long newPrice) {
        gateways[searchCount] = gateway;
        newPrices[searchCount] = newPrice;
        keys[searchCount++] = key;
    }

    private long loadCandidates() {
        long sum = 0;
        for (int index = 0; index < searchCount; index++) {
            sum += BookOrder.loadFields(pool, candidateSlots[index]);
        }
        return sum;
    }

    /** Keeps the searches that have not ended, each at the next order of its bucket. */
    private void advanceSearches() {
        int remainingCount = 0;
        for (int index = 0; index < searchCount; index++) {
            if (candidate.moveTo(candidateSlots[index]).getKey() == keys[index]) {
                neighbourSlots[neighbourCount++] = candidate.getPrevious();
                neighbourSlots[neighbourCount++] = candidate.getNext();
                bookPrefetcher.addDeparture(candidate);
                if (newPrices[index] != Messages.NO_PRICE) {
                    bookPrefetcher.addOrder(
                            candidate.getAccount(), candidate.getContract(), candidate.isBuy(), newPrices[index]);
                }
            } else if (candidate.getNextInBucket() != BookOrderPool.NO_SLOT) {
                candidateSlots[remainingCount] = candidate.getNextInBucket();
                newPrices[remainingCount] = newPrices[index];
                keys[remainingCount++] = keys[index];
            }
        }
        searchCount = remainingCount;
    }

    private long loadNeighbours() {
        long sum = 0;
        for (int index = 0; index < neighbourCount; index++) {
            sum += BookOrder.loadLinks(pool, neighbourSlots[index]);
        }
        return sum;
    }
}
