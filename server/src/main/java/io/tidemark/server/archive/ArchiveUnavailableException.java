package io.tidemark.server.archive;

/** This replica cannot serve a query now, and the client should retry it. */
public final class ArchiveUnavailableException extends RuntimeException {
    private static final long serialVersionUID = 1;

    ArchiveUnavailableException(String message) {
        super(message);
    }
}
