package io.tidemark.server.api;

import static java.net.HttpURLConnection.HTTP_ACCEPTED;
import static java.net.HttpURLConnection.HTTP_FORBIDDEN;
import static java.net.HttpURLConnection.HTTP_OK;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonInclude.Include;
import io.tidemark.client.desk.ClusterPage;
import io.tidemark.protocol.Codes;
import io.tidemark.protocol.Decimals;
import io.tidemark.protocol.Money;
import io.tidemark.protocol.admin.Change;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.admin.DecisionOrder;
import io.tidemark.protocol.admin.FixedPoint.Cents;
import io.tidemark.protocol.admin.FixedPoint.Price;
import io.tidemark.protocol.admin.FixedPoint.Rate;
import io.tidemark.protocol.admin.LedgerRequest;
import io.tidemark.protocol.admin.Scope;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.protocol.user.Permission;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.TransferType;
import io.tidemark.reference.model.Bounds;
import io.tidemark.server.access.Authorization;
import io.tidemark.server.api.call.ApiCall;
import io.tidemark.server.api.call.Repetition;
import io.tidemark.server.http.HttpException;
import io.tidemark.server.http.Response;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The operations that change the exchange. The records are their bodies, which JSON parsing needs to be public. */
public final class ChangeRoutes {
    public static final String KEY_HEADER = "Idempotency-Key";
    public static final String LEDGER_TIME_HEADER = "Tidemark-Ledger-Time";
    public static final String DECISION_ORDER_HEADER = "Tidemark-Decision-Order";

    private static final int HTTP_UNPROCESSABLE = 422;

    /** {@code transferId} is the idempotency key, in the same space as the ids of the binary protocol. */
    public record TransferBody(long transferId, @Cents long amount) {}

    public record MarkBody(
            @Price long price,
            @Nullable Boolean allowOutsideLimits,
            @Nullable Boolean wholeProduct) {}

    public record MarginRateBody(@Rate long marginRate) {}

    public record PositionLimitBody(Scope scope, @Nullable String id, long limit) {}

    public record QuantityBody(long quantity) {}

    public record MemberBody(String member, String tokenHash) {}

    public record AccountsBody(List<Command.NewAccount> accounts) {}

    public record TokenBody(String tokenHash) {}

    /** {@code owner} is the member whose own switch is set. By default it is the sender's member, and an operator sets the exchange's. */
    public record KillSwitchBody(
            boolean engaged,
            @JsonInclude(Include.NON_NULL) @Nullable String owner) {}

    public record CloseExemptionBody(boolean exempt) {}

    public record SettlementBody(
            int tradingDay,
            @Nullable List<Command.ContractPrices> prices,
            @Nullable Boolean allowOutsideLimits,
            @Nullable Boolean allowMissingPrices,
            @Nullable List<Command.Expiry> expiries) {
        Command.Settle toCommand() {
            return new Command.Settle(
                    tradingDay,
                    Objects.requireNonNullElse(prices, List.of()),
                    allowOutsideLimits,
                    allowMissingPrices,
                    expiries);
        }
    }

    /** Only a transfer has a {@code reason}. */
    record Rejection(
            String error,
            @JsonInclude(Include.NON_NULL) @Nullable String reason) {}

    private ChangeRoutes() {}

    static void addRoutes(ApiRouter api) {
        api.addUrgentChange(
                "PUT", "/kill-switches/{scope}/{id}", Permission.MANAGE_MEMBER, ChangeRoutes::setKillSwitch);
        // A kill switch may follow this query, so it has no concurrency limit either.
        api.addUrgentChange("GET", "/ledger-time", Permission.MANAGE_MEMBER, ChangeRoutes::readLedgerTime);
        api.addChange("POST", "/members/{member}/deposits", call -> transferFunds(call, TransferType.DEPOSIT));
        api.addChange("POST", "/members/{member}/withdrawals", call -> transferFunds(call, TransferType.WITHDRAW));
        api.addChange("PUT", "/contracts/{contract}/mark", ChangeRoutes::setMark);
        api.addChange("PUT", "/products/{product}/margin-rate", ChangeRoutes::setMarginRate);
        api.addChange("PUT", "/products/{product}/position-limit", ChangeRoutes::setPositionLimit);
        api.addChange("PUT", "/products/{product}/max-order-quantity", ChangeRoutes::setMaxOrderQuantity);
        api.addChange("POST", "/members", ChangeRoutes::addMember);
        api.addChange("PUT", "/members/{member}/token", Permission.MANAGE_MEMBER, ChangeRoutes::setMemberToken);
        api.addChange("PUT", "/members/{member}/close-exemption", ChangeRoutes::setCloseExemption);
        api.addChange(
                "POST",
                "/members/{member}/gain-releases",
                call -> executeCommand(call, new Command.ReleaseGains(call.getMember())));
        api.addChange("POST", "/accounts", ChangeRoutes::addAccounts);
        api.addChange("POST", "/settlements", ChangeRoutes::settleDay);
        api.addChange("POST", "/settlements/dry-run", ChangeRoutes::previewSettlement);
    }

