package io.tidemark.recovery;

import io.tidemark.protocol.Codes;
import io.tidemark.protocol.admin.AdminJson;
import io.tidemark.protocol.admin.Change;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.recovery.checkpoint.LostFill;
import io.tidemark.recovery.checkpoint.LostInterval;
import io.tidemark.reference.csv.CsvWriter;
import io.tidemark.reference.csv.StatementWriter;
import io.tidemark.server.config.ClusterFiles;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** The files in which a recovered cluster lists what its sources hold beyond the checkpoint. */
public final class LossReport {
    public static final String FILLS_FILE = "lost-fills.csv";
    public static final String CHANGES_FILE = "lost-changes.jsonl";

    private static final List<String> FILL_COLUMNS =
            List.of("trade_id", "account", "contract", "side", "effect", "quantity", "price", "correction");

    private LossReport() {}

    static void writeFiles(LostInterval interval, Path directory) throws IOException {
        var fills = new ByteArrayOutputStream();
        try (var writer = new CsvWriter(fills, FILL_COLUMNS)) {
            for (LostFill fill : interval.fills()) {
                writer.addLong(fill.tradeId())
                        .addText(StatementWriter.escapeName(fill.account()))
                        .addText(StatementWriter.escapeName(fill.contract()))
                        .addText(Codes.getCode(fill.side()))
                        .addText(Codes.getCode(fill.effect()))
                        .addLong(fill.quantity())
                        .addPrice(fill.price())
                        .addText(fill.correction() == Reason.NONE ? "" : Codes.getCode(fill.correction()))
                        .endRow();
            }
        }
        ClusterFiles.writeSecretFile(directory.resolve(FILLS_FILE), fills.toByteArray());
        var changes = new ByteArrayOutputStream();
        for (Change change : interval.changes()) {
            changes.write(AdminJson.write(change));
            changes.write('\n');
        }
        ClusterFiles.writeSecretFile(directory.resolve(CHANGES_FILE), changes.toByteArray());
    }
}
