package io.tidemark.gateway.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.reference.model.Bounds;
import java.math.BigInteger;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class OrderTest {
    private static final int FILL_COUNT = 5;
    private static final long MAX_PRICE = Long.MAX_VALUE / Bounds.MAX_MARK_FACTOR;

    @Test
    void averagePriceIsExactForAllPricesAndQuantities() {
        SplittableRandom random = new SplittableRandom(1);
        Order order = new Order();
        for (int trial = 0; trial < 2_000; trial++) {
            order.clearFills();
            BigInteger value = BigInteger.ZERO;
            for (int fill = 0; fill < FILL_COUNT; fill++) {
                int lots = 1 + (random.nextInt((int) Bounds.MAX_ORDER_QUANTITY / FILL_COUNT) >> random.nextInt(28));
                long price = random.nextLong(-MAX_PRICE, MAX_PRICE) >> (random.nextBoolean() ? 0 : random.nextInt(62));

                order.addFill(lots, price);

                value = value.add(BigInteger.valueOf(price).multiply(BigInteger.valueOf(lots)));
                assertThat(order.getAveragePrice())
                        .isEqualTo(value.divide(BigInteger.valueOf(order.filledQuantity))
                                .longValueExact());
            }
        }
    }
}
