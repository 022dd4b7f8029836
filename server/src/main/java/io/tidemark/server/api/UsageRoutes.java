package io.tidemark.server.api;

import static java.net.HttpURLConnection.HTTP_OK;

import io.tidemark.client.desk.PartialPage;
import io.tidemark.protocol.Decimals;
import io.tidemark.protocol.Prices;
import io.tidemark.protocol.admin.LimitUse;
import io.tidemark.protocol.admin.UsageQuery;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.protocol.user.Permission;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Side;
import io.tidemark.reference.model.Bounds;
import io.tidemark.server.api.call.ApiCall;
import io.tidemark.server.http.Response;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The queries of warnings, of the use of limits, and of what an order would need. */
final class UsageRoutes {
    private UsageRoutes() {}

    static void addRoutes(ApiRouter api) {
        api.addQuery("/warnings", Permission.READ_EXCHANGE, call -> listWarnings(call, /* member= */ null));
        api.addQuery(
                "/members/{member}/warnings", Permission.READ_ACCOUNTS, call -> listWarnings(call, call.getMember()));
        api.addQuery("/members/{member}/usage", Permission.READ_ACCOUNTS, UsageRoutes::listUsage);
        api.addQuery("/members/{member}/order-preview", Permission.READ_ACCOUNTS, UsageRoutes::previewOrder);
    }

    private static Response listWarnings(ApiCall call, @Nullable String member) throws IOException {
        call.checkParameters("history", "partial");
        boolean isHistory = call.parseParameter("history", text -> parseChoice(text, true, false))
                .orElse(false);
        return readRows(call, desk -> desk.readPartialWarnings(member, isHistory));
    }

    private static Response listUsage(ApiCall call) throws IOException {
        call.checkParameters("account", "product", "partial");
        return readRows(
                call,
                desk -> desk.readPartialUsage(
                        call.getMember(), call.findParameter("account"), call.findParameter("product")));
    }

    private static Response readRows(ApiCall call, QueryRoutes.Lookup<PartialPage<LimitUse>> lookup)
            throws IOException {
        boolean allowsPartial = call.allowsPartial();
        PartialPage<LimitUse> page = QueryRoutes.requireFound(call, lookup);
        return Response.createJson(HTTP_OK, allowsPartial ? page : page.requireComplete());
    }

    private static Response previewOrder(ApiCall call) throws IOException {
        call.checkParameters("account", "contract", "side", "effect", "quantity", "price");
        long quantity = requireParameter(call, "quantity", ApiCall::parseInteger);
        Bounds.checkRange("quantity", quantity, 1, Bounds.MAX_ORDER_QUANTITY);
        var query = new UsageQuery.PreviewOrder(
                call.getMember(),
                requireParameter(call, "account", text -> text),
                requireParameter(call, "contract", text -> text),
                requireParameter(call, "side", text -> parseChoice(text, Side.BUY, Side.SELL)),
                call.parseParameter("effect", text -> parseChoice(text, Effect.OPEN, Effect.CLOSE, Effect.AUTO))
                        .orElse(Effect.AUTO),
                quantity,
                call.parseParameter("price", Prices::parse).orElse(null));
        return Response.createJson(HTTP_OK, QueryRoutes.requireFound(call, desk -> desk.previewOrder(query)));
    }

    private static <T> T requireParameter(ApiCall call, String name, Function<String, T> parser) {
        return call.parseParameter(name, parser).orElseThrow(() -> new InvalidInputException(name + " is required"));
    }

    @SafeVarargs
    private static <T> T parseChoice(String text, T... choices) {
        List<String> codes = new ArrayList<>();
        for (T choice : choices) {
            codes.add(choice.toString().toLowerCase(Locale.ROOT));
        }
        if (!codes.contains(text)) {
            throw new InvalidInputException(Decimals.quote(text) + " is not " + String.join(" or ", codes));
        }
        return choices[codes.indexOf(text)];
    }
}
