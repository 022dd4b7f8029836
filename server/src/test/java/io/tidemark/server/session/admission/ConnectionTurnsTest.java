package io.tidemark.server.session.admission;

import static io.tidemark.server.session.SimulatedServers.GATEWAY;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.Messages;
import io.tidemark.protocol.admin.Principal;
import io.tidemark.protocol.wire.FixDisconnectEncoder;
import io.tidemark.protocol.wire.UserRole;
import io.tidemark.server.session.RoleService;
import io.tidemark.server.session.SimulatedServers;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two connections of one member. The loop always polls the flooding one first, as it does the binary listener. */
class ConnectionTurnsTest {
    private static final int WINDOW = 1_000;
    private static final int BATCH_SIZE = 100;

    /** Changes nothing at the gateway. */
    private static final byte[] COMMAND =
            Messages.encode(new FixDisconnectEncoder(), command -> command.connectionId(1));

    private CommandGate flooding;
    private CommandGate quiet;
    private long inFlightCount;
    private long nowNs;

    @BeforeEach
    void openGates(@TempDir Path directory) throws IOException {
        var servers = new SimulatedServers(directory, Map.of("max_requests_in_flight", String.valueOf(WINDOW)));
        RoleService service = servers.getServer(servers.awaitLeader(GATEWAY)).service();
        servers.runFor(Duration.ofSeconds(2));
        nowNs = servers.getTimeNs();
        flooding = service.openGate(new Principal("ALPHA", UserRole.MEMBER));
        quiet = service.openGate(new Principal("ALPHA", UserRole.MEMBER));
    }

    @Test
    void connectionThatIsPolledLastIsAdmittedWithinAFewWindows() {
        long floodCount = 0;
        do {
            refillWindow();
            floodCount += inFlightCount;
        } while (!quiet.requestAdmission(nowNs) && floodCount < 5 * WINDOW);

        assertThat(floodCount).isLessThan(4 * WINDOW);
    }

    @Test
    void connectionThatNoLongerAsksLosesItsTurn() {
        refillWindow();
        assertThat(quiet.requestAdmission(nowNs)).isFalse();

        for (int count = 0; count < 150; count++) {
            refillWindow();
        }

        assertThat(inFlightCount).isEqualTo(WINDOW);
    }

    private void refillWindow() {
        nowNs += MILLISECONDS.toNanos(1);
        flooding.onApplied(inFlightCount, nowNs);
        for (inFlightCount = 0; flooding.requestAdmission(nowNs); inFlightCount += BATCH_SIZE) {
            assertThat(flooding.submitCommand(new UnsafeBuffer(COMMAND), 0, COMMAND.length, BATCH_SIZE))
                    .isTrue();
        }
    }
}
