package io.tidemark.audit.log;

import io.tidemark.audit.promise.PositionResources;
import io.tidemark.audit.promise.Promise;
import io.tidemark.audit.promise.Violation;
import io.tidemark.escrow.ResourceIds;
import io.tidemark.margin.ReferenceData;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.OrderLots;
import io.tidemark.protocol.OrderLots.Version;
import io.tidemark.protocol.wire.AmendOrderDecoder;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.OrderAdmittedDecoder;
import io.tidemark.protocol.wire.OrderAmendedDecoder;
import io.tidemark.protocol.wire.OrderFilledDecoder;
import io.tidemark.protocol.wire.OrderRemovedDecoder;
import io.tidemark.protocol.wire.PlaceOrderDecoder;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;
import org.agrona.collections.LongLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Follows the opening orders on the channels between gateways and engines, at one end, and charges that end's slices of the
 * position limits with its part of each order. Both ends read the same messages, so their parts add up to the whole order.
 */
final class LotCoverage {
    private record OrderKey(int gateway, long key) {}

    /** An opening order in the version that its engine has confirmed. */
    static final class CoveredOrder {
        final int account;
        final int contract;
        final boolean isBuy;
        final int epoch;

        // What the gateway knew when it sent the order. Null if that was before the snapshot.
        @Nullable
        ReferenceData sentReferenceData;

        long sentMark;

        private final Queue<Version> replaces = new ArrayDeque<>(0);
        private Version version;
        private int filledQuantity;
        boolean isAccepted;
        private int chargedLots;

        CoveredOrder(int account, int contract, boolean isBuy, int epoch, Version version) {
            this.account = account;
            this.contract = contract;
            this.isBuy = isBuy;
            this.epoch = epoch;
            this.version = version;
        }
    }

    private final boolean isEngine;
    private final HolderBalances balances;
    private final Supplier<ReferenceData> referenceData;
    private final Map<OrderKey, CoveredOrder> orders = new HashMap<>();
    private final PlaceOrderDecoder place = new PlaceOrderDecoder();
    private final AmendOrderDecoder amend = new AmendOrderDecoder();
    private final OrderAdmittedDecoder admitted = new OrderAdmittedDecoder();
    private final OrderAmendedDecoder amended = new OrderAmendedDecoder();
    private final OrderFilledDecoder filled = new OrderFilledDecoder();
    private final OrderRemovedDecoder removed = new OrderRemovedDecoder();
    private int lastFillEngineQuantity;

    LotCoverage(boolean isEngine, HolderBalances balances, Supplier<ReferenceData> referenceData) {
        this.isEngine = isEngine;
        this.balances = balances;
        this.referenceData = referenceData;
    }

    /** Passes each limit of {@code order} to {@code visitor}, with what the order holds of it. */
    static void visitHoldings(ReferenceData referenceData, OrderLots order, LongLongConsumer visitor) {
        PositionResources.visitLimits(
                referenceData,
                order.account(),
                order.contract(),
                order.isBuy(),
                (resource, weight) -> visitor.accept(
                        resource, ResourceIds.isGroupLimit(resource) ? order.groupLots() : order.memberLots()));
    }

    /** Adds an order that was live in the snapshot. */
    void restoreOrder(OrderLots lots) {
        var order = new CoveredOrder(
                lots.account(),
                lots.contract(),
                lots.isBuy(),
                lots.epoch(),
                lots.versions().get(0));
        order.replaces.addAll(lots.versions().subList(1, lots.versions().size()));
        order.filledQuantity = lots.filledQuantity();
        order.isAccepted = lots.isAccepted();
        visitHoldings(
                referenceData.get(),
                lots,
                (resource, amount) -> balances.addAmounts(resource, getCreditEpoch(order), amount, 0));
        orders.put(new OrderKey(lots.gateway(), lots.orderKey()), order);
        chargeOrder(order, 0);
    }

    /** Returns how many lots of the latest fill the engine's slices covered. */
    int getLastFillEngineQuantity() {
        return lastFillEngineQuantity;
    }

