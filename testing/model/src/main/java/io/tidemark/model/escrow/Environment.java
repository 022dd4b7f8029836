package io.tidemark.model.escrow;

import io.tidemark.model.check.Property;
import io.tidemark.model.search.Cell;
import io.tidemark.model.search.Channel;
import io.tidemark.model.search.Model;
import io.tidemark.model.search.Variable;
import java.util.EnumSet;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Everything around the holders and the lender: the budget of events, the engines, and the progress of the fence. */
final class Environment {
    static final int FENCED_GATEWAY = 0;

    final Model model = new Model();
    final EscrowConfiguration configuration;
    final Setup setup;

    /** Opening fills, and the closing fills that must follow them because they are in the same contract. */
    final Channel<LenderAdapter.Input> openingFills = model.createChannel();

    /** Closing fills from another engine, which overtake the opening fills or are overtaken by them. */
    final Channel<LenderAdapter.Input> closingFills = model.createChannel();

    final Cell<FencePhase> fencePhase = model.createCell(FencePhase.NONE);

    /** Whether the latest event was a claim that fitted, in a quiescent state. */
    final Cell<Boolean> isGrantRequired = model.createCell(false);

    private final Cell<Set<Property>> violations = model.createCell(Set.of());
    private final Variable remainingEvents;
    private final @Nullable EscrowRule removedRule;

    /** The fence may come from another shard, so the gateway can learn of it in any phase after {@code NONE}. */
    enum FencePhase {
        NONE,
        STARTED,
        FENCED,
        RECLAIMED
    }

    Environment(EscrowConfiguration configuration, int eventCount, @Nullable EscrowRule removedRule) {
        this.configuration = configuration;
        this.removedRule = removedRule;
        setup = Setup.create(configuration.isFunds(), configuration.capacity());
        remainingEvents = model.createVariable(eventCount);
    }

    boolean hasRule(EscrowRule rule) {
        return rule != removedRule;
    }

    void addEvent(EscrowEvent event, String description, BooleanSupplier guard, Runnable effect) {
        if (configuration.events().contains(event)) {
            model.addAction(description, () -> remainingEvents.get() > 0 && guard.getAsBoolean(), () -> {
                remainingEvents.add(-1);
                isGrantRequired.set(false);
                effect.run();
            });
        }
    }

    void sendMessage(Channel<WireMessage> channel, WireMessage message) {
        if (removedRule == null) {
            channel.send(message);
        } else {
            removedRule.corruptMessage(message).ifPresent(channel::send);
        }
    }

    /** Returns the sum of the opening fills of {@code holder} that the ledger has not received. */
    int getUnreportedLots(int holder) {
        int lots = 0;
        for (LenderAdapter.Input input : openingFills.getMessages()) {
            if (input instanceof LenderAdapter.Settle fill && fill.holder() == holder && fill.amount() > 0) {
                lots += fill.amount();
            }
        }
        return lots;
    }

    /** Returns whether the engines can no longer fill orders of {@code epoch} of {@code holder}. */
    boolean isReclaimed(int holder, int epoch) {
        return holder == FENCED_GATEWAY && epoch == 0 && fencePhase.get() == FencePhase.RECLAIMED;
    }

    /** Asserts a property of steps, as opposed to states. {@link #checkStep} reports its violations. */
    void addStepAssertion(Property property) {
        model.addAssertion(property, () -> !violations.get().contains(property));
    }

    void checkStep(Property property, boolean holds) {
        if (!holds) {
            violations.set(EnumSet.of(property));
        }
    }
}
