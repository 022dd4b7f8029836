package io.tidemark.model.protocol;

import io.tidemark.model.protocol.Message.CreditReturn;
import io.tidemark.model.protocol.Message.LeaseRequest;
import io.tidemark.model.search.Channel;
import io.tidemark.model.search.Variable;

/** The gateway's credit and lease from one shard. It may return idle credit at any time. */
final class GatewaySlice {
    private static final int NO_REQUEST = -1;

    final Resource resource;
    final Variable idle;
    private final Context context;
    private final Variable epoch;
    private final Channel<Message> toShard;
    private final Variable[] frozenByOrder;
    private final Variable leaseTicks;

    /** What would remain of the lease that has been requested and not yet granted. */
    private final Variable requestedLeaseTicks;

    GatewaySlice(Context context, int shard, Variable epoch) {
        this.context = context;
        this.epoch = epoch;
        String shardName = Context.getShardName(shard);
        resource = context.bounds.resources.get(shard);
        idle = context.model.createVariable(context.bounds.openingSlice);
        toShard = context.getChannel(Context.GATEWAY, shardName);
        frozenByOrder = context.createVariables(context.bounds.orderCount);
        leaseTicks = context.model.createVariable(0);
        requestedLeaseTicks = context.model.createVariable(NO_REQUEST);
        for (int amount = 1; amount <= context.bounds.capacity; amount++) {
            addReturnAction(shardName, amount);
        }
        context.model.addAction(
                "gateway asks " + shardName + " for a lease",
                () -> context.bounds.leaseTicks > 0 && requestedLeaseTicks.get() == NO_REQUEST,
                this::requestLease);
    }

    private void addReturnAction(String shardName, int amount) {
        context.model.addAction(
                "gateway returns " + amount + " to " + shardName,
                () -> idle.get() >= amount && toShard.size() < context.bounds.transferWindow,
                () -> {
                    idle.add(-amount);
                    toShard.send(new CreditReturn(epoch.get(), amount));
                });
    }

    boolean canFreeze(int orderKey, GatewayOrder order) {
        boolean isUsable = context.bounds.leaseTicks == 0 || hasLease();
        return computeFreeze(order) - frozenByOrder[orderKey].get() <= (isUsable ? idle.get() : 0);
    }

    /** Moves the difference between the current freeze and that of {@code order} to or from the idle credit. */
    void updateFreeze(int orderKey, GatewayOrder order, int orderEpoch) {
        int released = frozenByOrder[orderKey].get() - computeFreeze(order);
        frozenByOrder[orderKey].add(-released);
        release(released, orderEpoch);
    }

    void applyFill(int orderKey, GatewayOrder order, int frozenAmount) {
        if (!order.isClose()) {
            boolean isEngineLot = resource == Resource.POSITION_LIMIT
                    && order.filledLots() >= order.versions().get(0).gatewayQuantity();
            frozenByOrder[orderKey].add(isEngineLot ? 0 : -resource.getLotCost(frozenAmount));
        } else if (resource == Resource.POSITION_LIMIT) {
            release(1, order.epoch());
        }
    }

    private void release(int amount, int orderEpoch) {
        if (orderEpoch == epoch.get() || !context.hasRule(ProtocolRule.DROP_OLD_RELEASE)) {
            idle.add(amount);
        }
    }

    private int computeFreeze(GatewayOrder order) {
        GatewayOrder covered =
                context.hasRule(ProtocolRule.FREEZE_ALL_VERSIONS) ? order : order.withLatestVersionOnly();
        return covered.computeFreeze(resource, context.hasRule(ProtocolRule.FREEZE_AT_EARLIER_MARGINS));
    }

    boolean hasLease() {
        return leaseTicks.get() > 0;
    }

    private void requestLease() {
        requestedLeaseTicks.set(context.bounds.leaseTicks);
        toShard.send(new LeaseRequest(epoch.get()));
    }

    void acceptLease() {
        boolean countsFromRequest = context.hasRule(ProtocolRule.COUNT_LEASE_FROM_REQUEST);
        leaseTicks.set(countsFromRequest ? requestedLeaseTicks.get() : context.bounds.leaseTicks);
        requestedLeaseTicks.set(NO_REQUEST);
    }

    void advanceClock() {
        leaseTicks.decrementIfPositive();
        requestedLeaseTicks.decrementIfPositive();
    }

    void startEpoch() {
        if (context.hasRule(ProtocolRule.DROP_IDLE_IN_NEW_EPOCH)) {
            idle.set(0);
        }
        if (context.hasRule(ProtocolRule.DROP_LEASE_IN_NEW_EPOCH)) {
            leaseTicks.set(0);
        }
        requestedLeaseTicks.set(NO_REQUEST);
    }
}
