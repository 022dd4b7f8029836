package io.tidemark.server.api;

import static java.net.HttpURLConnection.HTTP_OK;

import io.tidemark.client.desk.ClusterPage;
import io.tidemark.protocol.admin.AccountLimit;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.user.Permission;
import io.tidemark.server.api.call.ApiCall;
import io.tidemark.server.http.Response;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The operations on account limits. The records are their bodies, which JSON parsing needs to be public. */
public final class LimitRoutes {
    public record UpdatesBody(List<AccountLimit.Update> updates) {}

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
}
