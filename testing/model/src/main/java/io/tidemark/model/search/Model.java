package io.tidemark.model.search;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * A transition system. All of its state must be in the variables, cells and channels created here: the search loads a
 * state into them, runs one action atomically and reads the successor back.
 */
public final class Model {
    final List<Variable> variables = new ArrayList<>();
    final List<Action> actions = new ArrayList<>();
    final List<Assertion> assertions = new ArrayList<>();
    private final List<Channel<?>> channels = new ArrayList<>();

    record Action(Supplier<String> description, BooleanSupplier guard, Runnable effect) {}

    record Assertion(Enum<?> property, BooleanSupplier condition) {}

    public Variable createVariable(int initialValue) {
        var variable = new Variable(initialValue);
        variables.add(variable);
        return variable;
    }

    public <T> Cell<T> createCell(T initialValue) {
        return new Cell<>(createVariable(0), initialValue);
    }

    public <M> Channel<M> createChannel() {
        Channel<M> channel = new Channel<>(createCell(List.of()));
        channels.add(channel);
        return channel;
    }

    public void addAction(String description, BooleanSupplier guard, Runnable effect) {
        actions.add(new Action(() -> description, guard, effect));
    }

    /** Adds the action that passes the first message of {@code channel} to {@code handler}. */
    public <M> void addReceiver(String receiverName, Channel<M> channel, Consumer<M> handler) {
        actions.add(new Action(
                () -> receiverName + " receives " + channel.peek(),
                () -> !channel.isEmpty(),
                () -> handler.accept(channel.receive())));
    }

    /** Requires {@code condition} in every reachable state. It must not change the state. */
    public void addAssertion(Enum<?> property, BooleanSupplier condition) {
        assertions.add(new Assertion(property, condition));
    }

    /** Removes the assertions of all other properties. */
    public void retainAssertions(Enum<?> property) {
        assertions.removeIf(assertion -> !assertion.property.equals(property));
    }

    public boolean areChannelsEmpty() {
        for (Channel<?> channel : channels) {
            if (!channel.isEmpty()) {
                return false;
            }
        }
        return true;
    }
}
