package io.tidemark.client;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** A request never left the client, because its queue was full, its gateway was overloaded or the client was closed. It has no effect. */
public final class RequestNotSentException extends IOException {
    private static final long serialVersionUID = 1;

    RequestNotSentException(String message, @Nullable Throwable cause) {
        super("request not sent: " + message, cause);
    }
}
