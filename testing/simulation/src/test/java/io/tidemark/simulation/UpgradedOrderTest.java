package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.escrow.policy.AllocationPolicy;
import io.tidemark.escrow.policy.OpeningAllocation;
import io.tidemark.gateway.Gateway;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.Money;
import io.tidemark.protocol.Prices;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.LeaseGrantEncoder;
import io.tidemark.protocol.wire.NewOrderEncoder;
import io.tidemark.protocol.wire.PollAgesEncoder;
import io.tidemark.protocol.wire.PositionConfirmationDecoder;
import io.tidemark.protocol.wire.RemoveOrderEncoder;
import io.tidemark.protocol.wire.ReplaceOrderEncoder;
import io.tidemark.protocol.wire.RequestBatchEncoder;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.TimeInForce;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.CarriedPositions;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.replication.channel.ChannelState;
import io.tidemark.replication.channel.Outbox;
import io.tidemark.replication.entry.PredecessorFactory;
import io.tidemark.replication.entry.StateMachine;
import io.tidemark.upgrade.PreviousReleases;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The close reserve counts the live orders of a gateway of release 0.3.0. The account is long 100 lots of X and short 50. Its 50 long
 * lots of Y form a spread with its short lots of the far more expensive Z. The lot margin of X and Y is $100.
 */
class UpgradedOrderTest {
    private static final GroupLayout LAYOUT = new GroupLayout(1, 1, 1);
    private static final int X = 0;
    private static final int Y = 1;

    private final Exchange exchange = createExchange();
    private final Set<Integer> sentTemplateIds = new HashSet<>();
    private PredecessorFactory predecessors;
    private StateMachine previousGateway;
    private long lastRequestId;
    private long carriedDeficit;

    @BeforeEach
    void startPreviousRelease(@TempDir Path directory) throws IOException {
        Path exchangeFile = directory.resolve("exchange.bin");
        exchange.writeBinaryFile(exchangeFile);
        predecessors =
                new PreviousReleases(exchangeFile, LAYOUT, AllocationPolicy.DEFAULT_PARK_TIMEOUT_NS).createFactory(0);
        previousGateway = predecessors.createPredecessor(3, new ChannelState(LAYOUT.getGroupCount()));
        byte[] grant = Messages.encode(
                new LeaseGrantEncoder(), lease -> lease.requestTimeNs(1).epoch(0));
        previousGateway.beginEntry(1, 0);
        previousGateway.onMessage(LAYOUT.getShardGroup(0), new UnsafeBuffer(grant), 0, grant.length);
        previousGateway.endEntry();
    }

    @Test
    void laterCloseFreezesTheLossOfAnUpgradedClose() throws IOException {
        sendSell(previousGateway, X, Effect.CLOSE, "90");

        assertReserveOfSecondClose("5000");
    }

    @Test
    void laterCloseFreezesTheLossOfAnUnconfirmedReplace() throws IOException {
        sendSell(previousGateway, X, Effect.CLOSE, "100");
        sendRequest(
                previousGateway,
                Messages.encode(
                        new ReplaceOrderEncoder(),
                        replace -> replace.account(0).orderId(1).quantity(50).price(Prices.parse("90"))));

        assertReserveOfSecondClose("5000");
    }

    @Test
    void upgradedCloseAtTheMarkRetainsNoMargin() throws IOException {
        sendSell(previousGateway, X, Effect.CLOSE, "100");

        assertReserveOfSecondClose("5000");
    }

    @Test
    void upgradedOpeningOrderThatUndoesASpreadIsCounted() throws IOException {
        sendSell(previousGateway, Y, Effect.OPEN, "100");

        runEntries(upgradeGateway(), 1, 1);

        // No mark is current yet, so each of the 50 lots ends a credit of half of 150 + 15,000, as at the upper limits.
        assertThat(carriedDeficit).isEqualTo(Money.parse("378750"));
    }

    @Test
    void upgradedOrderStaysWhileItsShardIsDown() throws IOException {
        sendSell(previousGateway, Y, Effect.OPEN, "100");

        runEntries(upgradeGateway(), 1, 130);

        assertThat(sentTemplateIds).doesNotContain(RemoveOrderEncoder.TEMPLATE_ID);
        assertThat(carriedDeficit).isPositive();
    }

    private static void runEntries(Gateway gateway, int firstSecond, int lastSecond) {
        for (int second = firstSecond; second <= lastSecond; second++) {
            gateway.beginEntry(TimeUnit.SECONDS.toNanos(second), 0);
            gateway.endEntry();
        }
    }

