package io.tidemark.model.protocol;

import io.tidemark.model.protocol.Message.Allocation;
import io.tidemark.model.protocol.Message.Barrier;
import io.tidemark.model.protocol.Message.ChangeAck;
import io.tidemark.model.protocol.Message.CreditReturn;
import io.tidemark.model.protocol.Message.EpochFenced;
import io.tidemark.model.protocol.Message.Fence;
import io.tidemark.model.protocol.Message.FillReport;
import io.tidemark.model.protocol.Message.LeaseGrant;
import io.tidemark.model.protocol.Message.LeaseRequest;
import io.tidemark.model.search.Channel;
import io.tidemark.model.search.Model;
import io.tidemark.model.search.Variable;
import java.util.ArrayList;
import java.util.List;

/** A ledger shard with one resource. It may grant any free amount, and fence a healthy gateway, at any time. */
final class ShardModel {
    final Resource resource;
    final Variable capacity;
    final Variable free;
    final Variable settled;
    final Variable firstLiveEpoch;
    final Variable firstUnreclaimedEpoch;

    /** What all engines together have outstanding. */
    final Variable engineOutstanding;

    private final Context context;
    private final int index;
    private final String name;
    private final ChangeModel change;
    private final Variable gatewayEpoch;
    private final Channel<Message> toGateway;
    private final List<Channel<Message>> toEngines = new ArrayList<>();
    private final Variable[] outstandingByEpoch;
    private final Variable[] leaseTicksByEpoch;

    /** For each engine, the first epoch that none of its barriers covers. */
    private final Variable[] barrierEnds;

    /** Reading {@code gatewayEpoch} directly stands for a {@code CreditRequest} that may arrive at any time. */
    ShardModel(Context context, int index, Variable gatewayEpoch, ChangeModel change) {
        this.index = index;
        this.change = change;
        this.context = context;
        this.gatewayEpoch = gatewayEpoch;
        SearchBounds bounds = context.bounds;
        Model model = context.model;
        name = Context.getShardName(index);
        resource = bounds.resources.get(index);
        capacity = model.createVariable(bounds.capacity);
        free = model.createVariable(bounds.capacity - bounds.carriedLots - bounds.openingSlice);
        settled = model.createVariable(bounds.carriedLots);
        firstLiveEpoch = model.createVariable(0);
        firstUnreclaimedEpoch = model.createVariable(0);
        engineOutstanding = model.createVariable(0);
        outstandingByEpoch = context.createVariables(bounds.fenceCount + 1);
        outstandingByEpoch[0].set(bounds.openingSlice);
        leaseTicksByEpoch = context.createVariables(bounds.fenceCount + 1);
        barrierEnds = context.createVariables(bounds.engineCount);
        toGateway = context.getChannel(name, Context.GATEWAY);
        context.addReceiver(Context.GATEWAY, name, this::onMessage);
        for (int engine = 0; engine < bounds.engineCount; engine++) {
            toEngines.add(context.getChannel(name, Context.getEngineName(engine)));
            context.addReceiver(Context.getEngineName(engine), name, this::onMessage);
            if (bounds.hasEngineSlices && resource == Resource.POSITION_LIMIT) {
                addEngineGrant(engine);
            }
        }
        for (int epoch = 0; epoch <= bounds.fenceCount; epoch++) {
            addEpochActions(epoch);
        }
        model.addAction(name + " reclaims the oldest fenced epoch", this::canReclaimEpoch, this::reclaimEpoch);
        model.addAction(name + " lowers the capacity by 1", this::canLowerCapacity, this::lowerCapacity);
    }

    private void addEngineGrant(int engine) {
        Channel<Message> toEngine = toEngines.get(engine);
        context.model.addAction(
                name + " grants a lot to " + Context.getEngineName(engine),
                () -> free.get() > 0 && toEngine.size() < context.bounds.transferWindow,
                () -> {
                    moveCredit(1, free, engineOutstanding);
                    toEngine.send(new Allocation(0, 1));
                });
    }

    private void addEpochActions(int epoch) {
        for (int amount = 1; amount <= context.bounds.capacity; amount++) {
            var allocation = new Allocation(epoch, amount);
            context.model.addAction(
                    name + " sends " + allocation, () -> canGrantCredit(allocation), () -> grantCredit(allocation));
        }
        if (epoch < context.bounds.fenceCount) {
            context.model.addAction(name + " fences epoch " + epoch, () -> isKnown(epoch) && isLive(epoch), () -> {
                endEpoch(epoch);
                toEngines.forEach(channel -> channel.send(new Fence(epoch)));
            });
        }
    }

