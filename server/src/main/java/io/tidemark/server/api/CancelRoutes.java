package io.tidemark.server.api;

import static java.net.HttpURLConnection.HTTP_OK;

import io.tidemark.client.desk.RiskDesk;
import io.tidemark.protocol.user.Permission;
import io.tidemark.server.api.call.ApiCall;
import io.tidemark.server.http.Response;
import java.io.IOException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The cancel of all orders of a member or an account, which the member's own users may request. */
public final class CancelRoutes {

    /** {@code account} is null for all of the member's accounts. */
    public record CancelAllBody(@Nullable String account) {}

    private CancelRoutes() {}

    static void addRoutes(ApiRouter api) {
        api.addUrgentChange("POST", "/members/{member}/cancel-all", Permission.CANCEL_ALL, CancelRoutes::cancelAll);
    }

    private static Response cancelAll(ApiCall call) throws IOException {
        String member = call.getMember();

        String account = call.readBody(CancelAllBody.class).account();
        RiskDesk desk = call.getDeskUnlessAbandoned();
        return Response.createJson(
                HTTP_OK, desk.cancelAllOrdersUnlessAbandoned(member, account, new AbandonmentCheck(call)));
    }

    /** A check blocks for 1 ms, so the engines that respond within {@link #VALIDITY_NS} of one share it. */
    private static final class AbandonmentCheck implements Runnable {
        private static final long VALIDITY_NS = TimeUnit.MILLISECONDS.toNanos(50);

        private final ApiCall call;
        private long checkTimeNs = System.nanoTime();

        AbandonmentCheck(ApiCall call) {
            this.call = call;
        }

        @Override
        public synchronized void run() {
            if (System.nanoTime() - checkTimeNs > VALIDITY_NS) {
                try {
                    call.checkIsNotAbandoned();
                } catch (IOException error) {
                    throw new CompletionException(error);
                }
                checkTimeNs = System.nanoTime();
            }
        }
    }
}
