package io.tidemark.client;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * A request was not answered before its timeout, or before the client closed. It is not rejected: it may have taken
 * effect, or may still do so.
 */
public final class OutcomeUnknownException extends IOException {
    private static final long serialVersionUID = 1;

    public OutcomeUnknownException(String message, @Nullable Throwable cause) {
        super("outcome unknown: " + message, cause);
    }
}
