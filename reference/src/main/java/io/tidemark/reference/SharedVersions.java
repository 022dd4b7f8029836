package io.tidemark.reference;

import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.ref.WeakReference;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The versions in use that derive from one opening {@link ReferenceData}. Each replica applies a change or reads a snapshot by itself,
 * and then adopts the equal version of another, so that a process holds it once. Thread-safe.
 */
final class SharedVersions {
    private static final class Entry extends WeakReference<ReferenceData> {
        final byte[] digest;

        Entry(ReferenceData version, byte[] digest) {
            super(version);
            this.digest = digest;
        }
    }

    private final List<Entry> entries = new ArrayList<>();

    /** Returns the first instance in use that equals {@code version}. It is {@code opening} for data that has not changed. */
    ReferenceData internVersion(ReferenceData opening, ReferenceData version) {
        byte[] digest = computeDigest(version);
        synchronized (entries) {
            if (entries.isEmpty()) {
                entries.add(new Entry(opening, computeDigest(opening)));
            }
            entries.removeIf(entry -> entry.refersTo(null));
            for (Entry entry : entries) {
                ReferenceData shared = entry.get();
                if (shared != null
                        && Arrays.equals(entry.digest, digest)
                        && shared.accounts.isSameExtension(version.accounts)) {
                    return shared;
                }
            }
            entries.add(new Entry(version, digest));
            return version;
        }
    }

    /** Covers everything but the accounts, which most changes keep. */
    private static byte[] computeDigest(ReferenceData version) {
        try {
            MessageDigest digest = MessageDigest.getInstance("SHA-256");
            try (var output = new DataOutputStream(
                    new BufferedOutputStream(new DigestOutputStream(OutputStream.nullOutputStream(), digest)))) {
                ReferenceDataCodec.write(version, /* opening= */ version, output);
            }
            return digest.digest();
        } catch (IOException | NoSuchAlgorithmException error) {
            throw new IllegalStateException("cannot compute the SHA-256 of the reference data", error);
        }
    }
}
