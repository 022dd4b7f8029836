package io.tidemark.reference.model;

import io.tidemark.protocol.Codes;
import io.tidemark.protocol.admin.Scope;
import io.tidemark.protocol.base.InvalidInputException;

/** The kind of owner that a position limit applies to. */
public enum LimitScope {
    MEMBER,
    GROUP;

    /** Returns the lower-case name used in files and JSON. */
    public String getCode() {
        return Codes.getCode(this);
    }

    public static LimitScope fromScope(Scope scope) {
        return switch (scope) {
            case MEMBER -> MEMBER;
            case GROUP -> GROUP;
            case ACCOUNT -> throw new InvalidInputException("scope of a position limit must be member or group");
        };
    }
}
