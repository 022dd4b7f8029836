package io.tidemark.replication.entry;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;

/**
 * Loads the components of a state machine into the processor's cache: the objects that it refers to through final fields, and
 * the headers of their arrays. A short entry uses most of them once, and would wait for each cache miss in turn. Here the misses
 * overlap. It changes no state ({@code journal/gateway-speed.md}).
 */
final class ComponentPrefetcher {
    private final Object[] components;

    /** The compiler would remove a load whose value is not stored. */
    @SuppressWarnings("UnusedVariable")
    private int loadedValues;

    ComponentPrefetcher(Object stateMachine) {
        List<Object> found = new ArrayList<>();
        addComponents(stateMachine, found, Collections.newSetFromMap(new IdentityHashMap<>()));
        components = found.toArray();
    }

    int getComponentCount() {
        return components.length;
    }

    void loadComponents() {
        int sum = 0;
        for (Object component : components) {
            sum += component.getClass() == Object.class ? 1 : 0;
        }
        loadedValues = sum;
    }

    /** A field of an interface type may lead out of the state machine, and the JDK's classes are closed to reflection. */
    private static void addComponents(Object owner, List<Object> found, Set<Object> visited) {
        for (Class<?> type = owner.getClass(); !type.getModule().isNamed(); type = type.getSuperclass()) {
            for (Field field : type.getDeclaredFields()) {
                Object value = isComponent(field) ? readField(field, owner) : null;
                if (value != null && visited.add(value)) {
                    found.add(value);
                    if (!field.getType().isInterface() && !field.getType().isArray()) {
                        addComponents(value, found, visited);
                    }
                }
            }
        }
    }

    private static boolean isComponent(Field field) {
        int modifiers = field.getModifiers();
        return !Modifier.isStatic(modifiers)
                && !field.getType().isPrimitive()
                && (Modifier.isFinal(modifiers) || field.getType().isArray());
    }

    private static Object readField(Field field, Object owner) {
        try {
            field.setAccessible(true);
            return field.get(owner);
        } catch (IllegalAccessException error) {
            throw new LinkageError("cannot read " + field, error);
        }
    }
}
