package io.tidemark.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.client.core.ClientConfig;
import io.tidemark.client.core.ResumePoint;
import io.tidemark.client.core.SessionOptions;
import io.tidemark.client.core.SessionRefusedException;
import io.tidemark.client.flow.GrantedWindow;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.Prices;
import io.tidemark.protocol.SessionProtocol;
import io.tidemark.protocol.admin.AdminCodec;
import io.tidemark.protocol.admin.CancelRequest;
import io.tidemark.protocol.admin.GatewayQuery;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.protocol.flow.WaitLimit;
import io.tidemark.protocol.wire.AccountEventEncoder;
import io.tidemark.protocol.wire.AccountSnapshotEncoder;
import io.tidemark.protocol.wire.AdminCallDecoder;
import io.tidemark.protocol.wire.CancelOrderDecoder;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.EventType;
import io.tidemark.protocol.wire.Flag;
import io.tidemark.protocol.wire.MassCancelDecoder;
import io.tidemark.protocol.wire.NewOrderDecoder;
import io.tidemark.protocol.wire.OpenSessionDecoder;
import io.tidemark.protocol.wire.OrderWindowEncoder;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.ReplaceOrderDecoder;
import io.tidemark.protocol.wire.RequestBatchDecoder;
import io.tidemark.protocol.wire.RequestResultEncoder;
import io.tidemark.protocol.wire.ResumeGapEncoder;
import io.tidemark.protocol.wire.SessionOpenedEncoder;
import io.tidemark.protocol.wire.Side;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.agrona.CloseHelper;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(30)
class MemberClientTest {
    private static final long FIRST_POSITION = 40;
    private static final int FLOOD_ORDER_COUNT = 5_000;

    private final BlockingQueue<OrderEvent> events = new LinkedBlockingQueue<>();

    @AutoClose
    private final ScriptedGroup group = new ScriptedGroup();

    private final ScriptedNode leader = group.firstLeader;
    private MemberClient client;
    private long clientId;

    MemberClientTest() throws IOException {}

    @AfterEach
    void closeClient() {
        CloseHelper.close(client);
    }

    @ParameterizedTest(name = "previous leader exits: {0}")
    @ValueSource(booleans = {true, false})
    void newLeaderGetsOnlyUnansweredRequestsAndTheResumePosition(boolean leaderExits) throws Exception {
        connectClient(group.createConfig());
        var first = placeAndExpectOrder(1);
        var second = placeAndExpectOrder(2);
        leader.sendEvent(FIRST_POSITION + 1, event -> event.requestId(clientId).sequence(1));
        first.join();

        if (leaderExits) {
            leader.close();
        }
        ScriptedNode successor = group.secondLeader;
        successor.becomeLeader(2);
        OpenSessionDecoder open = successor.expectMessage(new OpenSessionDecoder());
        assertThat(open.clientId()).isEqualTo(clientId);
        assertThat(open.resumePosition()).isEqualTo(FIRST_POSITION + 1);
        leader.sendEvent(
                FIRST_POSITION + 2, event -> event.requestId(clientId + 1).sequence(2));
        successor.sendMessage(new SessionOpenedEncoder(), opened -> opened.nextRequestId(clientId + 1));
        assertThat(successor.expectMessage(new RequestBatchDecoder()).firstRequestId())
                .isEqualTo(clientId + 1);
        successor.sendEvent(
                FIRST_POSITION + 2, event -> event.requestId(clientId + 1).sequence(2));

        assertThat(second.join().sequence()).isEqualTo(2);
        assertThat(events).extracting(OrderEvent::sequence).containsExactly(1L, 2L);
    }

    @Test
    void enumValuesOfALaterReleaseDoNotCloseTheClient() throws Exception {
        connectClient(group.createConfig());
        var first = placeAndExpectOrder(1);
        var second = placeAndExpectOrder(2);

        leader.sendEvent(FIRST_POSITION + 1, event -> {
            event.requestId(clientId).sequence(1);
            for (int offset : List.of(
                    AccountEventEncoder.eventTypeEncodingOffset(),
                    AccountEventEncoder.sideEncodingOffset(),
                    AccountEventEncoder.effectEncodingOffset(),
                    AccountEventEncoder.reasonEncodingOffset())) {
                event.buffer().putByte(event.offset() + offset, (byte) 200);
            }
        });
        leader.sendMessage(
                new RequestResultEncoder(),
                result -> result.requestId(clientId + 1)
                        .buffer()
                        .putByte(result.offset() + RequestResultEncoder.reasonEncodingOffset(), (byte) 200));

        assertThat(first.join())
                .extracting(OrderEvent::type, OrderEvent::side, OrderEvent::effect, OrderEvent::reason)
                .containsExactly(EventType.NULL_VAL, Side.NULL_VAL, Effect.NULL_VAL, Reason.NULL_VAL);
        assertThatThrownBy(second::join).hasCauseInstanceOf(InvalidInputException.class);
        assertThat(client.getTermination()).isNotDone();
    }

    /** The group cannot tell a client that it has evicted from one whose first request was lost. */
    @Test
    void firstRequestIsNotRepeatedAfterAnEviction() throws Exception {
        connectClient(group.createConfig());
        var response = placeAndExpectOrder(1);
        leader.close();
        ScriptedNode successor = group.secondLeader;
        successor.becomeLeader(2);
        successor.skipToFrame(OpenSessionDecoder.TEMPLATE_ID);

        successor.sendMessage(
                new SessionOpenedEncoder(),
                opened -> opened.nextRequestId(clientId).evictionCount(1));

        assertThatThrownBy(response::join)
                .hasCauseInstanceOf(OutcomeUnknownException.class)
                .hasStackTraceContaining("may have evicted");
    }

