package io.tidemark.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.Messages;
import io.tidemark.protocol.wire.AmendOrderDecoder;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.EnableCancelOnDisconnectDecoder;
import io.tidemark.protocol.wire.Flag;
import io.tidemark.protocol.wire.OrderAdmittedEncoder;
import io.tidemark.protocol.wire.OrderAmendedEncoder;
import io.tidemark.protocol.wire.OrderFilledEncoder;
import io.tidemark.protocol.wire.OrderRemovedEncoder;
import io.tidemark.protocol.wire.PlaceOrderDecoder;
import io.tidemark.protocol.wire.PriceProbeDecoder;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.RemovalAckEncoder;
import io.tidemark.protocol.wire.RemovalProbeDecoder;
import io.tidemark.protocol.wire.RemoveOrderDecoder;
import io.tidemark.protocol.wire.RemoveOrdersDecoder;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.StepAckEncoder;
import io.tidemark.protocol.wire.StepProbeDecoder;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.settings.OrderSelection;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;

/** An engine without a book: the test decides when it reads its channel, and when an order fills or is removed. */
public final class ScriptedEngine {
    public static final class EngineOrder {
        public long key;
        public long price;
        long lotMargin;
        int account;
        int contract;
        public int epoch;
        int quantity;
        int gatewayQuantity;
        int filledQuantity;
        boolean isBuy;
        boolean isOpening;
        public boolean cancelsOnDisconnect;

        int getEngineLots() {
            return quantity - Math.max(gatewayQuantity, filledQuantity);
        }
    }

    /** The engine's slices of the position limits. */
    interface Limits {
        /** Takes {@code lots}, or releases them if they are negative. Returns {@code NONE} or the reason to refuse. */
        Reason takeLots(EngineOrder order, int lots);
    }

    /** The admitted orders whose {@code accepted} event is outstanding. */
    final Queue<EngineOrder> admittedOrders = new ArrayDeque<>();

    int firstUnfencedEpoch;

    private final Queue<DirectBuffer> inbox = new ArrayDeque<>();
    private final Map<Long, EngineOrder> ordersByKey = new TreeMap<>();
    private final Consumer<byte[]> gatewayChannel;
    private final Limits limits;
    private long tradeCount;

    /** Whether the gateway awaits the response to a {@code PriceProbe}. */
    boolean hasMarkRequest;

    ScriptedEngine(Consumer<byte[]> gatewayChannel, Limits limits) {
        this.limits = limits;
        this.gatewayChannel = gatewayChannel;
    }

    /** Takes an accepted order at once. Any other message stays in flight until {@link #readMessage}. */
    void receive(DirectBuffer message) {
        if (Messages.getTemplateId(message, 0) == PriceProbeDecoder.TEMPLATE_ID) {
            hasMarkRequest = true;
            return;
        }
        if (Messages.getTemplateId(message, 0) != PlaceOrderDecoder.TEMPLATE_ID || isUndecidedOrder(message)) {
            inbox.add(message);
        } else {
            addOrder(createOrder(Messages.wrapDecoder(new PlaceOrderDecoder(), message, 0)));
        }
    }

    boolean hasUndecidedOrder() {
        return inbox.stream().anyMatch(ScriptedEngine::isUndecidedOrder);
    }

    private static boolean isUndecidedOrder(DirectBuffer message) {
        PlaceOrderDecoder place = Messages.wrapDecoder(new PlaceOrderDecoder(), message, 0);
        return Messages.getTemplateId(message, 0) == PlaceOrderDecoder.TEMPLATE_ID
                && place.gatewayQuantity() < place.quantity();
    }

    private void decideOrder(PlaceOrderDecoder place) {
        EngineOrder order = createOrder(place);
        Reason reason = order.epoch < firstUnfencedEpoch
                ? Reason.GATEWAY_FENCED
                : checkLimits(order, order.quantity, place.refusal());
        if (reason == Reason.NONE) {
            addOrder(order);
            admittedOrders.add(order);
            gatewayChannel.accept(Messages.encode(new OrderAdmittedEncoder(), report -> report.orderKey(order.key)));
        } else {
            gatewayChannel.accept(Messages.encode(
                    new OrderRemovedEncoder(),
                    report -> report.orderKey(order.key).reason(reason)));
        }
    }

    private Reason checkLimits(EngineOrder order, int extraLots, Reason refusal) {
        if (refusal == Reason.NONE) {
            return limits.takeLots(order, extraLots);
        }
        Reason reason = limits.takeLots(order, Math.max(0, extraLots));
        if (reason != Reason.NONE) {
            return reason;
        }
        limits.takeLots(order, -Math.max(0, extraLots));
        return refusal;
    }

