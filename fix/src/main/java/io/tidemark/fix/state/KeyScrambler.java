package io.tidemark.fix.state;

import java.util.SplittableRandom;

/** Keeps a client from choosing keys that collide in a hash table. No output and no snapshot depends on it. */
final class KeyScrambler {
    private static final long MULTIPLIER = new SplittableRandom().nextLong() | 1;

    private KeyScrambler() {}

    /** A bijection that differs between processes. */
    static long scrambleKey(long key) {
        return Long.rotateLeft(key * MULTIPLIER, Integer.SIZE);
    }
}
