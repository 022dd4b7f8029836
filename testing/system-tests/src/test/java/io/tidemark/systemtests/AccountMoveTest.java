package io.tidemark.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cli.cluster.NodeReport;
import io.tidemark.client.AccountSnapshot;
import io.tidemark.client.EventListener;
import io.tidemark.client.MemberClient;
import io.tidemark.client.Order;
import io.tidemark.client.OrderEvent;
import io.tidemark.protocol.admin.GatewayQuery;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.UserRole;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.Exchange;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Moves of accounts on real processes, as the Java client and a FIX client see them. */
@Timeout(240)
class AccountMoveTest {
    private static final Exchange EXCHANGE = new Exchange(ReferenceData.builder()
            .addProduct("X", "0.1", "0", 500, 500)
            .addContract("X1", "X", 0, "1", "1", "100", "50", "150", "0", 1)
            .addMember("M", "100000")
            .addMember("OTHER", "100000")
            .addAccount("A", "M", 0, "")
            .addAccount("F", "M", 0, "")
            .addAccount("O", "OTHER", 1, "")
            .build());

    private static final class RecordingListener implements EventListener {
        final List<Long> sequences = new CopyOnWriteArrayList<>();
        final BlockingQueue<Integer> gaps = new LinkedBlockingQueue<>();
        final Map<String, AccountSnapshot> snapshots = new ConcurrentHashMap<>();

        @Override
        public void onEvent(OrderEvent event) {
            if (event.account().equals("A")) {
                sequences.add(event.sequence());
            }
        }

        @Override
        public void onGap(int gateway) {
            gaps.add(gateway);
        }

        @Override
        public void onSnapshot(AccountSnapshot snapshot) {
            snapshots.put(snapshot.account(), snapshot);
        }
    }

    private final RecordingListener listener = new RecordingListener();
    private TestCluster cluster;
    private MemberClient client;
    private long lastOrderId;

    @Test
    void clientsFollowTheirAccounts(@TempDir Path directory) throws Exception {
        try (var openCluster = TestCluster.start(directory, EXCHANGE, "--shards", "1");
                var member = MemberClient.connect(openCluster.createMemberConfig("M"), listener)) {
            cluster = openCluster;
            client = member;
            checkOrdersPassDuringMoves();
            checkFixClientIsToldTheGateway();
            checkAccountLeavesALostGateway();
            // B1005: the body of openapi.yaml.
            ApiTestClient.create(cluster, cluster.listNodes().get(0), UserRole.OPERATOR)
                    .expectStatus(200, "POST", "/account-moves", "{'source_gateway':0,'gateway':1}");
            cluster.runCommand("cluster", "stop").assertSuccess();
            cluster.runCommand("audit").assertSuccess();
        }
    }

    private void checkOrdersPassDuringMoves() throws Exception {
        List<OrderEvent> responses = new ArrayList<>();
        for (int gateway : List.of(1, 0)) {
            var move = CompletableFuture.supplyAsync(() -> runDesk("move-account", "A", "--gateway", gateway));
            while (!move.isDone()) {
                // These end by themselves, unless the move cancels them first.
                Stream.generate(() -> client.placeOrder(Order.createMarket("A", ++lastOrderId, "X1", Side.BUY, 1)))
                        .limit(3)
                        .toList()
                        .forEach(response -> responses.add(response.join()));
            }
            assertThat(move.get()).contains("Move account A to gateway " + gateway + ": completed (1 account from");
        }
        OrderEvent last = client.placeOrder(createBuy(++lastOrderId)).get();

        assertThat(responses).extracting(OrderEvent::reason).isSubsetOf(Reason.NONE, Reason.ACCOUNT_MOVED);
        assertThat(List.copyOf(listener.sequences))
                .startsWith(LongStream.rangeClosed(1, last.sequence()).boxed().toArray(Long[]::new));
        assertThat(listener.gaps).isEmpty();
    }

    private void checkFixClientIsToldTheGateway() throws Exception {
        String order = "1=F|55=X1|54=1|38=1|40=2|44=90|11=";
        try (var source = FixClient.logOn(cluster, 0, "M", "SOURCE");
                var target = FixClient.logOn(cluster, 1, "M", "TARGET")) {
            source.sendMessage("D", order + "first");
            String firstId = source.expectMessage("150=0").getString(37);

            ApiTestClient.create(cluster, cluster.listNodes().get(0), UserRole.OPERATOR)
                    .expectStatus(200, "PUT", "/accounts/F/gateway", "{'gateway':1}");

            assertThat(source.expectMessage("150=4").getString(58)).contains("account_moved");
            source.sendMessage("D", order + "second");
            assertThat(source.expectMessage("150=8").getString(58)).contains("account F is on gateway-1");
            target.sendMessage("D", order + "second");
            assertThat(target.expectMessage("150=0").getString(37)).isNotEqualTo(firstId);
        }
    }

    private void checkAccountLeavesALostGateway() throws Exception {
        List<NodeReport> replicas = cluster.listNodes().stream()
                .filter(node -> node.group().equals("gateway-0"))
                .toList();
        try (var other = MemberClient.connect(cluster.createMemberConfig("OTHER"), event -> {})) {
            // The engine has the order once it has confirmed its replace.
            client.replaceOrder("A", lastOrderId, 1, BigDecimal.valueOf(101)).get();
            for (NodeReport replica : replicas) {
                cluster.pauseNode(replica);
            }
            other.placeOrder(Order.createMarket("O", 1, "X1", Side.SELL, 1)).get();
        }

        TestCluster.waitUntil(
                "the move completes",
                () -> cluster.runCommand("desk", "move-account", "--all-from", 0, "--gateway", 1)
                                .exitCode()
                        == 0);

        assertThat(listener.gaps.take()).isZero();
        TestCluster.waitUntil("the snapshot arrives", () -> listener.snapshots.containsKey("A"));
        AccountSnapshot snapshot = listener.snapshots.get("A");
        assertThat(snapshot.positions()).containsExactly(new GatewayQuery.AccountPosition("A", "X1", 1, 0));
        OrderEvent repetition = client.placeOrder(createBuy(lastOrderId)).get();
        assertThat(repetition.reason()).isEqualTo(Reason.DUPLICATE_ORDER_ID);
        assertThat(repetition.sequence()).isEqualTo(snapshot.lastSequence() + 1);

        // The gateway now reports the fill that the snapshot has replaced.
        for (NodeReport replica : replicas) {
            cluster.resumeNode(replica);
        }
        TestCluster.waitUntil(
                "the account returns",
                () -> cluster.runCommand("desk", "move-account", "A", "--gateway", 0)
                                .exitCode()
                        == 0);
        OrderEvent last = client.placeOrder(createBuy(++lastOrderId)).get();
        assertThat(listener.sequences).isSorted().endsWith(repetition.sequence(), last.sequence());
    }

    private static Order createBuy(long orderId) {
        return Order.createLimit("A", orderId, "X1", Side.BUY, 1, BigDecimal.valueOf(100));
    }

    private String runDesk(Object... arguments) {
        return cluster.runCommand(
                        Stream.concat(Stream.of("desk"), Stream.of(arguments)).toArray())
                .assertSuccess();
    }
}
