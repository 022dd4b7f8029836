package io.tidemark.server.api;

import static java.net.HttpURLConnection.HTTP_OK;

import io.tidemark.client.desk.ClusterPage;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.admin.UserInfo;
import io.tidemark.protocol.user.AccessRole;
import io.tidemark.protocol.user.Permission;
import io.tidemark.protocol.user.User;
import io.tidemark.server.api.call.ApiCall;
import io.tidemark.server.http.Response;
import java.io.IOException;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The operations on a member's users, and on the exchange's own. The records are their bodies, which JSON parsing needs to be public. */
public final class UserRoutes {
    public record NewUserBody(
            String name, AccessRole role, @Nullable List<String> accounts, String tokenHash) {}

    public record RightsBody(
            @Nullable AccessRole role,
            @Nullable List<String> accounts,
            @Nullable Boolean allAccounts) {}

    private UserRoutes() {}

    static void addRoutes(ApiRouter api, Function<User, UserInfo> userDescriber) {
        api.addQuery(
                "/user",
                Permission.READ_MARKET,
                call -> Response.createJson(
                        HTTP_OK, userDescriber.apply(call.request().getUser())));
        addRoutes(api, "/users", Permission.READ_EXCHANGE, Permission.OPERATE, call -> null);
        addRoutes(
                api, "/members/{member}/users", Permission.READ_CONTROLS, Permission.MANAGE_MEMBER, ApiCall::getMember);
    }

    private static void addRoutes(
            ApiRouter api,
            String path,
            Permission reading,
            Permission changing,
            Function<ApiCall, @Nullable String> memberOf) {
        api.addQuery(path, reading, call -> listUsers(call, memberOf.apply(call)));
        api.addChange("POST", path, changing, call -> {
            NewUserBody body = call.readBody(NewUserBody.class);
            return ChangeRoutes.executeCommand(
                    call,
                    new Command.AddUser(
                            memberOf.apply(call), body.name(), body.role(), body.accounts(), body.tokenHash()));
        });
        api.addChange("PUT", path + "/{user}", changing, call -> {
            RightsBody body = call.readBody(RightsBody.class);
            return ChangeRoutes.executeCommand(
                    call,
                    new Command.ChangeUser(
                            memberOf.apply(call), getName(call), body.role(), body.accounts(), body.allAccounts()));
        });
        api.addChange("PUT", path + "/{user}/token", changing, call -> {
            String tokenHash = call.readBody(ChangeRoutes.TokenBody.class).tokenHash();
            return ChangeRoutes.executeCommand(
                    call, new Command.SetUserToken(memberOf.apply(call), getName(call), tokenHash));
        });
        api.addChange(
                "DELETE",
                path + "/{user}",
                changing,
                call -> ChangeRoutes.executeCommand(call, new Command.RemoveUser(memberOf.apply(call), getName(call))));
    }

    private static Response listUsers(ApiCall call, @Nullable String member) throws IOException {
        call.checkParameters("cursor");
        ClusterPage.Cursor cursor = call.getCursor();
        return Response.createJson(HTTP_OK, QueryRoutes.requireFound(call, desk -> desk.readUserPage(member, cursor)));
    }

    private static String getName(ApiCall call) {
        return call.getPathParameter("user");
    }
}
