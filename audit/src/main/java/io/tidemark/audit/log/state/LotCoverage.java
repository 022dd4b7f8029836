package io.tidemark.audit.log.state;

import io.tidemark.audit.promise.AuditedPromise;
import io.tidemark.audit.promise.PositionResources;
import io.tidemark.audit.promise.Violation;
import io.tidemark.escrow.policy.ResourceIds;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.base.DeskOrderIds;
import io.tidemark.protocol.lots.LotReservation;
import io.tidemark.protocol.lots.OrderLots;
import io.tidemark.protocol.lots.OrderLots.Version;
import io.tidemark.protocol.wire.AmendOrderDecoder;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.LotsReservedDecoder;
import io.tidemark.protocol.wire.OrderAdmittedDecoder;
import io.tidemark.protocol.wire.OrderAmendedDecoder;
import io.tidemark.protocol.wire.OrderFilledDecoder;
import io.tidemark.protocol.wire.OrderRemovedDecoder;
import io.tidemark.protocol.wire.PlaceOrderDecoder;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.ReservationReleaseDecoder;
import io.tidemark.protocol.wire.Side;
import io.tidemark.reference.ReferenceData;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;
import org.agrona.collections.LongLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Follows the orders on the channels between gateways and engines, at one end, and charges that end's slices of the
 * position limits with its part of each order. Both ends read the same messages, so their parts add up to the whole order.
 */
public final class LotCoverage {
    private record OrderKey(int gateway, long key) {}

    /** An order in the version that its engine has confirmed. */
    public static final class CoveredOrder {
        public final int account;
        public final int contract;
        final boolean isBuy;
        public final int epoch;

        // What the gateway knew when it sent the order. Null if that was before the snapshot.
        public @Nullable ReferenceData sentReferenceData;

        public long sentMark;

        private final Queue<Version> replaces = new ArrayDeque<>(0);
        private Version version;
        private int filledQuantity;
        public boolean isAccepted;
        private int chargedLots;

        /** While it is undecided, the reservation that would cover it. */
        private @Nullable LotReservation reservableTerms;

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
    private final ReservationBook reservations = new ReservationBook();
    private final Map<Integer, Integer> firstUnfencedEpochsByGateway = new HashMap<>();
    private final LotsReservedDecoder reserved = new LotsReservedDecoder();
    private final ReservationReleaseDecoder release = new ReservationReleaseDecoder();
    private final PlaceOrderDecoder place = new PlaceOrderDecoder();
    private final AmendOrderDecoder amend = new AmendOrderDecoder();
    private final OrderAdmittedDecoder admitted = new OrderAdmittedDecoder();
    private final OrderAmendedDecoder amended = new OrderAmendedDecoder();
    private final OrderFilledDecoder filled = new OrderFilledDecoder();
    private final OrderRemovedDecoder removed = new OrderRemovedDecoder();
    private int lastFillEngineQuantity;

    public LotCoverage(boolean isEngine, HolderBalances balances, Supplier<ReferenceData> referenceData) {
        this.isEngine = isEngine;
        this.balances = balances;
        this.referenceData = referenceData;
    }

    /** Passes each limit of {@code order} to {@code visitor}, with what the order holds of it. */
    public static void visitHoldings(ReferenceData referenceData, OrderLots order, LongLongConsumer visitor) {
        PositionResources.visitLimits(
                referenceData,
                order.account(),
                order.contract(),
                order.isBuy(),
                (resource, weight) -> visitor.accept(
                        resource, ResourceIds.isGroupLimit(resource) ? order.groupLots() : order.memberLots()));
    }

    /** Passes each limit of {@code reservation} to {@code visitor}, with its weighted lots. */
    public static void visitHoldings(
            ReferenceData referenceData, LotReservation reservation, LongLongConsumer visitor) {
        PositionResources.visitLimits(
                referenceData,
                reservation.account(),
                reservation.contract(),
                reservation.isBuy(),
                (resource, weight) -> visitor.accept(resource, reservation.quantity() * weight));
    }

