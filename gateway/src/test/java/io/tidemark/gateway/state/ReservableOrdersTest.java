package io.tidemark.gateway.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.wire.LotsReservedDecoder;
import io.tidemark.protocol.wire.LotsReservedEncoder;
import io.tidemark.protocol.wire.Side;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReservableOrdersTest {
    private final ReservableOrders orders = new ReservableOrders();

    @Test
    void reservationFindsOnlyAnOrderWithItsAccountRequestIdAndQuantity() {
        addOrder(/* account= */ 1, /* requestId= */ 7, /* quantity= */ 4);
        addOrder(/* account= */ 2, /* requestId= */ 7, /* quantity= */ 5);
        addOrder(/* account= */ 1, /* requestId= */ 8, /* quantity= */ 5);
        assertThat(orders.findOrder(createReservation())).isNull();

        Order expected = addOrder(/* account= */ 1, /* requestId= */ 7, /* quantity= */ 5);

        assertThat(orders.findOrder(createReservation())).isSameAs(expected);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void ordersOfSeveralClientsWithOneRequestIdAreFoundOldestFirst(int removedIndex) {
        Order[] added = {addOrder(1, 7, 5), addOrder(1, 7, 5), addOrder(1, 7, 5)};
        orders.removeOrder(added[removedIndex]);

        for (int index = 0; index < added.length; index++) {
            if (index != removedIndex) {
                assertThat(orders.findOrder(createReservation())).isSameAs(added[index]);
                orders.removeOrder(added[index]);
            }
        }
        assertThat(orders.findOrder(createReservation())).isNull();
    }

    private Order addOrder(int account, long requestId, int quantity) {
        var order = new Order();
        order.account = account;
        order.requestId = requestId;
        order.quantity = quantity;
        order.orderId = 1;
        order.lotMargin = 1;
        order.isBuy = true;
        order.isUndecided = true;
        orders.addOrder(order);
        return order;
    }

    private static LotsReservedDecoder createReservation() {
        var buffer = new UnsafeBuffer(new byte[LotsReservedEncoder.BLOCK_LENGTH]);
        new LotsReservedEncoder()
                .wrap(buffer, 0)
                .account(1)
                .requestId(7)
                .quantity(5)
                .side(Side.BUY);
        return new LotsReservedDecoder()
                .wrap(buffer, 0, LotsReservedDecoder.BLOCK_LENGTH, LotsReservedDecoder.SCHEMA_VERSION);
    }
}
