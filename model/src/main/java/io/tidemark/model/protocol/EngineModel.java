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

/** An engine, which may fill one lot of a resting order or cancel it at any time. It is the authority on what is spent. */
final class EngineModel {
    private final Context context;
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
    }

    EngineModel(Context context, int index) {
        this.context = context;
        this.index = index;
        String name = Context.getEngineName(index);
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
        } else if (message instanceof Fence fence && fence.epoch() >= firstLiveEpoch.get()) {
            fenceEpoch(fence.epoch());
        }
    }

    private void placeOrder(PlaceOrder order) {
        if (order.epoch() < firstLiveEpoch.get() && context.hasRule(ProtocolRule.REFUSE_OLD_ORDER)) {
            removeOrder(order.orderKey());
        } else {
            book.get(order.orderKey()).set(new RestingOrder(order.epoch(), order.isClose(), order.terms(), 0));
        }
    }

    private void amendOrder(int orderKey, Terms terms) {
        RestingOrder order = book.get(orderKey).get();
        boolean isApplied = terms.quantity() > order.filledLots;
        if (isApplied) {
            book.get(orderKey).set(new RestingOrder(order.epoch, order.isClose, terms, order.filledLots));
        }
        toGateway.send(new OrderAmended(orderKey, isApplied));
    }

    private void fillLot(int orderKey) {
        RestingOrder order = book.get(orderKey).get();
        var remainder = new RestingOrder(order.epoch, order.isClose, order.terms, order.filledLots + 1);
        book.get(orderKey).set(remainder.getOpenLots() == 0 ? RestingOrder.NONE : remainder);
        int lotMargin = order.terms.lotMargin();
        netLots.add(order.isClose ? -1 : 1);
        netMargin.add(order.isClose ? -lotMargin : lotMargin);
        toGateway.send(new OrderFilled(orderKey, lotMargin));
        toShards.forEach(channel -> channel.send(new FillReport(order.epoch, order.isClose, lotMargin)));
    }

    private void removeOrder(int orderKey) {
        book.get(orderKey).set(RestingOrder.NONE);
        toGateway.send(new OrderRemoved(orderKey));
    }

    private void fenceEpoch(int epoch) {
        firstLiveEpoch.set(epoch + 1);
        toGateway.send(new EpochFenced(epoch));
        for (int orderKey = 0; orderKey < book.size(); orderKey++) {
            boolean isFenced = isResting(orderKey) && book.get(orderKey).get().epoch <= epoch;
            if (isFenced && context.hasRule(ProtocolRule.CANCEL_FENCED_ORDERS)) {
                removeOrder(orderKey);
            }
        }
        toShards.forEach(channel -> channel.send(new Barrier(index, epoch)));
    }
}