    private static Response readLedgerTime(ApiCall call) throws IOException {
        return Response.createJson(
                HTTP_OK, Map.of("ledger_time", Long.toString(call.getDesk().readLedgerTime())));
    }

    private static Response setKillSwitch(ApiCall call) throws IOException {
        Scope scope = call.parsePathParameter("scope", ApiCall::parseScope);
        String id = call.getPathParameter("id");
        KillSwitchBody body = call.readBody(KillSwitchBody.class);
        String owner = body.owner() == null ? call.request().getUser().member() : body.owner();
        if (owner == null || (scope == Scope.GROUP && body.owner() == null)) {
            return executeCommand(call, new Command.SetKillSwitch(scope, id, body.engaged()));
        }
        if (body.owner() != null && (scope == Scope.GROUP || (scope == Scope.MEMBER && !id.equals(owner)))) {
            throw new InvalidInputException(
                    "owner " + Decimals.quote(owner) + " has kill switches only for itself and its accounts");
        }
        return executeCommand(
                call,
                scope == Scope.MEMBER
                        ? new Command.SetMemberKillSwitch(id, /* account= */ null, body.engaged())
                        : new Command.SetMemberKillSwitch(owner, id, body.engaged()));
    }

    private static Response setMark(ApiCall call) throws IOException {
        MarkBody body = call.readBody(MarkBody.class);
        if (Boolean.TRUE.equals(body.wholeProduct())) {
            if (Boolean.TRUE.equals(body.allowOutsideLimits())) {
                throw new InvalidInputException(
                        "whole_product keeps all marks within the daily limits, so it excludes allow_outside_limits; to go beyond them, mark each contract without whole_product");
            }
            return executeCommand(call, new Command.SetProductMark(call.getPathParameter("contract"), body.price()));
        }
        return executeCommand(
                call, new Command.SetMark(call.getPathParameter("contract"), body.price(), body.allowOutsideLimits()));
    }

    private static Response setMarginRate(ApiCall call) throws IOException {
        MarginRateBody body = call.readBody(MarginRateBody.class);
        return executeCommand(call, new Command.SetMarginRate(call.getPathParameter("product"), body.marginRate()));
    }

    private static Response setPositionLimit(ApiCall call) throws IOException {
        PositionLimitBody body = call.readBody(PositionLimitBody.class);
        String product = call.getPathParameter("product");
        return executeCommand(call, new Command.SetPositionLimit(body.scope(), body.id(), product, body.limit()));
    }

    private static Response setMaxOrderQuantity(ApiCall call) throws IOException {
        QuantityBody body = call.readBody(QuantityBody.class);
        return executeCommand(call, new Command.SetMaxOrderQuantity(call.getPathParameter("product"), body.quantity()));
    }

    private static Response addMember(ApiCall call) throws IOException {
        MemberBody body = call.readBody(MemberBody.class);
        return executeCommand(call, new Command.AddMember(body.member(), body.tokenHash()));
    }

    private static Response setMemberToken(ApiCall call) throws IOException {
        TokenBody body = call.readBody(TokenBody.class);
        return executeCommand(call, new Command.SetMemberToken(call.getMember(), body.tokenHash()));
    }

    private static Response setCloseExemption(ApiCall call) throws IOException {
        CloseExemptionBody body = call.readBody(CloseExemptionBody.class);
        return executeCommand(call, new Command.SetCloseExemption(call.getMember(), body.exempt()));
    }

    private static Response addAccounts(ApiCall call) throws IOException {
        AccountsBody body = call.readBody(AccountsBody.class);
        return executeCommand(call, new Command.AddAccounts(body.accounts()));
    }

    private static Response settleDay(ApiCall call) throws IOException {
        return executeCommand(call, call.readBody(SettlementBody.class).toCommand());
    }

