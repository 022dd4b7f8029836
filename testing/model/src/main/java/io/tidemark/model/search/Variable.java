package io.tidemark.model.search;

/** An integer that is part of a model's state. */
public final class Variable {
    private int value;

    Variable(int value) {
        this.value = value;
    }

    public int get() {
        return value;
    }

    public void set(int value) {
        this.value = value;
    }

    public void add(int amount) {
        value += amount;
    }

    public void decrementIfPositive() {
        if (value > 0) {
            value--;
        }
    }
}
