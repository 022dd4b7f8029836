package io.tidemark.server.api;

import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.admin.FixedPoint.Cents;
import io.tidemark.protocol.user.Permission;
import io.tidemark.server.api.call.ApiCall;
import io.tidemark.server.http.Response;
import java.io.IOException;

/** The operations on spreads and calendar charges. The records are their bodies, which JSON parsing needs to be public. */
public final class SpreadRoutes {
    public record CalendarChargeBody(@Cents long calendarCharge) {}

    private SpreadRoutes() {}

    static void addRoutes(ApiRouter api) {
        api.addQuery(
                "/spreads",
                Permission.READ_MARKET,
                call -> QueryRoutes.createList(call.getDesk().listSpreads()));
        api.addChange("PUT", "/spreads", SpreadRoutes::setSpread);
        api.addChange("POST", "/spread-removals", SpreadRoutes::removeSpread);
        api.addChange("PUT", "/products/{product}/calendar-charge", SpreadRoutes::setCalendarCharge);
    }

    private static Response setSpread(ApiCall call) throws IOException {
        Command.NewSpread row = call.readBody(Command.NewSpread.class);
        var legs = new Command.SpreadLegs(row.productA(), row.ratioA(), row.productB(), row.ratioB());
        return ChangeRoutes.executeCommand(call, new Command.SetSpread(legs, row.creditRate()));
    }

    private static Response removeSpread(ApiCall call) throws IOException {
        return ChangeRoutes.executeCommand(call, new Command.RemoveSpread(call.readBody(Command.SpreadLegs.class)));
    }

    private static Response setCalendarCharge(ApiCall call) throws IOException {
        long cents = call.readBody(CalendarChargeBody.class).calendarCharge();
        return ChangeRoutes.executeCommand(
                call, new Command.SetCalendarCharge(call.getPathParameter("product"), cents));
    }
}
