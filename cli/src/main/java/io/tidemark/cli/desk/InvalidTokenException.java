package io.tidemark.cli.desk;

import io.tidemark.cli.CommandFailedException;

/** The API responded with status 401. */
final class InvalidTokenException extends CommandFailedException {
    private static final long serialVersionUID = 1;

    InvalidTokenException(String message) {
        super(message);
    }
}