    /** Adds a reservation that was open in an engine's snapshot. */
    public void restoreReservation(LotReservation reservation) {
        visitHoldings(
                referenceData.get(), reservation, (resource, lots) -> balances.addAmounts(resource, 0, lots, lots));
        reservations.addReservation(reservation);
    }

    /** Releases the reservations of {@code gateway} up to {@code epoch} at an engine. */
    public void fenceEpoch(int gateway, int epoch) {
        firstUnfencedEpochsByGateway.put(gateway, epoch + 1);
        reservations.listReservations(gateway, epoch).forEach(this::tryEndReservation);
    }

    /** A gateway has none between entries, because it uses or releases each one at once. */
    public void checkReservations(List<LotReservation> actualReservations) {
        reservations.checkReservations(actualReservations);
    }

    /** Adds an order that was live in the snapshot. */
    public void restoreOrder(OrderLots lots) {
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
        var key = new OrderKey(lots.gateway(), lots.orderKey());
        orders.put(key, order);
        if (lots.reservableRequestId() > 0) {
            addUndecidedOrder(key, order, lots.reservableRequestId());
        }
        chargeOrder(order, 0);
    }

    /** Returns how many lots of the latest fill the engine's slices covered. */
    public int getLastFillEngineQuantity() {
        return lastFillEngineQuantity;
    }

    /** Applies a message in either direction. Returns the opening order that it places or admits, if any. */
    public @Nullable CoveredOrder observeMessage(int gateway, DirectBuffer buffer, int offset) {
        switch (Messages.getTemplateId(buffer, offset)) {
            case PlaceOrderDecoder.TEMPLATE_ID -> {
                Messages.wrapDecoder(place, buffer, offset);
                CoveredOrder order = placeOrder(gateway);
                return order.version.isOpening() ? order : null;
            }
            case OrderAdmittedDecoder.TEMPLATE_ID -> {
                return admitOrder(new OrderKey(
                        gateway, Messages.wrapDecoder(admitted, buffer, offset).orderKey()));
            }
            case LotsReservedDecoder.TEMPLATE_ID -> {
                return observeReservation(new LotReservation(
                        gateway,
                        Messages.wrapDecoder(reserved, buffer, offset).requestId(),
                        reserved.epoch(),
                        reserved.account(),
                        reserved.contract(),
                        reserved.side() == Side.BUY,
                        reserved.quantity()));
            }
            case ReservationReleaseDecoder.TEMPLATE_ID ->
                observeRelease(new LotReservation(
                        gateway,
                        Messages.wrapDecoder(release, buffer, offset).requestId(),
                        release.epoch(),
                        release.account(),
                        release.contract(),
                        release.side() == Side.BUY,
                        release.quantity()));
            case AmendOrderDecoder.TEMPLATE_ID -> {
                CoveredOrder order = orders.get(new OrderKey(
                        gateway, Messages.wrapDecoder(amend, buffer, offset).orderKey()));
                if (order != null) {
                    order.replaces.add(createVersion(
                            amend.quantity(), amend.gatewayQuantity(), amend.effectRaw() == Effect.OPEN.value()));
                }
            }
            case OrderAmendedDecoder.TEMPLATE_ID -> {
                CoveredOrder order = orders.get(new OrderKey(
                        gateway, Messages.wrapDecoder(amended, buffer, offset).orderKey()));
                if (order != null) {
                    Version replace = order.replaces.remove();
                    if (amended.reason() == Reason.NONE) {
                        // A replace keeps the effect that the earlier ones have left, and a close needs no lots.
                        boolean isOpening = replace.isOpening() || order.version.isOpening();
                        order.version = new Version(
                                replace.quantity(),
                                isOpening ? replace.gatewayQuantity() : replace.quantity(),
                                isOpening);
                    }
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
                    removeUndecidedOrder(removed.orderKey(), order);
                    order.version = new Version(order.filledQuantity, 0, order.version.isOpening());
                    chargeOrder(order, 0);
                }
            }
            default -> {}
        }
        return null;
    }

