package io.tidemark.gateway.fix;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.base.Snapshots;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.time.Instant;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class FixSessionUpgradeTest {
    private static final long LOGON_TIME_US =
            TimeUnit.SECONDS.toMicros(Instant.parse("2027-01-04T09:00:00Z").getEpochSecond());

    @Test
    void lowLogonOfASessionWithoutTimesRefusesAllEarlierRequests() throws IOException {
        // A session of version 3 with only zeros, which is what version 2 leaves in its times.
        byte[] snapshot = new byte[1_024];
        snapshot[0] = 3;
        FixSession session = FixSession.readSnapshot(
                Snapshots.openState(new DataInputStream(new ByteArrayInputStream(snapshot)), "session"),
                new SessionPools());
        session.lastSendingTimeUs = LOGON_TIME_US;
        session.recordLogon();

        new SequenceResets(new FixSender(), new ClOrdIdArchive()).resetInboundSequence(session, 30);

        assertThat(session.resendCutoffTimeUs).isEqualTo(LOGON_TIME_US);
    }
}
