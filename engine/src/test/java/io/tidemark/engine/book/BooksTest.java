package io.tidemark.engine.book;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.MessageWriter;
import io.tidemark.protocol.base.MessageSink;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.settings.ExchangeSettings;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.SplittableRandom;
import java.util.TreeSet;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BooksTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void bookWithMoreLevelsThanTheArrayKeepsPriceTimePriority(boolean isBuy) {
        var pool = new BookOrderPool(0);
        var books = new Books(pool, 1, createUnusedChanges());
        var random = new SplittableRandom(1);
        NavigableSet<BookOrder> expected =
                new TreeSet<>(Comparator.<BookOrder>comparingLong(order -> isBuy ? -order.getPrice() : order.getPrice())
                        .thenComparingInt(BookOrder::getSlot));
        for (int step = 0; step < 60_000; step++) {
            BookOrder order = new BookOrder(pool).moveTo(pool.takeSlot());
            order.setBuy(isBuy);
            order.setPrice(random.nextInt(8 * BookSide.MAX_ARRAY_LENGTH));
            boolean isGrowing = step / 10_000 % 2 == 0;
            if (expected.isEmpty() || random.nextInt(10) < (isGrowing ? 8 : 1)) {
                expected.add(order);
                books.addOrder(order);
            } else {
                BookOrder other = expected.ceiling(order);
                BookOrder removed = other != null && random.nextBoolean() ? other : expected.first();
                expected.remove(removed);
                books.removeOrder(removed);
            }
            assertThat(books.findMakerSlot(0, !isBuy, isBuy ? 0 : Integer.MAX_VALUE))
                    .isEqualTo(
                            expected.isEmpty()
                                    ? BookOrderPool.NO_SLOT
                                    : expected.first().getSlot());
        }
    }

    /** Only opening orders use it, and these tests have none. */
    private static WorkingLotsChanges createUnusedChanges() {
        MessageSink sink = (group, buffer, offset, length) -> {};
        return new WorkingLotsChanges(
                new GroupLayout(1, 1, 1),
                new ExchangeSettings(ReferenceData.builder().build()),
                sink,
                new MessageWriter(sink));
    }
}
