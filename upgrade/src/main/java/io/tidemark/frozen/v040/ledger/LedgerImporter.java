package io.tidemark.frozen.v040.ledger;

import static io.tidemark.upgrade.reflect.PrivateFields.getField;

import io.tidemark.frozen.v040.ledger.command.CommandAssembler;
import io.tidemark.protocol.base.Snapshots;
import java.io.DataOutput;
import java.io.IOException;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Set;

/** Converts the state of a shard of release 0.4.0. It is in the frozen package, so that it can use that package's classes. */
public final class LedgerImporter {
    private LedgerImporter() {}

    /** Writes the sections of the current snapshot. A section whose format is unchanged is written by its frozen class. */
    public static void writeSnapshot(Ledger ledger, DataOutput output) throws IOException {
        Set<Long> writtenVersions = new HashSet<>();
        output.writeByte(Snapshots.STATE_VERSION);
        var closeSections = new CloseSections(ledger);
        closeSections.writeShard(output);
        MarkSections.writeMarks(ledger, output);
        MarkSections.writeMembers(ledger.getMembers(), output, writtenVersions);
        MarkSections.writeCorrector(getField(ledger, "corrector", Corrector.class), output, writtenVersions);
        getField(ledger, "leases", GrantedLeases.class).writeSnapshot(output);
        LeaseSections.writeGatewayLiveness(ledger, output);
        getField(ledger, "stepPermits", GrantedStepPermits.class).writeSnapshot(output);
        getField(ledger, "monitor", FundsMonitor.class).writeSnapshot(output);
        output.writeInt(/* unpolledMarginCalls */ 0);
        Snapshots.writeBits(output, /* unfundedMembers */ new BitSet());
        Snapshots.writeBits(output, /* unprovenMembers */ new BitSet());
        MarkSections.writeFeeds(ledger, output);
        closeSections.writeCredits(output);
        getField(ledger, "deferrals", DenialDeferrals.class).writeSnapshot(output);
        getField(ledger, "changeLog", ChangeLog.class).writeSnapshot(output);
        output.writeInt(/* shownMembersByKey */ 0);
        TransfersSection.writeSnapshot(getField(ledger, "transfers", Transfers.class), output);
        getField(ledger, "settlement", Settlement.class).writeSnapshot(output);
        getField(ledger, "receiver", ChangeReceiver.class).writeSnapshot(output);
        AuthoritySection.writeSnapshot(getField(ledger, "authority", ChangeAuthority.class), output);
        getField(ledger, "review", SettlementReview.class).writeSnapshot(output);
        getField(ledger, "assembler", CommandAssembler.class).writeSnapshot(output);
        getField(ledger, "recorder", ArchiveRecorder.class).writeSnapshot(output);
        getField(ledger, "deficits", Deficits.class).writeSnapshot(output);
        // ExceededLimits: no request and no limit. An upgrade cancels no order.
        output.writeLong(0);
        output.writeInt(0);
        LeaseSections.writeLateMembers(output);
        // ShardWarnings: no pass, no reported use and no warning. Its first entry reviews all limits.
        output.write(new byte[4 * Long.BYTES + 5 * Integer.BYTES]);
    }
}
