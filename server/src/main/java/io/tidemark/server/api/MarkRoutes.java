package io.tidemark.server.api;

import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.admin.FeedMarks;
import io.tidemark.protocol.admin.MarkSource;
import io.tidemark.protocol.user.Permission;
import io.tidemark.server.api.call.ApiCall;
import io.tidemark.server.http.Response;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The operations on leads and mark volumes, and the confirmation of marks. The records are their bodies, which JSON parsing needs to be public. */
public final class MarkRoutes {
    public record LeadBody(String contract) {}

    public record MarkVolumeBody(long lots) {}

    public record MarkSourceBody(MarkSource source) {}

    public record FeedBody(long timeUs, List<FeedMarks.Mark> marks) {}

    public record ConfirmationBody(@Nullable String product) {}

    private MarkRoutes() {}

    static void addRoutes(ApiRouter api) {
        api.addQuery("/leads", Permission.READ_EXCHANGE, MarkRoutes::listLeads);
        api.addChange("POST", "/leads", MarkRoutes::setLead);
        api.addChange("PUT", "/products/{product}/mark-volume", MarkRoutes::setMarkVolume);
        api.addChange("PUT", "/products/{product}/mark-source", MarkRoutes::setMarkSource);
        // No slow change may delay a feed.
        api.addUrgentChange("POST", "/feed-marks", Permission.SEND_FEED, MarkRoutes::sendFeedMarks);
        api.addChange("POST", "/mark-confirmations", MarkRoutes::confirmMarks);
    }

    private static Response listLeads(ApiCall call) throws IOException {
        return QueryRoutes.createList(call.getDesk().listLeads());
    }

    private static Response setLead(ApiCall call) throws IOException {
        return ChangeRoutes.executeCommand(
                call, new Command.SetLead(call.readBody(LeadBody.class).contract()));
    }

    private static Response setMarkVolume(ApiCall call) throws IOException {
        long lots = call.readBody(MarkVolumeBody.class).lots();
        return ChangeRoutes.executeCommand(call, new Command.SetMarkVolume(call.getPathParameter("product"), lots));
    }

    private static Response setMarkSource(ApiCall call) throws IOException {
        MarkSource source = call.readBody(MarkSourceBody.class).source();
        return ChangeRoutes.executeCommand(call, new Command.SetMarkSource(call.getPathParameter("product"), source));
    }

    private static Response sendFeedMarks(ApiCall call) throws IOException {
        FeedBody body = call.readBody(FeedBody.class);
        return Response.createJson(
                HttpURLConnection.HTTP_OK, call.getDesk().sendFeedMarks(new FeedMarks(body.timeUs(), body.marks())));
    }

    private static Response confirmMarks(ApiCall call) throws IOException {
        return ChangeRoutes.executeCommand(
                call,
                new Command.ConfirmMarks(call.readBody(ConfirmationBody.class).product()));
    }
}
