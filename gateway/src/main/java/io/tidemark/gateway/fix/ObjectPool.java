package io.tidemark.gateway.fix;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Supplier;

/** Unused instances of one class. It holds at most as many as were ever in use together. */
final class ObjectPool<T> {
    private final Supplier<T> factory;
    private final Deque<T> unusedInstances = new ArrayDeque<>();

    ObjectPool(Supplier<T> factory) {
        this.factory = factory;
    }

    /** Returns an instance whose fields the caller must set. */
    T acquire() {
        return unusedInstances.isEmpty() ? factory.get() : unusedInstances.pop();
    }

    void clearInstances() {
        unusedInstances.clear();
    }

    void release(T instance) {
        unusedInstances.push(instance);
    }
}
