package io.tidemark.engine.book;

import static io.tidemark.engine.book.BookOrderPrefetcher.WINDOW_LENGTH;

import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.settings.ExchangeSettings;

/** The part of {@link BookOrderPrefetcher} that loads the price levels that orders leave, and where they will rest or trade. */
final class BookPrefetcher {
    private final BookOrderPool pool;
    private final BookOrder maker;
    private final Books books;
    private final ExchangeSettings settings;

    private final int[] accounts = new int[WINDOW_LENGTH];
    private final int[] contracts = new int[WINDOW_LENGTH];
    private final boolean[] isBuyByOrder = new boolean[WINDOW_LENGTH];
    private final long[] prices = new long[WINDOW_LENGTH];
    private final int[] lastSlots = new int[WINDOW_LENGTH];
    private int orderCount;

    private final int[] departedLevels = new int[WINDOW_LENGTH];
    private int departureCount;

    BookPrefetcher(BookOrderPool pool, Books books, ExchangeSettings settings) {
        this.pool = pool;
        maker = new BookOrder(pool);
        this.books = books;
        this.settings = settings;
    }

    /** Adds an order that arrives at {@code price}, as a new one or by a replace. */
    void addOrder(int account, int contract, boolean isBuy, long price) {
        accounts[orderCount] = account;
        contracts[orderCount] = contract;
        isBuyByOrder[orderCount] = isBuy;
        prices[orderCount++] = price;
    }

    /** Adds an order that leaves its price. Only the first and the last one change their level. */
    void addDeparture(BookOrder order) {
        if (order.getPrevious() == BookOrderPool.NO_SLOT || order.getNext() == BookOrderPool.NO_SLOT) {
            departedLevels[departureCount++] = Books.toCacheIndex(order.getContract(), order.isBuy(), order.getPrice());
        }
    }

    /** Empties the window, and returns a meaningless sum. */
    long loadWindow() {
        long sum = 0;
        for (int index = 0; index < orderCount; index++) {
            PriceLevel level =
                    books.getCachedLevel(Books.toCacheIndex(contracts[index], isBuyByOrder[index], prices[index]));
            lastSlots[index] = level.lastSlot;
            sum += level.sideIndex + books.loadSide(contracts[index], !isBuyByOrder[index]);
        }
        for (int index = 0; index < departureCount; index++) {
            PriceLevel level = books.getCachedLevel(departedLevels[index]);
            sum += level.sideIndex + level.lastSlot;
        }
        departureCount = 0;
        for (int index = 0; index < orderCount; index++) {
            sum += BookOrder.loadLinks(pool, lastSlots[index]);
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
