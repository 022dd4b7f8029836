package io.tidemark.protocol.base;

/** Checks that always run. A violation is a bug and stops the process. The overloads allocate only on failure. */
public final class Invariant {
    private Invariant() {}

    public static void check(boolean condition, String description) {
        if (!condition) {
            throw createViolation(description);
        }
    }

    public static void check(boolean condition, String description, long value) {
        if (!condition) {
            throw createViolation(description + " (value " + value + ")");
        }
    }

    public static void check(boolean condition, String description, long firstValue, long secondValue) {
        if (!condition) {
            throw createViolation(description + " (values " + firstValue + ", " + secondValue + ")");
        }
    }

    public static AssertionError createViolation(String description) {
        return new AssertionError("invariant violated: " + description);
    }
}
