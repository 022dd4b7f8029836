package io.tidemark.benchmarks.scenario;

import java.io.PrintWriter;
import java.math.BigDecimal;
import java.math.MathContext;

/** Prints figures as they are measured. A figure without a sample is NaN, which misses every target. */
final class FigureTable {
    private static final MathContext PRECISION = new MathContext(6);

    private final PrintWriter output;
    private int missCount;

    FigureTable(PrintWriter output) {
        this.output = output;
    }

    static String formatValue(double value) {
        if (!Double.isFinite(value)) {
            return "none";
        }
        return value == Math.rint(value)
                ? Long.toString((long) value)
                : BigDecimal.valueOf(value)
                        .round(PRECISION)
                        .stripTrailingZeros()
                        .toPlainString();
    }

    void addHeading(String text) {
        output.println("# " + text);
    }

    void addFigure(String name, Number value) {
        output.printf("%-68s %12s%n", name, formatValue(value.doubleValue()));
    }

    void addFigure(String name, Number value, Target target) {
        boolean isMet = target.condition().test(value.doubleValue());
        missCount += isMet ? 0 : 1;
        output.printf(
                "%-68s %12s  %-10s %s%n",
                name, formatValue(value.doubleValue()), target.description(), isMet ? "met" : "MISSED");
    }

    boolean areTargetsMet() {
        return missCount == 0;
    }
}
