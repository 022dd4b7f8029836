package io.tidemark.verifier.input;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The values that an operator has set in turn. Each can have been in force from its sending until the next one was complete. */
public final class SettingHistory<T> {
    private record Change<T>(long sentUs, long completedUs, T value) {}

    private final List<Change<T>> changes = new ArrayList<>();

    public SettingHistory(T initialValue) {
        addChange(Long.MIN_VALUE, Long.MIN_VALUE, initialValue);
    }

    public void addChange(long sentUs, long completedUs, T value) {
        changes.add(new Change<>(sentUs, completedUs, value));
    }

    /** Returns whether a value that satisfies {@code condition} can have been in force at some instant of the interval. */
    public boolean allowsValue(long startUs, long endUs, Predicate<T> condition) {
        for (int index = 0; index < changes.size() && changes.get(index).sentUs() <= endUs; index++) {
            boolean isReplaced =
                    index + 1 < changes.size() && changes.get(index + 1).completedUs() < startUs;
            if (!isReplaced && condition.test(changes.get(index).value())) {
                return true;
            }
        }
        return false;
    }

    public Stream<T> streamValues() {
        return changes.stream().map(Change::value);
    }
}
