package io.tidemark.server.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.replication.simulated.SimulatedDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReadinessTest {
    @Test
    void followerIsNotReadyWhileItDoesNotApply(@TempDir Path directory) throws IOException {
        var servers = new SimulatedServers(directory, Map.of());
        int follower = (servers.awaitLeader(SimulatedServers.GATEWAY) + 1) % 3;
        RoleService service = servers.getServer(follower).service();
        SimulatedDisk disk = servers.getCluster().getNodes().get(follower).getDisk();

        disk.setApplyLatency(Duration.ofSeconds(10).toNanos());
        servers.runFor(Duration.ofSeconds(5));
        assertThat(service.isReady()).isFalse();

        disk.resetApplyLatency();
        servers.runUntil(service::isReady);
    }
}
