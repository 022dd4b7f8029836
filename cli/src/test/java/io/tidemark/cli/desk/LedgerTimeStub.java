package io.tidemark.cli.desk;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpServer;

/** Serves the query that precedes each change, for tests that script the change's response. */
final class LedgerTimeStub {
    private LedgerTimeStub() {}

    static void addTo(HttpServer node) {
        node.createContext("/api/v1/ledger-time", exchange -> {
            byte[] body = "{\"ledger_time\": \"1\"}".getBytes(UTF_8);
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
            exchange.close();
        });
    }
}
