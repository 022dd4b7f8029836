package io.tidemark.server.api;

import static java.net.HttpURLConnection.HTTP_OK;

import io.tidemark.client.desk.ClusterPage;
import io.tidemark.protocol.admin.AccountLimit;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.admin.FixedPoint.Cents;
import io.tidemark.protocol.user.Permission;
import io.tidemark.server.api.call.ApiCall;
import io.tidemark.server.http.Response;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The operations on account limits and order protections. The records are their bodies, which JSON parsing needs to be public. */
public final class LimitRoutes {
    public record UpdatesBody(List<AccountLimit.Update> updates) {}

    public record BandBody(long ticks) {}

    public record ValueBody(@Cents long value) {}

    public record RateBody(long requestsPerSecond) {}

    private LimitRoutes() {}

    static void addRoutes(ApiRouter api) {
        api.addQuery("/account-limits", Permission.READ_EXCHANGE, call -> listLimits(call, /* member= */ null));
        api.addChange("POST", "/account-limits", call -> setLimits(call, /* member= */ null));
        api.addQuery(
                "/members/{member}/account-limits",
                Permission.READ_CONTROLS,
                call -> listLimits(call, call.getMember()));
        api.addChange(
                "POST",
                "/members/{member}/account-limits",
                Permission.MANAGE_MEMBER,
                call -> setLimits(call, call.getMember()));
        api.addChange("POST", "/account-limits/dry-run", call -> checkLimits(call, /* member= */ null));
        api.addChange(
                "POST",
                "/members/{member}/account-limits/dry-run",
                Permission.MANAGE_MEMBER,
                call -> checkLimits(call, call.getMember()));
        api.addQuery(
                "/protections",
                Permission.READ_EXCHANGE,
                call -> QueryRoutes.createList(call.getDesk().listProtections(null)));
        api.addQuery(
                "/members/{member}/protections",
                Permission.READ_ACCOUNTS,
                call -> QueryRoutes.createList(
                        QueryRoutes.requireFound(call, desk -> desk.listProtections(call.getMember()))));
        addProtection(
                api,
                "/products/{product}/price-band",
                BandBody.class,
                BandBody::ticks,
                (call, ticks) -> new Command.SetPriceBand(call.getPathParameter("product"), ticks));
        addProtection(
                api,
                "/products/{product}/max-order-value",
                ValueBody.class,
                ValueBody::value,
                (call, cents) -> new Command.SetMaxOrderValue(call.getPathParameter("product"), cents));
        addProtection(
                api,
                "/members/{member}/rate-limit",
                RateBody.class,
                RateBody::requestsPerSecond,
                (call, rate) -> new Command.SetRateLimit(call.getMember(), rate));
    }

    private static <T> void addProtection(
            ApiRouter api,
            String path,
            Class<T> bodyType,
            ToLongFunction<T> limitOf,
            BiFunction<ApiCall, @Nullable Long, Command> commandFactory) {
        api.addChange(
                "PUT",
                path,
                call -> ChangeRoutes.executeCommand(
                        call, commandFactory.apply(call, limitOf.applyAsLong(call.readBody(bodyType)))));
        api.addChange("DELETE", path, call -> ChangeRoutes.executeCommand(call, commandFactory.apply(call, null)));
    }

    private static Response listLimits(ApiCall call, @Nullable String member) throws IOException {
        call.checkParameters("account", "cursor");
        ClusterPage.Cursor cursor = call.getCursor();
        return Response.createJson(
                HTTP_OK,
                QueryRoutes.requireFound(
                        call, desk -> desk.readAccountLimitPage(member, call.findParameter("account"), cursor)));
    }

    private static Response setLimits(ApiCall call, @Nullable String member) throws IOException {
        return ChangeRoutes.executeCommand(
                call,
                new Command.SetAccountLimits(
                        member, call.readBody(UpdatesBody.class).updates()));
    }

    private static Response checkLimits(ApiCall call, @Nullable String member) throws IOException {
        var command = new Command.SetAccountLimits(
                member, call.readBody(UpdatesBody.class).updates());
        return Response.createJson(
                HTTP_OK, Map.of("account_count", call.getDesk().checkAccountLimits(command)));
    }
}