    Variable getOutstanding(int epoch) {
        return outstandingByEpoch[context.hasRule(ProtocolRule.KEY_OUTSTANDING_BY_EPOCH) ? epoch : 0];
    }

    private boolean isKnown(int epoch) {
        return epoch <= gatewayEpoch.get();
    }

    private boolean isLive(int epoch) {
        return epoch >= firstLiveEpoch.get();
    }

    private boolean canGrantCredit(Allocation allocation) {
        return free.get() >= allocation.amount()
                && toGateway.size() < context.bounds.transferWindow
                && isKnown(allocation.epoch())
                && (isLive(allocation.epoch()) || !context.hasRule(ProtocolRule.STOP_GRANTS_AT_FENCE));
    }

    private void grantCredit(Allocation allocation) {
        moveCredit(allocation.amount(), free, getOutstanding(allocation.epoch()));
        toGateway.send(allocation);
    }

    private boolean canLowerCapacity() {
        return capacity.get() > context.bounds.capacity - context.bounds.reductionCount
                && (context.hasRule(ProtocolRule.REDUCE_FROM_POOL_ONLY)
                        ? free.get() > 0
                        : capacity.get() > settled.get());
    }

    private void lowerCapacity() {
        capacity.add(-1);
        free.add(-1);
    }

    private void onMessage(Message message) {
        if (message instanceof CreditReturn credit) {
            // Applied at once, even if the closing fill that freed it is still in flight and outstanding goes negative.
            if (credit.epoch() >= firstUnreclaimedEpoch.get() || !context.hasRule(ProtocolRule.DROP_RECLAIMED_RETURN)) {
                moveCredit(credit.amount(), getOutstanding(credit.epoch()), free);
            }
        } else if (message instanceof Message.EngineReturn) {
            moveCredit(1, engineOutstanding, free);
        } else if (message instanceof FillReport fill) {
            applyFill(fill);
        } else if (message instanceof Barrier barrier) {
            barrierEnds[barrier.engine()].set(barrier.epoch() + 1);
            endEpoch(barrier.epoch());
        } else if (message instanceof LeaseRequest request) {
            change.onLeaseRequest(index, request.epoch());
            renewLease(request.epoch());
        } else if (message instanceof ChangeAck) {
            change.onChangeAck();
        }
    }

    private void applyFill(FillReport fill) {
        int amount = resource.getLotCost(fill.frozenAmount());
        if (fill.isEngineLot() && resource == Resource.POSITION_LIMIT) {
            moveCredit(amount, engineOutstanding, settled);
        } else if (!fill.isClose()) {
            moveCredit(amount, getOutstanding(fill.epoch()), settled);
        } else {
            moveCredit(amount, settled, resource == Resource.FUNDS ? free : getOutstanding(fill.epoch()));
        }
    }

    private void renewLease(int epoch) {
        for (int olderEpoch = 0; olderEpoch < epoch; olderEpoch++) {
            leaseTicksByEpoch[olderEpoch].set(0);
        }
        if (isLive(epoch)) {
            leaseTicksByEpoch[epoch].set(context.bounds.leaseTicks);
            toGateway.send(new LeaseGrant(epoch));
        } else {
            toGateway.send(new EpochFenced(epoch));
        }
    }

    void advanceClock() {
        for (Variable leaseTicks : leaseTicksByEpoch) {
            leaseTicks.decrementIfPositive();
        }
    }

    private void endEpoch(int epoch) {
        firstLiveEpoch.set(Math.max(firstLiveEpoch.get(), epoch + 1));
    }

    private boolean canReclaimEpoch() {
        int epoch = firstUnreclaimedEpoch.get();
        return !isLive(epoch)
                && hasBarriers(epoch)
                && (leaseTicksByEpoch[epoch].get() == 0 || !context.hasRule(ProtocolRule.AWAIT_LEASE_EXPIRY));
    }

    private boolean hasBarriers(int epoch) {
        int barrierCount = 0;
        for (Variable barrierEnd : barrierEnds) {
            barrierCount += barrierEnd.get() > epoch ? 1 : 0;
        }
        int requiredCount = context.hasRule(ProtocolRule.AWAIT_EVERY_BARRIER) ? barrierEnds.length : 1;
        return barrierCount >= requiredCount || !context.hasRule(ProtocolRule.AWAIT_BARRIERS);
    }

    private void reclaimEpoch() {
        Variable outstanding = getOutstanding(firstUnreclaimedEpoch.get());
        moveCredit(outstanding.get(), outstanding, free);
        firstUnreclaimedEpoch.add(1);
    }

    private static void moveCredit(int amount, Variable source, Variable destination) {
        source.add(-amount);
        destination.add(amount);
    }
}
