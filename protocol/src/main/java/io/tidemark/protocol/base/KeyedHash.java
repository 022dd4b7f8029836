package io.tidemark.protocol.base;

import java.security.SecureRandom;

/**
 * Hashes values that clients choose, with a secret of the process, so that they cannot choose values that collide. No
 * output and no snapshot may depend on a result.
 */
public final class KeyedHash {
    private static final long SECRET = new SecureRandom().nextLong();
    private static final long FIRST_MULTIPLIER = 0x9E3779B97F4A7C15L;
    private static final long SECOND_MULTIPLIER = 0xBF58476D1CE4E5B9L;
    private static final long PAIR_MULTIPLIER = mixValue(1) | 1;

    private KeyedHash() {}

    /** Different values have different results, so the result can replace the value as the key of a map. */
    public static long mixValue(long value) {
        long mixed = (value ^ SECRET) * FIRST_MULTIPLIER;
        mixed = (mixed ^ (mixed >>> Integer.SIZE)) * SECOND_MULTIPLIER;
        return mixed ^ (mixed >>> Integer.SIZE);
    }

    public static long mixPair(long first, long second) {
        return mixValue(first * PAIR_MULTIPLIER + second);
    }
}
