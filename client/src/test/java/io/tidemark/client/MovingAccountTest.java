package io.tidemark.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.client.core.ClientConfig;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.Prices;
import io.tidemark.protocol.net.Endpoint;
import io.tidemark.protocol.wire.AccountEventEncoder;
import io.tidemark.protocol.wire.DirectoryEncoder;
import io.tidemark.protocol.wire.Flag;
import io.tidemark.protocol.wire.MoveNoticeEncoder;
import io.tidemark.protocol.wire.OpenSessionDecoder;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.RequestBatchDecoder;
import io.tidemark.protocol.wire.RequestResultEncoder;
import io.tidemark.protocol.wire.ResumeGapEncoder;
import io.tidemark.protocol.wire.SessionOpenedEncoder;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Account 0 moves from gateway 0 to gateway 1, where account 1 stays. Both sessions start at position 0. */
@Timeout(30)
class MovingAccountTest {
    private static final long LOST_SEQUENCE = 1L << 46;

    @AutoClose
    private final ScriptedNode source = new ScriptedNode(this::writeDirectory);

    @AutoClose
    private final ScriptedNode target = new ScriptedNode(this::writeDirectory);

    /** Every replica but the two leaders. */
    @AutoClose
    private final ScriptedNode follower = new ScriptedNode(this::writeDirectory);

    /** What the listener has received, such as {@code "A0 3"}. */
    private final BlockingQueue<String> received = new LinkedBlockingQueue<>();

    @AutoClose
    private MemberClient client;

    MovingAccountTest() throws IOException {}

    @BeforeEach
    void connectClient() throws Exception {
        source.becomeLeader(1);
        target.becomeLeader(1);
        var connection = new FutureTask<>(() -> MemberClient.connect(
                ClientConfig.create(List.of(source.getEndpoint()), List.of(ScriptedNode.TOKEN)),
                new RecordingListener()));
        new Thread(connection).start();
        for (ScriptedNode gateway : List.of(source, target)) {
            long clientId = gateway.expectMessage(new OpenSessionDecoder()).clientId();
            gateway.sendMessage(
                    new SessionOpenedEncoder(),
                    opened -> opened.nextRequestId(clientId).nextPosition(0));
        }
        client = connection.get();
    }

    @Test
    void eventsOfTheTargetWaitForThoseOfTheSource() throws Exception {
        target.sendMessageBatch(
                3, encodeArrival(1, /* sourcePosition= */ 2), encodeEvent(0, 2, 0), encodeEvent(1, 1, 0));
        assertThat(received.take()).isEqualTo("A1 1");

        source.sendMessageBatch(
                2,
                encodeEvent(0, 1, 0),
                Messages.encode(new MoveNoticeEncoder(), notice -> notice.isDeparture(Flag.TRUE)));

        assertThat(List.of(received.take(), received.take())).containsExactly("A0 1", "A0 2");
        assertThat(client.getDirectory().findAccount("A0").gateway()).isEqualTo(1);
    }

    @Test
    void resumePointPrecedesAnEventThatWaits() throws Exception {
        target.sendMessageBatch(
                3, encodeArrival(1, /* sourcePosition= */ 2), encodeEvent(0, 2, 0), encodeEvent(1, 1, 0));
        received.take();

        client.close();

        assertThat(client.getResumePoint().positions()).containsEntry(1, 0L);
        assertThat(client.getResumePoint().deliveredSequences()).containsExactly(Map.entry("A1", 1L));
    }

