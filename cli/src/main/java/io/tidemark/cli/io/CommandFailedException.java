package io.tidemark.cli.io;

/** An operation on valid input failed. The message is shown without a stack trace, and the exit code is 1. */
public class CommandFailedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public CommandFailedException(String message) {
        super(message);
    }
}
