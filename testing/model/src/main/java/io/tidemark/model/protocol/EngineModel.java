package io.tidemark.model.protocol;

import io.tidemark.model.protocol.Message.AmendOrder;
import io.tidemark.model.protocol.Message.Barrier;
import io.tidemark.model.protocol.Message.EpochFenced;
import io.tidemark.model.protocol.Message.Fence;
import io.tidemark.model.protocol.Message.FillReport;
import io.tidemark.model.protocol.Message.OrderAmended;
import io.tidemark.model.protocol.Message.OrderFilled;
import io.tidemark.model.protocol.Message.OrderRemoved;
import io.tidemark.model.protocol.Message.PlaceOrder;
import io.tidemark.model.search.Cell;
import io.tidemark.model.search.Channel;
import io.tidemark.model.search.Variable;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** An engine, which may fill one lot of a resting order or cancel it at any time. It is the authority on what is spent. */
final class EngineModel {
    /** Its idle lots of the position limit. */
    final Variable idleLots;

    private final Context context;
    private final ReservationModel reservations;
    private final Cell<Optional<PlaceOrder>> waitingOrder;
    private final int index;
    private final Channel<Message> toGateway;
    private final List<Channel<Message>> toShards = new ArrayList<>();
    private final List<Cell<RestingOrder>> book = new ArrayList<>();
    private final Variable firstLiveEpoch;
    private final Variable netLots;
    private final Variable netMargin;

    private record RestingOrder(int epoch, boolean isClose, Terms terms, int filledLots) {
        static final RestingOrder NONE = new RestingOrder(0, false, new Terms(0, 0), 0);

        int getOpenLots() {
            return terms.quantity() - filledLots;
        }

        int getEngineLots() {
            return terms.getEngineLots(filledLots);
        }
    }

    EngineModel(Context context, int index, ReservationModel reservations) {
        this.reservations = reservations;
        this.context = context;
        this.index = index;
        String name = Context.getEngineName(index);
        idleLots = context.model.createVariable(0);
        firstLiveEpoch = context.model.createVariable(0);
        netLots = context.model.createVariable(0);
        netMargin = context.model.createVariable(0);
        toGateway = context.getChannel(name, Context.GATEWAY);
        context.addReceiver(Context.GATEWAY, name, this::onMessage);
        for (int orderKey = 0; orderKey < context.bounds.orderCount; orderKey++) {
            addOrder(name, orderKey);
        }
        for (int shard = 0; shard < context.bounds.resources.size(); shard++) {
            toShards.add(context.getChannel(name, Context.getShardName(shard)));
            context.addReceiver(Context.getShardName(shard), name, this::onMessage);
        }
        waitingOrder = context.model.createCell(Optional.empty());
        context.model.addAction(name + " decides the waiting order", this::hasWaitingOrder, this::decideWaitingOrder);
        Channel<Message> toLimitShard = toShards.get(toShards.size() - 1);
        context.model.addAction(
                name + " returns a lot",
                () -> idleLots.get() > 0 && toLimitShard.size() < context.bounds.transferWindow,
                () -> {
                    idleLots.add(-1);
                    toLimitShard.send(new Message.EngineReturn());
                });
    }

    private void addOrder(String name, int orderKey) {
        book.add(context.model.createCell(RestingOrder.NONE));
        context.model.addAction(
                name + " fills a lot of order " + orderKey, () -> isResting(orderKey), () -> fillLot(orderKey));
        context.model.addAction(
                name + " cancels order " + orderKey, () -> isResting(orderKey), () -> removeOrder(orderKey));
    }

    /** Returns what the fills of this engine have spent, less what its closing fills have freed. */
    int getSpent(Resource resource) {
        return (resource == Resource.FUNDS ? netMargin : netLots).get();
    }

    /** Returns what the resting orders would spend if they all filled. */
    int getResting(Resource resource) {
        int amount = 0;
        for (Cell<RestingOrder> cell : book) {
            RestingOrder order = cell.get();
            amount += order.isClose ? 0 : order.getOpenLots() * resource.getLotCost(order.terms.lotMargin());
        }
        return amount;
    }

    boolean hasRestingOrder() {
        return book.stream().anyMatch(order -> order.get().getOpenLots() > 0);
    }

    boolean hasWaitingOrder() {
        return waitingOrder.get().isPresent();
    }

    int getFirstLiveEpoch() {
        return firstLiveEpoch.get();
    }

    private boolean isResting(int orderKey) {
        return book.get(orderKey).get().getOpenLots() > 0;
    }

