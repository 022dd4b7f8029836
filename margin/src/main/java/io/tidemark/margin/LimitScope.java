package io.tidemark.margin;

import java.util.Locale;

/** The kind of owner that a position limit applies to. */
public enum LimitScope {
    MEMBER,
    GROUP;

    /** Returns the lower-case name used in files and JSON. */
    public String getCode() {
        return name().toLowerCase(Locale.ROOT);
    }
}
