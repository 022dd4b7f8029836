package io.tidemark.cli.desk.usage;

import static io.tidemark.cli.desk.api.ApiClient.addParameter;
import static io.tidemark.cli.desk.api.ApiClient.formatPath;

import io.tidemark.cli.desk.api.ApiClient;
import io.tidemark.cli.desk.api.ApiCommand;
import io.tidemark.cli.desk.api.Repetitions;
import io.tidemark.cli.io.Table;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** The commands that show warnings, the use of limits, and what an order would need. */
public final class UsageCommands {
    private UsageCommands() {}

    @Command(
            name = "warnings",
            description = "List the margin calls, and the funds and limits that are 70%% or 90%% used.")
    public static final class ListWarnings extends ApiCommand {
        @Parameters(index = "0", arity = "0..1", paramLabel = "MEMBER", description = "Default: all members.")
        @Nullable
        String member;

        @Option(names = "--history", description = "List the latest 10 changes of each level, with the ends.")
        boolean isHistory;

        @Override
        public void runCommand(ApiClient client) throws IOException {
            String path = member == null ? "/warnings" : formatPath("members", member, "warnings");
            Table table = new Table()
                    .addComputed(
                            "time",
                            row -> Repetitions.formatTime(row.get("time_us").asLong()));
            printPartialRows(client, addParameter(path, "history", isHistory), "warnings", addUseColumns(table));
        }
    }

    @Command(
            name = "usage",
            description = "List the use of a member's funds, and of its, its groups' and its accounts' limits.")
    public static final class ListUsage extends ApiCommand {
        @Parameters(index = "0", paramLabel = "MEMBER", description = "The member's name.")
        String member;

        @Option(names = "--account", paramLabel = "ACCOUNT", description = "Only the limits that bind this account.")
        @Nullable
        String account;

        @Option(
                names = "--product",
                paramLabel = "PRODUCT",
                description = "Only this product's position limits, also unused ones.")
        @Nullable
        String product;

        @Override
        public void runCommand(ApiClient client) throws IOException {
            String path = addParameter(
                    addParameter(formatPath("members", member, "usage"), "account", account), "product", product);
            printPartialRows(client, path, "limits", addUseColumns(new Table()));
        }
    }

    @Command(
            name = "preview-order",
            description = "Print what a new order would freeze, and the first check that it would fail.")
    public static final class PreviewOrder extends ApiCommand {
        @Parameters(index = "0", paramLabel = "MEMBER", description = "The member's name.")
        String member;

        @Parameters(index = "1", paramLabel = "ACCOUNT", description = "The account's name.")
        String account;

        @Parameters(index = "2", paramLabel = "SIDE", description = "buy or sell.")
        String side;

        @Parameters(
                index = "3",
                paramLabel = "LOTS",
                showDefaultValue = Visibility.NEVER,
                description = "The quantity.")
        long quantity;

        @Parameters(index = "4", paramLabel = "CONTRACT", description = "The contract's name.")
        String contract;

        @Parameters(index = "5", arity = "0..1", paramLabel = "PRICE", description = "Default: a market order.")
        @Nullable
        String price;

        @Option(names = "--effect", paramLabel = "EFFECT", description = "open, close or auto.")
        String effect = "auto";

        @Override
        public void runCommand(ApiClient client) throws IOException {
            String path = addParameter(formatPath("members", member, "order-preview"), "account", account);
            path = addParameter(addParameter(addParameter(path, "contract", contract), "side", side), "effect", effect);
            JsonNode preview = client.readJson(addParameter(addParameter(path, "quantity", quantity), "price", price));
            String reason = preview.get("reason").asString();
            String successText =
                    preview.get("limits").findValuesAsString("scope").contains("member")
                            ? "The order fits."
                            : "The order fits its account; the member's funds and limits were not checked, because this user may not read them.";
            printResult(preview, reason.equals("none") ? successText : "The order would be rejected: " + reason);
            if (!printsJson) {
                printRows(
                        List.of(preview),
                        new Table()
                                .addText("effect")
                                .addNumbers("freeze", "close_reserve", "requirement_change", "weighted_lots"));
                getOutput().println();
                printRows(preview.get("limits"), addUseColumns(new Table()));
            }
        }
    }

    private static Table addUseColumns(Table table) {
        return table.addText("scope", "id", "kind", "product")
                .addNumbers("used", "limit")
                .addComputed("level", row -> row.get("level").asInt() == 0 ? "" : row.get("level") + "%");
    }
}