    private void onMessage(Message message) {
        if (message instanceof PlaceOrder order) {
            placeOrder(order);
        } else if (message instanceof AmendOrder amendment && isResting(amendment.orderKey())) {
            amendOrder(amendment.orderKey(), amendment.terms());
        } else if (message instanceof Message.ReservationRelease release) {
            reservations.onRelease(release.reservation(), this);
        } else if (message instanceof Message.Allocation allocation) {
            idleLots.add(allocation.amount());
        } else if (message instanceof Fence fence && fence.epoch() >= firstLiveEpoch.get()) {
            fenceEpoch(fence.epoch());
        }
    }

    private void placeOrder(PlaceOrder order) {
        if (order.epoch() < firstLiveEpoch.get() && context.hasRule(ProtocolRule.REFUSE_OLD_ORDER)) {
            removeOrder(order.orderKey());
        } else if (reservations.tryAssignLots(order)) {
            addToBook(order);
        } else if (reservations.isEnabled()
                && !hasWaitingOrder()
                && order.terms().getEngineLots(0) > idleLots.get()) {
            waitingOrder.set(Optional.of(order));
        } else {
            decideOrder(order);
        }
    }

    private void decideWaitingOrder() {
        PlaceOrder order = waitingOrder.get().orElseThrow();
        waitingOrder.set(Optional.empty());
        if (order.epoch() < firstLiveEpoch.get()) {
            removeOrder(order.orderKey());
        } else {
            decideOrder(order);
        }
    }

    private void decideOrder(PlaceOrder order) {
        if (tryTakeLots(order.terms().getEngineLots(0), ProtocolRule.COVER_ORDER_AT_ENGINE)) {
            reservations.onOrderAdmitted(order);
            addToBook(order);
        } else {
            reservations.onOrderRefused(order);
            removeOrder(order.orderKey());
        }
    }

    private void addToBook(PlaceOrder order) {
        book.get(order.orderKey()).set(new RestingOrder(order.epoch(), order.isClose(), order.terms(), 0));
    }

    private void amendOrder(int orderKey, Terms terms) {
        RestingOrder order = book.get(orderKey).get();
        boolean isApplied = terms.quantity() > order.filledLots
                && tryTakeLots(
                        terms.getEngineLots(order.filledLots) - order.getEngineLots(),
                        ProtocolRule.COVER_REPLACE_AT_ENGINE);
        if (isApplied) {
            book.get(orderKey).set(new RestingOrder(order.epoch, order.isClose, terms, order.filledLots));
        }
        toGateway.send(new OrderAmended(orderKey, isApplied));
    }

    /** Without reservations, waiting for the ledger is the same as a later arrival of the message. */
    private boolean tryTakeLots(int lots, ProtocolRule rule) {
        if (lots > idleLots.get()) {
            return !context.hasRule(rule);
        }
        idleLots.add(-lots);
        return true;
    }

    private void fillLot(int orderKey) {
        RestingOrder order = book.get(orderKey).get();
        var remainder = new RestingOrder(order.epoch, order.isClose, order.terms, order.filledLots + 1);
        book.get(orderKey).set(remainder.getOpenLots() == 0 ? RestingOrder.NONE : remainder);
        int lotMargin = order.terms.lotMargin();
        netLots.add(order.isClose ? -1 : 1);
        netMargin.add(order.isClose ? -lotMargin : lotMargin);
        toGateway.send(new OrderFilled(orderKey, lotMargin));
        boolean isEngineLot = remainder.getEngineLots() < order.getEngineLots()
                && context.hasRule(ProtocolRule.BOOK_FILL_TO_ITS_SOURCE);
        toShards.forEach(channel -> channel.send(new FillReport(order.epoch, order.isClose, lotMargin, isEngineLot)));
    }

    private void removeOrder(int orderKey) {
        RestingOrder order = book.get(orderKey).get();
        if (order.epoch >= firstLiveEpoch.get() || context.hasRule(ProtocolRule.RELEASE_ENGINE_LOTS_AT_FENCE)) {
            idleLots.add(order.getEngineLots());
        }
        book.get(orderKey).set(RestingOrder.NONE);
        toGateway.send(new OrderRemoved(orderKey));
    }

    private void fenceEpoch(int epoch) {
        firstLiveEpoch.set(epoch + 1);
        toGateway.send(new EpochFenced(epoch));
        if (index == 0) {
            reservations.onFence(this);
        }
        for (int orderKey = 0; orderKey < book.size(); orderKey++) {
            boolean isFenced = isResting(orderKey) && book.get(orderKey).get().epoch <= epoch;
            if (isFenced && context.hasRule(ProtocolRule.CANCEL_FENCED_ORDERS)) {
                removeOrder(orderKey);
            }
        }
        toShards.forEach(channel -> channel.send(new Barrier(index, epoch)));
    }
}
