package io.tidemark.cli.desk.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.tidemark.cli.desk.LedgerTimeStub;
import io.tidemark.server.api.ChangeRoutes;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class DecisionStampTest {
    @Test
    void commandThatANodeHasDelayedKeepsTheTimeOfItsStart() throws IOException {
        long delayNs = TimeUnit.MINUTES.toNanos(10);
        var node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        LedgerTimeStub.addTo(node);
        node.start();
        try {
            var client = new ApiClient(
                    List.of(URI.create("http://127.0.0.1:" + node.getAddress().getPort())), "secret", null);

            Map<String, String> headers = new DecisionStamp(System.nanoTime() - delayNs, 42).createHeaders(client);

            assertThat(headers.get(ChangeRoutes.LEDGER_TIME_HEADER))
                    .asLong()
                    .isBetween(LedgerTimeStub.TIME_NS - 2 * delayNs, LedgerTimeStub.TIME_NS - delayNs);
            assertThat(headers.get(ChangeRoutes.DECISION_ORDER_HEADER)).endsWith(":42");
        } finally {
            node.stop(0);
        }
    }
}
