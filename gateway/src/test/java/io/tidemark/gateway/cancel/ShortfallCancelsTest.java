package io.tidemark.gateway.cancel;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.gateway.state.Order;
import io.tidemark.gateway.state.OrderTable;
import io.tidemark.protocol.wire.Reason;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ShortfallCancelsTest {
    @Test
    void passesSelectTheSameOrdersAsASort() {
        var random = new SplittableRandom(1);
        for (int trial = 0; trial < 300; trial++) {
            long numberBound = 2 + random.nextLong(1L << random.nextInt(1, 40));
            List<Order> orders = random.longs(200, 1, numberBound)
                    .distinct()
                    .mapToObj(number -> createOrder(number, random))
                    .toList();
            long maxFrozen = random.nextLong(6L * orders.size());
            long reserveCents = random.nextInt(20);

            List<Order> expected = new ArrayList<>(orders);
            expected.sort(Comparator.<Order, Boolean>comparing(order -> order.isOpening)
                    .thenComparing(Order::getNumber));
            for (long cents = reserveCents; !expected.isEmpty() && cents + expected.get(0).frozen <= maxFrozen; ) {
                cents += expected.remove(0).frozen;
            }
            var shortfall = new ShortfallCancels(maxFrozen, 0, numberBound);
            int passCount = 0;
            do {
                passCount++;
                orders.stream().filter(shortfall::visitOrder).forEach(order -> order.setCancelReason(Reason.SHORTFALL));
            } while (shortfall.endPass(reserveCents));

            assertThat(orders.stream().filter(Order::isBeingCancelled)).containsExactlyInAnyOrderElementsOf(expected);
            assertThat(passCount).isLessThanOrEqualTo(5);
        }
    }

    private static Order createOrder(long number, SplittableRandom random) {
        var order = new Order();
        order.key = number << OrderTable.SLOT_BITS;
        order.isOpening = random.nextBoolean();
        order.frozen = random.nextInt(1, 10);
        order.setCancelReason(Reason.NONE);
        return order;
    }
}
