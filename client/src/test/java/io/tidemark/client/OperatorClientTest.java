package io.tidemark.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.client.core.ClientConfig;
import io.tidemark.client.desk.RiskDesk;
import io.tidemark.protocol.admin.AdminJson;
import io.tidemark.protocol.admin.AdminRequest;
import io.tidemark.protocol.admin.CancelRequest;
import io.tidemark.protocol.admin.Change;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.admin.LeaderTime;
import io.tidemark.protocol.admin.LedgerRequest;
import io.tidemark.protocol.admin.Scope;
import io.tidemark.protocol.wire.AdminCallDecoder;
import io.tidemark.protocol.wire.AdminReplyEncoder;
import io.tidemark.protocol.wire.AdminStatus;
import io.tidemark.protocol.wire.OpenSessionDecoder;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.SessionOpenedEncoder;
import io.tidemark.protocol.wire.TransferDecoder;
import io.tidemark.protocol.wire.TransferResultEncoder;
import io.tidemark.protocol.wire.TransferType;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(30)
class OperatorClientTest {
    private static final long LEDGER_TIME_NS = TimeUnit.HOURS.toNanos(1);
    private static final Command RELEASE = new Command.SetKillSwitch(Scope.MEMBER, "M1", /* engaged= */ false);

    @AutoClose
    private final ScriptedGroup group = new ScriptedGroup();

    @AutoClose
    private final OperatorClient client = OperatorClient.connect(group.createConfig());

    OperatorClientTest() throws IOException {}

    @Test
    void transferIsSentAgainToTheNewLeader() throws Exception {
        var response = client.withdrawFunds("M1", 7, new BigDecimal("12.5"));
        assertThat(openSessionAndExpectTransfer(group.firstLeader).amount()).isEqualTo(1_250);

        group.secondLeader.becomeLeader(2);
        assertThat(openSessionAndExpectTransfer(group.secondLeader).transferId())
                .isEqualTo(7);
        group.secondLeader.sendMessage(
                new TransferResultEncoder(),
                result -> result.transferId(7)
                        .amount(1_250)
                        .transferType(TransferType.WITHDRAW)
                        .reason(Reason.INSUFFICIENT_FUNDS));

        assertThat(response.join()).isEqualTo(Reason.INSUFFICIENT_FUNDS);
    }

