package io.tidemark.protocol.admin;

import io.tidemark.protocol.Decimals;
import io.tidemark.protocol.base.InvalidInputException;

/**
 * Orders one user's commands from one sender, such as a browser tab or a host, whichever way they reach the ledger.
 *
 * @param number increases with each decision of {@code sender}
 */
public record DecisionOrder(String sender, long number) {
    public DecisionOrder {
        if (sender == null || !sender.matches("[!-~]{1,128}")) {
            throw new InvalidInputException("sender must have 1 to 128 printable ASCII characters");
        }
    }

    /** Parses the result of {@link #formatText}. */
    public static DecisionOrder parse(String text) {
        int separator = text.lastIndexOf(':');
        if (separator < 0) {
            throw new InvalidInputException(Decimals.quote(text) + " must have the form SENDER:NUMBER");
        }
        return new DecisionOrder(text.substring(0, separator), Decimals.parse(text.substring(separator + 1), 0));
    }

    public String formatText() {
        return sender + ":" + number;
    }
}
