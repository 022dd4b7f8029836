package io.tidemark.engine.book;

import static io.tidemark.engine.book.BookOrderPrefetcher.WINDOW_LENGTH;

import io.tidemark.protocol.wire.PlaceOrderDecoder;
import io.tidemark.protocol.wire.Side;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.settings.ExchangeSettings;

/** The part of {@link BookOrderPrefetcher} that loads where new orders will rest or trade. */
final class BookPrefetcher {
    private final BookOrderPool pool;
    private final BookOrder maker;
    private final Books books;
    private final ExchangeSettings settings;

    private final int[] accounts = new int[WINDOW_LENGTH];
    private final int[] contracts = new int[WINDOW_LENGTH];
    private final boolean[] isBuyByOrder = new boolean[WINDOW_LENGTH];
    private final long[] prices = new long[WINDOW_LENGTH];
    private final PriceLevel[] levels = new PriceLevel[WINDOW_LENGTH];
    private int orderCount;

    BookPrefetcher(BookOrderPool pool, Books books, ExchangeSettings settings) {
        this.pool = pool;
        maker = new BookOrder(pool);
        this.books = books;
        this.settings = settings;
    }

    int getOrderCount() {
        return orderCount;
    }

    void addOrder(PlaceOrderDecoder order) {
        accounts[orderCount] = order.account();
        contracts[orderCount] = order.contract();
        isBuyByOrder[orderCount] = order.sideRaw() == Side.BUY.value();
        prices[orderCount++] = order.price();
    }

    /** Empties the window, and returns a meaningless sum. */
    long loadWindow() {
        long sum = 0;
        for (int index = 0; index < orderCount; index++) {
            levels[index] = books.getCachedLevel(contracts[index], isBuyByOrder[index], prices[index]);
            sum += levels[index].sideIndex
                    + levels[index].lastSlot
                    + books.loadSide(contracts[index], !isBuyByOrder[index]);
        }
        for (int index = 0; index < orderCount; index++) {
            sum += BookOrder.loadLinks(pool, levels[index].lastSlot);
        }
        sum += loadTrades();
        orderCount = 0;
        return sum;
    }

    private long loadTrades() {
        ReferenceData referenceData = settings.getReferenceData();
        long sum = 0;
        for (int index = 0; index < orderCount; index++) {
            int slot = books.findMakerSlot(contracts[index], isBuyByOrder[index], prices[index]);
            if (slot != BookOrderPool.NO_SLOT) {
                sum += BookOrder.loadFields(pool, slot)
                        + BookOrder.loadLinks(pool, maker.moveTo(slot).getNext());
                sum += referenceData.getAccountMember(maker.getAccount())
                        + referenceData.getAccountMember(accounts[index]);
            }
        }
        return sum;
    }
}
