package io.tidemark.fix.state;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SessionOrdersTest {
    private final SessionOrders orders = new SessionOrders(new SessionPools());

    @Test
    void orderKeepsItsEvictedIdWhileALaterOneRefersToIt() {
        FixOrder order = addOrder("new", -1);
        orders.addRequest(order, new ClOrdId().setText("late cancel"), -2);
        orders.retireOrder(order);
        orders.retireId(orders.takeRequest(-2));

        orders.evictRetiredId(0, id -> {});
        addOrder("other", -3);

        assertThat(findOrder("new")).isNull();
        assertThat(findOrder("late cancel").clOrdId).hasToString("new");
    }

    @Test
    void orderIsReusedAfterTheEvictionOfItsLastId() {
        FixOrder order = addOrder("first", -1);
        orders.retireOrder(order);

        orders.evictRetiredId(0, id -> {});

        assertThat(addOrder("second", -2)).isSameAs(order);
        assertThat(findOrder("first")).isNull();
    }

    private FixOrder addOrder(String clOrdId, long orderId) {
        FixOrder receivedOrder = new FixOrder().reset("ACCOUNT", "MINI", '1');
        receivedOrder.clOrdId = new ClOrdId().setText(clOrdId);
        orders.addOrder(receivedOrder, orderId, 0);
        return orders.takeRequest(orderId).getOrder();
    }

    private FixOrder findOrder(String clOrdId) {
        return orders.findByClOrdId(new ClOrdId().setText(clOrdId));
    }
}
