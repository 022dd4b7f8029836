package io.tidemark.cli.desk;

import static io.tidemark.cli.desk.api.ApiClient.formatPath;

import io.tidemark.cli.desk.api.ApiClient;
import io.tidemark.cli.desk.api.ApiCommand;
import io.tidemark.cli.desk.api.ChangeCommand;
import io.tidemark.cli.io.CommandFailedException;
import io.tidemark.cli.io.Table;
import io.tidemark.protocol.Decimals;
import io.tidemark.protocol.Prices;
import io.tidemark.protocol.admin.FeedMarks;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.server.api.MarkRoutes;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** The commands for leads and mark volumes, and the confirmation of marks. */
final class MarkCommands {
    private MarkCommands() {}

    @Command(name = "lead", description = "Make a contract the lead, which its product's other marks follow.")
    static final class SetLead extends ChangeCommand {
        @Parameters(index = "0", paramLabel = "CONTRACT", description = "The product's most liquid contract.")
        String contract;

        @Override
        public void runCommand(ApiClient client) throws IOException {
            sendChange(client, "POST", "/leads", new MarkRoutes.LeadBody(contract));
        }
    }

    @Command(name = "mark-volume", description = "Set the lots that trades or quotes need to move a product's marks.")
    static final class SetMarkVolume extends ChangeCommand {
        @Parameters(index = "0", paramLabel = "PRODUCT", description = "The product's name.")
        String product;

        @Parameters(
                index = "1",
                paramLabel = "LOTS",
                showDefaultValue = Visibility.NEVER,
                description = "Full-size lots, from 1 to 2000.")
        long lots;

        @Override
        public void runCommand(ApiClient client) throws IOException {
            sendChange(
                    client, "PUT", formatPath("products", product, "mark-volume"), new MarkRoutes.MarkVolumeBody(lots));
        }
    }

    @Command(name = "mark-source", description = "Set whether trades or an outside feed move a product's marks.")
    static final class SetMarkSource extends ChangeCommand {
        @Parameters(index = "0", paramLabel = "PRODUCT", description = "The product's name.")
        String product;

        @Parameters(
                index = "1",
                paramLabel = "SOURCE",
                description = "trades, or feed. Without a running feed, the product stops trading after 2 s.")
        String source;

        @Override
        public void runCommand(ApiClient client) throws IOException {
            sendChange(client, "PUT", formatPath("products", product, "mark-source"), Map.of("source", source));
        }
    }

    @Command(name = "feed-marks", description = "Send one batch of current prices, as an outside feed does.")
    static final class SendFeedMarks extends ApiCommand {
        @Parameters(arity = "1..*", paramLabel = "CONTRACT=PRICE", description = "A price may lie between ticks.")
        List<String> marks;

        @Override
        public void runCommand(ApiClient client) throws IOException {
            List<FeedMarks.Mark> rows =
                    marks.stream().map(SendFeedMarks::parseMark).toList();
            // The first request of a process is slow, and would age the batch.
            client.readJson("/user");
            var body = new MarkRoutes.FeedBody(TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis()), rows);
            JsonNode receipt =
                    client.sendChange("POST", "/feed-marks", UUID.randomUUID().toString(), body);
            printResult(receipt, "Applied " + receipt.get("applied_count") + " of " + rows.size() + " marks.");
            List<String> causes = new ArrayList<>();
            receipt.get("ignored")
                    .forEach(row -> causes.add(row.get("contract").asString() + ": "
                            + row.get("cause").asString()));
            receipt.get("unreachable_groups").forEach(group -> causes.add(group.asString() + " did not respond"));
            if (receipt.get("applied_count").asInt() < rows.size()) {
                throw new CommandFailedException(String.join("; ", causes));
            }
        }

        private static FeedMarks.Mark parseMark(String text) {
            int separator = text.lastIndexOf('=');
            if (separator < 0) {
                throw new InvalidInputException(Decimals.quote(text) + " must be CONTRACT=PRICE");
            }
            return new FeedMarks.Mark(text.substring(0, separator), Prices.parse(text.substring(separator + 1)));
        }
    }

    @Command(name = "confirm-marks", description = "Let withdrawals count on the current marks, without moving them.")
    static final class ConfirmMarks extends ChangeCommand {
        @Parameters(index = "0", arity = "0..1", paramLabel = "PRODUCT", description = "Default: all products.")
        @Nullable
        String product;

        @Override
        public void runCommand(ApiClient client) throws IOException {
            sendChange(client, "POST", "/mark-confirmations", new MarkRoutes.ConfirmationBody(product));
        }
    }

    @Command(
            name = "leads",
            description = "Print each product's lead and mark source, and whether they are idle or stale.")
    static final class ListLeads extends ApiCommand {
        @Override
        public void runCommand(ApiClient client) throws IOException {
            printRows(
                    client.readRows("/leads", Integer.MAX_VALUE),
                    new Table()
                            .addText("product", "lead", "designated", "idle")
                            .addNumbers("mark_volume")
                            .addText("mark_source", "stale_feed"));
        }
    }
}
