package io.tidemark.server.api.call;

import io.tidemark.client.desk.ClusterPage;
import io.tidemark.client.desk.RiskDesk;
import io.tidemark.protocol.Codes;
import io.tidemark.protocol.Decimals;
import io.tidemark.protocol.admin.AdminJson;
import io.tidemark.protocol.admin.Page;
import io.tidemark.protocol.admin.Scope;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.protocol.net.Endpoint;
import io.tidemark.reference.model.Bounds;
import io.tidemark.server.http.HttpCall;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An authenticated request with its user's session. Every parsing error names its parameter. */
public record ApiCall(HttpCall request, UserSession session, Endpoint replicaAddress) {
    private static final int DEFAULT_ROW_LIMIT = 100;

    public RiskDesk getDesk() throws IOException {
        return session.getDesk(replicaAddress);
    }

    /** A request can wait in the socket of a paused node until its sender has given up and decided otherwise. */
    public RiskDesk getDeskUnlessAbandoned() throws IOException {
        RiskDesk desk = getDesk();
        checkIsNotAbandoned();
        return desk;
    }

    public void checkIsNotAbandoned() throws IOException {
        if (request.isAbandoned()) {
            throw new IOException("the client closed its connection before the change was sent");
        }
    }

    public <T> Optional<T> parseHeader(String name, Function<String, T> parser) {
        return Optional.ofNullable(request.findHeader(name)).map(text -> parseValue(name, text, parser));
    }

    public String getPathParameter(String name) {
        return request.getPathParameter(name);
    }

    public <T> T parsePathParameter(String name, Function<String, T> parser) {
        return parseValue(name, getPathParameter(name), parser);
    }

    /** Returns the member of the path, for which the router has checked the route's permission. */
    public String getMember() {
        return getPathParameter("member");
    }

    /** Refuses other query parameters than {@code names}, so that a misspelled filter is not ignored. */
    public void checkParameters(String... names) {
        for (String name : request.getQueryParameters().keySet()) {
            if (!List.of(names).contains(name)) {
                throw new InvalidInputException("unknown query parameter " + Decimals.quote(name)
                        + (names.length == 0 ? "; expected none" : "; expected one of " + String.join(", ", names)));
            }
        }
    }

    public @Nullable String findParameter(String name) {
        return request.getQueryParameters().get(name);
    }

    public <T> Optional<T> parseParameter(String name, Function<String, T> parser) {
        return Optional.ofNullable(findParameter(name)).map(text -> parseValue(name, text, parser));
    }

    public ClusterPage.Cursor getCursor() {
        return parseParameter("cursor", ClusterPage.Cursor::parse).orElse(ClusterPage.Cursor.START);
    }

    /** A caller that does not know {@code unreachable_groups} would take a partial list for the whole, so it must ask. */
    public boolean allowsPartial() {
        return parseParameter("partial", ApiCall::parseBoolean).orElse(false);
    }

    public boolean isCsvRequested() {
        String format = Objects.requireNonNullElse(findParameter("format"), "json");
        if (!format.equals("json") && !format.equals("csv")) {
            throw new InvalidInputException("format: " + Decimals.quote(format) + " must be json or csv");
        }
        return format.equals("csv");
    }

    public int getRowLimit() {
        long limit = parseParameter("limit", ApiCall::parseInteger).orElse((long) DEFAULT_ROW_LIMIT);
        Bounds.checkRange("limit", limit, 1, Page.MAX_ROW_COUNT);
        return (int) limit;
    }

    public int getTradingDay() {
        long day = parsePathParameter("day", ApiCall::parseInteger);
        Bounds.checkRange("day", day, 1, Integer.MAX_VALUE);
        return (int) day;
    }

    public <T> T readBody(Class<T> type) throws IOException {
        return AdminJson.read(request.readBody(), type);
    }

    public static long parseInteger(String text) {
        return Decimals.parse(text, 0);
    }

    static boolean parseBoolean(String text) {
        if (!text.equals("true") && !text.equals("false")) {
            throw new InvalidInputException(Decimals.quote(text) + " must be true or false");
        }
        return text.equals("true");
    }

    public static Scope parseScope(String text) {
        return Stream.of(Scope.values())
                .filter(scope -> Codes.getCode(scope).equals(text))
                .findFirst()
                .orElseThrow(
                        () -> new InvalidInputException(Decimals.quote(text) + " must be member, group or account"));
    }

    private static <T> T parseValue(String name, String text, Function<String, T> parser) {
        try {
            return parser.apply(text);
        } catch (InvalidInputException error) {
            throw new InvalidInputException(name + ": " + error.getMessage(), error);
        }
    }
}
