package io.tidemark.fix.store;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Supplier;

/** Unused instances of one class. It holds at most as many as were ever in use together. */
public final class ObjectPool<T> {
    private final Supplier<T> factory;
    private final Deque<T> unusedInstances = new ArrayDeque<>();

    public ObjectPool(Supplier<T> factory) {
        this.factory = factory;
    }

    /** Returns an instance whose fields the caller must set. */
    public T acquire() {
        return unusedInstances.isEmpty() ? factory.get() : unusedInstances.pop();
    }

    public void clearInstances() {
        unusedInstances.clear();
    }

    public void release(T instance) {
        unusedInstances.push(instance);
    }
}