    private CoveredOrder placeOrder(int gateway) {
        Version version = createVersion(place.quantity(), place.gatewayQuantity(), place.effect() == Effect.OPEN);
        var order =
                new CoveredOrder(place.account(), place.contract(), place.side() == Side.BUY, place.epoch(), version);
        var key = new OrderKey(gateway, place.orderKey());
        order.isAccepted = version.gatewayQuantity() == version.quantity();
        if (isEngine && DeskOrderIds.getKind(place.reservableRequestId()) == Reason.TRADE_BUSTED) {
            // No slice covers the lots of a bust.
            order.version = new Version(version.quantity(), version.quantity(), version.isOpening());
        }
        orders.put(key, order);
        if (!order.isAccepted && place.reservableRequestId() > 0) {
            order.isAccepted = isEngine && tryEndReservation(getTerms(key, order, place.reservableRequestId()));
            if (!order.isAccepted) {
                addUndecidedOrder(key, order, place.reservableRequestId());
            }
        }
        chargeOrder(order, 0);
        return order;
    }

    private CoveredOrder admitOrder(OrderKey key) {
        CoveredOrder order = orders.get(key);
        if (order == null || order.isAccepted) {
            throw new Violation(AuditedPromise.EXACTLY_ONCE, "order " + key.key + " is admitted, but is not undecided");
        }
        removeUndecidedOrder(key.key, order);
        order.isAccepted = true;
        chargeOrder(order, 0);
        return order;
    }

    /** Returns the order that the reservation admits at a gateway, if any. */
    private @Nullable CoveredOrder observeReservation(LotReservation reservation) {
        OptionalLong orderKey = reservations.findUndecidedOrder(reservation);
        if (orderKey.isEmpty()) {
            reservations.addReservation(reservation);
            chargeReservation(reservation, 1);
            return null;
        }
        if (isEngine) {
            throw new Violation(
                    AuditedPromise.POSITION_LIMITS,
                    reservation + " would accept order " + orderKey.getAsLong() + ", which waits for lots");
        }
        return admitOrder(new OrderKey(reservation.gateway(), orderKey.getAsLong()));
    }

    private void observeRelease(LotReservation reservation) {
        if (!tryEndReservation(reservation)
                && reservation.epoch() >= firstUnfencedEpochsByGateway.getOrDefault(reservation.gateway(), 0)) {
            throw new Violation(AuditedPromise.POSITION_LIMITS, reservation + " is released, but is not open");
        }
    }

    private boolean tryEndReservation(LotReservation reservation) {
        boolean isOpen = reservations.tryRemoveReservation(reservation);
        if (isOpen) {
            chargeReservation(reservation, -1);
        }
        return isOpen;
    }

    private void chargeReservation(LotReservation reservation, int sign) {
        if (isEngine) {
            visitHoldings(
                    referenceData.get(),
                    reservation,
                    (resource, lots) -> balances.addAmounts(resource, 0, 0, sign * lots));
        }
    }

    private void addUndecidedOrder(OrderKey key, CoveredOrder order, long requestId) {
        order.reservableTerms = getTerms(key, order, requestId);
        reservations.addUndecidedOrder(order.reservableTerms, key.key);
    }

    private void removeUndecidedOrder(long orderKey, CoveredOrder order) {
        if (order.reservableTerms != null) {
            reservations.removeUndecidedOrder(order.reservableTerms, orderKey);
            order.reservableTerms = null;
        }
    }

    private static LotReservation getTerms(OrderKey key, CoveredOrder order, long requestId) {
        return new LotReservation(
                key.gateway,
                requestId,
                order.epoch,
                order.account,
                order.contract,
                order.isBuy,
                order.version.quantity());
    }

    private void fillOrder(OrderKey key, int quantity) {
        CoveredOrder order = orders.get(key);
        lastFillEngineQuantity = 0;
        if (order == null) {
            return;
        }
        if (!order.isAccepted) {
            throw new Violation(
                    AuditedPromise.POSITION_LIMITS, "order " + key.key + " trades before its engine has admitted it");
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
        if (!order.version.isOpening()) {
            return;
        }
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
    private static Version createVersion(int quantity, int gatewayQuantity, boolean isOpening) {
        return new Version(quantity, gatewayQuantity < 0 ? quantity : gatewayQuantity, isOpening);
    }
}
