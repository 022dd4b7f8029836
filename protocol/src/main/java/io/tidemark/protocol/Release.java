package io.tidemark.protocol;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;

/** Identifies this build. */
public final class Release {
    /** Such as {@code 0.2.0}. */
    public static final String VERSION = readVersion();

    private Release() {}

    private static String readVersion() {
        try (InputStream input = Release.class.getResourceAsStream("version.txt")) {
            return new String(input.readAllBytes(), US_ASCII);
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }
}
