package io.tidemark.replication.log.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.replication.log.raft.leader.LeaderPlacementTest.Slowdown;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The placement of many groups' leaders on {@link NoisyHosts}. Sets of three hosts share no group, so four seeds are 12 hosts. */
class NoisyHostsTest {
    private static final int GROUP_COUNT = 6;

    @Test
    void healthyHostsKeepTheirLeaders() {
        for (int seed = 0; seed < 4; seed++) {
            var hosts = new NoisyHosts(seed, GROUP_COUNT);

            hosts.runLoad(40_000);

            assertThat(hosts.countLeaderChanges())
                    .as("leader changes with seed %d", seed)
                    .isZero();
        }
    }

    @ParameterizedTest
    @EnumSource
    void leadersOfSlowHostSpreadWithinOneSecondAndReturn(Slowdown slowdown) {
        var hosts = new NoisyHosts(0, GROUP_COUNT);
        hosts.runLoad(2000);

        hosts.setSlowdown(2, slowdown);
        hosts.runLoad(1000);
        assertThat(hosts.countLeadersByHost()).containsExactly(3, 3, 0);
        hosts.runLoad(25_000);
        assertThat(hosts.countLeaderChanges()).isEqualTo(2);

        hosts.setSlowdown(2, null);
        hosts.runLoad(20_000);
        assertThat(hosts.countLeadersByHost()).containsExactly(2, 2, 2);
        assertThat(hosts.countLeaderChanges()).isEqualTo(4);
    }

    @Test
    void leadersOfLostHostSpreadOverTheOtherTwo() {
        var hosts = new NoisyHosts(0, 2 * GROUP_COUNT);
        hosts.runLoad(2000);

        hosts.crashHost(1);
        hosts.runLoad(20_000);

        assertThat(hosts.countLeadersByHost()).containsExactly(6, 0, 6);
    }
}
