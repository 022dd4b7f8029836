package io.tidemark.protocol.base;

/** Bad input from a user. The message names the file and line or the field, and is shown without a stack trace. */
public class InvalidInputException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public InvalidInputException(String message) {
        super(message);
    }

    public InvalidInputException(String message, Throwable cause) {
        super(message, cause);
    }
}
