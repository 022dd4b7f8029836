package io.tidemark.cli.desk.limits;

import static io.tidemark.cli.desk.api.ApiClient.formatPath;

import io.tidemark.cli.desk.api.ApiClient;
import io.tidemark.cli.desk.api.ApiCommand;
import io.tidemark.cli.desk.api.Arguments;
import io.tidemark.cli.desk.api.ChangeCommand;
import io.tidemark.cli.desk.api.Repetitions;
import io.tidemark.cli.io.CommandFailedException;
import io.tidemark.cli.io.Table;
import io.tidemark.protocol.Codes;
import io.tidemark.protocol.admin.AccountLimit;
import io.tidemark.protocol.admin.AccountLimit.Kind;
import io.tidemark.protocol.admin.AdminJson;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.server.api.LimitRoutes;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Stack;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** The commands that set and list account limits. */
public final class AccountLimitCommands {
    /** In bytes. A risk user's request may have twice as many. */
    private static final int MAX_PART_LENGTH = 500_000;

    private AccountLimitCommands() {}

    abstract static class UpdateCommand extends ChangeCommand {
        @Option(
                names = "--owner",
                paramLabel = "MEMBER",
                description = "Set this member's own limits. Default: your member's, or for an operator the exchange's")
        @Nullable
        String owner;

        abstract List<AccountLimit.Update> createUpdates();

        @Override
        public final void runCommand(ApiClient client) throws IOException {
            List<LimitRoutes.UpdatesBody> parts = splitUpdates(createUpdates());
            String path = formatLimitPath(client.findMember(owner));
            if (parts.size() == 1) {
                sendChange(client, "POST", path, parts.get(0));
                return;
            }
            int accountCount = 0;
            for (LimitRoutes.UpdatesBody part : parts) {
                accountCount += client.sendChange("POST", path + "/dry-run", key, part)
                        .get("account_count")
                        .asInt();
            }
            sendParts(client, path, parts, accountCount);
        }

        /** The response to a part that waits for a gateway comes after a timeout, and the later parts are still sent. */
        private void sendParts(ApiClient client, String path, List<LimitRoutes.UpdatesBody> parts, int accountCount)
                throws IOException {
            List<JsonNode> changes = new ArrayList<>();
            for (LimitRoutes.UpdatesBody part : parts) {
                try {
                    changes.add(sendKeyedChange(
                            "--key", key, () -> requestChange(client, "POST", path, part, "." + (changes.size() + 1))));
                } catch (InvalidInputException | CommandFailedException error) {
                    throw new CommandFailedException(error.getMessage() + "; only the accounts that precede "
                            + part.updates().get(0).account() + " in the file have their new limits");
                }
            }
            for (JsonNode change : changes) {
                if (!change.get("status").asString().equals("completed")) {
                    throw new IOException("the change is committed but still "
                            + change.get("detail").asString() + "; to wait again, repeat the command with --key "
                            + key);
                }
            }
            printResult(
                    changes,
                    Repetitions.formatPrefix(changes.get(changes.size() - 1)) + "Set the limits of " + accountCount
                            + " accounts in " + parts.size() + " parts: completed");
        }
    }

    /** Leaves the next argument alone unless it is a value of the flag, since it may be the account. */
    static final class FlagConsumer implements CommandLine.IParameterConsumer {
        @Override
        @SuppressWarnings("JdkObsolete") // The interface prescribes a Stack.
        public void consumeParameters(
                Stack<String> arguments, CommandLine.Model.ArgSpec option, CommandLine.Model.CommandSpec command) {
            boolean hasValue = !arguments.isEmpty() && arguments.peek().matches("(?i)true|false|yes|no|none");
            option.setValue(hasValue ? arguments.pop() : "true");
        }
    }

    @Command(
            name = "account-limit",
            description = "Set limits of an account, and keep its others. The value none removes a limit.")
    public static final class SetAccountLimit extends UpdateCommand {
        @Parameters(index = "0", paramLabel = "ACCOUNT", description = "The account's name.")
        String account;

        @Option(names = "--credit", paramLabel = "AMOUNT", description = "Caps its margin plus its freezes.")
        @Nullable
        String credit;

        @Option(
                names = "--products",
                paramLabel = "NAMES",
                description = "The only products in which it may open, such as ES,NQ.")
        @Nullable
        String products;

        @Option(
                names = "--product",
                paramLabel = "PRODUCT",
                description =
                        "Set the --max options and --close-only for this product. Default: for each product without a value of its own")
        @Nullable
        String product;

        @Option(names = "--max-order-quantity", paramLabel = "LOTS", description = "Of an opening order.")
        @Nullable
        String maxOrderQuantity;