    @Test
    void refusedRequestsGoToTheTargetInTheirOrder() throws Exception {
        var first = client.cancelOrder("A0", 1);
        long firstId = source.expectMessage(new RequestBatchDecoder()).firstRequestId();
        var second = client.cancelOrder("A0", 2);
        source.expectMessage(new RequestBatchDecoder());
        source.sendMessageBatch(1);
        target.sendMessageBatch(2, encodeArrival(0, /* sourcePosition= */ 1), encodeEvent(0, 1, 0));
        received.take();
        var third = client.cancelOrder("A0", 3);

        for (long requestId : List.of(firstId, firstId + 1)) {
            source.sendMessage(
                    new RequestResultEncoder(),
                    result -> result.requestId(requestId).reason(Reason.ACCOUNT_MOVED));
        }

        long requestId = target.expectMessage(new RequestBatchDecoder()).firstRequestId();
        target.sendMessageBatch(3, encodeEvent(0, 2, requestId));
        target.expectMessage(new RequestBatchDecoder());
        target.sendMessageBatch(5, encodeEvent(0, 3, requestId + 1), encodeEvent(0, 4, requestId + 2));
        assertThat(Stream.of(first, second, third)
                        .map(response -> response.join().sequence()))
                .containsExactly(2L, 3L, 4L);
    }

    @Test
    void snapshotReplacesTheEventsAndResponsesOfALostSource() throws Exception {
        var response = client.cancelOrder("A0", 1);
        source.expectMessage(new RequestBatchDecoder());

        target.sendMessageBatch(1, encodeArrival(LOST_SEQUENCE, /* sourcePosition= */ -1));

        assertThat(List.of(received.take(), received.take())).containsExactly("gap 0", "snapshot A0 7");
        assertThatThrownBy(response::join).hasCauseInstanceOf(OutcomeUnknownException.class);
        source.sendMessageBatch(2, encodeEvent(0, 1, 0), encodeEvent(1, 1, 0));
        assertThat(received.take()).isEqualTo("A1 1");
    }

    @Test
    void gapOfTheSourceThatCoversTheDepartureIsReported() throws Exception {
        source.sendMessage(new ResumeGapEncoder(), gap -> gap.nextPosition(900).accountCount(0));
        target.sendMessageBatch(2, encodeArrival(5, /* sourcePosition= */ 800), encodeEvent(0, 6, 0));

        assertThat(List.of(received.take(), received.take(), received.take()))
                .containsExactly("gap 0", "snapshot A0 7", "A0 6");
    }

    @Test
    void sourceThatFailsAfterTheHandoverCausesAGap() throws Exception {
        source.close();
        target.sendMessageBatch(2, encodeArrival(5, /* sourcePosition= */ 800), encodeEvent(0, 6, 0));

        assertThat(List.of(received.take(), received.take(), received.take()))
                .containsExactly("gap 0", "snapshot A0 7", "A0 6");
    }

    private static byte[] encodeEvent(int account, long sequence, long requestId) {
        return Messages.encode(
                new AccountEventEncoder(),
                event -> event.account(account).sequence(sequence).requestId(requestId));
    }

    private static byte[] encodeArrival(long lastSequence, long sourcePosition) {
        return Messages.encode(
                new MoveNoticeEncoder(),
                arrival -> arrival.lastSequence(lastSequence)
                        .sourcePosition(sourcePosition)
                        .longLots(7)
                        .moveCount(1));
    }

    private void writeDirectory(DirectoryEncoder directory) {
        var addresses = directory.gatewayCount(2).engineCount(1).shardCount(1).nodesCount(12);
        for (int node = 0; node < 12; node++) {
            Endpoint endpoint =
                    Map.of(0, source, 3, target).getOrDefault(node, follower).getEndpoint();
            addresses.next().port(endpoint.port()).host(endpoint.host());
        }
        directory.contractsCount(1).next().tickSize(Prices.ONE).name("ESZ");
        directory.membersCount(1).next().name("M1");
        var accounts = directory.accountsCount(2);
        for (int account = 0; account < 2; account++) {
            accounts.next().account(account).gateway(account).name("A" + account);
        }
    }

    private final class RecordingListener implements EventListener {
        @Override
        public void onEvent(OrderEvent event) {
            received.add(event.account() + " " + event.sequence());
        }

        @Override
        public void onGap(int gateway) {
            received.add("gap " + gateway);
        }

        @Override
        public void onSnapshot(AccountSnapshot snapshot) {
            received.add("snapshot " + snapshot.account() + " "
                    + snapshot.positions().get(0).longLots());
        }
    }
}
