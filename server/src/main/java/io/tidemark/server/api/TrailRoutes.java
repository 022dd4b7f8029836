package io.tidemark.server.api;

import static java.net.HttpURLConnection.HTTP_OK;

import io.tidemark.protocol.Decimals;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.protocol.user.Permission;
import io.tidemark.server.api.call.ApiCall;
import io.tidemark.server.config.Topology;
import io.tidemark.server.http.Response;
import io.tidemark.trail.file.OrderHistory;
import io.tidemark.trail.file.TrailLayout;
import io.tidemark.trail.file.TrailReader;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.format.DateTimeParseException;
import java.util.Objects;
import java.util.Optional;

/** The search of the order trail in this node's directory. */
final class TrailRoutes {
    private TrailRoutes() {}

    static void addRoutes(ApiRouter api, Topology topology) {
        api.addQuery("/members/{member}/order-history", Permission.READ_ACCOUNTS, call -> {
            OrderHistory.Query query = parseQuery(call);
            QueryRoutes.requireFound(call, desk -> desk.getAccountGateway(call.getMember(), query.account()));
            Path directory = Objects.requireNonNullElse(topology.file(), topology.exchangeFile())
                    .resolveSibling(TrailLayout.DIRECTORY_NAME);
            return Response.createJson(HTTP_OK, new TrailReader(directory, topology.clusterId()).readHistory(query));
        });
    }

    private static OrderHistory.Query parseQuery(ApiCall call) {
        call.checkParameters("account", "order_id", "from", "to", "cursor");
        Optional<LocalDate> from = call.parseParameter("from", TrailRoutes::parseDate);
        int addedDateCount = OrderHistory.Query.DEFAULT_DATE_COUNT - 1;
        LocalDate to = call.parseParameter("to", TrailRoutes::parseDate)
                .or(() -> from.map(date -> date.plusDays(addedDateCount)))
                .orElseGet(() -> LocalDate.now(ZoneOffset.UTC));
        return new OrderHistory.Query(
                call.parseParameter("account", name -> name)
                        .orElseThrow(() -> new InvalidInputException("account is required")),
                call.parseParameter("order_id", ApiCall::parseInteger)
                        .orElseThrow(() -> new InvalidInputException("order_id is required")),
                from.orElse(to.minusDays(addedDateCount)),
                to,
                call.findParameter("cursor"));
    }

    private static LocalDate parseDate(String text) {
        String message = Decimals.quote(text) + " must be a date such as 2027-01-31";
        if (text.length() != "2027-01-31".length()) {
            throw new InvalidInputException(message);
        }
        try {
            return LocalDate.parse(text);
        } catch (DateTimeParseException error) {
            throw new InvalidInputException(message, error);
        }
    }
}