    @Test
    void evictionBeforeTheFirstRequestDoesNotCloseTheClient() throws Exception {
        connectClient(group.createConfig());
        leader.close();
        ScriptedNode successor = group.secondLeader;
        successor.becomeLeader(2);
        successor.skipToFrame(OpenSessionDecoder.TEMPLATE_ID);
        successor.sendMessage(
                new SessionOpenedEncoder(),
                opened -> opened.nextRequestId(clientId).evictionCount(1));

        var unused = client.placeOrder(Order.createMarket("A1", 1, "ESZ", Side.BUY, 1));

        assertThat(listOrderIds(successor.skipToFrame(RequestBatchDecoder.TEMPLATE_ID)))
                .containsExactly(1L);
    }

    @ParameterizedTest(name = "the lost leader had received the order: {0}")
    @ValueSource(booleans = {true, false})
    void orderThatNoGatewayHasAppliedIsNotSentAfterCancelAtEngines(boolean wasSent) throws Exception {
        group.accountNames.add("A2");
        connectClient(group.createConfig());
        var cancelled = wasSent ? placeAndExpectOrder(1) : null;
        leader.close();
        ScriptedNode successor = group.secondLeader;
        if (!wasSent) {
            cancelled = client.placeOrder(Order.createMarket("A1", 1, "ESZ", Side.BUY, 1));
        }
        var otherAccountsOrder = client.placeOrder(Order.createMarket("A2", 2, "ESZ", Side.BUY, 1));
        var unused = client.cancelAtEngines("M1", "A1");
        var laterOrder = client.placeOrder(Order.createMarket("A1", 3, "ESZ", Side.BUY, 1));

        successor.becomeLeader(2);
        successor.skipToFrame(OpenSessionDecoder.TEMPLATE_ID);
        successor.sendMessage(new SessionOpenedEncoder(), opened -> opened.nextRequestId(clientId));
        assertThat(listOrderIds(successor.skipToFrame(RequestBatchDecoder.TEMPLATE_ID)))
                .containsExactly(2L, 3L);

        successor.sendMessage(
                new RequestResultEncoder(), result -> result.requestId(clientId).reason(Reason.UNKNOWN_CONTRACT));
        assertThatThrownBy(cancelled::join).hasCauseInstanceOf(RequestNotSentException.class);
        assertThat(List.of(otherAccountsOrder, laterOrder)).noneMatch(CompletableFuture::isDone);
    }

    @Test
    void cancelAtEnginesRetractsTheOrdersInTransitEvenIfTheQueueIsFull() throws Exception {
        connectClient(group.createConfig().withQueueCapacity(2));
        var unusedResponses = List.of(placeAndExpectOrder(1), placeAndExpectOrder(2));

        var expected = new CancelRequest.CancelAll(
                "M1", null, List.of(new CancelRequest.Retraction(0, clientId, clientId + 2)));

        // The first call may fail before any engine has it.
        for (int attempt = 0; attempt < 2; attempt++) {
            var unused = client.cancelAtEngines("M1", null);
            assertThat(AdminCodec.decodeRequest(expectAdminCall())).isEqualTo(expected);
        }
    }

    /** A node of release 0.3.0 refuses an unknown field. */
    @Test
    void cancelAtEnginesWithoutOrdersInTransitSendsNoNewField() throws Exception {
        connectClient(group.createConfig());

        var unused = client.cancelAtEngines("M1", null);

        assertThat(expectAdminCall()).asString().doesNotContain("retractions");
    }

    /** Such a request would cancel the orders that the member's other sessions place until the gateway is reachable again. */
    @Test
    void cancelAtEnginesLeavesNoMassCancelThatSelectsOrders() throws Exception {
        connectClient(group.createConfig());
        var response = placeAndExpectOrder(1);
        var unused = client.cancelAtEngines("M1", null);
        leader.skipToFrame(AdminCallDecoder.TEMPLATE_ID);
        ScriptedNode successor = group.secondLeader;

        successor.becomeLeader(2);
        successor.skipToFrame(OpenSessionDecoder.TEMPLATE_ID);
        successor.sendMessage(new SessionOpenedEncoder(), opened -> opened.nextRequestId(clientId));

        UnsafeBuffer batch = successor.skipToFrame(RequestBatchDecoder.TEMPLATE_ID);
        int offset = Messages.getFixedLength(batch, 0);
        assertThat(Messages.wrapDecoder(new MassCancelDecoder(), batch, offset).contract())
                .isEqualTo(Integer.MAX_VALUE);
        assertThat(offset + Messages.getFixedLength(batch, offset)).isEqualTo(batch.capacity());
        successor.sendMessage(
                new RequestResultEncoder(), result -> result.requestId(clientId).reason(Reason.UNKNOWN_CONTRACT));
        assertThatThrownBy(response::join).hasCauseInstanceOf(RequestNotSentException.class);
    }

    @Test
    void gatewayThatAResumePointLacksIsReadFromItsStart() throws Exception {
        var options = SessionOptions.DROP_COPY.withResumePoint(new ResumePoint(ScriptedNode.CLUSTER_ID, Map.of()));

        assertThat(connectClient(group.createConfig(), options).resumePosition())
                .isZero();
    }