    /** Responds to the first probe. Until then the marks of an upgraded gateway are stale. */
    private static void confirmMarks(Gateway gateway) {
        gateway.beginEntry(1, 0);
        gateway.endEntry();
        byte[] response = Messages.encode(new PollAgesEncoder(), ages -> {
            ages.enginesCount(1).next().ageNs(0).engine(0);
            ages.feedsCount(0);
        });
        gateway.beginEntry(1, 0);
        gateway.onMessage(LAYOUT.getEngineGroup(0), new UnsafeBuffer(response), 0, response.length);
        gateway.endEntry();
    }

    private void assertReserveOfSecondClose(String expectedReserve) throws IOException {
        Gateway gateway = upgradeGateway();
        confirmMarks(gateway);

        sendSell(gateway, X, Effect.CLOSE, "100");

        assertThat(gateway.getView().getLiveOrderCount()).isEqualTo(2);
        assertThat(gateway.getCloseReserves(0)).isEqualTo(Money.parse(expectedReserve));
    }

    private Gateway upgradeGateway() throws IOException {
        var snapshot = new ByteArrayOutputStream();
        previousGateway.writeSnapshot(new DataOutputStream(snapshot));
        StateMachine nextRelease = predecessors.createPredecessor(4, new ChannelState(LAYOUT.getGroupCount()));
        nextRelease.readSnapshot(new DataInputStream(new ByteArrayInputStream(snapshot.toByteArray())));
        snapshot.reset();
        predecessors.writeCurrentSnapshot(nextRelease, new DataOutputStream(snapshot));
        AllocationPolicy policy = AllocationPolicy.createDefault();
        var gateway = new Gateway(
                0,
                LAYOUT,
                exchange,
                new OpeningAllocation(exchange, LAYOUT, policy),
                policy,
                new Outbox() {
                    @Override
                    public void send(int group, DirectBuffer buffer, int offset, int length) {
                        sentTemplateIds.add(Messages.getTemplateId(buffer, offset));
                        if (Messages.getTemplateId(buffer, offset) == PositionConfirmationDecoder.TEMPLATE_ID) {
                            carriedDeficit = Messages.wrapDecoder(new PositionConfirmationDecoder(), buffer, offset)
                                    .carriedDeficit();
                        }
                    }

                    @Override
                    public boolean isResponsive(int group) {
                        return true;
                    }
                },
                (position, member, buffer, offset, length) -> {});
        gateway.readSnapshot(new DataInputStream(new ByteArrayInputStream(snapshot.toByteArray())));
        return gateway;
    }

    private void sendSell(StateMachine gateway, int contract, Effect effect, String price) {
        sendRequest(
                gateway,
                Messages.encode(
                        new NewOrderEncoder(),
                        order -> order.account(0)
                                .orderId(lastRequestId + 1)
                                .quantity(50)
                                .price(Prices.parse(price))
                                .contract(contract)
                                .side(Side.SELL)
                                .effect(effect)
                                .timeInForce(TimeInForce.DAY)));
    }

    private void sendRequest(StateMachine gateway, byte[] request) {
        byte[] header = Messages.encode(
                new RequestBatchEncoder(), batch -> batch.clientId(1).firstRequestId(++lastRequestId));
        byte[] command = ByteBuffer.allocate(header.length + request.length)
                .put(header)
                .put(request)
                .array();
        gateway.beginEntry(1, 0);
        gateway.onCommand(new UnsafeBuffer(command), 0, command.length);
        gateway.endEntry();
    }

    private static Exchange createExchange() {
        ReferenceData referenceData = ReferenceData.builder()
                .addProduct("P", "0.1", "0", 1_000_000, 1_000_000)
                .addProduct("Q", "0.1", "0", 1_000_000, 1_000_000)
                .addProduct("R", "0.1", "0", 1_000_000, 1_000_000)
                .addContract("X", "P", 0, "10", "0.01", "100", "50", "150", "0", 1)
                .addContract("Y", "Q", 0, "10", "0.01", "100", "50", "150", "0", 1)
                .addContract("Z", "R", 0, "1000", "0.01", "100", "50", "150", "0", 1)
                .addSpread("Q", 1, "R", 1, "0.5")
                .addMember("M0", "520000")
                .addAccount("A0", "M0", 0, "")
                .build();
        return new Exchange(
                referenceData,
                CarriedPositions.builder(referenceData)
                        .add(0, X, 100, 50)
                        .add(0, Y, 50, 0)
                        .add(0, 2, 0, 50)
                        .build());
    }
}
