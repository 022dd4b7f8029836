package io.tidemark.systemtests;

import io.tidemark.cli.cluster.NodeReport;
import io.tidemark.margin.Exchange;
import io.tidemark.margin.ReferenceData;
import io.tidemark.protocol.wire.UserRole;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CancelWithoutMajorityTest {
    private static final Exchange EXCHANGE = new Exchange(ReferenceData.builder()
            .addProduct("X", "0.1", "0", 50, 50)
            .addContract("X1", "X", 0, "10", "1", "100", "50", "150", "0", 1)
            .addMember("M", "1000")
            .addAccount("A", "M", 0, "")
            .build());

    @Test
    void lastReplicaOfAGatewayForwardsAMembersCancelAll(@TempDir Path directory) throws Exception {
        try (TestCluster cluster = TestCluster.start(directory, EXCHANGE, "--shards=1")) {
            List<NodeReport> replicas = cluster.listNodes().stream()
                    .filter(node -> node.group().equals("gateway-0"))
                    .toList();
            cluster.killNode(replicas.get(1));
            cluster.killNode(replicas.get(2));

            ApiTestClient.create(cluster, replicas.get(0), UserRole.MEMBER)
                    .expectStatus(200, "POST", "/members/M/cancel-all", "{}");
        }
    }
}
