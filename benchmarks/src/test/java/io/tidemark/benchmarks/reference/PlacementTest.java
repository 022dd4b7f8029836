package io.tidemark.benchmarks.reference;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.replication.io.ReplicaIds;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PlacementTest {
    @ParameterizedTest
    @ValueSource(ints = {3, 4, 17, 24, 204})
    void noHostHasTwoReplicasOfAGroup(int hostCount) {
        Placement placement = createPlacement(hostCount, 68);

        assertThat(placement
                        .getNodes()
                        .mapToObj(node -> List.of(ReplicaIds.getGroup(node), placement.getHostIndex(node))))
                .doesNotHaveDuplicates();
    }

    @Test
    void leadersAreSpreadOverThreeHosts() {
        Placement placement = createPlacement(3, 3);

        assertThat(IntStream.range(0, 3).map(group -> placement.getHostIndex(ReplicaIds.getNode(group, 0))))
                .containsExactly(0, 1, 2);
    }

    private static Placement createPlacement(int hostCount, int groupCount) {
        return new Placement(
                IntStream.range(0, hostCount).mapToObj(host -> "host" + host).toList(), 27_000, groupCount);
    }
}
