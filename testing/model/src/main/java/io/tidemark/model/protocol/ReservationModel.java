package io.tidemark.model.protocol;

import io.tidemark.model.protocol.Message.LotsReserved;
import io.tidemark.model.protocol.Message.OrderAdmitted;
import io.tidemark.model.protocol.Message.OrderRemoved;
import io.tidemark.model.protocol.Message.PlaceOrder;
import io.tidemark.model.protocol.Message.ReservationRelease;
import io.tidemark.model.search.Cell;
import io.tidemark.model.search.Channel;
import io.tidemark.model.search.Variable;
import java.util.ArrayList;
import java.util.List;

/**
 * Both ends of the reservations of lots, between the gateway and engine 0. A request travels outside the channel, so the engine
 * may get one at any time, for any order key and size, and for any epoch that the gateway has reached.
 */
final class ReservationModel {
    private final Context context;
    private final Channel<Message> toGateway;
    private final Channel<Message> toEngine;
    private final Variable requestCount;
    private final Cell<List<Reservation>> openReservations;

    /** At the gateway: the reservation that would accept each undecided order. */
    private final Cell<List<Reservation>> undecidedOrders;

    // By order key: 1 if the gateway has accepted the order, and 1 if the engine has refused it for a lack of lots.
    private final Variable[] acceptedFlags;
    private final Variable[] refusedFlags;

    record Reservation(int orderKey, int epoch, int lots) {
        static Reservation createFor(PlaceOrder order) {
            return new Reservation(
                    order.orderKey(), order.epoch(), order.terms().getEngineLots(0));
        }
    }

    ReservationModel(Context context) {
        this.context = context;
        toGateway = context.getChannel(Context.getEngineName(0), Context.GATEWAY);
        toEngine = context.getChannel(Context.GATEWAY, Context.getEngineName(0));
        requestCount = context.model.createVariable(0);
        openReservations = context.model.createCell(List.of());
        undecidedOrders = context.model.createCell(List.of());
        acceptedFlags = context.createVariables(context.bounds.orderCount);
        refusedFlags = context.createVariables(context.bounds.orderCount);
    }

    void addActions(Variable gatewayEpoch, EngineModel engine) {
        for (int orderKey = 0; isEnabled() && orderKey < context.bounds.orderCount; orderKey++) {
            for (int epoch = 0; epoch <= context.bounds.fenceCount; epoch++) {
                for (Terms terms : context.bounds.terms) {
                    addRequest(new Reservation(orderKey, epoch, terms.quantity()), gatewayEpoch, engine);
                }
            }
        }
        context.model.addAction(
                "a reservation times out",
                () -> !context.hasRule(ProtocolRule.KEEP_RESERVATION) && getReservedLots() > 0,
                () -> releaseLots(openReservations.get().get(0), engine));
    }

    boolean isEnabled() {
        return context.bounds.reservationCount > 0;
    }

    int getReservedLots() {
        return openReservations.get().stream().mapToInt(Reservation::lots).sum();
    }

    boolean areAcceptedOrdersCovered() {
        for (int orderKey = 0; orderKey < acceptedFlags.length; orderKey++) {
            if (acceptedFlags[orderKey].get() + refusedFlags[orderKey].get() == 2) {
                return false;
            }
        }
        return true;
    }

    void onOrderSent(PlaceOrder order) {
        if (isEnabled() && order.terms().getEngineLots(0) > 0) {
            addElement(undecidedOrders, Reservation.createFor(order));
        }
    }

    void onMessageAtGateway(Message message) {
        if (message instanceof LotsReserved reserved) {
            Reservation reservation = reserved.reservation();
            if (undecidedOrders.get().stream().anyMatch(order -> matchesAtGateway(order, reservation))) {
                decideOrder(reservation.orderKey, /* isAccepted= */ true);
            } else if (context.hasRule(ProtocolRule.RELEASE_UNUSED_RESERVATION)) {
                toEngine.send(new ReservationRelease(reservation));
            }
        } else if (message instanceof OrderAdmitted admission) {
            decideOrder(admission.orderKey(), /* isAccepted= */ true);
        } else if (message instanceof OrderRemoved removal) {
            decideOrder(removal.orderKey(), /* isAccepted= */ false);
        }
    }

    /** Returns whether a reservation covers {@code order}, which then owns its lots. */
    boolean tryAssignLots(PlaceOrder order) {
        return tryRemoveElement(openReservations, Reservation.createFor(order));
    }

    void onOrderAdmitted(PlaceOrder order) {
        if (isEnabled() && order.terms().getEngineLots(0) > 0) {
            toGateway.send(new OrderAdmitted(order.orderKey()));
        }
    }

    void onOrderRefused(PlaceOrder order) {
        refusedFlags[order.orderKey()].set(isEnabled() ? 1 : 0);
    }

    void onRelease(Reservation reservation, EngineModel engine) {
        if (reservation.epoch >= engine.getFirstLiveEpoch() || !context.hasRule(ProtocolRule.DROP_FENCED_RELEASE)) {
            releaseLots(reservation, engine);
        }
    }

    void onFence(EngineModel engine) {
        for (Reservation reservation : openReservations.get()) {
            if (reservation.epoch < engine.getFirstLiveEpoch()
                    && context.hasRule(ProtocolRule.RELEASE_RESERVATION_AT_FENCE)) {
                releaseLots(reservation, engine);
            }
        }
    }

    private void addRequest(Reservation reservation, Variable gatewayEpoch, EngineModel engine) {
        context.model.addAction(
                "the engine grants a request for " + reservation,
                () -> requestCount.get() < context.bounds.reservationCount
                        && reservation.epoch <= gatewayEpoch.get()
                        && canReserveLots(reservation, engine),
                () -> {
                    requestCount.add(1);
                    engine.idleLots.add(-reservation.lots);
                    addElement(openReservations, reservation);
                    toGateway.send(new LotsReserved(reservation));
                });
    }

    private boolean canReserveLots(Reservation reservation, EngineModel engine) {
        return reservation.lots <= engine.idleLots.get()
                && (reservation.epoch >= engine.getFirstLiveEpoch()
                        || !context.hasRule(ProtocolRule.REFUSE_FENCED_RESERVATION))
                && (!engine.hasWaitingOrder() || !context.hasRule(ProtocolRule.RESERVE_AFTER_WAITING_ORDERS));
    }

    private boolean matchesAtGateway(Reservation order, Reservation reservation) {
        return order.orderKey == reservation.orderKey
                && (order.epoch == reservation.epoch || !context.hasRule(ProtocolRule.MATCH_RESERVED_EPOCH))
                && (order.lots == reservation.lots || !context.hasRule(ProtocolRule.MATCH_RESERVED_TERMS));
    }

    private void decideOrder(int orderKey, boolean isAccepted) {
        acceptedFlags[orderKey].set(isAccepted ? 1 : acceptedFlags[orderKey].get());
        undecidedOrders.set(undecidedOrders.get().stream()
                .filter(order -> order.orderKey != orderKey)
                .toList());
    }

    private void releaseLots(Reservation reservation, EngineModel engine) {
        tryRemoveElement(openReservations, reservation);
        engine.idleLots.add(reservation.lots);
    }

    private static void addElement(Cell<List<Reservation>> cell, Reservation element) {
        List<Reservation> elements = new ArrayList<>(cell.get());
        elements.add(element);
        cell.set(elements);
    }

    private static boolean tryRemoveElement(Cell<List<Reservation>> cell, Reservation element) {
        List<Reservation> elements = new ArrayList<>(cell.get());
        boolean isRemoved = elements.remove(element);
        cell.set(elements);
        return isRemoved;
    }
}
