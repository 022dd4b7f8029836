package io.tidemark.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.Messages;
import io.tidemark.protocol.wire.AmendOrderDecoder;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.OrderAmendedEncoder;
import io.tidemark.protocol.wire.OrderFilledEncoder;
import io.tidemark.protocol.wire.OrderRemovedEncoder;
import io.tidemark.protocol.wire.PlaceOrderDecoder;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.RemoveOrderDecoder;
import io.tidemark.protocol.wire.Side;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;

/** An engine without a book: the test decides when it reads its channel, and when an order fills or is removed. */
final class ScriptedEngine {
    static final class EngineOrder {
        long key;
        long price;
        long lotMargin;
        int account;
        int contract;
        int epoch;
        int quantity;
        int filledQuantity;
        boolean isBuy;
        boolean isOpening;
    }

    private final Queue<DirectBuffer> inbox = new ArrayDeque<>();
    private final Map<Long, EngineOrder> ordersByKey = new TreeMap<>();
    private final Consumer<byte[]> gatewayChannel;
    private long tradeCount;

    ScriptedEngine(Consumer<byte[]> gatewayChannel) {
        this.gatewayChannel = gatewayChannel;
    }

    /** Takes a new order at once. An amendment or a removal stays in flight until {@link #readMessage}. */
    void receive(DirectBuffer message) {
        if (Messages.getTemplateId(message, 0) != PlaceOrderDecoder.TEMPLATE_ID) {
            inbox.add(message);
            return;
        }
        PlaceOrderDecoder place = Messages.wrapDecoder(new PlaceOrderDecoder(), message, 0);
        EngineOrder order = new EngineOrder();
        order.key = place.orderKey();
        order.price = place.price();
        order.lotMargin = place.lotMargin();
        order.account = place.account();
        order.contract = place.contract();
        order.epoch = place.epoch();
        order.quantity = place.quantity();
        order.isBuy = place.side() == Side.BUY;
        order.isOpening = place.effect() == Effect.OPEN;
        assertThat(ordersByKey.put(order.key, order))
                .as("order with the same key")
                .isNull();
    }

    /** Returns the live orders, oldest first. */
    List<EngineOrder> listOrders() {
        return List.copyOf(ordersByKey.values());
    }

    List<Integer> listUnreadTemplateIds() {
        return inbox.stream().map(message -> Messages.getTemplateId(message, 0)).toList();
    }

    void readAllMessages() {
        while (!inbox.isEmpty()) {
            readMessage();
        }
    }

    void readMessage() {
        DirectBuffer message = inbox.remove();
        if (Messages.getTemplateId(message, 0) == AmendOrderDecoder.TEMPLATE_ID) {
            amend(Messages.wrapDecoder(new AmendOrderDecoder(), message, 0));
        } else if (Messages.getTemplateId(message, 0) == RemoveOrderDecoder.TEMPLATE_ID) {
            EngineOrder order = ordersByKey.get(
                    Messages.wrapDecoder(new RemoveOrderDecoder(), message, 0).orderKey());
            if (order != null) {
                remove(order, Reason.NONE);
            }
        }
    }

    void fill(EngineOrder order, int quantity, long price, long frozenAmount, long topUpAmount) {
        order.filledQuantity += quantity;
        if (order.filledQuantity == order.quantity) {
            ordersByKey.remove(order.key);
        }
        gatewayChannel.accept(Messages.encode(
                new OrderFilledEncoder(),
                fill -> fill.orderKey(order.key)
                        .tradeId(++tradeCount)
                        .price(price)
                        .frozenAmount(frozenAmount)
                        .topUpAmount(topUpAmount)
                        .quantity(quantity)));
    }

    void remove(EngineOrder order, Reason reason) {
        ordersByKey.remove(order.key);
        gatewayChannel.accept(Messages.encode(
                new OrderRemovedEncoder(), report -> report.orderKey(order.key).reason(reason)));
    }

    private void amend(AmendOrderDecoder amendment) {
        EngineOrder order = ordersByKey.get(amendment.orderKey());
        if (order == null) {
            return;
        }
        boolean isValid = amendment.quantity() > order.filledQuantity;
        if (isValid) {
            order.quantity = amendment.quantity();
            order.price = amendment.price();
            order.lotMargin = amendment.lotMargin();
        }
        gatewayChannel.accept(Messages.encode(
                new OrderAmendedEncoder(),
                report -> report.orderKey(order.key).reason(isValid ? Reason.NONE : Reason.INVALID_QUANTITY)));
    }
}
