package io.tidemark.cli.desk;

import static io.tidemark.cli.desk.api.ApiClient.addParameter;
import static io.tidemark.cli.desk.api.ApiClient.formatPath;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.cli.desk.api.ApiClient;
import io.tidemark.cli.desk.api.ApiCommand;
import io.tidemark.protocol.admin.AdminJson;
import io.tidemark.protocol.admin.ArchivePage;
import io.tidemark.protocol.admin.ArchiveQuery;
import io.tidemark.reference.csv.ArchiveCsv;
import io.tidemark.reference.csv.CsvWriter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Prints one member's archived rows of a trading day, page by page, so that a day of any length needs little memory. */
abstract class ArchiveCommand<T> extends ApiCommand {
    @Parameters(index = "0", paramLabel = "MEMBER", description = "The member's name.")
    String member;

    @Parameters(
            index = "1",
            paramLabel = "DAY",
            showDefaultValue = Visibility.NEVER,
            description = "A trading day that the archive retains.")
    int day;

    @Option(names = "--account", paramLabel = "ACCOUNT", description = "Only this account.")
    @Nullable
    String account;

    private final Function<ArchiveQuery.Selection, ArchiveQuery<T>> queryOf;
    private final ArchiveCsv<T> csv;

    ArchiveCommand(Function<ArchiveQuery.Selection, ArchiveQuery<T>> queryOf, ArchiveCsv<T> csv) {
        this.queryOf = queryOf;
        this.csv = csv;
    }

    @Override
    public final void runCommand(ApiClient client) throws IOException {
        ArchiveQuery<T> query = queryOf.apply(new ArchiveQuery.Selection(member, day, account, null));
        String path = addParameter(formatPath("members", member, spec.name(), day), "account", account);
        ArchivePage<T> page = AdminJson.readResult(client.readBytes(path), query);
        if (!page.isWholeDay()) {
            spec.commandLine()
                    .getErr()
                    .println("Warning: the archive of day " + day + " is complete only from "
                            + Instant.EPOCH.plus(page.completeFromUs(), ChronoUnit.MICROS));
        }
        printPage(query.selection(), page.rows(), /* isFirst= */ true);
        while (page.nextCursor() != null) {
            page = AdminJson.readResult(client.readBytes(addParameter(path, "cursor", page.nextCursor())), query);
            printPage(query.selection(), page.rows(), /* isFirst= */ false);
        }
    }

    private void printPage(ArchiveQuery.Selection selection, List<T> rows, boolean isFirst) throws IOException {
        if (printsJson) {
            rows.forEach(row -> getOutput().print(new String(AdminJson.write(row), UTF_8) + "\n"));
        } else {
            var bytes = new ByteArrayOutputStream();
            try (CsvWriter writer = csv.openWriter(bytes)) {
                csv.writeRows(selection, rows, writer);
            }
            String text = bytes.toString(UTF_8);
            getOutput().print(isFirst ? text : text.substring(text.indexOf('\n') + 1));
        }
        getOutput().flush();
    }

    @Command(name = "fills", description = "Print a member's fills of a trading day as CSV.")
    static final class ListFills extends ArchiveCommand<ArchiveQuery.Fill> {
        ListFills() {
            super(ArchiveQuery.ListFills::new, ArchiveCsv.FILLS);
        }
    }

    @Command(name = "transfers", description = "Print a member's deposits and withdrawals of a trading day as CSV.")
    static final class ListTransfers extends ArchiveCommand<ArchiveQuery.Transfer> {
        ListTransfers() {
            super(ArchiveQuery.ListTransfers::new, ArchiveCsv.TRANSFERS);
        }
    }

    @Command(name = "account-profits", description = "Print the profit of each account on a settled day as CSV.")
    static final class ListAccountProfits extends ArchiveCommand<ArchiveQuery.AccountProfit> {
        ListAccountProfits() {
            super(ArchiveQuery.ListAccountProfits::new, ArchiveCsv.ACCOUNT_PROFITS);
        }
    }

    @Command(name = "settled-positions", description = "Print each account's positions at a settlement as CSV.")
    static final class ListSettledPositions extends ArchiveCommand<ArchiveQuery.SettledPosition> {
        ListSettledPositions() {
            super(ArchiveQuery.ListSettledPositions::new, ArchiveCsv.SETTLED_POSITIONS);
        }
    }
}
