package io.tidemark.model.escrow;

import io.tidemark.model.check.Property;
import io.tidemark.model.escrow.Environment.FencePhase;
import io.tidemark.model.search.Model;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Connects the holders and the ledger, and states the properties. */
final class EscrowModel {
    private static final int MAX_REQUESTS_PER_EVENT = 3;

    private final Environment environment;
    private final List<HolderModel> holders;
    private final LedgerModel ledger;

    private EscrowModel(Environment environment, int eventCount) {
        this.environment = environment;
        holders = IntStream.range(0, environment.configuration.holderCount())
                .mapToObj(group -> new HolderModel(environment, group))
                .toList();
        ledger = new LedgerModel(environment, holders);
        for (int group = 0; group < holders.size(); group++) {
            for (int amount : environment.configuration.amounts()) {
                addClaim(group, amount);
            }
        }
        Model model = environment.model;
        model.addAssertion(
                Property.NO_DOUBLE_SPENDING,
                () -> getCommitted() + getAvailable() <= getPool().capacity());
        model.addAssertion(
                Property.WITHIN_CAPACITY, () -> getCommitted() <= getPool().capacity());
        model.addAssertion(Property.LIMIT_BINDS_WHEN_ACKNOWLEDGED, this::isLimitBinding);
        model.addAssertion(
                Property.BOUNDED_REQUESTS,
                () -> sumOverHolders(holder -> holder.getState().requestCount())
                        <= (long) MAX_REQUESTS_PER_EVENT * eventCount);
        assertWhenQuiescent(
                Property.CONSERVATION,
                () -> getCommitted() + getAvailable() == getPool().capacity());
        assertWhenQuiescent(Property.NO_STALE_DENIAL, this::areDenialsCurrent);
        assertWhenQuiescent(Property.PROGRESS, this::isEverythingAnswered);
        environment.addStepAssertion(Property.NO_FALSE_REJECT);
        environment.addStepAssertion(Property.WITHDRAWAL_AFTER_RECALL);
    }

    static Model createModel(EscrowConfiguration configuration, int eventCount, @Nullable EscrowRule removedRule) {
        return new EscrowModel(new Environment(configuration, eventCount, removedRule), eventCount).environment.model;
    }

    private void addClaim(int group, int amount) {
        HolderModel holder = holders.get(group);
        String description = Setup.LAYOUT.getGroupName(group) + " claims " + amount;
        environment.addEvent(EscrowEvent.CLAIM, description, () -> holder.findFreeClaimId() >= 0, () -> {
            environment.isGrantRequired.set(isQuiescent()
                    && holders.stream().noneMatch(HolderModel::hasParkedOrder)
                    && amount <= getAvailable() + getUsableReservedLots());
            holder.claimCredit(amount);
        });
    }

    private void assertWhenQuiescent(Property property, BooleanSupplier condition) {
        environment.model.addAssertion(
                property, () -> !isQuiescent() || getReservedLots() > 0 || condition.getAsBoolean());
    }

    private boolean isQuiescent() {
        FencePhase phase = environment.fencePhase.get();
        return environment.model.areChannelsEmpty()
                && (phase == FencePhase.NONE || phase == FencePhase.RECLAIMED)
                && holders.stream().noneMatch(HolderModel::isUnawareOfFence);
    }

    private LenderAdapter.State getPool() {
        return ledger.getState();
    }

    /** Lots are counted at the holders. Margin counts as far as it is collected, since the rest is reported as pending. */
    private long getCommitted() {
        long committed = sumOverHolders(HolderModel::getFrozen);
        if (!environment.setup.isFunds()) {
            return committed + sumOverHolders(HolderModel::getHeldLots);
        }
        return committed
                + sumOverHolders(HolderModel::getUnreportedLots)
                + getPool().settled();
    }

    private long getAvailable() {
        return getPool().free() + sumOverHolders(HolderModel::getIdle);
    }

    private long getReservedLots() {
        return sumOverHolders(HolderModel::getReservedLots);
    }

    /** Returns what the release of all reservations would add to the available lots. A lower limit takes the rest. */
    private long getUsableReservedLots() {
        return Math.max(
                0,
                getReservedLots() - Math.max(0, getPool().capacity() - getPool().capacityTarget()));
    }

    private boolean isLimitBinding() {
        return environment.setup.isFunds()
                || !ledger.isLimitAcknowledged()
                || getAvailable() <= Math.max(0, getPool().capacityTarget() - getCommitted());
    }

    private boolean areDenialsCurrent() {
        return holders.stream().allMatch(holder -> holder.getState().smallestDeniedClaim() > getAvailable());
    }

    private boolean isEverythingAnswered() {
        boolean hasDeficit = getPool().capacity() > getPool().capacityTarget()
                || getPool().settled() < getPool().settledTarget();
        return holders.stream().noneMatch(HolderModel::hasParkedOrder)
                && !ledger.isWithdrawing()
                && ledger.isLimitAcknowledged()
                && (!hasDeficit || getAvailable() == 0);
    }

    private long sumOverHolders(ToLongFunction<HolderModel> amountOf) {
        long sum = 0;
        for (HolderModel holder : holders) {
            sum += amountOf.applyAsLong(holder);
        }
        return sum;
    }
}