    @Test
    void resumePointAfterAListenersExceptionRepeatsNoEventOfItsBatch() throws Exception {
        connectClient(group.createConfig(), SessionOptions.DROP_COPY, event -> {
            if (event.sequence() == 2) {
                throw new IllegalStateException("the listener has failed");
            }
            events.add(event);
        });
        leader.sendEventBatch(FIRST_POSITION + 3, 1, 2, 3);
        assertThatThrownBy(client.getTermination()::join).hasMessageContaining("the listener has failed");

        // The point also outlives a client that receives nothing.
        connectClient(group.createConfig(), SessionOptions.DROP_COPY.withResumePoint(client.getResumePoint()));
        client.close();
        connectClient(group.createConfig(), SessionOptions.DROP_COPY.withResumePoint(client.getResumePoint()));
        leader.sendEventBatch(FIRST_POSITION + 3, 1, 2, 3);

        expectSequences(1, 2, 3);
        client.close();
        assertThat(client.getResumePoint())
                .isEqualTo(new ResumePoint(ScriptedNode.CLUSTER_ID, Map.of(0, FIRST_POSITION + 3)));
    }

    @Test
    void resumePointIsExactAfterTheListenerHasClosedTheClient() throws Exception {
        connectClient(group.createConfig(), SessionOptions.DROP_COPY, event -> {
            events.add(event);
            client.close();
        });

        leader.sendEventBatch(FIRST_POSITION + 2, 1, 2);
        client.getTermination().join();

        expectSequences(1, 2);
        assertThat(client.getResumePoint().positions()).containsExactly(Map.entry(0, FIRST_POSITION + 2));
    }

    @Test
    void eventOfANewAccountNeedsNoNewConnection() throws Exception {
        connectClient(group.createConfig());
        group.refuseConnections();
        group.accountNames.add("A2");

        leader.sendEvent(FIRST_POSITION + 1, event -> event.account(1).sequence(1));
        leader.sendEvent(FIRST_POSITION + 2, event -> event.account(0).sequence(7));

        assertThat(List.of(events.take(), events.take()))
                .extracting(OrderEvent::account)
                .containsExactly("A2", "A1");
    }

    @Test
    void newAccountIsResolvedAtALeaderThatHasMoved() throws Exception {
        connectClient(group.createConfig().withRequestTimeout(Duration.ofSeconds(5)));
        ScriptedNode movedLeader = group.moveNode(leader);
        movedLeader.becomeLeader(2);
        group.accountNames.add("A2");

        var unused = client.cancelOrder("A2", 1);

        assertThat(client.getDirectory().findAccount("A2")).isNotNull();
    }

    @Test
    void newAccountIsResolvedAfterAllReplicasOfTheShardHaveMoved() throws Exception {
        group.moveShard();
        connectClient(group.createConfig().withRequestTimeout(Duration.ofSeconds(5)));
        group.moveShard();
        group.accountNames.add("A2");

        var unused = client.cancelOrder("A2", 1);

        assertThat(client.getDirectory().findAccount("A2")).isNotNull();
    }

    @Test
    void newAccountIsResolvedWhileTheShardIsStopped() throws Exception {
        group.moveShard().close();
        connectClient(group.createConfig());
        group.accountNames.add("A2");

        var unused = client.cancelOrder("A2", 1);

        leader.expectMessage(new RequestBatchDecoder());
    }

    @Test
    void ordersAreListedAtTheGatewaysWhileTheShardIsStopped() throws Exception {
        group.moveShard().close();
        connectClient(group.createConfig());

        new Thread(new FutureTask<>(() -> client.getQueries().listOrders("M1", null))).start();

        assertThat(AdminCodec.decodeRequest(expectAdminCall())).isInstanceOf(GatewayQuery.ListOrders.class);
    }

    @Test
    void queryBeyondTheFrameLimitFailsWithoutBeingSent() throws Exception {
        connectClient(group.createConfig().withRequestTimeout(Duration.ofSeconds(2)));

        assertThatThrownBy(() -> client.getQueries().listOrders("M1", "A".repeat(70_000)))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining("the maximum is 60000");
    }

    /** The next leader may retain more events, and then sends those instead of the gap. */
    @Test
    void gapIsDeliveredOnlyWithAllOfItsSnapshots() throws Exception {
        connectClient(group.createConfig());
        leader.sendMessage(new ResumeGapEncoder(), gap -> gap.nextPosition(900).accountCount(2));
        leader.sendMessage(new AccountSnapshotEncoder(), snapshot -> {
            snapshot.lastSequence(20).ordersCount(0);
            snapshot.positionsCount(0);
        });
        var rejected = client.cancelOrder("A1", 1);
        leader.expectMessage(new RequestBatchDecoder());
        leader.sendMessage(
                new RequestResultEncoder(), result -> result.requestId(clientId).reason(Reason.UNKNOWN_ACCOUNT));
        assertThatThrownBy(rejected::join).hasCauseInstanceOf(InvalidInputException.class);
        ScriptedNode successor = group.secondLeader;

        successor.becomeLeader(2);
        assertThat(successor.expectMessage(new OpenSessionDecoder()).resumePosition())
                .isEqualTo(FIRST_POSITION);
        successor.sendMessage(new SessionOpenedEncoder(), opened -> opened.nextRequestId(clientId + 1));
        successor.sendEvent(FIRST_POSITION + 1, event -> event.sequence(11));

        expectSequences(11);
    }

