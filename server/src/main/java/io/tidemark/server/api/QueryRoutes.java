package io.tidemark.server.api;

import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_OK;

import io.tidemark.client.desk.ClusterPage;
import io.tidemark.client.desk.PartialPage;
import io.tidemark.client.desk.RiskDesk;
import io.tidemark.protocol.admin.Change;
import io.tidemark.protocol.admin.Scope;
import io.tidemark.protocol.admin.Statement;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.protocol.user.Permission;
import io.tidemark.reference.csv.StatementWriter;
import io.tidemark.server.api.call.ApiCall;
import io.tidemark.server.http.HttpException;
import io.tidemark.server.http.Response;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The queries that read the current state for each request. */
final class QueryRoutes {
    @FunctionalInterface
    interface Lookup<T> {
        T readFrom(RiskDesk desk) throws IOException;
    }

    private QueryRoutes() {}

    static void addRoutes(ApiRouter api) {
        api.addQuery(
                "/exchange",
                Permission.READ_MARKET,
                call -> createJson(call.getDesk().getExchange()));
        api.addQuery("/members", Permission.READ_EXCHANGE, QueryRoutes::listMembers);
        api.addQuery("/members/{member}", Permission.READ_FUNDS, QueryRoutes::getCredit);
        api.addQuery("/members/{member}/accounts", Permission.READ_ACCOUNTS, QueryRoutes::listAccounts);
        api.addQuery("/members/{member}/orders", Permission.READ_ACCOUNTS, QueryRoutes::listOrders);
        api.addQuery("/members/{member}/positions", Permission.READ_ACCOUNTS, QueryRoutes::listPositions);
        api.addQuery("/members/{member}/statements/{day}", Permission.READ_FUNDS, QueryRoutes::getStatement);
        api.addQuery("/statements/{day}", Permission.READ_EXCHANGE, QueryRoutes::listStatements);
        api.addQuery("/limits", Permission.READ_EXCHANGE, QueryRoutes::listLimits);
        api.addQuery("/kill-switches", Permission.READ_CONTROLS, QueryRoutes::listKillSwitches);
        api.addQuery("/changes", Permission.READ_CONTROLS, QueryRoutes::listChanges);
        api.addQuery("/changes/{key}", Permission.READ_CONTROLS, QueryRoutes::getChange);
    }

    private static Response listKillSwitches(ApiCall call) throws IOException {
        long timeNs = call.getDesk().readLedgerTime();
        return createList(call.getDesk().listKillSwitches())
                .withHeader(ChangeRoutes.LEDGER_TIME_HEADER, Long.toString(timeNs));
    }

    private static Response listMembers(ApiCall call) throws IOException {
        boolean isCurrent = call.getDesk().awaitCurrentFigures();
        return createList(call.getDesk().listMembers())
                .withHeader("Tidemark-Figures-Current", Boolean.toString(isCurrent));
    }

    private static Response getCredit(ApiCall call) throws IOException {
        return createJson(requireFound(call, desk -> desk.getCredit(call.getMember())));
    }

    private static Response listAccounts(ApiCall call) throws IOException {
        call.checkParameters("cursor");
        ClusterPage.Cursor cursor = call.getCursor();
        return createJson(requireFound(call, desk -> desk.readAccountPage(call.getMember(), cursor)));
    }

    private static Response listOrders(ApiCall call) throws IOException {
        ClusterPage.Cursor cursor = call.getCursor();
        return readGatewayPage(
                call, desk -> desk.readPartialOrderPage(call.getMember(), call.findParameter("account"), cursor));
    }

    private static Response listPositions(ApiCall call) throws IOException {
        ClusterPage.Cursor cursor = call.getCursor();
        return readGatewayPage(
                call, desk -> desk.readPartialPositionPage(call.getMember(), call.findParameter("account"), cursor));
    }

    private static Response readGatewayPage(ApiCall call, Lookup<PartialPage<?>> lookup) throws IOException {
        call.checkParameters("account", "cursor", "partial");
        boolean allowsPartial = call.allowsPartial();
        PartialPage<?> page = requireFound(call, lookup);
        return createJson(allowsPartial ? page : page.requireComplete());
    }

    private static Response getStatement(ApiCall call) throws IOException {
        int day = call.getTradingDay();
        return formatStatements(call, desk -> List.of(desk.getStatement(call.getMember(), day)));
    }

    private static Response listStatements(ApiCall call) throws IOException {
        int day = call.getTradingDay();
        return formatStatements(call, desk -> desk.listStatements(day));
    }

    private static Response formatStatements(ApiCall call, Lookup<List<Statement>> lookup) throws IOException {
        call.checkParameters("format");
        if (!call.isCsvRequested()) {
            return createList(requireFound(call, lookup));
        }
        var csv = new ByteArrayOutputStream();
        StatementWriter.writeStatements(requireFound(call, lookup), csv);
        return Response.create(HTTP_OK, "text/csv; charset=utf-8", csv.toByteArray());
    }

    private static Response listLimits(ApiCall call) throws IOException {
        call.checkParameters("scope", "id", "limit", "partial");
        Scope scope = call.parseParameter("scope", ApiCall::parseScope).orElse(null);
        String id = call.findParameter("id");
        if (scope == Scope.ACCOUNT || (scope == null && id != null)) {
            throw new InvalidInputException("scope must be member or group");
        }
        int limit = call.getRowLimit();
        boolean allowsPartial = call.allowsPartial();
        PartialPage<?> limits = requireFound(call, desk -> desk.listLimits(scope, id, limit, allowsPartial));
        return allowsPartial ? createJson(limits) : createList(limits.rows());
    }

    private static Response listChanges(ApiCall call) throws IOException {
        call.checkParameters("cursor", "limit", "partial");
        int limit = call.getRowLimit();
        long beforeTimeUs = call.parseParameter("cursor", ApiCall::parseInteger).orElse(Long.MAX_VALUE);
        if (call.allowsPartial()) {
            PartialPage<Change> page = call.getDesk().listReachableChanges(beforeTimeUs, limit);
            return createJson(
                    new PartialPage<>(page.rows(), findNextCursor(page.rows(), limit), page.unreachableGroups()));
        }
        List<Change> changes = call.getDesk().listChanges(beforeTimeUs, limit);
        return createJson(new ClusterPage<>(changes, findNextCursor(changes, limit)));
    }

    private static @Nullable String findNextCursor(List<Change> changes, int limit) {
        return changes.size() < limit
                ? null
                : Long.toString(changes.get(limit - 1).timeUs());
    }

    private static Response getChange(ApiCall call) throws IOException {
        return createJson(requireFound(call, desk -> desk.getChange(call.getPathParameter("key"))));
    }

    /** The parameters of {@code lookup} are well-formed, so the cluster refuses it only for a name that does not exist. */
    static <T> T requireFound(ApiCall call, Lookup<T> lookup) throws IOException {
        try {
            return lookup.readFrom(call.getDesk());
        } catch (InvalidInputException error) {
            throw new HttpException(HTTP_NOT_FOUND, String.valueOf(error.getMessage()));
        }
    }

    static Response createList(List<?> rows) {
        return createJson(new ClusterPage<>(rows, null));
    }

    private static Response createJson(Object value) {
        return Response.createJson(HTTP_OK, value);
    }
}
