package io.tidemark.server.session;

import static io.tidemark.server.session.SimulatedServers.ALPHA_ACCOUNT;
import static io.tidemark.server.session.SimulatedServers.ENGINE;
import static io.tidemark.server.session.SimulatedServers.GATEWAY;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.admin.AdminCodec;
import io.tidemark.protocol.admin.AdminJson;
import io.tidemark.protocol.admin.AdminRequest;
import io.tidemark.protocol.admin.CancelRequest;
import io.tidemark.protocol.admin.LeaderTime;
import io.tidemark.protocol.wire.AdminReplyDecoder;
import io.tidemark.protocol.wire.EventType;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CancelDeadlineTest {
    private static final Duration VALIDITY = Duration.ofMillis(250);

    private SimulatedServers servers;
    private TestClient trader;
    private int leader;
    private LeaderTime time;

    @BeforeEach
    void placeOrderAndReadLeaderTime(@TempDir Path directory) throws IOException {
        servers = new SimulatedServers(directory, Map.of());
        trader = servers.openSession(GATEWAY, "ALPHA");
        trader.sendOrders(ALPHA_ACCOUNT, 1);
        trader.awaitEvents(1);
        leader = servers.awaitLeader(ENGINE);
        var query = new AdminRequest.GetLeaderTime();
        time = AdminJson.readResult(callLeader(query), query);
    }

    @Test
    void cancelAllBeforeItsDeadlineApplies() {
        callLeader(new CancelRequest.CancelAll("ALPHA", null, null, time.addDuration(VALIDITY)));

        assertThat(trader.awaitEvents(2)).last().returns(EventType.CANCELLED, TestClient.Event::type);
    }

    @Test
    void cancelAllAfterItsDeadlineCancelsNothing() {
        servers.runFor(VALIDITY);

        expectExpiry(time.addDuration(VALIDITY));
    }

    @Test
    void cancelAllAtTheNextLeaderCancelsNothing() {
        int previousLeader = leader;
        servers.getServer(previousLeader).service().getReplica().startHandover();
        servers.runUntil(() -> servers.awaitLeader(ENGINE) != previousLeader);
        leader = servers.awaitLeader(ENGINE);

        expectExpiry(time.addDuration(Duration.ofHours(1)));
    }

    private void expectExpiry(LeaderTime deadline) {
        byte[] body = callLeader(new CancelRequest.CancelAll("ALPHA", null, null, deadline));
        servers.runFor(Duration.ofSeconds(1));

        assertThat(trader.events).extracting(TestClient.Event::type).containsExactly(EventType.ACCEPTED);
        assertThat(body).asString(UTF_8).isEqualTo(CancelRequest.CancelAll.EXPIRED_MESSAGE);
    }

    private byte[] callLeader(AdminRequest<?> request) {
        TestClient client = servers.logOn(leader, "ALPHA");
        client.send(AdminCodec.encodeCall(1, request));
        AdminReplyDecoder reply = client.awaitFrame(new AdminReplyDecoder());
        byte[] body = new byte[reply.bodyLength()];
        reply.getBody(body, 0, body.length);
        return body;
    }
}
