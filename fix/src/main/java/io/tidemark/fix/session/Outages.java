package io.tidemark.fix.session;

import io.tidemark.fix.state.FixSession;
import io.tidemark.protocol.base.Snapshots;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.concurrent.TimeUnit;

/**
 * The periods in which the gateway's log has no entries. The restore of a backup looks like one, and its clients then resend
 * requests that were applied in the lost history. So no resent request from before the end of a long period is applied.
 */
public final class Outages {
    /** A failover is shorter. Stopping the cluster, restoring it and starting it is not. */
    private static final long MIN_DURATION_US = TimeUnit.SECONDS.toMicros(5);

    /** Allows for the transit time of the Logon, from which the offset of the client's clock is taken. */
    private static final long CLOCK_MARGIN_US = TimeUnit.SECONDS.toMicros(2);

    private long entryTimeUs = FixSession.NO_TIME;
    private long previousEntryTimeUs = FixSession.NO_TIME;
    private long lastEndTimeUs = FixSession.NO_TIME;
    private long outageCount;

    public void beginEntry(long wallTimeUs) {
        previousEntryTimeUs = entryTimeUs;
        entryTimeUs = wallTimeUs;
    }

    /** A leader that bounds the period has run since before it, and needs no wall clock, which may differ from its predecessor's. */
    public void limitOmittedTime(long maxOmittedNs) {
        if (TimeUnit.NANOSECONDS.toMicros(maxOmittedNs) <= MIN_DURATION_US) {
            previousEntryTimeUs = FixSession.NO_TIME;
        }
    }

    public void onLeaderChange() {
        if (previousEntryTimeUs != FixSession.NO_TIME
                && Math.abs(entryTimeUs - previousEntryTimeUs) > MIN_DURATION_US) {
            lastEndTimeUs = entryTimeUs;
            outageCount++;
        }
    }

    /** {@code sendingTimeUs} is that of the client's Logon. */
    void onLogon(FixSession session, long sendingTimeUs) {
        if (session.knownOutageCount < outageCount) {
            session.knownOutageCount = outageCount;
            session.raiseResendCutoff(sendingTimeUs - Math.max(0, entryTimeUs - lastEndTimeUs - CLOCK_MARGIN_US));
        }
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        Snapshots.writeLongs(output, entryTimeUs, lastEndTimeUs, outageCount);
    }

    public void readSnapshot(DataInput input) throws IOException {
        entryTimeUs = input.readLong();
        lastEndTimeUs = input.readLong();
        outageCount = input.readLong();
    }
}