    @Test
    void adminCallNeedsNoSessionAndIsRetried() throws Exception {
        ScriptedNode leader = group.firstLeader;
        var response = client.call(0, new AdminRequest.GetIdleLots(List.of(1L)), Duration.ofSeconds(20));

        long callId = leader.expectMessage(new AdminCallDecoder()).correlationId();
        leader.sendMessage(
                new AdminReplyEncoder(), reply -> reply.correlationId(callId).status(AdminStatus.RETRY));
        assertThat(leader.expectMessage(new AdminCallDecoder()).correlationId()).isEqualTo(callId);
        byte[] body = AdminJson.write(List.of(5L));
        leader.sendMessage(
                new AdminReplyEncoder(),
                reply -> reply.correlationId(callId).status(AdminStatus.OK).putBody(body, 0, body.length));

        assertThat(response.join()).containsExactly(5L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void cancelAllThatTheNextLeaderRefusesIsRenewedUnlessAbandoned(boolean abandons) throws Exception {
        var isAbandoned = new AtomicBoolean();
        var result = EngineCancels.cancelAllUnlessAbandoned(client, new CallLimiter(), "M1", null, () -> {
            if (isAbandoned.get()) {
                throw new IllegalStateException("abandoned");
            }
        });
        respondToCall(group.firstLeader, AdminStatus.OK, AdminJson.write(new LeaderTime(1, 0)));
        group.firstLeader.expectMessage(new AdminCallDecoder());

        isAbandoned.set(abandons);
        group.secondLeader.becomeLeader(2);
        group.firstLeader.close();
        byte[] refusal = CancelRequest.CancelAll.EXPIRED_MESSAGE.getBytes(StandardCharsets.UTF_8);
        assertThat(respondToCall(group.secondLeader, AdminStatus.INVALID_REQUEST, refusal))
                .isEqualTo(new CancelRequest.CancelAll("M1", null, null, new LeaderTime(1, 250_000_000)));
        respondToCall(group.secondLeader, AdminStatus.OK, AdminJson.write(new LeaderTime(2, 0)));

        if (abandons) {
            assertThatThrownBy(result::join).hasRootCauseMessage("abandoned");
        } else {
            assertThat(respondToCall(group.secondLeader, AdminStatus.OK, AdminJson.write(List.of())))
                    .isEqualTo(new CancelRequest.CancelAll("M1", null, null, new LeaderTime(2, 500_000_000)));
            assertThat(result.join()).isEqualTo(new CancelAllResult(List.of()));
        }
    }

    @Test
    void groupWhoseNodesHaveAllMovedIsFoundThroughASeed() throws Exception {
        try (ScriptedNode seed = group.createSeed();
                var seededClient = OperatorClient.connect(
                        ClientConfig.create(List.of(seed.getEndpoint()), List.of(ScriptedNode.TOKEN)))) {
            ScriptedNode movedLeader = group.moveNode(group.firstLeader);
            group.moveNode(group.secondLeader);
            group.moveNode(group.thirdLeader);
            movedLeader.becomeLeader(2);

            var unused = seededClient.withdrawFunds("M1", 7, BigDecimal.ONE);

            assertThat(openSessionAndExpectTransfer(movedLeader).transferId()).isEqualTo(7);
        }
    }

    /** B632: a later command of the process may apply while the query of the ledger's time is delayed. */
    @Test
    void decisionTimeExcludesTheDelayOfItsQuery() throws Exception {
        long delayMs = 50;
        var submission = new FutureTask<>(() -> new RiskDesk(client).submitCommand("release", RELEASE));
        new Thread(submission).start();
        long callId = group.firstLeader.expectMessage(new AdminCallDecoder()).correlationId();
        Thread.sleep(delayMs);
        sendReply(group.firstLeader, callId, AdminStatus.OK, AdminJson.write(LEDGER_TIME_NS));

        assertThat(completeSubmission(submission).decisionTimeNs())
                .isLessThanOrEqualTo(LEDGER_TIME_NS - TimeUnit.MILLISECONDS.toNanos(delayMs));
    }

    /** B633: a number from the time of the call would rank it above the process's commands since {@code decisionTimeNs}. */
    @Test
    void commandThatWasDecidedEarlierHasNoDecisionOrder() throws Exception {
        var submission =
                new FutureTask<>(() -> new RiskDesk(client).executeCommand("release", RELEASE, LEDGER_TIME_NS));
        new Thread(submission).start();

        assertThat(completeSubmission(submission))
                .isEqualTo(new LedgerRequest.Submit("release", RELEASE, LEDGER_TIME_NS, /* decisionOrder= */ null));
    }

    private LedgerRequest.Submit completeSubmission(Future<Change> submission) throws Exception {
        var change = new Change(1, "operator", "release", "description", Change.Status.COMPLETED, "");
        Object request = respondToCall(group.firstLeader, AdminStatus.OK, AdminJson.write(change));
        assertThat(submission.get()).isEqualTo(change);
        return (LedgerRequest.Submit) request;
    }

    /** Returns the request of the next call. */
    private static Object respondToCall(ScriptedNode leader, AdminStatus status, byte[] body)
            throws InterruptedException {
        AdminCallDecoder call = leader.expectMessage(new AdminCallDecoder());
        long callId = call.correlationId();
        byte[] json = new byte[call.requestLength()];
        call.getRequest(json, 0, json.length);
        sendReply(leader, callId, status, body);
        return AdminJson.read(json, AdminRequest.class);
    }

    private static void sendReply(ScriptedNode leader, long callId, AdminStatus status, byte[] body) {
        leader.sendMessage(
                new AdminReplyEncoder(),
                reply -> reply.correlationId(callId).status(status).putBody(body, 0, body.length));
    }

    private static TransferDecoder openSessionAndExpectTransfer(ScriptedNode leader) throws InterruptedException {
        long clientId = leader.expectMessage(new OpenSessionDecoder()).clientId();
        leader.sendMessage(new SessionOpenedEncoder(), opened -> opened.nextRequestId(clientId));
        return leader.expectMessage(new TransferDecoder());
    }
}