    private static EngineOrder createOrder(PlaceOrderDecoder place) {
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
        order.gatewayQuantity = place.gatewayQuantity();
        order.cancelsOnDisconnect = place.cancelOnDisconnectRaw() == Flag.TRUE.value();
        return order;
    }

    private void addOrder(EngineOrder order) {
        assertThat(ordersByKey.put(order.key, order))
                .as("order with the same key")
                .isNull();
    }

    /** Returns the live orders, oldest first. */
    public List<EngineOrder> listOrders() {
        return List.copyOf(ordersByKey.values());
    }

    public List<Integer> listUnreadTemplateIds() {
        return inbox.stream().map(message -> Messages.getTemplateId(message, 0)).toList();
    }

    void readAllMessages() {
        while (!inbox.isEmpty()) {
            readMessage();
        }
    }

    void readMessage() {
        DirectBuffer message = inbox.remove();
        if (isUndecidedOrder(message)) {
            decideOrder(Messages.wrapDecoder(new PlaceOrderDecoder(), message, 0));
        } else if (Messages.getTemplateId(message, 0) == AmendOrderDecoder.TEMPLATE_ID) {
            amend(Messages.wrapDecoder(new AmendOrderDecoder(), message, 0));
        } else if (Messages.getTemplateId(message, 0) == RemoveOrderDecoder.TEMPLATE_ID) {
            EngineOrder order = ordersByKey.get(
                    Messages.wrapDecoder(new RemoveOrderDecoder(), message, 0).orderKey());
            if (order != null) {
                remove(order, Reason.NONE);
            }
        } else if (Messages.getTemplateId(message, 0) == RemovalProbeDecoder.TEMPLATE_ID) {
            gatewayChannel.accept(Messages.encode(new RemovalAckEncoder(), acknowledgement -> {}));
        } else if (Messages.getTemplateId(message, 0) == EnableCancelOnDisconnectDecoder.TEMPLATE_ID) {
            EngineOrder order = ordersByKey.get(Messages.wrapDecoder(new EnableCancelOnDisconnectDecoder(), message, 0)
                    .orderKey());
            if (order != null) {
                order.cancelsOnDisconnect = true;
            }
        } else if (Messages.getTemplateId(message, 0) == StepProbeDecoder.TEMPLATE_ID) {
            gatewayChannel.accept(Messages.encode(new StepAckEncoder(), acknowledgement -> {}));
        } else if (Messages.getTemplateId(message, 0) == RemoveOrdersDecoder.TEMPLATE_ID) {
            RemoveOrdersDecoder request = Messages.wrapDecoder(new RemoveOrdersDecoder(), message, 0);
            var selection =
                    new OrderSelection(request.partyType(), request.party(), 0, request.contract(), request.side());
            ReferenceData referenceData = GatewayFixture.createExchange().referenceData();
            listOrders().stream()
                    .filter(order -> selection.includesAccount(referenceData, order.account)
                            && selection.includesTerms(order.contract, order.isBuy))
                    .forEach(order -> remove(order, request.reason()));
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
                        .uncollectedFreeze(quantity * order.lotMargin - frozenAmount)
                        .quantity(quantity)));
    }

    public void remove(EngineOrder order, Reason reason) {
        limits.takeLots(order, -order.getEngineLots());
        ordersByKey.remove(order.key);
        gatewayChannel.accept(Messages.encode(
                new OrderRemovedEncoder(), report -> report.orderKey(order.key).reason(reason)));
    }

    private void amend(AmendOrderDecoder amendment) {
        EngineOrder order = ordersByKey.get(amendment.orderKey());
        if (order == null) {
            return;
        }
        // A version that stays a close needs no lots, as in the real engine.
        boolean isOpening = order.isOpening || amendment.effect() == Effect.OPEN;
        int gatewayQuantity = isOpening ? amendment.gatewayQuantity() : amendment.quantity();
        int extraLots = amendment.quantity() - Math.max(gatewayQuantity, order.filledQuantity) - order.getEngineLots();
        Reason reason = amendment.quantity() > order.filledQuantity || amendment.refusal() != Reason.NONE
                ? checkLimits(order, extraLots, amendment.refusal())
                : Reason.INVALID_QUANTITY;
        if (reason == Reason.NONE) {
            order.gatewayQuantity = gatewayQuantity;
            order.quantity = amendment.quantity();
            order.isOpening = isOpening;
            order.price = amendment.price();
            order.lotMargin = amendment.effect() == Effect.AUTO && !order.isOpening ? 0 : amendment.lotMargin();
        }
        gatewayChannel.accept(Messages.encode(
                new OrderAmendedEncoder(), report -> report.orderKey(order.key).reason(reason)));
    }
}
