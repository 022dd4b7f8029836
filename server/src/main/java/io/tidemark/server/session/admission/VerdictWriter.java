package io.tidemark.server.session.admission;

import io.tidemark.protocol.Messages;
import io.tidemark.protocol.wire.AdmissionVerdictEncoder;
import io.tidemark.replication.Replica;
import java.util.BitSet;
import org.agrona.ExpandableArrayBuffer;

/** Logs an {@code AdmissionVerdict} before a command whose verdict differs from that of the previous command. */
final class VerdictWriter {
    private final Replica<?> replica;
    private final ExpandableArrayBuffer buffer = new ExpandableArrayBuffer();
    private final AdmissionVerdictEncoder encoder = new AdmissionVerdictEncoder();
    private final BitSet loggedGroups = new BitSet();
    private long loggedTerm;

    VerdictWriter(Replica<?> replica) {
        this.replica = replica;
    }

    /** Returns false if the log has no room. */
    boolean submitVerdict(BitSet overloadedGroups) {
        if (loggedTerm != replica.getTerm()) {
            loggedTerm = replica.getTerm();
            loggedGroups.clear();
        }
        if (overloadedGroups.equals(loggedGroups)) {
            return true;
        }
        var rows = Messages.wrapEncoder(encoder, buffer, 0).overloadedGroupsCount(overloadedGroups.cardinality());
        for (int group = overloadedGroups.nextSetBit(0); group >= 0; group = overloadedGroups.nextSetBit(group + 1)) {
            rows.next().group(group);
        }
        if (!replica.submit(buffer, 0, Messages.HEADER_LENGTH + encoder.encodedLength())) {
            return false;
        }
        loggedGroups.clear();
        loggedGroups.or(overloadedGroups);
        return true;
    }
}
