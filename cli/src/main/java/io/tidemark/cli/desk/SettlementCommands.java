package io.tidemark.cli.desk;

import static io.tidemark.cli.desk.api.ApiClient.addParameter;
import static io.tidemark.cli.desk.api.ApiClient.formatPath;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.cli.desk.api.ApiClient;
import io.tidemark.cli.desk.api.ApiCommand;
import io.tidemark.cli.desk.api.Arguments;
import io.tidemark.cli.desk.api.ChangeCommand;
import io.tidemark.cli.io.OutputFiles;
import io.tidemark.cli.io.Table;
import io.tidemark.protocol.Decimals;
import io.tidemark.protocol.Prices;
import io.tidemark.protocol.admin.AdminJson;
import io.tidemark.protocol.admin.Command.Expiry;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.server.api.ChangeRoutes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands of the end of a trading day. */
final class SettlementCommands {
    private SettlementCommands() {}

    @Command(name = "settle", description = "Expire orders, move profit into cash and start the next trading day.")
    static final class Settle extends ChangeCommand {
        @Parameters(
                index = "0",
                paramLabel = "DAY",
                showDefaultValue = Visibility.NEVER,
                description = "The current trading day, as 'desk contracts' shows it. Any other is refused.")
        int day;

        @Option(
                names = "--prices",
                paramLabel = "FILE",
                description =
                        "CSV with contract, settlement_price, lower_limit, upper_limit and optionally min_margin. It must list every contract with open positions.")
        @Nullable
        Path pricesFile;

        @Option(
                names = "--expire",
                paramLabel = "CONTRACT=PRICE",
                description = "Expire a contract at its final price, and close its positions. May be repeated.")
        @Nullable
        List<String> expiries;

        @Option(
                names = "--expiries",
                paramLabel = "FILE",
                description = "CSV with contract and final_price, like --expire for each row.")
        @Nullable
        Path expiriesFile;

        @Option(names = "--statements", paramLabel = "FILE", description = "Write all members' statements as CSV.")
        @Nullable
        Path statementsFile;

        @Option(names = "--allow-outside-limits", description = "Accept settlement prices outside today's limits.")
        boolean allowsOutsideLimits;

        @Option(
                names = "--allow-missing-prices",
                description = "Settle open positions in contracts without a price at their marks.")
        boolean allowsMissingPrices;

        @Option(
                names = "--dry-run",
                description = "Check the prices and show each member's gain or loss. Change nothing.")
        boolean isDryRun;

        @Override
        public void runCommand(ApiClient client) throws IOException {
            var body = new ChangeRoutes.SettlementBody(
                    day,
                    pricesFile == null ? null : DeskFiles.readPrices(pricesFile),
                    allowsOutsideLimits,
                    allowsMissingPrices,
                    listExpiries());
            if (isDryRun) {
                printRows(
                        client.sendChange("POST", "/settlements/dry-run", key, body)
                                .get("rows"),
                        new Table().addText("member").addNumbers("cash", "profit", "closing_cash"));
                return;
            }
            OutputFiles.prepareFiles(
                    Stream.of(pricesFile, expiriesFile).filter(Objects::nonNull).toList(), statementsFile);
            sendChange(client, "POST", "/settlements", body);
            if (statementsFile != null) {
                Files.write(
                        statementsFile, client.readBytes(addParameter(formatPath("statements", day), "format", "csv")));
            }
        }

        private List<Expiry> listExpiries() {
            List<Expiry> rows =
                    new ArrayList<>(expiriesFile == null ? List.of() : DeskFiles.readExpiries(expiriesFile));
            for (String argument : Objects.requireNonNullElse(expiries, List.<String>of())) {
                String[] parts = argument.split("=", 2);
                if (parts.length < 2) {
                    throw new InvalidInputException(
                            "--expire " + Decimals.quote(argument) + " must have the form CONTRACT=PRICE");
                }
                rows.add(new Expiry(parts[0], Arguments.parseDecimal("--expire " + parts[0], parts[1], Prices.SCALE)));
            }
            return rows;
        }
    }

    @Command(
            name = "release-gains",
            description = "Let a member withdraw the settlement gains that are held against deficits.")
    static final class ReleaseGains extends ChangeCommand {
        @Parameters(index = "0", paramLabel = "MEMBER", description = "The member with the gains.")
        String member;

        @Override
        public void runCommand(ApiClient client) throws IOException {
            sendChange(client, "POST", formatPath("members", member, "gain-releases"), Map.of());
        }
    }

    @Command(name = "statements", description = "Print the statements of a settled day as CSV.")
    static final class PrintStatements extends ApiCommand {
        @Parameters(
                index = "0",
                paramLabel = "DAY",
                showDefaultValue = Visibility.NEVER,
                description = "A settled day that the archive retains.")
        int day;

        @Option(names = "--member", paramLabel = "MEMBER", description = "Only this member's statement.")
        @Nullable
        String member;

        @Override
        public void runCommand(ApiClient client) throws IOException {
            String path = (member == null ? "" : formatPath("members", member)) + formatPath("statements", day);
            if (printsJson) {
                getOutput().println(AdminJson.writeIndented(client.readRows(path, Integer.MAX_VALUE)));
            } else {
                getOutput().print(new String(client.readBytes(addParameter(path, "format", "csv")), UTF_8));
                getOutput().flush();
            }
        }
    }
}
