package io.tidemark.model.protocol;

import io.tidemark.model.check.Property;
import io.tidemark.model.search.Model;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Connects one gateway, the engines and the shards, and states the properties. Other holders need no model of their own:
 * whatever is free counts as spent by them.
 */
final class ProtocolModel {
    private final Context context;
    private final ReservationModel reservations;
    private final GatewayModel gateway;
    private final List<EngineModel> engines;
    private final List<ShardModel> shards;

    private ProtocolModel(Context context) {
        this.context = context;
        var change = new ChangeModel(context);
        reservations = new ReservationModel(context);
        gateway = new GatewayModel(context, change, reservations);
        engines = IntStream.range(0, context.bounds.engineCount)
                .mapToObj(index -> new EngineModel(context, index, reservations))
                .toList();
        shards = IntStream.range(0, context.bounds.resources.size())
                .mapToObj(index -> new ShardModel(context, index, gateway.epoch, change))
                .toList();
        change.addActions(shards.get(0));
        reservations.addActions(gateway.epoch, engines.get(0));
        context.model.addAssertion(Property.ACCEPTED_ORDER_HAS_LOTS, reservations::areAcceptedOrdersCovered);
        context.model.addAction(
                "the clock ticks",
                () -> context.bounds.leaseTicks > 0 && context.bounds.canLeaseExpire,
                this::advanceClock);
        assertForEachResource(Property.NO_DOUBLE_SPENDING, this::isSpentOnce);
        assertForEachResource(
                Property.WITHIN_CAPACITY, (shard, slice) -> getCommitted(shard.resource) <= shard.capacity.get());
        assertForEachResource(
                Property.CONSERVATION, (shard, slice) -> !isQuiescent(shard) || isConserved(shard, slice));
        assertForEachResource(
                Property.LEASE_ENDS_BEFORE_RECLAIM,
                (shard, slice) -> !slice.hasLease() || gateway.epoch.get() >= shard.firstUnreclaimedEpoch.get());
        context.model.addAssertion(
                Property.CHANGE_BINDS_WHEN_COMPLETE,
                () -> engines.stream().allMatch(engine -> engine.getFirstLiveEpoch() >= change.staleEpochEnd.get()));
        context.model.addAssertion(
                Property.LOST_GATEWAY_HAS_NO_ORDER,
                () -> !change.isGatewayLost(shards.get(0)) || engines.stream().noneMatch(EngineModel::hasRestingOrder));
    }

    static Model createModel(SearchBounds bounds, @Nullable ProtocolRule removedRule) {
        return new ProtocolModel(new Context(bounds, removedRule)).context.model;
    }

    private void assertForEachResource(Property property, BiPredicate<ShardModel, GatewaySlice> condition) {
        for (int index = 0; index < shards.size(); index++) {
            ShardModel shard = shards.get(index);
            GatewaySlice slice = gateway.slices.get(index);
            context.model.addAssertion(property, () -> condition.test(shard, slice));
        }
    }

    private void advanceClock() {
        gateway.slices.forEach(GatewaySlice::advanceClock);
        shards.forEach(ShardModel::advanceClock);
    }

    /** Counted at the engines, so that it does not depend on the accounting under test. */
    private int getCommitted(Resource resource) {
        int committed = context.bounds.carriedLots;
        for (EngineModel engine : engines) {
            committed += engine.getSpent(resource) + engine.getResting(resource);
        }
        return committed;
    }

    private int getEngineIdle(Resource resource) {
        return resource == Resource.FUNDS
                ? 0
                : engines.stream().mapToInt(engine -> engine.idleLots.get()).sum();
    }

    private boolean isSpentOnce(ShardModel shard, GatewaySlice slice) {
        return slice.idle.get() >= 0
                && getCommitted(shard.resource)
                                + getEngineIdle(shard.resource)
                                + reservations.getReservedLots()
                                + shard.free.get()
                        <= shard.capacity.get();
    }

    private boolean isQuiescent(ShardModel shard) {
        return shard.firstUnreclaimedEpoch.get() == shard.firstLiveEpoch.get() && context.model.areChannelsEmpty();
    }

    private boolean isConserved(ShardModel shard, GatewaySlice slice) {
        int outstanding = shard.getOutstanding(gateway.epoch.get()).get() + shard.engineOutstanding.get();
        return shard.capacity.get()
                        == shard.free.get()
                                + slice.idle.get()
                                + getEngineIdle(shard.resource)
                                + getCommitted(shard.resource)
                && shard.capacity.get() == shard.free.get() + shard.settled.get() + outstanding;
    }
}
