package io.tidemark.benchmarks.scenario;

import java.util.function.DoublePredicate;

/** A condition on a figure. */
record Target(String description, DoublePredicate condition) {
    static Target below(double limit) {
        return new Target("< " + FigureTable.formatValue(limit), value -> value < limit);
    }

    static Target atMost(double limit) {
        return new Target("<= " + FigureTable.formatValue(limit), value -> value <= limit);
    }

    static Target atLeast(double limit) {
        return new Target(">= " + FigureTable.formatValue(limit), value -> value >= limit);
    }

    static Target equalTo(long expected) {
        return new Target("= " + expected, value -> value == expected);
    }
}
