package io.tidemark.protocol;

import java.util.Locale;

/** The text form of the protocol's enums, as used in files, JSON and FIX. */
public final class Codes {
    private Codes() {}

    /** Returns a code such as {@code insufficient_funds}, or an empty string for {@code NONE} and an absent value. */
    public static String getCode(Enum<?> value) {
        String name = value.name();
        return name.equals("NONE") || name.equals("NULL_VAL") ? "" : name.toLowerCase(Locale.ROOT);
    }
}
