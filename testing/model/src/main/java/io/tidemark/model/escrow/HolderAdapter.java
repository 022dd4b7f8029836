package io.tidemark.model.escrow;

import io.tidemark.escrow.holder.ClaimResult;
import io.tidemark.escrow.holder.Holder;
import io.tidemark.escrow.holder.Slice;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The production {@link Holder} as a memoized function from a state and an input to the next state and the output. */
final class HolderAdapter {
    private final Setup setup;
    private final int group;
    private final int maxClaim;
    private final Map<State, Map<Input, Step>> steps = new HashMap<>();

    /** @param smallestDeniedClaim the smallest claim that is denied without asking the ledger */
    record State(
            Bytes snapshot,
            int epoch,
            long idle,
            long smallestDeniedClaim,
            long requestCount,
            boolean isAwaitingCredit) {}

    record Step(State state, List<WireMessage> messages, Map<Long, ClaimResult> resultsByClaimId) {}

    sealed interface Input {}

    record Claim(long claimId, int amount) implements Input {}

    record Abandon(long claimId) implements Input {}

    record Release(int amount, int epoch) implements Input {}

    record Reserve(int lots) implements Input {}

    record Unreserve(int lots) implements Input {}

    record ExpireDenial() implements Input {}

    record AdvanceEpoch(int epoch) implements Input {}

    record Receive(WireMessage message) implements Input {}

    HolderAdapter(Setup setup, int group, int maxClaim) {
        this.setup = setup;
        this.group = group;
        this.maxClaim = maxClaim;
    }

    State createInitialState() {
        return captureState(createHolder(new ArrayList<>(), new HashMap<>()));
    }

    Step getStep(State state, Input input) {
        return steps.computeIfAbsent(state, key -> new HashMap<>())
                .computeIfAbsent(input, key -> runEntry(state, input));
    }

    private Holder createHolder(List<WireMessage> messages, Map<Long, ClaimResult> results) {
        return new Holder(
                group,
                Setup.LAYOUT,
                setup.opening(),
                Setup.POLICY,
                (receiver, buffer, offset, length) ->
                        messages.add(WireMessage.copyOf(receiver, buffer, offset, length)),
                results::put);
    }

    private Step runEntry(State state, Input input) {
        List<WireMessage> messages = new ArrayList<>();
        Map<Long, ClaimResult> results = new HashMap<>();
        Holder holder = createHolder(messages, results);
        state.snapshot.restoreSnapshot(holder::readSnapshot);
        holder.beginEntry(0);
        Slice slice = holder.getSlice(setup.resource());
        if (input instanceof Claim claim) {
            results.put(claim.claimId, holder.claimCredit(slice, claim.amount, claim.claimId, Long.MAX_VALUE));
        } else if (input instanceof Abandon abandon) {
            holder.abandonClaim(abandon.claimId);
        } else if (input instanceof Release release) {
            holder.releaseCredit(slice, release.amount, release.epoch);
        } else if (input instanceof Reserve reserve) {
            holder.tryTake(slice, reserve.lots);
            holder.addProvisional(slice, reserve.lots, holder.getEpoch());
        } else if (input instanceof Unreserve unreserve) {
            holder.addProvisional(slice, -unreserve.lots, holder.getEpoch());
            holder.unreserveCredit(slice, unreserve.lots);
        } else if (input instanceof ExpireDenial) {
            holder.expireDenial(slice);
        } else if (input instanceof AdvanceEpoch advance) {
            holder.advanceEpoch(advance.epoch);
        } else if (input instanceof Receive receive) {
            holder.onMessage(receive.message.toBuffer(), 0);
        }
        holder.endEntry();
        return new Step(captureState(holder), messages, results);
    }

    /** Probes {@code holder} with claims after the snapshot, so it must not be used afterwards. */
    private State captureState(Holder holder) {
        Bytes snapshot = Bytes.takeSnapshot(holder::writeSnapshot);
        Slice slice = holder.getSlice(setup.resource());
        boolean isAwaitingCredit = holder.isAwaitingCredit(slice);
        long smallestDeniedClaim = Long.MAX_VALUE;
        for (long amount = maxClaim; amount > slice.getIdle(); amount--) {
            long unusedClaimId = -amount;
            if (holder.claimCredit(slice, amount, unusedClaimId, Long.MAX_VALUE) == ClaimResult.DENIED) {
                smallestDeniedClaim = amount;
            }
        }
        return new State(
                snapshot,
                holder.getEpoch(),
                slice.getIdle(),
                smallestDeniedClaim,
                holder.getRequestCount(),
                isAwaitingCredit);
    }
}
