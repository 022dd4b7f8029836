package io.tidemark.upgrade.reflect;

import java.lang.reflect.Field;

/** Reads the private state of a frozen class, for the importers. */
public final class PrivateFields {
    private PrivateFields() {}

    /** Returns the field {@code name} of {@code owner}. For a primitive field, {@code type} is its wrapper class. */
    public static <T> T getField(Object owner, String name, Class<T> type) {
        try {
            Field field = owner.getClass().getDeclaredField(name);
            field.setAccessible(true);
            return type.cast(field.get(owner));
        } catch (ReflectiveOperationException error) {
            throw new LinkageError("cannot read the field " + name + " of " + owner.getClass(), error);
        }
    }
}
