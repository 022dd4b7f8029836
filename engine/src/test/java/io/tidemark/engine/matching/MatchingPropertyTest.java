package io.tidemark.engine.matching;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.engine.EngineFixture;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.TimeInForce;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class MatchingPropertyTest {
    @Property(tries = 60, seed = "3")
    void engineMatchesLikeAPlainList(@ForAll long seed) throws IOException {
        SplittableRandom random = new SplittableRandom(seed);
        EngineFixture fixture = new EngineFixture();
        ListBook model = new ListBook();
        for (long key = 1; key <= 600; key++) {
            int quantity = 1 + random.nextInt(9);
            boolean isBuy = random.nextBoolean();
            long price = (isBuy ? -1L : 1L) * random.nextInt(-4, 40);
            long earlierKey = Math.max(1, key - random.nextInt(80));
            switch (random.nextInt(5)) {
                case 0 -> {
                    fixture.removeOrder(earlierKey);
                    model.remove(earlierKey);
                }
                case 1 -> {
                    long newPrice = isBuy
                            ? price
                            : model.find(earlierKey).map(order -> order.price).orElse(price);
                    fixture.amendOrder(earlierKey, quantity, newPrice);
                    model.find(earlierKey).ifPresent(order -> model.amend(order, quantity, newPrice));
                }
                default -> {
                    TimeInForce timeInForce = random.nextInt(6) == 0 ? TimeInForce.IOC : TimeInForce.DAY;
                    fixture.placeOrder(
                            key,
                            EngineFixture.FUNDED_ACCOUNT,
                            isBuy ? Side.BUY : Side.SELL,
                            quantity,
                            price,
                            timeInForce);
                    model.place(new ListOrder(key, isBuy ? 1 : -1, quantity, price), timeInForce);
                }
            }
            if (key % 97 == 0) {
                fixture.restartFromSnapshot();
            }
        }
        assertThat(fixture.gatewayOutput).isEqualTo(model.output).anyMatch(line -> line.startsWith("filled"));
        assertThat(fixture.engine.getLiveOrderCount()).isEqualTo(model.resting.size());
    }

    private static final class ListOrder {
        final long key;
        final int sign;
        int quantity;
        int filled;
        long price;

        ListOrder(long key, int sign, int quantity, long price) {
            this.key = key;
            this.sign = sign;
            this.quantity = quantity;
            this.price = price;
        }
    }

    /** Keeps the resting orders in time order and searches all of them for each trade. */
    private static final class ListBook {
        final List<ListOrder> resting = new ArrayList<>();
        final List<String> output = new ArrayList<>();

        Optional<ListOrder> find(long key) {
            return resting.stream().filter(order -> order.key == key).findFirst();
        }

        void remove(long key) {
            if (resting.removeIf(order -> order.key == key)) {
                output.add("removed " + key);
            }
        }

        void amend(ListOrder order, int quantity, long price) {
            if (quantity <= order.filled) {
                output.add("amended " + order.key + " invalid_quantity");
                return;
            }
            output.add("amended " + order.key);
            boolean losesPriority = price != order.price || quantity > order.quantity;
            order.quantity = quantity;
            order.price = price;
            if (losesPriority) {
                resting.remove(order);
                place(order, TimeInForce.DAY);
            }
        }

        void place(ListOrder taker, TimeInForce timeInForce) {
            List<ListOrder> makers = resting.stream()
                    .filter(order -> order.sign != taker.sign && taker.sign * (taker.price - order.price) >= 0)
                    .sorted(Comparator.comparingLong(order -> taker.sign * order.price))
                    .toList();
            for (ListOrder maker : makers) {
                int quantity = Math.min(taker.quantity - taker.filled, maker.quantity - maker.filled);
                if (quantity > 0) {
                    fill(maker, quantity, maker.price);
                    fill(taker, quantity, maker.price);
                }
            }
            resting.add(taker);
            resting.removeIf(order -> order.filled == order.quantity);
            if (timeInForce == TimeInForce.IOC && resting.remove(taker)) {
                output.add("removed " + taker.key + " ioc_unfilled");
            }
        }

        private void fill(ListOrder order, int quantity, long price) {
            order.filled += quantity;
            long collected = quantity * Math.abs(price) * 10;
            long frozen = Math.min(collected, quantity * Math.abs(order.price) * 10);
            output.add(EngineFixture.describeFill(order.key, quantity, price, frozen, collected - frozen));
        }
    }
}
