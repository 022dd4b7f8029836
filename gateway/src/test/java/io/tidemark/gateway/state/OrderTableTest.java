package io.tidemark.gateway.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.gateway.GatewayFixture;
import io.tidemark.reference.settings.ExchangeSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OrderTableTest {
    private record Entry(int account, long orderId, long key) {}

    @Test
    void findsExactlyTheLiveOrdersWhileThePoolAndTheHashTableGrow() {
        AccountStates accounts = createAccounts();
        OrderTable orders = new OrderTable(accounts);
        SplittableRandom random = new SplittableRandom(1);
        List<Entry> expected = new ArrayList<>();
        long orderId = -10_000;

        for (int step = 0; step < 30_000; step++) {
            if (expected.isEmpty() || random.nextInt(3) > 0) {
                int account = random.nextInt(GatewayFixture.REMOTE_ACCOUNT);
                orderId += random.nextBoolean() ? 1 : 1L << random.nextInt(12);
                expected.add(new Entry(account, orderId, orders.addOrder(accounts.getAccount(account), orderId).key));
            } else {
                Entry entry = expected.remove(random.nextInt(expected.size()));
                orders.removeOrder(orders.getByKey(entry.key()), accounts.getAccount(entry.account()));
                assertThat(orders.findOrder(entry.account(), entry.orderId())).isNull();
            }
        }

        assertThat(expected).allMatch(entry -> orders.findOrder(entry.account(), entry.orderId()).key == entry.key());
        assertThat(orders.listOrders().stream().map(order -> order.key).sorted().toList())
                .isEqualTo(expected.stream().map(Entry::key).toList());
    }

    @Test
    void streamsAnAccountsOrdersByUnsignedIdFromAnyIdOn() {
        AccountStates accounts = createAccounts();
        OrderTable orders = new OrderTable(accounts);
        AccountState account = accounts.getAccount(GatewayFixture.ACCOUNT);
        SplittableRandom random = new SplittableRandom(2);
        NavigableSet<Long> expected = new TreeSet<>(Long::compareUnsigned);
        for (long count = 1; count <= 9_000; count++) {
            long orderId = random.nextBoolean() ? count : -count;
            orders.addOrder(account, orderId);
            orders.addOrder(accounts.getAccount(GatewayFixture.OTHER_ACCOUNT), orderId);
            expected.add(orderId);
            long otherId = random.nextLong(-count, count + 1);
            if (expected.remove(otherId)) {
                orders.removeOrder(orders.findOrder(account.index, otherId), account);
            }
            if (count % 50 == 0) {
                assertThat(orders.streamOrders(account, otherId)
                                .map(order -> order.orderId)
                                .toList())
                        .isEqualTo(List.copyOf(expected.tailSet(otherId)));
            }
        }
        assertThat(orders.streamOrders(account).map(order -> order.orderId).toList())
                .isEqualTo(List.copyOf(expected));
    }

    @Test
    void oneMemberCannotTakeEverySlot() {
        AccountStates accounts = createAccounts();
        OrderTable orders = new OrderTable(accounts);
        AccountState account = accounts.getAccount(GatewayFixture.ACCOUNT);
        while (orders.hasCapacity(account.member)) {
            orders.addOrder(account, orders.getOrderCount() + 1L);
        }

        assertThat(orders.getOrderCount()).isEqualTo(917_504);
        assertThat(orders.hasCapacity(accounts.getAccount(GatewayFixture.OTHER_ACCOUNT).member))
                .isTrue();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 16, 1L << 20, 1L << 32, 1L << 46, 47_539_441_168L})
    void orderIdsWithAnyStrideSpreadOverTheBuckets(long stride) {
        OrderTable orders = new OrderTable(createAccounts());

        var chainLengths = LongStream.range(0, 60_000)
                .mapToObj(index -> orders.toBucket(GatewayFixture.ACCOUNT, 1 + index * stride))
                .collect(Collectors.groupingBy(bucket -> bucket, Collectors.counting()));

        // The mean is below 4, and a random function exceeds 32 in fewer than 1 of 10^15 runs.
        assertThat(chainLengths.values()).allMatch(length -> length <= 32);
    }

    private static AccountStates createAccounts() {
        var settings = new ExchangeSettings(GatewayFixture.createExchange().referenceData());
        return new AccountStates(0, GatewayFixture.LAYOUT, settings, /* holder= */ null);
    }
}