    @Test
    void deposedLeaderThatLacksAppliedRequestsDoesNotCloseTheClient() throws Exception {
        connectClient(group.createConfig());
        var response = placeAndExpectOrder(1);
        ScriptedNode successor = group.secondLeader;
        successor.becomeLeader(2);
        successor.expectMessage(new OpenSessionDecoder());
        successor.sendMessage(new SessionOpenedEncoder(), opened -> opened.nextRequestId(clientId + 1));
        successor.expectMessage(new RequestBatchDecoder());

        successor.close();
        leader.expectMessage(new OpenSessionDecoder());
        leader.sendMessage(new SessionOpenedEncoder(), opened -> opened.nextRequestId(clientId));

        ScriptedNode thirdLeader = group.thirdLeader;
        leader.expectMessage(new OpenSessionDecoder());
        thirdLeader.becomeLeader(3);
        thirdLeader.expectMessage(new OpenSessionDecoder());
        thirdLeader.sendMessage(new SessionOpenedEncoder(), opened -> opened.nextRequestId(clientId + 1));
        thirdLeader.sendEvent(
                FIRST_POSITION + 1, event -> event.requestId(clientId).sequence(1));
        assertThat(response.join().sequence()).isOne();
    }

    @Test
    void leaderThatHasMovedToAnotherAddressIsFound() throws Exception {
        connectClient(group.createConfig());

        ScriptedNode movedLeader = group.moveNode(leader);
        movedLeader.becomeLeader(2);

        assertThat(movedLeader.expectMessage(new OpenSessionDecoder()).clientId())
                .isEqualTo(clientId);
    }

    @Test
    void movedFollowersAreFoundWhileTheLeaderRunsAndServeOtherGroupsToo() throws Exception {
        connectClient(group.createConfig());
        ScriptedNode movedFollower = group.moveNode(group.secondLeader);
        group.moveNode(group.thirdLeader);

        movedFollower.awaitLogon();
        leader.close();
        movedFollower.becomeLeader(2);

        assertThat(movedFollower.expectMessage(new OpenSessionDecoder()).clientId())
                .isEqualTo(clientId);
        var unused = client.cancelAtEngines("M1", null);
        movedFollower.expectMessage(new AdminCallDecoder());
    }

    /** The listener blocks the I/O thread, as a backlog of a flood does. */
    @Test
    void ordersThatFillTheSubmissionQueueLeaveRoomForCancelAtEngines() throws Exception {
        var isQueueFull = new CompletableFuture<Boolean>();
        connectClient(group.createConfig().withQueueCapacity(2), SessionOptions.TRADING, event -> {
            events.add(event);
            isQueueFull.join();
        });
        leader.sendEvent(FIRST_POSITION + 1, event -> event.sequence(1));
        events.take();
        List<CompletableFuture<OrderEvent>> responses = placeOrders(1, 3, Effect.OPEN);

        var result = client.cancelAtEngines("M1", null);
        isQueueFull.complete(true);

        assertThatThrownBy(responses.get(2)::join).hasMessageContaining("the submission queue is full");
        assertThat(result).isNotDone();
        leader.skipToFrame(AdminCallDecoder.TEMPLATE_ID);
    }

    /** B291: the position may not cover the large order, so the smaller close passes too. */
    @Test
    void overloadRefusesTheOrdersAheadOfACancelButNoFirstClose() throws Exception {
        connectClient(group.createConfig());
        grantWindow(/* requestCount= */ 100, /* closedGroups...= */ 1);
        List<CompletableFuture<OrderEvent>> flood = placeOrders(1, FLOOD_ORDER_COUNT, Effect.OPEN);
        var unusedLarge = client.placeOrder(Order.createMarket("A1", FLOOD_ORDER_COUNT + 1, "ESZ", Side.BUY, 100)
                .withEffect(Effect.AUTO));
        List<CompletableFuture<OrderEvent>> closes = placeOrders(FLOOD_ORDER_COUNT + 2, 2, Effect.CLOSE);
        var unusedCancel = client.cancelOrder("A1", FLOOD_ORDER_COUNT + 2);

        TimeUnit.NANOSECONDS.sleep(WaitLimit.MAX_WAIT_NS);
        var unusedTrigger = placeOrders(FLOOD_ORDER_COUNT + 4, 1, Effect.OPEN);

        for (CompletableFuture<OrderEvent> refused :
                List.of(flood.get(0), flood.get(FLOOD_ORDER_COUNT - 1), closes.get(1))) {
            assertThatThrownBy(refused::join)
                    .hasCauseInstanceOf(RequestNotSentException.class)
                    .hasMessageContaining("gateway-0 is overloaded");
        }
        assertThat(listOrderIdsBefore(CancelOrderDecoder.TEMPLATE_ID))
                .containsExactly(FLOOD_ORDER_COUNT + 1L, FLOOD_ORDER_COUNT + 2L);
    }

    /** B832: the gateway would apply both if the replace is a reduction. */
    @Test
    void replaceIsNotSentAgainBeforeItsReductionHasAResponse() throws Exception {
        connectClient(group.createConfig());
        grantWindow(0);

        var response = client.replaceOrder("A1", 1, 9, BigDecimal.ONE);
        var unused = client.cancelAllOrders("A1");

        assertThat(listRequestsUpToMassCancel()).containsOnlyOnce(ReplaceOrderDecoder.TEMPLATE_ID);
        leader.sendMessage(
                new RequestResultEncoder(), result -> result.requestId(clientId).reason(Reason.INVALID_QUANTITY));
        assertThatThrownBy(response::join).hasCauseInstanceOf(RequestNotSentException.class);
    }

