package io.tidemark.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Three balancers over 15 groups, whose leaders hand over as the log's do. */
class LeaderBalancerTest {
    private static final int GROUP_COUNT = 15;

    private final long[] bytesPerSecond = new long[GROUP_COUNT];
    private final long[] byteCounts = new long[GROUP_COUNT];
    private final int[] leaders =
            IntStream.range(0, GROUP_COUNT).map(group -> group % 3).toArray();
    private final boolean[][] declines = new boolean[GROUP_COUNT][3];
    private final SplittableRandom random = new SplittableRandom(1);
    private final List<LeaderBalancer> balancers = IntStream.range(0, 3)
            .mapToObj(replica -> new LeaderBalancer(
                    IntStream.range(0, GROUP_COUNT)
                            .mapToObj(group -> new FakeGroup(group, replica))
                            .toList(),
                    replica))
            .toList();
    private boolean canHandOver = true;
    private int handoverCount;
    private long nowNs;

    @Test
    void smallGroupsLeaveLoopOfHotGroupAndStayAway() {
        setRates(500_000, 3_000_000);
        runIntervals(12);
        assertThat(leaders[0]).isZero();
        assertThat(Arrays.stream(leaders).filter(leader -> leader == 0)).hasSizeLessThanOrEqualTo(3);

        runIntervals(1_000);
        assertThat(handoverCount).isBetween(2, 4);
        for (int group = 3; group < GROUP_COUNT; group += 3) {
            assertThat(declines[group][0]).isEqualTo(leaders[group] != 0);
        }
    }

    @Test
    void lightLoadMovesNothingAndLetsLeadersReturn() {
        setRates(50_000, 1_000_000);
        runIntervals(100);

        assertThat(handoverCount).isZero();
        assertThat(declines).isDeepEqualTo(new boolean[GROUP_COUNT][3]);
    }

    @Test
    void burstsThatChangeTheirGroupMoveNothing() {
        for (int burst = 0; burst < 200; burst++) {
            setRates(700_000, 700_000);
            bytesPerSecond[random.nextInt(GROUP_COUNT)] = 6_000_000;
            runIntervals(1);
        }

        assertThat(handoverCount).isZero();
    }

    @Test
    void groupsWithFixConnectionsStay() {
        canHandOver = false;
        setRates(500_000, 3_000_000);
        runIntervals(100);

        assertThat(handoverCount).isZero();
    }

    @Test
    void loopWithoutLeadersGetsNone() {
        Arrays.setAll(leaders, group -> group % 2);
        setRates(500_000, 3_000_000);
        runIntervals(100);

        assertThat(handoverCount).isZero();
        assertThat(declines[2][2])
                .as("the loop accepts the return of its leaders")
                .isFalse();
    }

    private void setRates(long otherRate, long firstGroupRate) {
        Arrays.fill(bytesPerSecond, otherRate);
        bytesPerSecond[0] = firstGroupRate;
    }

    private void runIntervals(int intervalCount) {
        for (int interval = 0; interval < intervalCount; interval++) {
            nowNs += LeaderBalancer.INTERVAL_NS;
            for (int group = 0; group < GROUP_COUNT; group++) {
                byteCounts[group] +=
                        (long) (bytesPerSecond[group] * random.nextDouble(0.9, 1.1) * LeaderBalancer.INTERVAL_NS / 1e9);
            }
            balancers.forEach(balancer -> balancer.poll(nowNs));
            IntStream.range(0, GROUP_COUNT).forEach(this::handOverIfDeclined);
        }
    }

    private void handOverIfDeclined(int group) {
        for (int replica = 0; replica < 3 && declines[group][leaders[group]]; replica++) {
            if (!declines[group][replica]) {
                leaders[group] = replica;
                handoverCount++;
            }
        }
    }

    private final class FakeGroup implements LeaderBalancer.Group {
        private final int group;
        private final int replica;

        FakeGroup(int group, int replica) {
            this.group = group;
            this.replica = replica;
        }

        @Override
        public long getAppliedByteCount() {
            return byteCounts[group];
        }

        @Override
        public int getLeaderReplica() {
            return leaders[group];
        }

        @Override
        public boolean canHandOver() {
            return canHandOver;
        }

        @Override
        public void setDeclinesLeadership(boolean declinesLeadership) {
            declines[group][replica] = declinesLeadership;
        }
    }
}
