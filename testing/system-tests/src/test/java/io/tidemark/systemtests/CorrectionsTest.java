package io.tidemark.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.OperatorClient;
import io.tidemark.client.desk.RiskDesk;
import io.tidemark.protocol.wire.UserRole;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.ReferenceDataBuilder;
import io.tidemark.reference.exchange.CarriedPositions;
import io.tidemark.reference.exchange.Exchange;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The desk's corrections on real processes, through the command line and the HTTP API. Each test has its own members. */
class CorrectionsTest {
    private static TestCluster cluster;
    private static ApiTestClient api;
    private static OperatorClient operator;
    private static RiskDesk desk;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException {
        ReferenceDataBuilder builder = ReferenceData.builder();
        for (String product : List.of("X", "Y", "Z")) {
            builder.addProduct(product, "0.1", "0", 100, 20)
                    .addContract(product + "1", product, 0, "10", "1", "100", "50", "150", "0", 1);
        }
        ReferenceData data = builder.addSpread("Y", 1, "Z", 1, "0.7")
                .addMember("HEDGER", "10000")
                .addAccount("H", "HEDGER", 0, "")
                .addMember("OTHER", "1000000")
                .addAccount("O", "OTHER", 1, "")
                .build();
        CarriedPositions positions = CarriedPositions.builder(data)
                .add(0, 1, 10, 0)
                .add(0, 2, 0, 10)
                .add(1, 1, 0, 10)
                .add(1, 2, 10, 0)
                .build();
        cluster = TestCluster.start(directory, new Exchange(data, positions), "--shards", "2", "--nodes", "3");
        api = ApiTestClient.create(cluster, cluster.listNodes().get(0), UserRole.OPERATOR);
        operator = OperatorClient.connect(cluster.createOperatorConfig());
        desk = new RiskDesk(operator);
    }

    @AfterAll
    static void auditAndStopCluster() {
        operator.close();
        try (TestCluster running = cluster) {
            running.runCommand("cluster", "stop").assertSuccess();
            running.runCommand("audit").assertSuccess();
        }
    }

    @Test
    void spreadIsListedChangedAndRemoved() throws Exception {
        assertThat(runDesk("spreads")).containsPattern("1 +Y +1 +Z +1 +0.7");

        assertThat(runDesk("set-spread", "Z", 1, "Y", 1, "0.5")).contains("spread of 1 Y and 1 Z to 0.5: completed");
        assertThat(desk.getCredit("HEDGER").figures().requirement()).isEqualTo(1_000_00);
        api.expectStatus(
                200,
                "PUT",
                "/spreads",
                "{'product_a':'Y','ratio_a':1,'product_b':'Z','ratio_b':1,'credit_rate':'0.25'}");
        assertThat(api.readJson("/spreads").at("/rows/0/credit_rate").asString())
                .isEqualTo("0.25");
        runDesk("calendar-charge", "Y", "12.50");
        assertThat(runDesk("products")).contains("12.50");

        runDesk("remove-spread", "Y", 1, "Z", 1, "--key", "removal");
        assertThat(runDesk("remove-spread", "Y", 1, "Z", 1, "--key", "removal")).containsIgnoringCase("repetition");
        assertThat(desk.listSpreads()).isEmpty();
        assertThat(desk.getCredit("HEDGER").figures().requirement()).isEqualTo(2_000_00);
        assertThat(api.expectStatus(
                                422,
                                "POST",
                                "/spread-removals",
                                "{'product_a':'Y','ratio_a':1,'product_b':'Z','ratio_b':1}")
                        .get("error")
                        .asString())
                .isEqualTo("there is no spread of 1 Y and 1 Z");
    }

    private static String runDesk(Object... arguments) {
        return cluster.runCommand(
                        Stream.concat(Stream.of("desk"), Stream.of(arguments)).toArray())
                .assertSuccess();
    }
}
