package io.tidemark.server.api;

import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.user.Permission;
import io.tidemark.server.api.call.ApiCall;
import io.tidemark.server.http.Response;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The operations that halt, change and list contracts. The records are their bodies, which JSON parsing needs to be public. */
public final class ListingRoutes {
    public record HaltBody(boolean halted) {}

    public record PriceLimitsBody(List<Command.PriceLimits> limits) {}

    public record ListingsBody(
            @Nullable List<Command.NewProduct> products,
            @Nullable List<Command.NewContract> contracts,
            @Nullable List<Command.NewSpread> spreads) {}

    private ListingRoutes() {}

    static void addRoutes(ApiRouter api) {
        api.addUrgentChange("PUT", "/market/halt", Permission.OPERATE, call -> setHalt(call, /* product= */ null));
        api.addUrgentChange(
                "PUT",
                "/products/{product}/halt",
                Permission.OPERATE,
                call -> setHalt(call, call.getPathParameter("product")));
        api.addChange("POST", "/price-limits", ListingRoutes::setPriceLimits);
        api.addChange("POST", "/listings", ListingRoutes::addListings);
    }

    private static Response addListings(ApiCall call) throws IOException {
        ListingsBody body = call.readBody(ListingsBody.class);
        return ChangeRoutes.executeCommand(
                call,
                new Command.AddListings(
                        Objects.requireNonNullElse(body.products(), List.of()),
                        Objects.requireNonNullElse(body.contracts(), List.of()),
                        Objects.requireNonNullElse(body.spreads(), List.of())));
    }

    private static Response setHalt(ApiCall call, @Nullable String product) throws IOException {
        return ChangeRoutes.executeCommand(
                call, new Command.SetHalt(product, call.readBody(HaltBody.class).halted()));
    }

    private static Response setPriceLimits(ApiCall call) throws IOException {
        return ChangeRoutes.executeCommand(
                call,
                new Command.SetPriceLimits(call.readBody(PriceLimitsBody.class).limits()));
    }
}
