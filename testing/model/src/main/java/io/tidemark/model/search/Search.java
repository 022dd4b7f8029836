package io.tidemark.model.search;

import io.tidemark.model.search.Model.Action;
import io.tidemark.model.search.Model.Assertion;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.agrona.collections.IntArrayList;

/** Visits every reachable state of a model, breadth first. State ids are in discovery order, so they are the queue. */
public final class Search {
    private final Model model;
    private final Variable[] variables;
    private final StateTable states;
    private final int[] current;
    private final int[] successor;
    private final IntArrayList parentStates = new IntArrayList();
    private final IntArrayList parentActions = new IntArrayList();

    private Search(Model model) {
        this.model = model;
        variables = model.variables.toArray(Variable[]::new);
        states = StateTable.create(0, variables.length);
        current = new int[variables.length];
        successor = new int[variables.length];
    }

    /** Stops at the first violation. If an action throws, the exception is rethrown with the trace that led to it. */
    public static Outcome checkModel(Model model) {
        return new Search(model).visitStates();
    }

    private Outcome visitStates() {
        storeState(0, 0);
        for (int state = 0; state < parentStates.size(); state++) {
            loadState(state);
            for (Assertion assertion : model.assertions) {
                if (!assertion.condition().getAsBoolean()) {
                    return new Outcome(parentStates.size(), assertion.property(), buildTrace(state));
                }
            }
            for (int action = 0; action < model.actions.size(); action++) {
                if (model.actions.get(action).guard().getAsBoolean()) {
                    runAction(state, model.actions.get(action));
                    storeState(state, action);
                    restoreVariables();
                }
            }
        }
        return new Outcome(parentStates.size(), null, List.of());
    }

    private void runAction(int state, Action action) {
        try {
            action.effect().run();
        } catch (AssertionError | RuntimeException e) {
            restoreVariables();
            String description = action.description().get();
            throw new IllegalStateException(
                    "action '" + description + "' failed after:\n" + String.join("\n", buildTrace(state)), e);
        }
    }

    private void storeState(int parentState, int parentAction) {
        for (int i = 0; i < variables.length; i++) {
            successor[i] = variables[i].get();
        }
        if (states.storeVector(successor) == parentStates.size()) {
            parentStates.addInt(parentState);
            parentActions.addInt(parentAction);
        }
    }

    private void loadState(int state) {
        states.loadVector(state, current);
        restoreVariables();
    }

    private void restoreVariables() {
        for (int i = 0; i < variables.length; i++) {
            variables[i].set(current[i]);
        }
    }

    private List<String> buildTrace(int lastState) {
        Deque<String> steps = new ArrayDeque<>();
        for (int state = lastState; state != 0; state = parentStates.getInt(state)) {
            loadState(parentStates.getInt(state));
            steps.addFirst(
                    model.actions.get(parentActions.getInt(state)).description().get());
        }
        return List.copyOf(steps);
    }
}
