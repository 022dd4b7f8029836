package io.tidemark.ledger;

import io.tidemark.protocol.base.Snapshots;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.BitSet;

/** How the fills of one account that its gateway has acknowledged differ from those that the engines have reported. */
final class FillDifference {
    final int account;

    /** What the reported fills have collected as margin, less what the acknowledged ones have. */
    long frozenCents;

    // The latest epochs of the orders of the reported and the acknowledged fills.
    int reportEpoch;
    int ackEpoch;

    /** Whether the gateway's positions are unknown until its next complete acknowledgement. */
    boolean isIncomplete;

    /** Whether the difference includes fills of an earlier epoch than the latest. */
    boolean spansEpochs;

    /** Whether a margin rate or a minimum margin has changed since the two sets of fills were last equal. */
    boolean spansRates;

    /** The engines that have reported a fill since the two sets of fills were last equal. */
    final BitSet reportingEngines = new BitSet();

    /** The engines whose fills differed at the latest check for overdue ones, and of which none has been acknowledged since. */
    final BitSet awaitedEngines = new BitSet();

    /** The close reserve that {@link #ackEpoch} has requested, and that is not granted yet. */
    long requestedCents;

    long withheldCents;

    /** Equals {@link #withheldCents} while the gateway cannot reach one of {@link #reportingEngines}, and otherwise what the terms that it lacks have freed. */
    long blockedCents;

    boolean isDirty;

    FillDifference(int account) {
        this.account = account;
    }

    int getLatestEpoch() {
        return Math.max(reportEpoch, ackEpoch);
    }

    void writeSnapshot(DataOutput output) throws IOException {
        output.writeInt(account);
        output.writeInt(reportEpoch);
        output.writeInt(ackEpoch);
        output.writeBoolean(isIncomplete);
        output.writeBoolean(spansEpochs);
        output.writeBoolean(spansRates);
        Snapshots.writeBits(output, reportingEngines);
        Snapshots.writeBits(output, awaitedEngines);
        Snapshots.writeLongs(output, frozenCents, requestedCents, withheldCents, blockedCents);
    }

    static FillDifference readSnapshot(DataInput input) throws IOException {
        var difference = new FillDifference(input.readInt());
        difference.reportEpoch = input.readInt();
        difference.ackEpoch = input.readInt();
        difference.isIncomplete = input.readBoolean();
        difference.spansEpochs = input.readBoolean();
        difference.spansRates = input.readBoolean();
        Snapshots.readBits(input, difference.reportingEngines);
        Snapshots.readBits(input, difference.awaitedEngines);
        difference.frozenCents = input.readLong();
        difference.requestedCents = input.readLong();
        difference.withheldCents = input.readLong();
        difference.blockedCents = input.readLong();
        return difference;
    }
}
