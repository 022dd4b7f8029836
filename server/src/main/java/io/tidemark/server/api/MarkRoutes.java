package io.tidemark.server.api;

import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.user.Permission;
import io.tidemark.server.api.call.ApiCall;
import io.tidemark.server.http.Response;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The operations on leads and mark volumes, and the confirmation of marks. The records are their bodies, which JSON parsing needs to be public. */
public final class MarkRoutes {
    public record LeadBody(String contract) {}

    public record MarkVolumeBody(long lots) {}

    public record ConfirmationBody(@Nullable String product) {}

    private MarkRoutes() {}

    static void addRoutes(ApiRouter api) {
        api.addQuery("/leads", Permission.READ_EXCHANGE, MarkRoutes::listLeads);
        api.addChange("POST", "/leads", MarkRoutes::setLead);
        api.addChange("PUT", "/products/{product}/mark-volume", MarkRoutes::setMarkVolume);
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

    private static Response confirmMarks(ApiCall call) throws IOException {
        return ChangeRoutes.executeCommand(
                call,
                new Command.ConfirmMarks(call.readBody(ConfirmationBody.class).product()));
    }
}
