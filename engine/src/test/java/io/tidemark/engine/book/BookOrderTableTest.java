package io.tidemark.engine.book;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class BookOrderTableTest {
    private record Entry(int gateway, long key, long price) {}

    @Test
    void findsExactlyTheLiveOrdersWhileThePoolAndTheBucketsGrow() {
        var orders = new BookOrderTable(new BookOrderPool(0), 2, 0);
        var random = new SplittableRandom(1);
        List<Entry> expected = new ArrayList<>();
        for (long step = 1; step <= 20_000; step++) {
            if (expected.isEmpty() || random.nextInt(3) > 0) {
                var entry = new Entry(random.nextInt(2), step << 20 | random.nextInt(2_000), random.nextLong());
                orders.addOrder(entry.gateway(), entry.key()).setPrice(entry.price());
                expected.add(entry);
            } else {
                Entry entry = expected.remove(random.nextInt(expected.size()));
                orders.removeOrder(orders.findOrder(entry.gateway(), entry.key()));
                assertThat(orders.findOrder(entry.gateway(), entry.key())).isNull();
            }
        }

        expected.sort(Comparator.comparingInt(Entry::gateway));
        assertThat(orders.selectOrders(order -> true))
                .map(order -> new Entry(order.getGateway(), order.getKey(), order.getPrice()))
                .isEqualTo(expected);
    }
}
