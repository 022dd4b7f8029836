package io.tidemark.model.escrow;

import io.tidemark.escrow.lender.HoldStatus;
import io.tidemark.escrow.lender.Lender;
import io.tidemark.escrow.lender.Pool;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** The production {@link Lender} as a memoized function from a state and an input to the next state and the output. */
final class LenderAdapter {
    /** Longer than every timeout of the lender. */
    private static final long CLOCK_STEP_NS = TimeUnit.MINUTES.toNanos(1);

    private final Setup setup;
    private final int openingCapacity;
    private final Map<State, Map<Input, Step>> steps = new HashMap<>();

    record State(
            Bytes snapshot,
            long nowNs,
            long capacity,
            long capacityTarget,
            long settled,
            long settledTarget,
            long free,
            HoldStatus holdStatus,
            boolean isRecallComplete) {}

    record Step(State state, List<WireMessage> messages) {}

    sealed interface Input {}

    record Receive(int holder, WireMessage message) implements Input {}

    record Settle(int holder, int epoch, int amount) implements Input {}

    record ChangeTargets(int capacityChange, int settledChange) implements Input {}

    record LowerLimit(int amount) implements Input {}

    record StartHold(int amount) implements Input {}

    record EndHold(int withdrawnAmount) implements Input {}

    record Fence(int holder, int epoch) implements Input {}

    record Reclaim(int holder, int epoch) implements Input {}

    record AdvanceClock() implements Input {}

    LenderAdapter(Setup setup, int openingCapacity) {
        this.setup = setup;
        this.openingCapacity = openingCapacity;
    }

    State createInitialState() {
        return captureState(createLender(new ArrayList<>()), CLOCK_STEP_NS);
    }

    Step getStep(State state, Input input) {
        return steps.computeIfAbsent(state, key -> new HashMap<>())
                .computeIfAbsent(input, key -> runEntry(state, input));
    }

    private Lender createLender(List<WireMessage> messages) {
        return new Lender(
                Setup.LAYOUT,
                setup.opening(),
                Setup.POLICY,
                (receiver, buffer, offset, length) ->
                        messages.add(WireMessage.copyOf(receiver, buffer, offset, length)),
                resource -> openingCapacity);
    }

    private Step runEntry(State state, Input input) {
        List<WireMessage> messages = new ArrayList<>();
        Lender lender = createLender(messages);
        state.snapshot.restoreSnapshot(lender::readSnapshot);
        long nowNs = state.nowNs + (input instanceof AdvanceClock ? CLOCK_STEP_NS : 0);
        lender.beginEntry(nowNs);
        if (input instanceof Receive receive) {
            lender.onMessage(receive.holder, receive.message.toBuffer(), 0);
        } else if (input instanceof Fence fence) {
            lender.fenceEpoch(fence.holder, fence.epoch);
        } else if (input instanceof Reclaim reclaim) {
            lender.reclaimEpoch(reclaim.holder, reclaim.epoch);
        } else {
            changePool(lender, state, input);
        }
        lender.endEntry();
        return new Step(captureState(lender, nowNs), messages);
    }

    private void changePool(Lender lender, State state, Input input) {
        Pool pool = lender.getPool(setup.resource());
        if (input instanceof Settle fill) {
            lender.settleFill(pool, fill.holder, fill.epoch, fill.amount);
        } else if (input instanceof ChangeTargets change) {
            lender.setTargets(
                    pool, state.capacityTarget + change.capacityChange, state.settledTarget + change.settledChange);
        } else if (input instanceof LowerLimit change) {
            lender.setCapacityTarget(pool, state.capacityTarget - change.amount);
            lender.startRecall(pool);
        } else if (input instanceof StartHold hold) {
            lender.startHold(pool, hold.amount);
        } else if (input instanceof EndHold hold) {
            lender.endHold(pool);
            lender.setCapacityTarget(pool, state.capacityTarget - hold.withdrawnAmount);
        }
    }

    private State captureState(Lender lender, long nowNs) {
        Pool pool = lender.peekPool(setup.resource());
        return new State(
                Bytes.takeSnapshot(lender::writeSnapshot),
                nowNs,
                pool.getCapacity(),
                pool.getCapacity() - pool.getPendingCapacity(),
                pool.getSettled(),
                pool.getSettled() + pool.getPendingSettled(),
                pool.getFree(),
                pool.getHoldStatus(),
                pool.isRecallComplete());
    }
}
