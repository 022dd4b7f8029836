package io.tidemark.server.api;

import static java.net.HttpURLConnection.HTTP_FORBIDDEN;
import static java.net.HttpURLConnection.HTTP_OK;

import io.tidemark.protocol.admin.CancelRequest;
import io.tidemark.protocol.admin.Principal;
import io.tidemark.server.http.Access;
import io.tidemark.server.http.HttpException;
import io.tidemark.server.http.Response;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The cancel of all orders of a member or an account, which the member itself may request. */
public final class CancelRoutes {

    /** {@code account} is null for all of the member's accounts. */
    public record CancelAllBody(@Nullable String account) {}

    private CancelRoutes() {}

    static void addRoutes(ApiRouter api) {
        api.addUrgentChange("POST", "/members/{member}/cancel-all", Access.FORWARDED, CancelRoutes::cancelAll);
    }

    private static Response cancelAll(ApiCall call) throws IOException {
        String member = call.getPathParameter("member");
        Principal principal = call.request().getPrincipal();
        if (!new CancelRequest.CancelAll(member, null).isAllowedFor(principal)) {
            throw new HttpException(HTTP_FORBIDDEN, principal + " may not cancel the orders of this member");
        }

        String account = call.readBody(CancelAllBody.class).account();
        return Response.createJson(HTTP_OK, call.getDeskUnlessAbandoned().cancelAllOrders(member, account));
    }
}
