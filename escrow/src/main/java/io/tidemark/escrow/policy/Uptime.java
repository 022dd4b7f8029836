package io.tidemark.escrow.policy;

import io.tidemark.protocol.MessageWriter;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.PeerProbeDecoder;
import io.tidemark.protocol.wire.PeerReportEncoder;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;

/**
 * How long a group has run without an outage, which is a leader change after more than 10 s of wall time without an
 * entry, or after the clock was set back by that much. A shard compares its own outage with its peers' uptimes to tell it from a restart of the whole cluster.
 */
public final class Uptime {

    private static final long MIN_OUTAGE_NS = TimeUnit.SECONDS.toNanos(10);

    /** Allows for elections, which log time omits, and for the idle interval before an outage. */
    private static final long TOLERANCE_NS = MIN_OUTAGE_NS / 2;

    private long startNs;
    private long wallTimeUs;

    // Of the current entry.
    private long nowNs;
    private long gapNs;

    public void beginEntry(long logTimeNs, long entryWallTimeUs) {
        nowNs = logTimeNs;
        gapNs = TimeUnit.MICROSECONDS.toNanos(Math.abs(entryWallTimeUs - wallTimeUs));
        wallTimeUs = entryWallTimeUs;
    }

    /** Returns the wall time between the previous entry and the current one. */
    public long getEntryGapNs() {
        return gapNs;
    }

    /** Returns the duration of the outage that this leader change ends, or 0 if there was none. */
    public long onLeaderChange() {
        if (gapNs <= MIN_OUTAGE_NS) {
            return 0;
        }
        startNs = nowNs;
        return gapNs;
    }

    /** Responds to a {@code PeerProbe}. Only a shard has a {@code connectedGatewayCount} above 0. */
    public void respondToProbe(
            int sourceGroup, DirectBuffer buffer, int offset, int connectedGatewayCount, MessageWriter writer) {
        long outageNs =
                Messages.wrapDecoder(new PeerProbeDecoder(), buffer, offset).outageNs();
        writer.send(
                sourceGroup,
                writer.begin(new PeerReportEncoder())
                        .connectedGatewayCount(connectedGatewayCount)
                        .ranDuringOutage(Messages.toFlag(outageNs > 0 && nowNs - startNs + TOLERANCE_NS >= outageNs)));
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        Snapshots.writeLongs(output, startNs, wallTimeUs);
    }

    public void readSnapshot(DataInput input) throws IOException {
        startNs = input.readLong();
        wallTimeUs = input.readLong();
    }
}
