package io.tidemark.cli.desk.api;

import io.tidemark.protocol.Decimals;
import io.tidemark.protocol.base.InvalidInputException;

/** Parses the values of the command line. */
public final class Arguments {
    private Arguments() {}

    /** Returns {@code text} in units of 10<sup>-scale</sup>, or throws an error that names {@code label}. */
    public static long parseDecimal(String label, String text, int scale) {
        try {
            return Decimals.parse(text, scale);
        } catch (InvalidInputException error) {
            throw new InvalidInputException(label + " " + error.getMessage(), error);
        }
    }
}
