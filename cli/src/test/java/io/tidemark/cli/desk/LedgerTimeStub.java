package io.tidemark.cli.desk;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpServer;

/** Serves the query that precedes each change, for tests that script the change's response. */
public final class LedgerTimeStub {
    public static final long TIME_NS = 3_600_000_000_000L;

    private LedgerTimeStub() {}

    public static void addTo(HttpServer node) {
        node.createContext("/api/v1/ledger-time", exchange -> {
            byte[] body = "{\"ledger_time\": \"%d\"}".formatted(TIME_NS).getBytes(UTF_8);
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
            exchange.close();
        });
    }
}
