package io.tidemark.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.tidemark.cli.cluster.NodeReport;
import io.tidemark.client.MemberClient;
import io.tidemark.client.Order;
import io.tidemark.client.OrderEvent;
import io.tidemark.client.core.ClientConfig;
import io.tidemark.client.core.Directory;
import io.tidemark.client.core.SessionOptions;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.EventType;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.ReferenceDataBuilder;
import io.tidemark.reference.exchange.CarriedPositions;
import io.tidemark.reference.exchange.Exchange;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.agrona.CloseHelper;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The client library against real nodes over TLS. Each test has its own member and contract. */
@Timeout(120)
class ClientLibraryTest {
    private static final BigDecimal PRICE = new BigDecimal("100");

    @TempDir
    static Path directory;

    private static TestCluster cluster;

    private final BlockingQueue<OrderEvent> events = new LinkedBlockingQueue<>();

    /** One lot of each contract needs a margin of 10. */
    static ReferenceDataBuilder buildReferenceData() {
        ReferenceDataBuilder builder = ReferenceData.builder().addProduct("P", "0.1", "0", 1_000, 1_000);
        for (int index = 0; index < 4; index++) {
            builder.addContract("C" + index, "P", 0, "1", "1", "100", "50", "150", "1", 1)
                    .addMember("M" + index, "100")
                    .addAccount("A" + index, "M" + index, 0, "");
        }
        return builder;
    }

    @BeforeAll
    static void startCluster() throws IOException {
        ReferenceData referenceData = buildReferenceData().build();
        CarriedPositions positions = CarriedPositions.builder(referenceData)
                .add(referenceData.requireAccount("A3"), referenceData.requireContract("C3"), 1, 1)
                .build();
        cluster = TestCluster.start(directory, new Exchange(referenceData, positions), "--tls");
    }

    @AfterAll
    static void stopCluster() {
        CloseHelper.close(cluster);
    }

    @Test
    void exampleCompilesAndRuns() throws Exception {
        ClientConfig config = cluster.createMemberConfig("M0");
        var builder = new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                "../../client/examples/TradingExample.java",
                config.seeds().get(0).toString(),
                "A0",
                "C0",
                "100");
        builder.environment().put("TIDEMARK_TOKEN", config.tokens().get(0));
        builder.environment()
                .put("TIDEMARK_CA_FILE", directory.resolve("data/tls/ca.pem").toString());

        Process example = builder.redirectErrorStream(true).start();

        assertThat(example.inputReader().lines())
                .containsSubsequence(
                        "1 ACCEPTED 1 lots, margin 10.00",
                        "2 REPLACED 2 lots, margin 20.00",
                        "open orders: 1",
                        "3 CANCELLED 2 lots, margin 20.00");
        assertThat(example.waitFor()).isZero();
    }

    @Test
    void dropCopyResumesWithTheEventsThatItMissedIncludingTheCancelOnDisconnect() throws Exception {
        ClientConfig config = cluster.createMemberConfig("M1");
        MemberClient firstCopy = MemberClient.connect(config, SessionOptions.DROP_COPY, events::add);
        firstCopy.close();
        try (var trader = MemberClient.connect(config, SessionOptions.CANCEL_ON_DISCONNECT, event -> {})) {
            trader.placeOrder(Order.createLimit("A1", 1, "C1", Side.BUY, 1, PRICE))
                    .join();
        }

        try (var copy = MemberClient.connect(
                config, SessionOptions.DROP_COPY.withResumePoint(firstCopy.getResumePoint()), events::add)) {
            assertThat(List.of(events.take(), events.take()))
                    .extracting(OrderEvent::sequence, OrderEvent::type, OrderEvent::reason)
                    .containsExactly(
                            tuple(1L, EventType.ACCEPTED, Reason.NONE),
                            tuple(2L, EventType.CANCELLED, Reason.DISCONNECTED));
            assertThatThrownBy(() -> copy.cancelOrder("A1", 1)).isInstanceOf(IllegalStateException.class);
        }
    }

    @Test
    void memberSeesOnlyItsOwnAccounts() throws Exception {
        try (var client = MemberClient.connect(cluster.createMemberConfig("M2"), events::add)) {
            assertThat(client.getDirectory().listAccounts())
                    .extracting(Directory.Account::name)
                    .containsExactly("A2");
            assertThatThrownBy(() -> client.cancelOrder("A3", 1)).hasMessage("unknown account 'A3'");
        }
    }

    /** The first order closes a position, because an opening order is rejected if the new leader's lease is late. */
    @Test
    void orderSentToAPausedLeaderIsAppliedOnce() throws Exception {
        try (var client = MemberClient.connect(cluster.createMemberConfig("M3"), events::add)) {
            NodeReport leader = cluster.awaitLeader("gateway-0");
            cluster.pauseNode(leader);
            try {
                client.placeOrder(Order.createLimit("A3", 1, "C3", Side.BUY, 1, PRICE)
                                .withEffect(Effect.CLOSE))
                        .join();
            } finally {
                cluster.resumeNode(leader);
            }

            TestCluster.waitUntil(
                    "the new leader holds its leases",
                    () -> cluster.awaitLeader("gateway-0").state() == NodeReport.State.READY);
            client.placeOrder(
                            Order.createLimit("A3", 2, "C3", Side.BUY, 1, PRICE).withEffect(Effect.OPEN))
                    .join();

            assertThat(client.cancelAllOrders("A3").join()).isEqualTo(Reason.NONE);
            assertThat(List.of(events.take(), events.take()))
                    .extracting(OrderEvent::sequence, OrderEvent::type, OrderEvent::orderId)
                    .containsExactly(tuple(1L, EventType.ACCEPTED, 1L), tuple(2L, EventType.ACCEPTED, 2L));
            assertThat(List.of(events.take(), events.take()))
                    .extracting(OrderEvent::sequence, OrderEvent::type)
                    .containsExactly(tuple(3L, EventType.CANCELLED), tuple(4L, EventType.CANCELLED));
        }
    }
}
