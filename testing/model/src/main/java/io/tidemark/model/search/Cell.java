package io.tidemark.model.search;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** An immutable value that is part of a model's state. Each distinct value is stored once, and a state holds its id. */
public final class Cell<T> {
    private final List<T> values = new ArrayList<>();
    private final Map<T, Integer> ids = new HashMap<>();
    private final Variable id;

    Cell(Variable id, T initialValue) {
        this.id = id;
        set(initialValue);
    }

    public T get() {
        return values.get(id.get());
    }

    public void set(T value) {
        id.set(ids.computeIfAbsent(value, this::addValue));
    }

    private int addValue(T value) {
        values.add(value);
        return values.size() - 1;
    }
}
