package io.tidemark.model.protocol;

import io.tidemark.model.protocol.Message.Allocation;
import io.tidemark.model.protocol.Message.AmendOrder;
import io.tidemark.model.protocol.Message.Change;
import io.tidemark.model.protocol.Message.EpochFenced;
import io.tidemark.model.protocol.Message.LeaseGrant;
import io.tidemark.model.protocol.Message.OrderAmended;
import io.tidemark.model.protocol.Message.OrderFilled;
import io.tidemark.model.protocol.Message.OrderRemoved;
import io.tidemark.model.protocol.Message.PlaceOrder;
import io.tidemark.model.search.Cell;
import io.tidemark.model.search.Channel;
import io.tidemark.model.search.Variable;
import java.util.ArrayList;
import java.util.List;

/** A gateway with one account, which opens, replaces and closes in any order that its slices allow. */
final class GatewayModel {
    final Variable epoch;
    final List<GatewaySlice> slices = new ArrayList<>();
    private final Context context;
    private final ChangeModel change;
    private final ReservationModel reservations;
    private final List<Channel<Message>> toEngines = new ArrayList<>();
    private final List<Cell<GatewayOrder>> orders = new ArrayList<>();
    private final Variable nextOrderKey;
    private final Variable replaceCount;
    private final Variable unreservedLots;

    GatewayModel(Context context, ChangeModel change, ReservationModel reservations) {
        this.reservations = reservations;
        this.context = context;
        this.change = change;
        epoch = context.model.createVariable(0);
        nextOrderKey = context.model.createVariable(0);
        replaceCount = context.model.createVariable(0);
        unreservedLots = context.model.createVariable(context.bounds.carriedLots);
        for (int orderKey = 0; orderKey < context.bounds.orderCount; orderKey++) {
            addOrder(orderKey);
        }
        for (int shard = 0; shard < context.bounds.resources.size(); shard++) {
            var slice = new GatewaySlice(context, shard, epoch);
            slices.add(slice);
            context.addReceiver(
                    Context.getShardName(shard), Context.GATEWAY, message -> onShardMessage(slice, message));
        }
        for (int engine = 0; engine < context.bounds.engineCount; engine++) {
            addEngine(engine);
        }
    }

    private void addOrder(int orderKey) {
        orders.add(context.model.createCell(GatewayOrder.NONE));
        for (Terms terms : context.bounds.terms) {
            context.model.addAction(
                    "gateway replaces order " + orderKey + " with " + terms,
                    () -> canReplaceOrder(orderKey, terms),
                    () -> replaceOrder(orderKey, terms));
        }
    }

    private void addEngine(int engine) {
        String engineName = Context.getEngineName(engine);
        toEngines.add(context.getChannel(Context.GATEWAY, engineName));
        context.addReceiver(engineName, Context.GATEWAY, this::onEngineMessage);
        for (Terms terms : context.bounds.terms) {
            context.model.addAction(
                    "gateway accepts an opening order " + terms + " for " + engineName,
                    () -> canAcceptOrder()
                            && (engine == 0 || !reservations.isEnabled())
                            && canFreeze(nextOrderKey.get(), createOrder(engine, false, terms)),
                    () -> acceptOrder(createOrder(engine, false, terms)));
        }
        context.model.addAction(
                "gateway accepts a closing order for " + engineName,
                () -> canAcceptOrder() && unreservedLots.get() > 0,
                () -> acceptOrder(createOrder(engine, true, Terms.ONE_LOT)));
    }

    private boolean canAcceptOrder() {
        return nextOrderKey.get() < orders.size() && change.canAcceptOrder(epoch.get());
    }

    private GatewayOrder createOrder(int engine, boolean isClose, Terms terms) {
        return new GatewayOrder(engine, epoch.get(), isClose, 0, List.of(terms));
    }

    private boolean canFreeze(int orderKey, GatewayOrder order) {
        return slices.stream().allMatch(slice -> slice.canFreeze(orderKey, order));
    }

    private void acceptOrder(GatewayOrder order) {
        int orderKey = nextOrderKey.get();
        nextOrderKey.add(1);
        change.onOrderAccepted(order.epoch());
        unreservedLots.add(order.isClose() ? -1 : 0);
        updateOrder(orderKey, order, order.epoch());
        var message = new PlaceOrder(
                orderKey, order.epoch(), order.isClose(), order.versions().get(0));
        reservations.onOrderSent(message);
        toEngines.get(order.engine()).send(message);
    }

    private boolean canReplaceOrder(int orderKey, Terms terms) {
        GatewayOrder order = getOrder(orderKey);
        return replaceCount.get() < context.bounds.replaceCount
                && order.isLive()
                && !order.isClose()
                && (order.epoch() == epoch.get() || !context.hasRule(ProtocolRule.REFUSE_OLD_REPLACE))
                && canFreeze(orderKey, order.withReplace(terms));
    }

    private void replaceOrder(int orderKey, Terms terms) {
        GatewayOrder order = getOrder(orderKey);
        replaceCount.add(1);
        updateOrder(orderKey, order.withReplace(terms), epoch.get());
        toEngines.get(order.engine()).send(new AmendOrder(orderKey, terms));
    }

    private GatewayOrder getOrder(int orderKey) {
        return orders.get(orderKey).get();
    }

    private void updateOrder(int orderKey, GatewayOrder order, int creditEpoch) {
        orders.get(orderKey).set(order);
        slices.forEach(slice -> slice.updateFreeze(orderKey, order, creditEpoch));
    }

    private void onEngineMessage(Message message) {
        reservations.onMessageAtGateway(message);
        if (message instanceof OrderFilled fill) {
            GatewayOrder order = getOrder(fill.orderKey());
            unreservedLots.add(order.isClose() ? 0 : 1);
            slices.forEach(slice -> slice.applyFill(fill.orderKey(), order, fill.frozenAmount()));
            updateOrder(fill.orderKey(), order.withFill(), order.epoch());
        } else if (message instanceof OrderRemoved removal) {
            GatewayOrder order = getOrder(removal.orderKey());
            unreservedLots.add(order.isClose() ? 1 : 0);
            updateOrder(removal.orderKey(), GatewayOrder.NONE, order.epoch());
        } else if (message instanceof OrderAmended amendment) {
            GatewayOrder order = getOrder(amendment.orderKey());
            updateOrder(amendment.orderKey(), order.withReplaceOutcome(amendment.isApplied()), order.epoch());
        } else if (message instanceof EpochFenced fenced) {
            leaveEpoch(fenced.epoch());
        }
    }

    private void onShardMessage(GatewaySlice slice, Message message) {
        if (message instanceof Allocation allocation) {
            if (allocation.epoch() == epoch.get() || !context.hasRule(ProtocolRule.DROP_OLD_GRANT)) {
                slice.idle.add(allocation.amount());
            }
        } else if (message instanceof LeaseGrant grant && grant.epoch() == epoch.get()) {
            slice.acceptLease();
            change.onLeaseGrant(slices.indexOf(slice), grant.epoch());
        } else if (message instanceof Change) {
            change.onChange();
        } else if (message instanceof EpochFenced fenced) {
            leaveEpoch(fenced.epoch());
        }
    }

    private void leaveEpoch(int fencedEpoch) {
        if (epoch.get() <= fencedEpoch) {
            epoch.set(fencedEpoch + 1);
            slices.forEach(GatewaySlice::startEpoch);
        }
    }
}