        @Option(names = "--max-order-value", paramLabel = "AMOUNT", description = "Of an opening order.")
        @Nullable
        String maxOrderValue;

        @Option(names = "--max-long", paramLabel = "LOTS", description = "Weighted lots in a product, held or ordered.")
        @Nullable
        String maxLong;

        @Option(names = "--max-short", paramLabel = "LOTS", description = "The same for short lots.")
        @Nullable
        String maxShort;

        @Option(
                names = "--close-only",
                arity = "0..1",
                parameterConsumer = FlagConsumer.class,
                paramLabel = "true|false|none",
                description = "Reject its opening orders.")
        @Nullable
        String closeOnly;

        @Option(
                names = "--self-match-id",
                paramLabel = "ID",
                description = "Its later orders never trade with those of its member that have this id.")
        @Nullable
        String selfMatchId;

        @Override
        List<AccountLimit.Update> createUpdates() {
            var texts = new LimitTexts();
            for (Kind kind : Kind.values()) {
                String option = "--" + Codes.getCode(kind).replace('_', '-');
                String text = spec.findOption(option).getValue();
                if (text != null && product != null && !kind.isPerProduct()) {
                    throw new InvalidInputException(option + " applies to the whole account, so it excludes --product");
                } else if (text != null) {
                    texts.addText(kind, option, text, () -> Arguments.parseDecimal(option, text, kind.getScale()));
                }
            }
            AccountLimit.Update update = texts.createUpdate(account, product);
            if (update == null) {
                throw new InvalidInputException("at least one limit is required, such as --credit");
            }
            return List.of(update);
        }
    }

    @Command(
            name = "import-account-limits",
            description = "Set the account limits of a CSV file. A file with an error changes nothing.")
    public static final class ImportAccountLimits extends UpdateCommand {
        @Parameters(
                index = "0",
                paramLabel = "FILE",
                description =
                        "With the column account, and any of product, credit, products, max_order_quantity, max_order_value, max_long, max_short, close_only and self_match_id. An empty field keeps its limit.")
        Path file;

        @Override
        List<AccountLimit.Update> createUpdates() {
            return AccountLimitFile.readUpdates(file);
        }
    }

    @Command(
            name = "account-limits",
            description = "Print the account limits that the exchange and the members have set.")
    public static final class ListAccountLimits extends ApiCommand {
        @Parameters(
                index = "0",
                arity = "0..1",
                paramLabel = "MEMBER",
                description = "Default: your member, or for a user of the exchange all")
        @Nullable
        String member;

        @Option(names = "--account", paramLabel = "ACCOUNT", description = "Only this account.")
        @Nullable
        String account;

        @Override
        public void runCommand(ApiClient client) throws IOException {
            Table table = new Table()
                    .addText("account")
                    .addComputed("set_by", row -> row.path("owner").stringValue("exchange"))
                    .addComputed("product", row -> row.path("product").stringValue(""));
            for (Kind kind : Kind.values()) {
                table.addComputed(
                        Codes.getCode(kind),
                        row -> formatValue(row.get("limits").path(Codes.getCode(kind))));
            }
            String path = ApiClient.addParameter(formatLimitPath(client.findMember(member)), "account", account);
            printRows(client.readRows(path, Integer.MAX_VALUE), table);
        }

        private static String formatValue(JsonNode value) {
            return value.isArray()
                    ? value.valueStream().map(JsonNode::asString).collect(Collectors.joining(",", "[", "]"))
                    : value.asString("");
        }
    }

    private static String formatLimitPath(@Nullable String member) {
        return member == null ? "/account-limits" : formatPath("members", member, "account-limits");
    }

    /** Keeps each account's updates in one part. */
    private static List<LimitRoutes.UpdatesBody> splitUpdates(List<AccountLimit.Update> updates) {
        List<List<AccountLimit.Update>> parts = new ArrayList<>(List.of(new ArrayList<>()));
        int partLength = 0;
        for (List<AccountLimit.Update> rows : updates.stream()
                .collect(Collectors.groupingBy(AccountLimit.Update::account, LinkedHashMap::new, Collectors.toList()))
                .values()) {
            int length = AdminJson.write(rows).length;
            if (partLength > 0
                    && (partLength + length > MAX_PART_LENGTH
                            || parts.get(parts.size() - 1).size() + rows.size() > AccountLimit.MAX_UPDATE_COUNT)) {
                parts.add(new ArrayList<>());
                partLength = 0;
            }
            parts.get(parts.size() - 1).addAll(rows);
            partLength += length;
        }
        return parts.stream().map(LimitRoutes.UpdatesBody::new).toList();
    }
}
