package io.tidemark.fix.state;

import io.tidemark.fix.message.FixLimits;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.DigestException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/**
 * The {@code ClOrdID}s of the trading day that no {@link SessionOrders} holds: the evicted ones, and those of mass
 * cancels. Each session's {@link ClOrdIdHistory} gets 64 bits of a cryptographic hash of an id, and the id as a prefix and
 * a counter, which is the number at its end.
 */
public final class ClOrdIdArchive {
    private static final int MAX_COUNTER_DIGITS = 18;

    private final MessageDigest digest;
    private final ByteBuffer digestBuffer = ByteBuffer.allocate(Long.BYTES + FixLimits.MAX_ID_LENGTH);

    /** The fingerprints from a snapshot of version 2, which does not tell their sessions. */
    private ClOrdIdHistory inheritedHistory = new ClOrdIdHistory();

    private int tradingDay;

    public ClOrdIdArchive() {
        try {
            digest = MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException error) {
            throw new IllegalStateException(error);
        }
    }

    /** Returns the number of settlements so far. */
    public int getTradingDay() {
        return tradingDay;
    }

    public void startNextDay(Iterable<FixSession> sessions) {
        tradingDay++;
        inheritedHistory = new ClOrdIdHistory();
        for (FixSession session : sessions) {
            session.history = new ClOrdIdHistory();
            session.hasUnknownHistory = false;
        }
    }

    public void addId(FixSession session, ClOrdId id) {
        int prefixLength = findPrefixLength(id);
        if (session.history.hasAllFingerprints()) {
            session.history.addFingerprint(computeFingerprint(session, id, id.length()));
        }
        session.history.addCounter(computeFingerprint(session, id, prefixLength), parseCounter(id, prefixLength));
    }

    public boolean containsId(FixSession session, ClOrdId id) {
        if (session.history.getEntryCount() + inheritedHistory.getEntryCount() == 0) {
            return false;
        }
        long fingerprint = computeFingerprint(session, id, id.length());
        return session.history.containsFingerprint(fingerprint) || inheritedHistory.containsFingerprint(fingerprint);
    }

    /** Returns false only if {@code id} was not archived today. */
    public boolean mayContainId(FixSession session, ClOrdId id) {
        int prefixLength = findPrefixLength(id);
        return containsId(session, id)
                || !(session.history.hasAllFingerprints()
                        || session.history.exceedsMaxCounter(
                                computeFingerprint(session, id, prefixLength), parseCounter(id, prefixLength)));
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        output.writeInt(tradingDay);
        inheritedHistory.writeSnapshot(output);
    }

    public void readSnapshot(DataInput input) throws IOException {
        tradingDay = input.readInt();
        inheritedHistory.readSnapshot(input);
    }

    private static int findPrefixLength(ClOrdId id) {
        int length = id.length();
        while (length > Math.max(0, id.length() - MAX_COUNTER_DIGITS) && Character.isDigit(id.charAt(length - 1))) {
            length--;
        }
        return length;
    }

    private static long parseCounter(ClOrdId id, int prefixLength) {
        return prefixLength == id.length() ? 0 : Long.parseLong(id, prefixLength, id.length(), 10);
    }

    private long computeFingerprint(FixSession session, ClOrdId id, int length) {
        digestBuffer.clear().putLong(session.clientId);
        for (int index = 0; index < length; index++) {
            digestBuffer.put((byte) id.charAt(index));
        }
        digest.update(digestBuffer.flip());
        try {
            digest.digest(digestBuffer.array(), 0, digestBuffer.capacity());
        } catch (DigestException error) {
            throw new IllegalStateException(error);
        }
        return digestBuffer.clear().getLong(0);
    }
}
