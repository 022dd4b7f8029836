package io.tidemark.server.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.admin.FixedPoint.Price;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Side;
import io.tidemark.server.api.call.ApiCall;
import io.tidemark.server.http.Response;
import java.io.IOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The operations that change positions, or the group that they count toward. The records are their bodies, which JSON parsing needs to be public. */
public final class CorrectionRoutes {
    public record LiquidationBody(
            String contract,
            Side side,
            long quantity,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Price @Nullable
            Long price) {}

    public record BustBody(long tradeId) {}

    /** An effect that is null is {@code auto}. */
    public record TradeBody(
            String contract,
            long quantity,
            @Price long price,
            String buyer,
            String seller,
            @Nullable Effect buyerEffect,
            @Nullable Effect sellerEffect) {}

    public record PositionTransferBody(
            String fromAccount,
            String toAccount,
            String contract,
            boolean longSide,
            long quantity,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Price @Nullable
            Long price) {}

    public record GroupBody(String group) {}

    private CorrectionRoutes() {}

    static void addRoutes(ApiRouter api) {
        api.addChange("POST", "/accounts/{account}/liquidations", CorrectionRoutes::liquidatePosition);
        api.addChange("POST", "/trade-busts", CorrectionRoutes::bustTrade);
        api.addChange("POST", "/trades", CorrectionRoutes::enterTrade);
        api.addChange("POST", "/position-transfers", CorrectionRoutes::transferPosition);
        api.addChange("PUT", "/accounts/{account}/group", CorrectionRoutes::setGroup);
    }

    private static Response liquidatePosition(ApiCall call) throws IOException {
        LiquidationBody body = call.readBody(LiquidationBody.class);
        return ChangeRoutes.executeCommand(
                call,
                new Command.Liquidate(
                        call.getPathParameter("account"), body.contract(), body.side(), body.quantity(), body.price()));
    }

    private static Response bustTrade(ApiCall call) throws IOException {
        long tradeId = call.readBody(BustBody.class).tradeId();
        return ChangeRoutes.executeCommand(call, QueryRoutes.requireFound(call, desk -> desk.findTrade(tradeId)));
    }

    private static Response enterTrade(ApiCall call) throws IOException {
        TradeBody body = call.readBody(TradeBody.class);
        return ChangeRoutes.executeCommand(
                call,
                new Command.EnterTrade(
                        body.contract(),
                        body.quantity(),
                        body.price(),
                        new Command.TradeSide(
                                body.buyer(), Objects.requireNonNullElse(body.buyerEffect(), Effect.AUTO)),
                        new Command.TradeSide(
                                body.seller(), Objects.requireNonNullElse(body.sellerEffect(), Effect.AUTO))));
    }

    private static Response transferPosition(ApiCall call) throws IOException {
        PositionTransferBody body = call.readBody(PositionTransferBody.class);
        return ChangeRoutes.executeCommand(
                call,
                new Command.TransferPosition(
                        body.fromAccount(),
                        body.toAccount(),
                        body.contract(),
                        body.longSide(),
                        body.quantity(),
                        body.price()));
    }

    /** The empty name stands for no group, so that a body without the field removes no account from its group. */
    private static Response setGroup(ApiCall call) throws IOException {
        return ChangeRoutes.executeCommand(
                call,
                new Command.SetGroup(
                        call.getPathParameter("account"),
                        call.readBody(GroupBody.class).group()));
    }
}
