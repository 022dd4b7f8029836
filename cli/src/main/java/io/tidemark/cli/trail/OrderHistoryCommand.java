package io.tidemark.cli.trail;

import io.tidemark.cli.desk.api.ApiClient;
import io.tidemark.cli.desk.api.ApiCommand;
import io.tidemark.cli.io.Table;
import io.tidemark.protocol.admin.AdminJson;
import io.tidemark.trail.file.Gap;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@Command(name = "order-history", description = "Print the recorded events of an order, rejects included.")
public final class OrderHistoryCommand extends ApiCommand {
    @Parameters(index = "0", paramLabel = "MEMBER", description = "The member's name.")
    String member;

    @Parameters(index = "1", paramLabel = "ACCOUNT", description = "The order's account.")
    String account;

    @Parameters(
            index = "2",
            paramLabel = "ORDER_ID",
            showDefaultValue = Visibility.NEVER,
            description = "For a FIX order, the negative number in its OrderID.")
    long orderId;

    @Option(
            names = "--from",
            paramLabel = "DATE",
            description = "The first UTC date, such as 2027-01-31. Default: six days before --to.")
    @Nullable
    String from;

    @Option(
            names = "--to",
            paramLabel = "DATE",
            description = "The last UTC date. Default: six days after --from, or else today.")
    @Nullable
    String to;

    @Override
    public void runCommand(ApiClient client) throws IOException {
        String path =
                ApiClient.addParameter(ApiClient.formatPath("members", member, "order-history"), "account", account);
        path = ApiClient.addParameter(path, "order_id", orderId);
        path = ApiClient.addParameter(ApiClient.addParameter(path, "from", from), "to", to);
        List<JsonNode> pages = new ArrayList<>();
        List<JsonNode> rows = client.readRows(path, Integer.MAX_VALUE, pages::add);
        printRows(
                rows,
                new Table()
                        .addComputed(
                                "time", row -> formatTime(row.get("time_us").asLong()))
                        .addNumbers("sequence")
                        .addText("type", "user", "contract", "side", "effect", "time_in_force")
                        .addNumbers("quantity", "price", "amount", "trade_id")
                        .addText("reason"));
        JsonNode page = pages.get(0);
        PrintWriter notes = spec.commandLine().getErr();
        getOutput().flush();
        notes.printf(
                "Searched %s to %s. The trail is recorded until %s.%n",
                page.get("from").asString(),
                page.get("to").asString(),
                formatTime(page.get("complete_until_us").asLong()));
        for (JsonNode gap : page.get("gaps")) {
            notes.println("Warning: "
                    + AdminJson.read(AdminJson.write(gap), Gap.class).describeLoss());
        }
    }

    private static String formatTime(long timeUs) {
        return Instant.EPOCH.plus(timeUs, ChronoUnit.MICROS).toString();
    }
}
