package io.tidemark.gateway.credit;

import io.tidemark.gateway.request.Request;
import io.tidemark.gateway.state.Contracts;
import io.tidemark.gateway.state.Order;
import io.tidemark.gateway.state.UnconfirmedRequest;
import io.tidemark.protocol.FixedMessage;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.base.DeskOrderIds;
import io.tidemark.protocol.wire.AmendOrderEncoder;
import io.tidemark.protocol.wire.DeskOrderRefusalEncoder;
import io.tidemark.protocol.wire.EnableCancelOnDisconnectEncoder;
import io.tidemark.protocol.wire.Flag;
import io.tidemark.protocol.wire.LotsReservedDecoder;
import io.tidemark.protocol.wire.PlaceOrderEncoder;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.RemoveOrderEncoder;
import io.tidemark.protocol.wire.RemoveOrdersEncoder;
import io.tidemark.protocol.wire.ReservationReleaseEncoder;
import io.tidemark.protocol.wire.TimeInForce;
import io.tidemark.reference.settings.OrderSelection;
import io.tidemark.replication.channel.Outbox;
import java.util.BitSet;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** Sends orders to the engines that own their contracts. */
public final class EngineChannels {
    private final GroupLayout layout;
    private final Outbox outbox;
    private final Contracts contracts;
    private final MarkProbes markProbes;

    /** The clients with cancel on disconnect. */
    private final ClientSet enabledClients;

    private final FixedMessage<PlaceOrderEncoder> place;
    private final FixedMessage<AmendOrderEncoder> amend;
    private final FixedMessage<RemoveOrderEncoder> remove;
    private final FixedMessage<RemoveOrdersEncoder> removeSelection;
    private final FixedMessage<ReservationReleaseEncoder> release;
    private final FixedMessage<EnableCancelOnDisconnectEncoder> enableCancelOnDisconnect;

    public EngineChannels(
            GroupLayout layout, Contracts contracts, Outbox outbox, MarkProbes markProbes, ClientSet enabledClients) {
        this.layout = layout;
        this.enabledClients = enabledClients;
        this.contracts = contracts;
        this.outbox = outbox;
        this.markProbes = markProbes;
        place = new FixedMessage<>(new PlaceOrderEncoder(), outbox);
        amend = new FixedMessage<>(new AmendOrderEncoder(), outbox);
        remove = new FixedMessage<>(new RemoveOrderEncoder(), outbox);
        removeSelection = new FixedMessage<>(new RemoveOrdersEncoder(), outbox);
        release = new FixedMessage<>(new ReservationReleaseEncoder(), outbox);
        enableCancelOnDisconnect = new FixedMessage<>(new EnableCancelOnDisconnectEncoder(), outbox);
    }

    public boolean isResponsive(int contract) {
        return markProbes.isCurrent(contract);
    }

    public boolean cancelsOnDisconnect(Order order) {
        return enabledClients.contains(order.clientId);
    }

    public void sendPlace(Order order, long protectionPrice, int selfMatchKey, Reason refusal) {
        place.getEncoder()
                .orderKey(order.key)
                .price(protectionPrice)
                .lotMargin(order.lotMargin)
                .account(order.account)
                .contract(order.contract)
                .quantity(order.quantity)
                .epoch(order.epoch)
                .side(order.getSide())
                .effect(order.getEffect())
                .timeInForce(order.canRest() ? TimeInForce.DAY : TimeInForce.IOC)
                .cancelOnDisconnect(cancelsOnDisconnect(order) ? Flag.TRUE : Flag.FALSE)
                .gatewayQuantity(order.gatewayQuantity)
                .selfMatchKey(selfMatchKey)
                .refusal(refusal)
                .orderId(order.orderId)
                .reservableRequestId(
                        DeskOrderIds.isDeskOrder(order.orderId) ? order.orderId : order.getReservableRequestId());
        place.sendTo(contracts.getEngineGroup(order.contract));
    }

    /** Reports the rejection of an order of the desk, whose contract is known. */
    public void sendRefusal(Request request, Reason reason) {
        sendRefusal(contracts.getEngineGroup(request.contract), request.orderId, reason);
    }

    public void sendRefusal(int engineGroup, long deskOrderId, Reason reason) {
        byte[] message = Messages.encode(
                new DeskOrderRefusalEncoder(),
                refusal -> refusal.orderId(deskOrderId).reason(reason));
        outbox.send(engineGroup, new UnsafeBuffer(message), 0, message.length);
    }

    public void sendAmend(Order order, UnconfirmedRequest version, Reason refusal) {
        amend.getEncoder()
                .orderKey(order.key)
                .price(version.price)
                .lotMargin(version.lotMargin)
                .quantity(version.quantity)
                .gatewayQuantity(version.gatewayQuantity)
                .effect(version.getEffect())
                .refusal(refusal);
        amend.sendTo(contracts.getEngineGroup(order.contract));
    }

    /** Sends nothing if the order is being cancelled already, or if it is the desk's and {@code reason} does not end it. */
    public void requestRemoval(Order order, Reason reason) {
        if (!order.isBeingCancelled() && DeskOrderIds.isCancellable(order.orderId, reason)) {
            order.setCancelReason(reason);
            remove.getEncoder().orderKey(order.key);
            remove.sendTo(contracts.getEngineGroup(order.contract));
        }
    }

    public void sendCancelOnDisconnect(Order order) {
        enableCancelOnDisconnect.getEncoder().orderKey(order.key);
        enableCancelOnDisconnect.sendTo(contracts.getEngineGroup(order.contract));
    }

    public void sendRelease(LotsReservedDecoder reservation) {
        release.getEncoder()
                .requestId(reservation.requestId())
                .epoch(reservation.epoch())
                .account(reservation.account())
                .contract(reservation.contract())
                .quantity(reservation.quantity())
                .side(reservation.side());
        release.sendTo(contracts.getEngineGroup(reservation.contract()));
    }

    /** Returns the groups of the receivers, or null if an engine was left out because it is unresponsive. */
    public @Nullable BitSet sendSelection(OrderSelection selection, Reason reason) {
        removeSelection
                .getEncoder()
                .party(selection.party())
                .contract(selection.contract())
                .partyType(selection.partyType())
                .side(selection.side())
                .reason(reason);
        var receivers = new BitSet();
        boolean isComplete = true;
        for (int engine = 0; engine < layout.engineCount(); engine++) {
            int group = layout.getEngineGroup(engine);
            if (selection.contract() != OrderSelection.ALL && contracts.getEngineGroup(selection.contract()) != group) {
                continue;
            }
            if (outbox.isResponsive(group)) {
                removeSelection.sendTo(group);
                receivers.set(group);
            } else {
                isComplete = false;
            }
        }
        return isComplete ? receivers : null;
    }
}