    /** B831. The refused replace changes the price. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void overloadSparesAReductionBehindARefusedReplace(boolean isReductionWaiting) throws Exception {
        connectWithRestingOrder();
        grantWindow(/* requestCount= */ 100, /* closedGroups...= */ 1);
        var refused = client.replaceOrder("A1", 1, 10, BigDecimal.TEN);
        TimeUnit.NANOSECONDS.sleep(WaitLimit.MAX_WAIT_NS);
        if (!isReductionWaiting) {
            var unusedTrigger = placeOrders(2, 1, Effect.OPEN);
            assertThatThrownBy(refused::join).hasCauseInstanceOf(RequestNotSentException.class);
        }

        var reduction = client.replaceOrder("A1", 1, 5, BigDecimal.ONE);
        assertThatThrownBy(refused::join).hasCauseInstanceOf(RequestNotSentException.class);
        var unused = client.cancelAllOrders("A1");

        assertThat(listRequestsUpToMassCancel()).containsOnlyOnce(ReplaceOrderDecoder.TEMPLATE_ID);
        assertThat(reduction).isNotDone();
    }

    @Test
    void nextCloseOfAPositionPassesAnOverloadOnceThePreviousIsApplied() throws Exception {
        connectClient(group.createConfig());
        grantWindow(/* requestCount= */ 100, /* closedGroups...= */ 1);
        for (long orderId : List.of(1L, 3L)) {
            var close = placeOrders(orderId, 1, Effect.CLOSE).get(0);
            TimeUnit.NANOSECONDS.sleep(WaitLimit.MAX_WAIT_NS);
            var unusedTrigger = placeOrders(orderId + 1, 1, Effect.OPEN);

            UnsafeBuffer batch = leader.skipToFrame(RequestBatchDecoder.TEMPLATE_ID);
            assertThat(listOrderIds(batch)).containsExactly(orderId);
            leader.sendEvent(
                    FIRST_POSITION + 1 + orderId,
                    event -> event.requestId(clientId + orderId / 2).eventType(EventType.CANCELLED));
            close.join();
        }
    }

    @Test
    void ordersFollowTheGrantedWindow() throws Exception {
        connectClient(group.createConfig());
        grantWindow(2);
        var unusedResponses = List.of(placeOrders(1, 5, Effect.OPEN), client.cancelOrder("A1", 1));
        assertThat(listOrderIdsBefore(CancelOrderDecoder.TEMPLATE_ID)).containsExactly(1L, 2L);

        grantWindow(5);
        var unusedCancel = client.cancelOrder("A1", 4);

        assertThat(listOrderIdsBefore(CancelOrderDecoder.TEMPLATE_ID)).containsExactly(3L, 4L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void waitingReplaceOfAnUnknownOrderIsSentAgainUnlessItWasAReduction(boolean isReduction) throws Exception {
        connectClient(group.createConfig());
        grantWindow(0);
        var response = client.replaceOrder("A1", 1, 9, BigDecimal.ONE);
        UnsafeBuffer batch = leader.skipToFrame(RequestBatchDecoder.TEMPLATE_ID);
        assertThat(Messages.wrapDecoder(new ReplaceOrderDecoder(), batch, Messages.getFixedLength(batch, 0))
                        .reduceOnly())
                .isEqualTo(Flag.TRUE);

        if (isReduction) {
            leader.sendEvent(
                    FIRST_POSITION + 2, event -> event.requestId(clientId).eventType(EventType.REPLACED));
            events.take();
        } else {
            leader.sendMessage(
                    new RequestResultEncoder(),
                    result -> result.requestId(clientId).reason(Reason.INVALID_QUANTITY));
        }
        grantWindow(10);
        var unused = client.cancelAllOrders("A1");

        assertThat(listRequestsUpToMassCancel().contains(ReplaceOrderDecoder.TEMPLATE_ID))
                .isNotEqualTo(isReduction);
        assertThat(response.isDone()).isEqualTo(isReduction);
    }

    @Test
    void cancelOfASentOrderPassesTheOrdersThatWaitForTheWindow() throws Exception {
        connectClient(group.createConfig());
        var unusedFlood = placeOrders(1, FLOOD_ORDER_COUNT, Effect.OPEN);

        var unusedResponse = client.cancelOrder("A1", 2);

        assertThat(listOrderIdsBefore(CancelOrderDecoder.TEMPLATE_ID)).hasSizeLessThan(2 * GrantedWindow.INITIAL_SIZE);
    }

    @Test
    void reducingReplacePassesTheOrdersThatWaitForTheWindow() throws Exception {
        connectWithRestingOrderAndFlood();

        var unused = client.replaceOrder("A1", 1, 9, BigDecimal.ONE);

        assertThat(listOrderIdsBefore(ReplaceOrderDecoder.TEMPLATE_ID)).hasSizeLessThan(2 * GrantedWindow.INITIAL_SIZE);
    }

    @Test
    void reductionAfterARejectedReplacePassesTheWaitingOrders() throws Exception {
        connectWithRestingOrder();
        var rejection = client.replaceOrder("A1", 1, 10, BigDecimal.TEN);
        leader.expectMessage(new RequestBatchDecoder());
        leader.sendEvent(
                FIRST_POSITION + 2,
                event -> event.requestId(clientId)
                        .eventType(EventType.REPLACE_REJECTED)
                        .orderId(1));
        rejection.join();
        var unusedFlood = placeOrders(2, FLOOD_ORDER_COUNT, Effect.OPEN);

        var unusedResponses = List.of(client.replaceOrder("A1", 1, 9, BigDecimal.ONE), client.cancelAllOrders("A1"));

        assertThat(listRequestsUpToMassCancel().indexOf(ReplaceOrderDecoder.TEMPLATE_ID))
                .isBetween(0, 2 * GrantedWindow.INITIAL_SIZE);
    }

    @Test
    void replaceOfAnUnknownOrderPassesTheWaitingOrdersOfAnotherAccount() throws Exception {
        group.accountNames.add("A2");
        connectClient(group.createConfig());
        var unusedFlood = placeOrders(2, FLOOD_ORDER_COUNT, Effect.OPEN);

        var unusedResponses = List.of(client.replaceOrder("A2", 1, 9, BigDecimal.ONE), client.cancelAllOrders("A1"));

        assertThat(listRequestsUpToMassCancel().indexOf(ReplaceOrderDecoder.TEMPLATE_ID))
                .as("the requests ahead of the replace")
                .isBetween(GrantedWindow.INITIAL_SIZE, 2 * GrantedWindow.INITIAL_SIZE);
    }

    /** B292: an earlier client has placed the order, with more lots at this price. */
    @Test
    void reducingReplaceOfAnEarlierClientsOrderPassesTheWaitingOrders() throws Exception {
        connectClient(group.createConfig());
        var unusedFlood = placeOrders(2, FLOOD_ORDER_COUNT, Effect.OPEN);

        var unusedResponses = List.of(client.replaceOrder("A1", 1, 9, BigDecimal.ONE), client.cancelAllOrders("A1"));

        assertThat(listRequestsUpToMassCancel().indexOf(ReplaceOrderDecoder.TEMPLATE_ID))
                .as("the requests ahead of the replace")
                .isEqualTo(GrantedWindow.INITIAL_SIZE);
    }

    /** Each case has the quantity and the price of two replaces, and the number of them that cannot add a trade. */
    @ParameterizedTest
    @CsvSource({"11, 1, 9, 1, 0", "9, 2, 8, 1, 0", "5, 1, 7, 1, 1", "5, 1, 4, 1, 2"})
    void replaceThatMayAddATradeStaysBehindTheWaitingOrders(
            long firstQuantity, BigDecimal firstPrice, long secondQuantity, BigDecimal secondPrice, int expectedCount)
            throws Exception {
        connectWithRestingOrderAndFlood();

        var unusedResponses = List.of(
                client.replaceOrder("A1", 1, firstQuantity, firstPrice),
                client.replaceOrder("A1", 1, secondQuantity, secondPrice),
                client.cancelAllOrders("A1"));

        List<Integer> templateIds = listRequestsUpToMassCancel();
        assertThat(templateIds.subList(0, templateIds.lastIndexOf(NewOrderDecoder.TEMPLATE_ID)))
                .filteredOn(templateId -> templateId == ReplaceOrderDecoder.TEMPLATE_ID)
                .hasSize(expectedCount);
    }

    @Test
    void cancelOfAWaitingOrderFollowsItAheadOfLaterOrders() throws Exception {
        connectClient(group.createConfig());
        var unusedFlood = placeOrders(1, FLOOD_ORDER_COUNT, Effect.OPEN);

        var unusedResponses = List.of(client.cancelOrder("A1", 3_000), client.cancelAllOrders("A1"));

        List<Integer> templateIds = listRequestsUpToMassCancel();
        assertThat(templateIds.indexOf(CancelOrderDecoder.TEMPLATE_ID)).isEqualTo(3_000);
    }

    @Test
    void massCancelIsSentAlthoughOrdersHaveFilledTheQueue() throws Exception {
        connectClient(group.createConfig().withQueueCapacity(2_048));
        var flood = placeOrders(1, 2_048, Effect.OPEN);

        var response = client.cancelAllOrders("A1");

        assertThat(listOrderIdsBefore(MassCancelDecoder.TEMPLATE_ID)).hasSameSizeAs(flood);
        assertThat(response).isNotDone();
    }

    @Test
    void massCancelPassesTheWaitingOrdersOfOtherAccounts() throws Exception {
        group.accountNames.add("A2");
        connectClient(group.createConfig());
        var unusedFlood = placeOrders(1, FLOOD_ORDER_COUNT, Effect.OPEN);
        var unusedOrder = client.placeOrder(Order.createMarket("A2", 9_999, "ESZ", Side.BUY, 1));

        var unusedResponse = client.cancelAllOrders("A2");

        assertThat(listOrderIdsBefore(MassCancelDecoder.TEMPLATE_ID))
                .hasSizeLessThan(2 * GrantedWindow.INITIAL_SIZE)
                .contains(9_999L);
    }

    @Test
    void massCancelTakesTheWaitingOrdersAheadOfALaterCancel() throws Exception {
        connectClient(group.createConfig());
        var backlogOrders = placeOrders(1, FLOOD_ORDER_COUNT, Effect.OPEN);

        var unusedResponses = List.of(client.cancelAllOrders("A1"), client.cancelOrder("A1", 2));

        assertThat(listOrderIdsBefore(CancelOrderDecoder.TEMPLATE_ID)).hasSameSizeAs(backlogOrders);
    }

    @Test
    void cancelAtEnginesRetractsTheOrdersThatWaitForTheWindow() throws Exception {
        connectClient(group.createConfig());
        var unusedFlood = placeOrders(1, FLOOD_ORDER_COUNT, Effect.OPEN);

        var unusedResponses = List.of(client.cancelAtEngines("M1", null), client.cancelOrder("A1", 1));

        assertThat(listOrderIdsBefore(CancelOrderDecoder.TEMPLATE_ID)).hasSizeLessThan(2 * GrantedWindow.INITIAL_SIZE);
    }

    @Test
    void closingFailsTheOrdersThatWaitForTheWindow() throws Exception {
        connectClient(group.createConfig());
        List<CompletableFuture<OrderEvent>> flood = placeOrders(1, FLOOD_ORDER_COUNT, Effect.OPEN);
        leader.expectMessage(new RequestBatchDecoder());

        client.close();

        assertThat(flood).allMatch(CompletableFuture::isCompletedExceptionally);
    }

    @Test
    void timeoutIsAnUnknownOutcomeAndTheLateEventStillArrives() throws Exception {
        connectClient(group.createConfig().withRequestTimeout(Duration.ofSeconds(2)));
        var response = placeAndExpectOrder(1);

        assertThatThrownBy(response::join)
                .hasCauseInstanceOf(OutcomeUnknownException.class)
                .hasMessageContaining("gateway-0");

        leader.sendEvent(
                FIRST_POSITION + 1,
                event -> event.requestId(clientId)
                        .eventType(EventType.ACCEPTED)
                        .price(5_012_250_000_000L)
                        .amount(1_250));
        assertThat(events.take())
                .extracting(OrderEvent::type, OrderEvent::price, OrderEvent::amount)
                .containsExactly(EventType.ACCEPTED, new BigDecimal("5012.25"), new BigDecimal("12.50"));
    }

    /** B61: meanwhile the client neither read nor sent heartbeats, so the node closed it as idle. */
    @Test
    void clientKeepsReadingWhileManyRequestsTimeOut() throws Exception {
        connectClient(group.createConfig().withRequestTimeout(Duration.ofSeconds(2)));
        var hasSentEvent = new AtomicBoolean();

        List<CompletableFuture<Boolean>> hadEventAtTimeout = LongStream.rangeClosed(1, 100)
                .mapToObj(orderId -> client.cancelOrder("A1", orderId).handle((event, timeout) -> {
                    // Each callback outlasts a time slice, and the first lets all other requests expire.
                    boolean isFirst = !hasSentEvent.getAndSet(true);
                    LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(isFirst ? 300 : 5));
                    if (orderId == 50) {
                        leader.sendEvent(
                                FIRST_POSITION + 1,
                                other -> other.eventType(EventType.ACCEPTED).orderId(1_000));
                    }
                    return !events.isEmpty();
                }))
                .toList();

        assertThat(hadEventAtTimeout.get(99).get()).isTrue();
    }

    @Test
    void cancelThatTimesOutAtAResponsiveGatewayNamesTheEngine() throws Exception {
        connectClient(group.createConfig().withRequestTimeout(Duration.ofSeconds(2)));
        leader.sendEvent(
                FIRST_POSITION + 1,
                event -> event.eventType(EventType.ACCEPTED).orderId(7).quantity(1));
        events.take();

        var response = client.cancelOrder("A1", 7);
        while (!response.isDone()) {
            leader.becomeLeader(1);
            Thread.sleep(SessionProtocol.LEADER_HEARTBEAT_INTERVAL_MS);
        }

        assertThatThrownBy(response::join).hasMessageContaining("from engine-0 of order 7");
    }

    @Test
    void gapAtAGatewayWithoutAccountsIsNotReported() throws Exception {
        connectClient(group.createConfig());

        leader.sendMessage(new ResumeGapEncoder(), gap -> gap.nextPosition(900).accountCount(0));
        leader.sendEvent(901, event -> event.sequence(1));

        expectSequences(1);
    }

    @Test
    void fullQueueAndClosedClientReportWhetherTheRequestWasSent() throws Exception {
        connectClient(group.createConfig().withQueueCapacity(1));
        var sent = placeAndExpectOrder(1);

        assertThatThrownBy(placeOrders(2, 1, Effect.OPEN).get(0)::join)
                .hasCauseInstanceOf(RequestNotSentException.class);
        var unused = client.cancelOrder("A1", 1);
        leader.expectMessage(new RequestBatchDecoder());
        assertThatThrownBy(client.cancelOrder("A1", 1)::join).hasCauseInstanceOf(RequestNotSentException.class);
        client.close();

        assertThatThrownBy(sent::join).hasCauseInstanceOf(OutcomeUnknownException.class);
        assertThatThrownBy(client.cancelOrder("A1", 1)::join).hasCauseInstanceOf(RequestNotSentException.class);
    }

    @Test
    void accountsAddedAfterTheLogonAreResolved() throws Exception {
        connectClient(group.createConfig());
        assertThatThrownBy(() -> client.cancelOrder("A2", 1)).hasMessage("unknown account 'A2'");

        group.accountNames.add("A2");
        var response = client.cancelOrder("A2", 1);
        leader.expectMessage(new RequestBatchDecoder());
        group.accountNames.add("A3");
        leader.sendEvent(FIRST_POSITION + 1, event -> event.account(2));
        leader.sendEvent(FIRST_POSITION + 2, event -> event.account(1).requestId(clientId));

        assertThat(response.join().account()).isEqualTo("A2");
        assertThat(events.take().account()).isEqualTo("A3");
    }

    @Test
    void unhandledGapClosesTheClientAndKeepsItsResumePoint() throws Exception {
        connectClient(group.createConfig());

        leader.sendMessage(new ResumeGapEncoder(), gap -> gap.nextPosition(900).accountCount(1));
        leader.sendMessage(new AccountSnapshotEncoder(), snapshot -> {
            snapshot.ordersCount(0);
            snapshot.positionsCount(0);
        });

        assertThatThrownBy(client.getTermination()::join).hasMessageContaining("no longer retains");
        assertThat(client.getResumePoint().positions()).containsExactly(Map.entry(0, FIRST_POSITION));
    }

    @ParameterizedTest
    @ValueSource(strings = {"1.0000000001", "-9223372036.854775808", "1e999999999", "1e-999999999"})
    void priceThatTheWireCannotHoldIsRefused(String price) throws Exception {
        connectClient(group.createConfig());

        assertThatThrownBy(() -> client.replaceOrder("A1", 1, 1, new BigDecimal(price)))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageStartingWith("price");
    }

    @Test
    void invalidTokenFailsTheConnectionAndIsNotPrinted() {
        ClientConfig config = group.createConfig().withTokens(List.of("other-secret"));

        assertThatThrownBy(() -> MemberClient.connect(config, events::add))
                .isInstanceOf(SessionRefusedException.class)
                .hasMessageContaining("authentication_failed");
        assertThat(config.toString()).doesNotContain("other-secret");
    }

    @Test
    void resumePointOfAnotherClusterIsRefused() {
        var options = SessionOptions.DROP_COPY.withResumePoint(new ResumePoint(ScriptedNode.CLUSTER_ID + 1, Map.of()));

        assertThatThrownBy(() -> MemberClient.connect(group.createConfig(), options, events::add))
                .hasMessageStartingWith("resumePoint belongs to cluster");
    }

    private byte[] expectAdminCall() throws InterruptedException {
        AdminCallDecoder call = leader.expectMessage(new AdminCallDecoder());
        byte[] json = new byte[call.requestLength()];
        call.getRequest(json, 0, json.length);
        return json;
    }

    private void expectSequences(long... expectedSequences) throws InterruptedException {
        for (long expectedSequence : expectedSequences) {
            assertThat(events.take().sequence()).isEqualTo(expectedSequence);
        }
    }

    private void connectClient(ClientConfig config) throws Exception {
        connectClient(config, SessionOptions.TRADING);
    }

    private OpenSessionDecoder connectClient(ClientConfig config, SessionOptions options) throws Exception {
        return connectClient(config, options, events::add);
    }

    private OpenSessionDecoder connectClient(ClientConfig config, SessionOptions options, EventListener listener)
            throws Exception {
        var connection = new FutureTask<>(() -> MemberClient.connect(config, options, listener));
        new Thread(connection).start();
        OpenSessionDecoder open = leader.expectMessage(new OpenSessionDecoder());
        clientId = open.clientId();
        leader.sendMessage(
                new SessionOpenedEncoder(),
                opened -> opened.nextRequestId(clientId).nextPosition(FIRST_POSITION));
        client = connection.get();
        return open;
    }

    /** Returns once the client has the window. */
    private void grantWindow(int requestCount, int... closedGroups) throws InterruptedException {
        leader.sendMessage(new OrderWindowEncoder(), window -> {
            var rows = window.endRequestId(clientId + requestCount).closedGroupsCount(closedGroups.length);
            IntStream.of(closedGroups).forEach(closedGroup -> rows.next().group(closedGroup));
        });
        leader.sendEvent(FIRST_POSITION + 1, event -> event.eventType(EventType.CANCELLED));
        events.take();
    }

    private void connectWithRestingOrderAndFlood() throws Exception {
        connectWithRestingOrder();
        var unusedFlood = placeOrders(2, FLOOD_ORDER_COUNT, Effect.OPEN);
    }

    /** Order 1 has 10 lots at a price of 1. */
    private void connectWithRestingOrder() throws Exception {
        connectClient(group.createConfig());
        leader.sendEvent(
                FIRST_POSITION + 1,
                event -> event.eventType(EventType.ACCEPTED)
                        .orderId(1)
                        .quantity(10)
                        .price(Prices.ONE));
        events.take();
    }

    private CompletableFuture<OrderEvent> placeAndExpectOrder(long orderId) throws InterruptedException {
        var response = client.placeOrder(Order.createMarket("A1", orderId, "ESZ", Side.BUY, 1));
        assertThat(leader.expectMessage(new RequestBatchDecoder()).firstRequestId())
                .isEqualTo(clientId + orderId - 1);
        return response;
    }

    private List<CompletableFuture<OrderEvent>> placeOrders(long firstOrderId, int orderCount, Effect effect) {
        return LongStream.range(firstOrderId, firstOrderId + orderCount)
                .mapToObj(orderId -> client.placeOrder(
                        Order.createMarket("A1", orderId, "ESZ", Side.BUY, 1).withEffect(effect)))
                .toList();
    }

    /** Receives batches up to the one with a request of {@code templateId}, and returns the ids of their new orders. */
    private List<Long> listOrderIdsBefore(int templateId) throws InterruptedException {
        List<Long> orderIds = new ArrayList<>();
        while (true) {
            UnsafeBuffer batch = leader.skipToFrame(RequestBatchDecoder.TEMPLATE_ID);
            orderIds.addAll(listOrderIds(batch));
            for (int offset = 0; offset < batch.capacity(); offset += Messages.getFixedLength(batch, offset)) {
                if (Messages.getTemplateId(batch, offset) == templateId) {
                    return orderIds;
                }
            }
        }
    }

    /** Returns the template ids of the requests. */
    private List<Integer> listRequestsUpToMassCancel() throws InterruptedException {
        List<Integer> templateIds = new ArrayList<>();
        while (!templateIds.contains(MassCancelDecoder.TEMPLATE_ID)) {
            UnsafeBuffer batch = leader.skipToFrame(RequestBatchDecoder.TEMPLATE_ID);
            for (int offset = Messages.getFixedLength(batch, 0);
                    offset < batch.capacity();
                    offset += Messages.getFixedLength(batch, offset)) {
                templateIds.add(Messages.getTemplateId(batch, offset));
            }
        }
        return templateIds;
    }

    private static List<Long> listOrderIds(UnsafeBuffer batch) {
        List<Long> orderIds = new ArrayList<>();
        for (int offset = 0; offset < batch.capacity(); offset += Messages.getFixedLength(batch, offset)) {
            if (Messages.getTemplateId(batch, offset) == NewOrderDecoder.TEMPLATE_ID) {
                orderIds.add(Messages.wrapDecoder(new NewOrderDecoder(), batch, offset)
                        .orderId());
            }
        }
        return orderIds;
    }
}
