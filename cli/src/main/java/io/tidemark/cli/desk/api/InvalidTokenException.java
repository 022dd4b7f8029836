package io.tidemark.cli.desk.api;

import io.tidemark.cli.io.CommandFailedException;

/** The API responded with status 401. */
public final class InvalidTokenException extends CommandFailedException {
    private static final long serialVersionUID = 1;

    InvalidTokenException(String message) {
        super(message);
    }
}