    private static Response previewSettlement(ApiCall call) throws IOException {
        Command.Settle command = call.readBody(SettlementBody.class).toCommand();
        try {
            return Response.createJson(HTTP_OK, new ClusterPage<>(call.getDesk().previewSettlement(command), null));
        } catch (InvalidInputException error) {
            return Response.createError(HTTP_UNPROCESSABLE, String.valueOf(error.getMessage()));
        }
    }

    private static Response transferFunds(ApiCall call, TransferType type) throws IOException {
        TransferBody body = call.readBody(TransferBody.class);
        Bounds.checkRange("transfer_id", body.transferId(), 1, Long.MAX_VALUE);
        if (body.amount() <= 0) {
            throw new InvalidInputException("amount " + Money.format(body.amount()) + " must be positive");
        }
        boolean isRepetition =
                call.getDesk().getTransfer(call.getMember(), body.transferId()).isUsed();
        Reason reason =
                call.getDeskUnlessAbandoned().transferFunds(type, call.getMember(), body.transferId(), body.amount());
        // The time is read afterwards, because the first request may have been pending.
        Repetition repetition = isRepetition && reason != Reason.DUPLICATE_TRANSFER_ID
                ? new Repetition(
                        call.getDesk()
                                .getTransfer(call.getMember(), body.transferId())
                                .timeUs(),
                        /* superseded= */ false)
                : null;
        if (reason == Reason.NONE) {
            return Repetition.createResponse(HTTP_OK, body, repetition);
        }
        String code = Codes.getCode(reason);
        String message = "transfer_id " + body.transferId() + " with amount " + Money.format(body.amount())
                + " is rejected: " + code;
        return Repetition.createResponse(HTTP_UNPROCESSABLE, new Rejection(message, code), repetition);
    }

    static Response executeCommand(ApiCall call, Command command) throws IOException {
        String key = getKey(call);
        String denial = Authorization.findDenial(call.request().getUser(), new LedgerRequest.Submit(key, command));
        if (denial != null) {
            throw new HttpException(HTTP_FORBIDDEN, denial);
        }
        Optional<Long> requestedTimeNs = call.parseHeader(LEDGER_TIME_HEADER, ApiCall::parseInteger);
        DecisionOrder order =
                call.parseHeader(DECISION_ORDER_HEADER, DecisionOrder::parse).orElse(null);
        if (order != null && requestedTimeNs.isEmpty()) {
            throw new InvalidInputException(
                    "header " + DECISION_ORDER_HEADER + " requires header " + LEDGER_TIME_HEADER);
        }
        long decisionTimeNs = requestedTimeNs.isPresent()
                ? requestedTimeNs.get()
                : call.getDesk().readLedgerTime();
        boolean isRepetition =
                call.request().findHeader(KEY_HEADER) != null && call.getDesk().isKeyUsed(key);
        // The connection reveals a delay up to here, and the time any later one.
        Change change = call.getDeskUnlessAbandoned()
                .executeCommand(new LedgerRequest.Submit(key, command, decisionTimeNs, order));
        Repetition repetition = isRepetition
                ? new Repetition(
                        change.timeUs(),
                        change.status() != Change.Status.REJECTED
                                && call.getDesk().isSuperseded(command))
                : null;
        return switch (change.status()) {
            case COMPLETED -> Repetition.createResponse(HTTP_OK, change, repetition);
            case IN_PROGRESS ->
                Repetition.createResponse(HTTP_ACCEPTED, change, repetition)
                        .withHeader("Location", ApiRouter.PREFIX + "/changes/" + change.key());
            case REJECTED ->
                Repetition.createResponse(HTTP_UNPROCESSABLE, new Rejection(change.detail(), null), repetition);
        };
    }

    private static String getKey(ApiCall call) {
        String key = call.request().findHeader(KEY_HEADER);
        return key == null ? UUID.randomUUID().toString() : checkKey(KEY_HEADER, key);
    }

    /** Returns {@code key}, or throws an {@link InvalidInputException} that names {@code field} if it is malformed. */
    public static String checkKey(String field, String key) {
        if (!key.matches("[A-Za-z0-9_.:-]{1,128}")) {
            throw new InvalidInputException(
                    field + " " + Decimals.quote(key) + " must have 1 to 128 characters of A-Z a-z 0-9 _ . : -");
        }
        return key;
    }
}
