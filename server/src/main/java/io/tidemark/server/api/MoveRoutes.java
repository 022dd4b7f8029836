package io.tidemark.server.api;

import io.tidemark.protocol.admin.Command;
import io.tidemark.server.api.call.ApiCall;
import io.tidemark.server.http.Response;
import java.io.IOException;

/** The operations that move accounts to another gateway. The records are their bodies, which JSON parsing needs to be public. */
public final class MoveRoutes {
    public record GatewayBody(int gateway) {}

    public record MoveBody(int sourceGateway, int gateway) {}

    private MoveRoutes() {}

    static void addRoutes(ApiRouter api) {
        api.addChange("PUT", "/accounts/{account}/gateway", MoveRoutes::moveAccount);
        api.addChange("POST", "/account-moves", MoveRoutes::moveAllAccounts);
    }

    private static Response moveAccount(ApiCall call) throws IOException {
        int gateway = call.readBody(GatewayBody.class).gateway();
        return ChangeRoutes.executeCommand(call, new Command.MoveAccount(call.getPathParameter("account"), gateway));
    }

    private static Response moveAllAccounts(ApiCall call) throws IOException {
        MoveBody body = call.readBody(MoveBody.class);
        return ChangeRoutes.executeCommand(call, new Command.MoveAllAccounts(body.sourceGateway(), body.gateway()));
    }
}
