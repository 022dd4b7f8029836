package io.tidemark.server.session;

import static io.tidemark.server.session.SimulatedServers.ALPHA_ACCOUNT;
import static io.tidemark.server.session.SimulatedServers.BETA_ACCOUNT;
import static io.tidemark.server.session.SimulatedServers.ENGINE;
import static io.tidemark.server.session.SimulatedServers.GATEWAY;
import static io.tidemark.server.session.SimulatedServers.LEDGER;
import static io.tidemark.server.session.TestFrames.encodeBatch;
import static io.tidemark.server.session.TestFrames.encodeCancel;
import static io.tidemark.server.session.TestFrames.encodeDeposit;
import static io.tidemark.server.session.TestFrames.encodeLogon;
import static io.tidemark.server.session.TestFrames.encodeMark;
import static io.tidemark.server.session.TestFrames.encodeMassCancel;
import static io.tidemark.server.session.TestFrames.encodeOpenSession;
import static io.tidemark.server.session.TestFrames.encodeOrder;
import static io.tidemark.server.session.TestFrames.encodeReplace;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.Messages;
import io.tidemark.protocol.admin.AdminCodec;
import io.tidemark.protocol.admin.AdminRequest;
import io.tidemark.protocol.wire.ErrorCode;
import io.tidemark.protocol.wire.EventType;
import io.tidemark.protocol.wire.NewOrderDecoder;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.RequestResultDecoder;
import io.tidemark.server.session.TestClient.Event;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FrameValidationTest {
    private SimulatedServers servers;

    @BeforeEach
    void startServers(@TempDir Path directory) throws IOException {
        servers = new SimulatedServers(directory, Map.of());
    }

    @Test
    void malformedBatchIsRefusedAsAWhole() {
        byte[] order = encodeOrder(ALPHA_ACCOUNT, 2);
        byte[] longerBlock = order.clone();
        longerBlock[0]++;
        assertBatchRefused(Arrays.copyOf(order, 20), ErrorCode.MALFORMED_FRAME, "NewOrder is truncated after 20 bytes");
        assertBatchRefused(new byte[3], ErrorCode.MALFORMED_FRAME, "3 remain");
        assertBatchRefused(longerBlock, ErrorCode.MALFORMED_FRAME, "NewOrder has blockLength");
        assertBatchRefused(encodeMark(0), ErrorCode.UNEXPECTED_MESSAGE, "templateId 8");

        TestClient alpha = servers.openSession(GATEWAY, "ALPHA");
        alpha.sendRequests(encodeOrder(ALPHA_ACCOUNT, 7));
        assertThat(alpha.awaitEvents(1))
                .containsExactly(new Event(ALPHA_ACCOUNT, 1, 7, EventType.ACCEPTED, Reason.NONE));
    }

    @Test
    void unknownEnumValueRefusesOnlyItsRequest() {
        TestClient alpha = servers.openSession(GATEWAY, "ALPHA");
        byte[] order = encodeOrder(ALPHA_ACCOUNT, 1);
        order[Messages.HEADER_LENGTH + NewOrderDecoder.sideEncodingOffset()] = 2;
        alpha.sendRequests(order, encodeOrder(ALPHA_ACCOUNT, 2));

        assertThat(alpha.awaitFrame(new RequestResultDecoder()).reason()).isEqualTo(Reason.INVALID_FIELD);
        assertThat(alpha.awaitEvents(1))
                .containsExactly(new Event(ALPHA_ACCOUNT, 1, 2, EventType.ACCEPTED, Reason.NONE));
    }

    @Test
    void batchMustContinueItsOwnSession() {
        TestClient withGap = servers.openSession(GATEWAY, "ALPHA");
        withGap.send(encodeBatch(withGap.clientId, withGap.clientId + 1, encodeOrder(ALPHA_ACCOUNT, 1)));
        withGap.assertClosedWith(ErrorCode.MALFORMED_FRAME, "firstRequestId");

        TestClient withOtherId = servers.openSession(GATEWAY, "ALPHA");
        withOtherId.send(encodeBatch(5, 5, encodeOrder(ALPHA_ACCOUNT, 1)));
        withOtherId.assertClosedWith(ErrorCode.UNEXPECTED_MESSAGE, "clientId");
    }

    @Test
    void mutatedFramesStopNoNode() {
        var random = new SplittableRandom(7);
        int frameCount = 1_500;
        int refusedCount = 0;
        for (int i = 0; i < frameCount; i++) {
            TestClient client = sendMutatedFrame(i % 6, random);
            servers.runUntil(() -> !client.hasUnreadRequests());
            refusedCount += client.connection.isClosing() ? 1 : 0;
            client.connection.onDisconnected();
        }

        assertThat(refusedCount)
                .as("frames that ended their connection")
                .isBetween(frameCount / 4, frameCount * 9 / 10);
        TestClient beta = servers.openSession(GATEWAY, "BETA");
        beta.sendRequests(encodeOrder(BETA_ACCOUNT, 1), encodeCancel(BETA_ACCOUNT, 1));
        assertThat(beta.awaitEvents(2).get(0))
                .isEqualTo(new Event(BETA_ACCOUNT, 1, 1, EventType.ACCEPTED, Reason.NONE));
    }

    private TestClient sendMutatedFrame(int kind, RandomGenerator random) {
        TestClient client = switch (kind) {
            case 0 -> servers.connect(0);
            case 1 -> servers.openSession(ENGINE, "admin");
            case 2 -> servers.openSession(LEDGER, "admin");
            default -> servers.openSession(GATEWAY, "ALPHA");
        };
        byte[] frame = switch (kind) {
            case 0 -> encodeLogon(1, servers.getToken("ALPHA"), "");
            case 1 -> encodeBatch(client.clientId, client.clientId, encodeMark(0), encodeMark(0));
            case 2 -> encodeDeposit(client.clientId, 100);
            case 3 -> encodeOpenSession(client.clientId, session -> {});
            case 4 -> AdminCodec.encodeCall(1, new AdminRequest.GetHeldFunds("ALPHA"));
            default ->
                encodeBatch(
                        client.clientId,
                        client.clientId,
                        encodeOrder(ALPHA_ACCOUNT, client.clientId),
                        encodeReplace(ALPHA_ACCOUNT, client.clientId),
                        encodeCancel(ALPHA_ACCOUNT, client.clientId),
                        encodeMassCancel(0, -1));
        };
        frame[random.nextInt(frame.length)] = (byte) (random.nextBoolean() ? -1 : random.nextInt());
        client.send(Arrays.copyOf(frame, random.nextInt(4) == 0 ? random.nextInt(frame.length + 8) : frame.length));
        return client;
    }

    private void assertBatchRefused(byte[] secondRequest, ErrorCode expectedCode, String expectedText) {
        TestClient client = servers.openSession(GATEWAY, "ALPHA");
        client.sendRequests(encodeOrder(ALPHA_ACCOUNT, 1), secondRequest);
        client.assertClosedWith(expectedCode, expectedText);
    }
}
