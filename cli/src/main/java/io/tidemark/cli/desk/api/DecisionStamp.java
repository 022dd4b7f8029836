package io.tidemark.cli.desk.api;

import io.tidemark.protocol.admin.DecisionOrder;
import io.tidemark.server.api.ChangeRoutes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import java.util.UUID;

/** When the user started a command. The ledger needs it, because a paused node can delay the command behind a later one. */
record DecisionStamp(long monotonicTimeNs, long wallTimeUs) {
    static DecisionStamp create() {
        return new DecisionStamp(System.nanoTime(), ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()));
    }

    /** The query of the ledger's time can be delayed too, so the time since the decision is subtracted from it. */
    Map<String, String> createHeaders(ApiClient client) throws IOException {
        long ledgerTimeNs = client.readJson("/ledger-time").get("ledger_time").asLong();
        long decisionTimeNs = Math.max(0, ledgerTimeNs - (System.nanoTime() - monotonicTimeNs));
        return Map.of(
                ChangeRoutes.LEDGER_TIME_HEADER,
                Long.toString(decisionTimeNs),
                ChangeRoutes.DECISION_ORDER_HEADER,
                new DecisionOrder(getSender(), wallTimeUs).formatText());
    }

    /** The processes of one host share a clock, so they are one sender. Without a boot id, each process is its own. */
    private static String getSender() {
        try {
            return Files.readString(Path.of("/proc/sys/kernel/random/boot_id")).strip();
        } catch (IOException notLinux) {
            return UUID.randomUUID().toString();
        }
    }
}
