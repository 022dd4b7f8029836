package io.tidemark.cli.desk;

import static io.tidemark.cli.desk.api.ApiClient.addParameter;
import static io.tidemark.cli.desk.api.ApiClient.formatPath;

import io.tidemark.cli.desk.api.ApiClient;
import io.tidemark.cli.desk.api.ApiCommand;
import io.tidemark.cli.desk.api.ChangeCommand;
import io.tidemark.cli.desk.api.Repetitions;
import io.tidemark.cli.io.Table;
import io.tidemark.protocol.admin.AdminJson;
import io.tidemark.protocol.admin.Page;
import io.tidemark.reference.model.Bounds;
import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The commands that only read. */
final class ReportCommands {
    private ReportCommands() {}

    @Command(name = "credit", description = "Print a member's figures, and where its credit is.")
    static final class ShowCredit extends ApiCommand {
        @Parameters(index = "0", paramLabel = "MEMBER", description = "The member's name.")
        String member;

        @Override
        public void runCommand(ApiClient client) throws IOException {
            JsonNode credit = client.readJson(formatPath("members", member));
            if (printsJson) {
                getOutput().println(AdminJson.writeIndented(credit));
                return;
            }
            List<JsonNode> figures = List.of(((ObjectNode) credit.get("figures")).set("pool", credit.get("pool")));
            printRows(
                    figures,
                    new Table()
                            .addNumbers(
                                    "cash",
                                    "marked_equity",
                                    "requirement",
                                    "margin_call",
                                    "pending_loss",
                                    "pending_margin"));
            getOutput().println();
            printRows(
                    figures,
                    new Table()
                            .addNumbers("recorded_equity", "frozen", "collected", "available", "withdrawable", "pool"));
            getOutput().println();
            printRows(
                    credit.get("holdings"),
                    new Table().addText("holder").addNumbers("idle", "frozen", "in_transit", "in_doubt"));
        }
    }

    @Command(name = "accounts", description = "List a member's accounts.")
    static final class ListAccounts extends ApiCommand {
        @Parameters(index = "0", paramLabel = "MEMBER", description = "The member's name.")
        String member;

        @Override
        public void runCommand(ApiClient client) throws IOException {
            printRows(
                    client.readRows(formatPath("members", member, "accounts"), Integer.MAX_VALUE),
                    new Table().addText("account", "gateway", "group"));
        }
    }

    /** Prints a member's rows from the gateways that respond, and then fails if some did not. */
    abstract static class GatewayReport extends ApiCommand {
        @Parameters(index = "0", paramLabel = "MEMBER", description = "The member's name.")
        String member;

        @Option(names = "--account", paramLabel = "ACCOUNT", description = "Only this account.")
        @Nullable
        String account;

        final void printReport(ApiClient client, String resource, Table table) throws IOException {
            printPartialRows(
                    client, addParameter(formatPath("members", member, resource), "account", account), resource, table);
        }
    }

    @Command(name = "positions", description = "List a member's positions.")
    static final class ListPositions extends GatewayReport {
        @Override
        public void runCommand(ApiClient client) throws IOException {
            printReport(
                    client,
                    "positions",
                    new Table().addText("account", "contract").addNumbers("long_lots", "short_lots"));
        }
    }

    @Command(name = "orders", description = "List a member's live orders.")
    static final class ListOrders extends GatewayReport {
        @Override
        public void runCommand(ApiClient client) throws IOException {
            printReport(
                    client,
                    "orders",
                    new Table()
                            .addText("account", "order_id", "contract", "side", "effect")
                            .addNumbers("price", "quantity", "filled_quantity", "frozen"));
        }
    }

    @Command(name = "limits", description = "List the most used position limits.")
    static final class ListLimits extends ApiCommand {
        @Option(
                names = "--scope",
                paramLabel = "SCOPE",
                description = "member or group. Default: both, or member with --for")
        @Nullable
        String scope;

        @Option(names = "--for", paramLabel = "NAME", description = "Only this member or group.")
        @Nullable
        String name;

        @Option(names = "--count", paramLabel = "N", description = "The most rows.")
        int rowCount = 20;

        @Override
        public void runCommand(ApiClient client) throws IOException {
            Bounds.checkRange("--count", rowCount, 1, Page.MAX_ROW_COUNT);
            String path = addParameter(
                    "/limits?limit=" + rowCount, "scope", scope == null && name != null ? "member" : scope);
            printRows(
                    client.readRows(addParameter(path, "id", name), rowCount),
                    new Table()
                            .addText("scope", "id", "product")
                            .addComputed("side", row -> row.get("long_side").asBoolean() ? "long" : "short")
                            .addNumbers("held", "working", "limit"));
        }
    }

    @Command(name = "kill-switches", description = "List the engaged kill switches.")
    static final class ListKillSwitches extends ApiCommand {
        @Override
        public void runCommand(ApiClient client) throws IOException {
            printRows(
                    client.readRows("/kill-switches", Integer.MAX_VALUE),
                    new Table()
                            .addText("scope", "id")
                            .addComputed("owner", row -> row.path("owner").stringValue("(exchange)")));
        }
    }

    @Command(name = "products", description = "List the products with their rates and default limits.")
    static final class ListProducts extends ApiCommand {
        @Override
        public void runCommand(ApiClient client) throws IOException {
            printRows(
                    client.readJson("/exchange").get("products"),
                    new Table()
                            .addText("product")
                            .addNumbers("margin_rate", "member_limit", "group_limit", "max_order_quantity")
                            .addText("halted")
                            .addNumbers("calendar_charge"));
        }
    }

    @Command(name = "contracts", description = "Print the trading day, and the contracts with their prices.")
    static final class ListContracts extends ApiCommand {
        @Override
        public void runCommand(ApiClient client) throws IOException {
            JsonNode exchange = client.readJson("/exchange");
            printResult(
                    exchange,
                    "Trading day " + exchange.get("trading_day")
                            + (exchange.get("market_halted").asBoolean() ? ", market halted" : ""));
            if (!printsJson) {
                printRows(
                        exchange.get("contracts"),
                        new Table()
                                .addText("contract", "product")
                                .addNumbers("mark", "settlement_price", "lower_limit", "upper_limit", "tick_size")
                                .addText("status"));
            }
        }
    }

    @Command(name = "history", description = "List changes and transfers with who made them, newest first.")
    static final class ListChanges extends ApiCommand {
        @Option(names = "--count", paramLabel = "N", description = "The most rows.")
        int rowCount = 20;

        @Override
        public void runCommand(ApiClient client) throws IOException {
            Bounds.checkRange("--count", rowCount, 1, Integer.MAX_VALUE);
            printRows(
                    client.readRows("/changes?limit=" + Math.min(rowCount, Page.MAX_ROW_COUNT), rowCount),
                    new Table()
                            .addComputed("time", ListChanges::formatTime)
                            .addText("actor", "status")
                            .addComputed("description", ChangeCommand::abbreviateDescription)
                            .addText("detail"));
        }

        private static String formatTime(JsonNode change) {
            return Repetitions.formatTime(change.get("time_us").asLong());
        }
    }

    @Command(name = "console", description = "Print the address of the web console.")
    static final class PrintConsoleUrl extends ApiCommand {
        @Override
        public void runCommand(ApiClient client) throws IOException {
            URI url = client.selectNode().resolve("/");
            printResult(Map.of("url", url), url.toString());
        }
    }
}
