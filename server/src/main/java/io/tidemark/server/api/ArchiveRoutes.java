package io.tidemark.server.api;

import static java.net.HttpURLConnection.HTTP_OK;

import io.tidemark.protocol.admin.ArchivePage;
import io.tidemark.protocol.admin.ArchiveQuery;
import io.tidemark.protocol.user.Permission;
import io.tidemark.reference.csv.ArchiveCsv;
import io.tidemark.reference.csv.CsvWriter;
import io.tidemark.server.http.Response;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.function.Function;

/** The queries of a member's archived fills, transfers and statements by account. */
final class ArchiveRoutes {
    private ArchiveRoutes() {}

    static void addRoutes(ApiRouter api) {
        addRoute(api, "fills", Permission.READ_ACCOUNTS, ArchiveQuery.ListFills::new, ArchiveCsv.FILLS);
        addRoute(api, "transfers", Permission.READ_FUNDS, ArchiveQuery.ListTransfers::new, ArchiveCsv.TRANSFERS);
        addRoute(
                api,
                "account-profits",
                Permission.READ_ACCOUNTS,
                ArchiveQuery.ListAccountProfits::new,
                ArchiveCsv.ACCOUNT_PROFITS);
        addRoute(
                api,
                "settled-positions",
                Permission.READ_ACCOUNTS,
                ArchiveQuery.ListSettledPositions::new,
                ArchiveCsv.SETTLED_POSITIONS);
    }

    private static <T> void addRoute(
            ApiRouter api,
            String list,
            Permission permission,
            Function<ArchiveQuery.Selection, ArchiveQuery<T>> queryOf,
            ArchiveCsv<T> csv) {
        api.addQuery("/members/{member}/" + list + "/{day}", permission, call -> {
            call.checkParameters("account", "cursor", "format");
            boolean isCsv = call.isCsvRequested();
            ArchiveQuery<T> query = queryOf.apply(new ArchiveQuery.Selection(
                    call.getMember(),
                    call.getTradingDay(),
                    call.findParameter("account"),
                    call.findParameter("cursor")));
            ArchivePage<T> page = QueryRoutes.requireFound(call, desk -> desk.readArchivePage(query));
            return isCsv ? formatCsv(query.selection(), page, csv) : Response.createJson(HTTP_OK, page);
        });
    }

    private static <T> Response formatCsv(ArchiveQuery.Selection selection, ArchivePage<T> page, ArchiveCsv<T> csv)
            throws IOException {
        var body = new ByteArrayOutputStream();
        try (CsvWriter writer = csv.openWriter(body)) {
            csv.writeRows(selection, page.rows(), writer);
        }
        Response response = Response.create(HTTP_OK, "text/csv; charset=utf-8", body.toByteArray())
                .withHeader("Tidemark-Complete-From-Us", Long.toString(page.completeFromUs()))
                .withHeader("Tidemark-Is-Whole-Day", Boolean.toString(page.isWholeDay()));
        return page.nextCursor() == null ? response : response.withHeader("Tidemark-Next-Cursor", page.nextCursor());
    }
}
