package io.tidemark.gateway.fix;

import io.tidemark.protocol.base.Snapshots;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.DigestException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import org.agrona.collections.LongArrayList;
import org.agrona.collections.LongHashSet;

/**
 * The {@code ClOrdID}s of the trading day that no {@link SessionOrders} holds: the evicted ones, and those of mass
 * cancels. It keeps 64 bits of a cryptographic hash of each, so a member cannot forge the entry of another's id. When it
 * is full the oldest entry goes, and its session can no longer tell whether a resent request is new.
 */
final class ClOrdIdArchive {
    /** The {@link FixSession#firstArchiveIndex} of a session that has no entry. */
    static final long NO_ENTRY = Long.MAX_VALUE;

    /** The {@link FixSession#firstArchiveIndex} of a session that may have used ids which were never archived. */
    static final long UNKNOWN_HISTORY = -1;

    private final int capacity;
    private final MessageDigest digest;
    private final ByteBuffer digestBuffer = ByteBuffer.allocate(Long.BYTES + 2 * FixLimits.MAX_ID_LENGTH + 1);

    /** A ring in the order of insertion. */
    private final LongArrayList fingerprints = new LongArrayList();

    private final LongHashSet scrambledFingerprints = new LongHashSet();
    private long addedCount;
    private int tradingDay;

    ClOrdIdArchive(int capacity) {
        this.capacity = capacity;
        try {
            digest = MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException error) {
            throw new IllegalStateException(error);
        }
    }

    /** Returns the number of settlements so far. */
    int getTradingDay() {
        return tradingDay;
    }

    void startNextDay(Iterable<FixSession> sessions) {
        tradingDay++;
        addedCount = 0;
        fingerprints.clear();
        scrambledFingerprints.clear();
        sessions.forEach(session -> session.firstArchiveIndex = NO_ENTRY);
    }

    void addId(FixSession session, ClOrdId id) {
        session.firstArchiveIndex = Math.min(session.firstArchiveIndex, addedCount);
        addFingerprint(computeFingerprint(session.clientId, id));
    }

    /** Records that the session's ids are lost with it. */
    void onSessionRemoved(FixSession session) {
        addFingerprint(computeFingerprint(session));
    }

    /** Call it for a session that replaces another, as each returning session does. */
    void onSessionCreated(FixSession session) {
        if (addedCount > capacity || containsFingerprint(computeFingerprint(session))) {
            session.firstArchiveIndex = UNKNOWN_HISTORY;
        }
    }

    boolean containsId(FixSession session, ClOrdId id) {
        return session.firstArchiveIndex != NO_ENTRY && containsFingerprint(computeFingerprint(session.clientId, id));
    }

    /** Returns whether each id that the session has used today is either here or in its {@link SessionOrders}. */
    boolean isComplete(FixSession session) {
        return session.firstArchiveIndex >= addedCount - fingerprints.size();
    }

    void writeSnapshot(DataOutput output) throws IOException {
        output.writeInt(tradingDay);
        output.writeLong(addedCount);
        output.writeInt(fingerprints.size());
        for (int index = 0; index < fingerprints.size(); index++) {
            output.writeLong(fingerprints.getLong(index));
        }
    }

    void readSnapshot(DataInput input) throws IOException {
        tradingDay = input.readInt();
        if (Snapshots.getVersion(input) >= 2) {
            addedCount = input.readLong();
            Snapshots.readEach(input, () -> {
                long fingerprint = input.readLong();
                fingerprints.addLong(fingerprint);
                scrambledFingerprints.add(KeyScrambler.scrambleKey(fingerprint));
            });
        }
    }

    private void addFingerprint(long fingerprint) {
        if (!scrambledFingerprints.add(KeyScrambler.scrambleKey(fingerprint))) {
            return;
        }
        if (addedCount < capacity) {
            fingerprints.addLong(fingerprint);
        } else {
            long oldest = fingerprints.setLong((int) (addedCount % capacity), fingerprint);
            scrambledFingerprints.remove(KeyScrambler.scrambleKey(oldest));
        }
        addedCount++;
    }

    private boolean containsFingerprint(long fingerprint) {
        return scrambledFingerprints.contains(KeyScrambler.scrambleKey(fingerprint));
    }

    /** A member's index differs from every client id of a session, which is negative. */
    private long computeFingerprint(FixSession session) {
        return computeFingerprint(session.member, session.senderCompId + '\1' + session.targetCompId);
    }

    private long computeFingerprint(long owner, CharSequence text) {
        digestBuffer.clear().putLong(owner);
        for (int index = 0; index < text.length(); index++) {
            digestBuffer.put((byte) text.charAt(index));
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
