package io.tidemark.margin;

import io.tidemark.protocol.Codes;

/** The kind of owner that a position limit applies to. */
public enum LimitScope {
    MEMBER,
    GROUP;

    /** Returns the lower-case name used in files and JSON. */
    public String getCode() {
        return Codes.getCode(this);
    }
}
