package io.tidemark.protocol.user;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.util.HexFormat;

/** Bearer tokens. They hold 192 random bits, so a fast hash without a salt is enough to store them. */
public final class Tokens {
    /** The hash of no bytes, which a shell computes from an unset variable. */
    public static final String EMPTY_TOKEN_HASH = "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855";

    private static final int TOKEN_BYTE_COUNT = 24;
    private static final SecureRandom RANDOM = new SecureRandom();

    private Tokens() {}

    public static String generateToken() {
        byte[] bytes = new byte[TOKEN_BYTE_COUNT];
        RANDOM.nextBytes(bytes);
        return HexFormat.of().formatHex(bytes);
    }

    public static boolean hasGeneratedFormat(String token) {
        return token.matches("[0-9a-f]{" + 2 * TOKEN_BYTE_COUNT + "}");
    }

    /** Returns the SHA-256 hash of {@code token} in lower-case hexadecimal. */
    public static String hashToken(String token) {
        return HexFormat.of().formatHex(createSha256().digest(token.getBytes(UTF_8)));
    }

    public static MessageDigest createSha256() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every Java platform must provide SHA-256", e);
        }
    }
}
