package io.tidemark.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.client.MemberClient;
import io.tidemark.client.OperatorClient;
import io.tidemark.client.Order;
import io.tidemark.client.desk.LimitUsage;
import io.tidemark.client.desk.MemberFigures;
import io.tidemark.client.desk.MemberQueries;
import io.tidemark.client.desk.RiskDesk;
import io.tidemark.protocol.admin.AdminJson;
import io.tidemark.protocol.admin.Change;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.admin.GatewayQuery;
import io.tidemark.protocol.admin.Scope;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.TimeInForce;
import io.tidemark.protocol.wire.TransferType;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.server.config.ClusterFiles;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The Java facade of the risk desk and the {@code members} command, on real processes with two shards. */
class RiskDeskFacadeTest {
    private static final Exchange EXCHANGE = new Exchange(ReferenceData.builder()
            .addProduct("X", "0.1", "0", 50, 50)
            .addContract("X1", "X", 0, "10", "1", "100", "50", "150", "0", 1)
            .addMember("BUYER", "1000")
            .addMember("SELLER", "1000")
            .addAccount("B", "BUYER", 0, "")
            .addAccount("S", "SELLER", 0, "")
            .build());

    @Test
    void figuresLimitsAndStatementsAreConsistentAcrossAFailover(@TempDir Path directory) throws Exception {
        try (TestCluster cluster = TestCluster.start(directory, EXCHANGE, "--shards", "2");
                OperatorClient operator = OperatorClient.connect(cluster.createOperatorConfig());
                MemberClient buyer = MemberClient.connect(cluster.createMemberConfig("BUYER"), event -> {});
                MemberClient seller = MemberClient.connect(cluster.createMemberConfig("SELLER"), event -> {})) {
            RiskDesk desk = new RiskDesk(operator);
            buyer.placeOrder(createOrder("B", Side.BUY, 5)).get();
            seller.placeOrder(createOrder("S", Side.SELL, 2)).get();
            TestCluster.waitUntil(
                    "the orders have traded",
                    () -> !desk.listPositions("BUYER", "B").isEmpty());
            operator.setMark("X1", BigDecimal.valueOf(90)).get();
            assertThat(operator.setMark("X1", BigDecimal.valueOf(9)).get()).isEqualTo(Reason.PRICE_LIMIT);

            assertThat(awaitSecuredFigures(cluster))
                    .containsExactly(
                            new MemberFigures(
                                    "BUYER", 800_00, 800_00, 300_00, 180_00, 180_00, 0, 320_00, 0, 0, 1_000_00, 0,
                                    320_00),
                            new MemberFigures(
                                    "SELLER", 1_000_00, 1_200_00, 0, 180_00, 180_00, 0, 820_00, 0, 0, 1_000_00, 0,
                                    820_00));
            assertThat(desk.listLimits(null, null, 10))
                    .containsExactly(
                            new LimitUsage(Scope.MEMBER, "BUYER", "X", true, 50, 2, 3),
                            new LimitUsage(Scope.MEMBER, "SELLER", "X", false, 50, 2, 0));
            checkMemberSeesOnlyItself(buyer.getQueries());

            Command settle = Command.Settle.createAtMarks();
            desk.submitCommand("day-1", settle);
            cluster.killNode(cluster.awaitLeader("ledger-0"));
            assertThat(desk.executeCommand("day-1", settle).status()).isEqualTo(Change.Status.COMPLETED);

            assertThat(desk.getExchange().tradingDay()).isEqualTo(2);
            assertThat(seller.getQueries().getStatement("SELLER", 1).closingCash())
                    .isEqualTo(1_200_00);
            assertThat(desk.transferFunds(TransferType.WITHDRAW, "SELLER", 1, 1_020_00))
                    .isEqualTo(Reason.NONE);
            assertThat(desk.listChanges(Long.MAX_VALUE, 10))
                    .filteredOn(change -> !change.actor().equals(ClusterFiles.NODE_CREDENTIALS_FILE))
                    .extracting(Change::key)
                    .as("the withdrawal, the settlement and the mark")
                    .containsExactly("1", "day-1", "");
        }
    }

    /** Returns the first output of {@code members} in which no loss or margin waits for a recall. */
    private static MemberFigures[] awaitSecuredFigures(TestCluster cluster) throws Exception {
        var members = new AtomicReference<MemberFigures[]>();
        TestCluster.waitUntil("no loss or margin is pending", () -> {
            String json = cluster.runCommand("members", "--json").assertSuccess();
            members.set(AdminJson.read(json.getBytes(StandardCharsets.UTF_8), MemberFigures[].class));
            return Stream.of(members.get())
                    .allMatch(member -> member.pendingLoss() == 0 && member.pendingMargin() == 0);
        });
        return members.get();
    }

    private static void checkMemberSeesOnlyItself(MemberQueries buyer) throws IOException {
        assertThat(buyer.getCredit("BUYER").figures().available()).isEqualTo(320_00);
        assertThat(buyer.listOrders("BUYER", null))
                .extracting(GatewayQuery.OpenOrder::filledQuantity)
                .containsExactly(2L);
        assertThatThrownBy(() -> buyer.getCredit("SELLER")).isInstanceOf(InvalidInputException.class);
        assertThatThrownBy(() -> buyer.listPositions("BUYER", "S")).hasMessageContaining("has no account 'S'");
    }

    private static Order createOrder(String account, Side side, long quantity) {
        return new Order(account, 1, "X1", side, quantity, BigDecimal.valueOf(100), Effect.OPEN, TimeInForce.DAY);
    }
}
