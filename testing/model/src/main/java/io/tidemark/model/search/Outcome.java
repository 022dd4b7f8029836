package io.tidemark.model.search;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The result of a search.
 *
 * @param violatedProperty null if every assertion holds in every reachable state
 * @param trace a shortest sequence of actions that leads to the violation
 */
public record Outcome(int stateCount, @Nullable Enum<?> violatedProperty, List<String> trace) {}
