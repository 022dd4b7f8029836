package io.tidemark.audit.log;

import io.tidemark.audit.promise.AuditedPromise;
import io.tidemark.audit.promise.Violation;
import io.tidemark.engine.Engine;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.base.SelfMatchKeys;
import io.tidemark.protocol.wire.OrderFilledDecoder;
import io.tidemark.protocol.wire.PlaceOrderDecoder;
import java.util.HashMap;
import java.util.Map;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Checks that no trade has two orders of one member with the same self-match id. It knows the orders that it has seen arrive. */
final class SelfMatchChecker {
    private record OrderKey(int gateway, long key) {}

    private record Owner(int member, int selfMatchId) {}

    private final Engine engine;
    private final Map<OrderKey, Owner> ownersByOrder = new HashMap<>();
    private final PlaceOrderDecoder place = new PlaceOrderDecoder();
    private final OrderFilledDecoder fill = new OrderFilledDecoder();

    // Of the latest fill. An engine reports the two sides of a trade in succession.
    private long tradeId;
    private @Nullable Owner owner;

    SelfMatchChecker(Engine engine) {
        this.engine = engine;
    }

    void observeReceived(int sourceGroup, DirectBuffer buffer, int offset) {
        if (Messages.getTemplateId(buffer, offset) == PlaceOrderDecoder.TEMPLATE_ID) {
            int id = SelfMatchKeys.getId(SelfMatchKeys.readKey(Messages.wrapDecoder(place, buffer, offset)));
            if (id != SelfMatchKeys.NONE) {
                removeEndedOrders();
                ownersByOrder.put(
                        new OrderKey(sourceGroup, place.orderKey()),
                        new Owner(engine.getReferenceData().getAccountMember(place.account()), id));
            }
        }
    }

    void observeSent(int destinationGroup, DirectBuffer buffer, int offset) {
        if (!ownersByOrder.isEmpty() && Messages.getTemplateId(buffer, offset) == OrderFilledDecoder.TEMPLATE_ID) {
            Owner filledOwner = ownersByOrder.get(new OrderKey(
                    destinationGroup, Messages.wrapDecoder(fill, buffer, offset).orderKey()));
            if (filledOwner != null && fill.tradeId() == tradeId && filledOwner.equals(owner)) {
                throw new Violation(
                        AuditedPromise.POSITION_LIMITS,
                        "both orders of trade " + tradeId + " have the self-match id " + filledOwner.selfMatchId()
                                + " of one member");
            }
            tradeId = fill.tradeId();
            owner = filledOwner;
        }
    }

    private void removeEndedOrders() {
        if (ownersByOrder.size() > 2 * engine.getLiveOrderCount()) {
            ownersByOrder.keySet().removeIf(order -> !engine.hasOrder(order.gateway(), order.key()));
        }
    }
}