    /** Applies a message in either direction. Returns the opening order that it places or admits, if any. */
    @Nullable
    CoveredOrder observeMessage(int gateway, DirectBuffer buffer, int offset) {
        switch (Messages.getTemplateId(buffer, offset)) {
            case PlaceOrderDecoder.TEMPLATE_ID -> {
                return Messages.wrapDecoder(place, buffer, offset).effect() == Effect.OPEN ? placeOrder(gateway) : null;
            }
            case OrderAdmittedDecoder.TEMPLATE_ID -> {
                CoveredOrder order = orders.get(new OrderKey(
                        gateway, Messages.wrapDecoder(admitted, buffer, offset).orderKey()));
                if (order == null || order.isAccepted) {
                    throw new Violation(
                            Promise.EXACTLY_ONCE,
                            "order " + admitted.orderKey() + " is admitted, but is not undecided");
                }
                order.isAccepted = true;
                chargeOrder(order, 0);
                return order;
            }
            case AmendOrderDecoder.TEMPLATE_ID -> {
                CoveredOrder order = orders.get(new OrderKey(
                        gateway, Messages.wrapDecoder(amend, buffer, offset).orderKey()));
                if (order != null) {
                    order.replaces.add(createVersion(amend.quantity(), amend.gatewayQuantity()));
                }
            }
            case OrderAmendedDecoder.TEMPLATE_ID -> {
                CoveredOrder order = orders.get(new OrderKey(
                        gateway, Messages.wrapDecoder(amended, buffer, offset).orderKey()));
                if (order != null) {
                    Version replace = order.replaces.remove();
                    order.version = amended.reason() == Reason.NONE ? replace : order.version;
                    chargeOrder(order, 0);
                }
            }
            case OrderFilledDecoder.TEMPLATE_ID ->
                fillOrder(
                        new OrderKey(
                                gateway,
                                Messages.wrapDecoder(filled, buffer, offset).orderKey()),
                        filled.quantity());
            case OrderRemovedDecoder.TEMPLATE_ID -> {
                CoveredOrder order = orders.remove(new OrderKey(
                        gateway, Messages.wrapDecoder(removed, buffer, offset).orderKey()));
                if (order != null) {
                    order.version = new Version(order.filledQuantity, 0);
                    chargeOrder(order, 0);
                }
            }
            default -> {}
        }
        return null;
    }

    private CoveredOrder placeOrder(int gateway) {
        Version version = createVersion(place.quantity(), place.gatewayQuantity());
        var order =
                new CoveredOrder(place.account(), place.contract(), place.side() == Side.BUY, place.epoch(), version);
        order.isAccepted = version.gatewayQuantity() == version.quantity();
        orders.put(new OrderKey(gateway, place.orderKey()), order);
        chargeOrder(order, 0);
        return order;
    }

    private void fillOrder(OrderKey key, int quantity) {
        CoveredOrder order = orders.get(key);
        lastFillEngineQuantity = 0;
        if (order == null) {
            return;
        }
        if (!order.isAccepted) {
            throw new Violation(
                    Promise.POSITION_LIMITS, "order " + key.key + " trades before its engine has admitted it");
        }
        int gatewayLots = Math.min(quantity, Math.max(0, order.version.gatewayQuantity() - order.filledQuantity));
        lastFillEngineQuantity = quantity - gatewayLots;
        order.filledQuantity += quantity;
        chargeOrder(order, isEngine ? lastFillEngineQuantity : gatewayLots);
        if (order.filledQuantity == order.version.quantity()) {
            orders.remove(key);
        }
    }

    private void chargeOrder(CoveredOrder order, int spentLots) {
        int gatewayLots = Math.max(0, order.version.gatewayQuantity() - order.filledQuantity);
        int engineLots = order.isAccepted ? order.version.quantity() - order.filledQuantity - gatewayLots : 0;
        int addedLots = (isEngine ? engineLots : gatewayLots) - order.chargedLots;
        order.chargedLots += addedLots;
        if (addedLots != 0 || spentLots != 0) {
            PositionResources.visitLimits(
                    referenceData.get(),
                    order.account,
                    order.contract,
                    order.isBuy,
                    (resource, weight) -> balances.addAmounts(
                            resource, getCreditEpoch(order), -spentLots * weight, addedLots * weight));
        }
    }

    private int getCreditEpoch(CoveredOrder order) {
        return isEngine ? 0 : order.epoch;
    }

    /** A message of release 0.1.0 has a negative null value, and its gateway covered every lot. */
    private static Version createVersion(int quantity, int gatewayQuantity) {
        return new Version(quantity, gatewayQuantity < 0 ? quantity : gatewayQuantity);
    }
}
