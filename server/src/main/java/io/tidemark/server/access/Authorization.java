package io.tidemark.server.access;

import static io.tidemark.protocol.user.Permission.CANCEL_ALL;
import static io.tidemark.protocol.user.Permission.MANAGE_MEMBER;
import static io.tidemark.protocol.user.Permission.OPERATE;
import static io.tidemark.protocol.user.Permission.READ_ACCOUNTS;
import static io.tidemark.protocol.user.Permission.READ_CONTROLS;
import static io.tidemark.protocol.user.Permission.READ_EXCHANGE;
import static io.tidemark.protocol.user.Permission.READ_FUNDS;
import static io.tidemark.protocol.user.Permission.READ_MARKET;
import static io.tidemark.protocol.user.Permission.TRADE;

import io.tidemark.protocol.Role;
import io.tidemark.protocol.admin.AdminRequest;
import io.tidemark.protocol.admin.ArchiveQuery;
import io.tidemark.protocol.admin.CancelRequest;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.admin.FeedMarks;
import io.tidemark.protocol.admin.GatewayQuery;
import io.tidemark.protocol.admin.LedgerRequest;
import io.tidemark.protocol.admin.MemberScoped;
import io.tidemark.protocol.admin.UsageQuery;
import io.tidemark.protocol.user.Permission;
import io.tidemark.protocol.user.User;
import io.tidemark.protocol.wire.AdminCallDecoder;
import io.tidemark.protocol.wire.DirectoryRequestDecoder;
import io.tidemark.protocol.wire.ErrorCode;
import io.tidemark.protocol.wire.HandoverRequestDecoder;
import io.tidemark.protocol.wire.HeartbeatDecoder;
import io.tidemark.protocol.wire.OpenSessionDecoder;
import io.tidemark.protocol.wire.RequestBatchDecoder;
import io.tidemark.protocol.wire.TransferDecoder;
import io.tidemark.server.session.client.ProtocolViolationException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Permission} that each frame and each request needs. What has no rule here is refused to everyone. The HTTP API sends these
 * requests with its user's token, so they bind it too. {@link ScopedRequests} limits a permitted request to the user's accounts.
 */
public final class Authorization {
    /** {@code member} is whose data the request concerns, or null for that of all members or of the exchange. */
    private record Rule(Permission permission, @Nullable String member) {}

    private Authorization() {}

    /** Checks a frame that follows the logon at a group of {@code role}. Does not allocate unless it throws. */
    public static void checkFrame(User user, Role role, int templateId) throws ProtocolViolationException {
        Permission permission = switch (templateId) {
            case RequestBatchDecoder.TEMPLATE_ID, TransferDecoder.TEMPLATE_ID -> role == Role.GATEWAY ? TRADE : OPERATE;
            case HandoverRequestDecoder.TEMPLATE_ID -> OPERATE;
            case OpenSessionDecoder.TEMPLATE_ID -> READ_ACCOUNTS;
            case HeartbeatDecoder.TEMPLATE_ID, DirectoryRequestDecoder.TEMPLATE_ID, AdminCallDecoder.TEMPLATE_ID ->
                READ_MARKET;
            default ->
                throw ProtocolViolationException.createUnexpected(
                        "templateId " + templateId + " cannot start a frame after the logon");
        };
        if (!permission.isGrantedTo(user)) {
            throw new ProtocolViolationException(
                    ErrorCode.NOT_AUTHORIZED,
                    user + " may not send templateId " + templateId + " here: " + permission.describeDenial(user));
        }
    }

    /** Returns why {@code user} may not send {@code request}, or null if it may. */
    public static @Nullable String findDenial(User user, AdminRequest<?> request) {
        if (request instanceof LedgerRequest.Submit submit && endsOwnRole(user, submit.command())) {
            return user + " may neither remove itself nor change its own rights; another user must do that";
        }
        Rule rule = findRule(user, request);
        if (rule != null && rule.permission().isGrantedTo(user, rule.member())) {
            return null;
        }
        Object subject = request instanceof LedgerRequest.Submit submit ? submit.command() : request;
        return user + " may not send this " + subject.getClass().getSimpleName()
                + (rule == null ? "" : ": " + rule.permission().describeDenial(user));
    }

    /** The sender would lose its connection, and so could not learn the outcome. */
    private static boolean endsOwnRole(User user, Command command) {
        return command.equals(new Command.RemoveUser(user.member(), user.name()))
                || (command instanceof Command.ChangeUser change
                        && Objects.equals(change.member(), user.member())
                        && change.user().equals(user.name()));
    }

    private static @Nullable Rule findRule(User user, AdminRequest<?> request) {
        if (request instanceof LedgerRequest.Submit submit) {
            return findCommandRule(submit.command());
        } else if (request instanceof LedgerRequest.IsSuperseded query) {
            return query.command() instanceof MemberScoped command
                    ? new Rule(READ_CONTROLS, command.member())
                    : new Rule(READ_EXCHANGE, null);
        } else if (request instanceof FeedMarks) {
            return new Rule(Permission.SEND_FEED, null);
        } else if (request instanceof CancelRequest cancel) {
            return new Rule(CANCEL_ALL, cancel.member());
        } else if (request instanceof LedgerRequest.ListAccountLimits query) {
            return new Rule(READ_CONTROLS, query.member());
        } else if (request instanceof LedgerRequest.CheckAccountLimits query) {
            return findCommandRule(query.command());
        } else if (request instanceof LedgerRequest.ListUsers query) {
            return new Rule(READ_CONTROLS, query.member());
        } else if (request instanceof LedgerRequest.GetChange
                || request instanceof LedgerRequest.ListChanges
                || request instanceof LedgerRequest.ListKillSwitches
                || request instanceof LedgerRequest.GetLedgerTime) {
            return new Rule(READ_CONTROLS, user.member());
        } else if (request instanceof LedgerRequest.GetExchange
                || request instanceof LedgerRequest.ListSpreads
                || request instanceof AdminRequest.GetLeaderTime) {

            return new Rule(READ_MARKET, user.member());
        }
        return isExchangeQuery(request) ? new Rule(READ_EXCHANGE, null) : findMemberQueryRule(request);
    }

    private static @Nullable Rule findCommandRule(Command command) {
        if (command instanceof Command.ImportUsers) {
            return null;
        }
        return command instanceof MemberScoped scoped
                ? new Rule(MANAGE_MEMBER, scoped.member())
                : new Rule(OPERATE, null);
    }

    private static @Nullable Rule findMemberQueryRule(AdminRequest<?> request) {
        if (request instanceof GatewayQuery.ListOrders query) {
            return new Rule(READ_ACCOUNTS, query.member());
        } else if (request instanceof GatewayQuery.ListPositions query) {
            return new Rule(READ_ACCOUNTS, query.member());
        } else if (request instanceof UsageQuery<?> query) {
            return new Rule(READ_ACCOUNTS, query.member());
        } else if (request instanceof LedgerRequest.ListAccounts query) {
            return new Rule(READ_ACCOUNTS, query.member());
        } else if (request instanceof LedgerRequest.ListProtections query) {
            return new Rule(READ_ACCOUNTS, query.member());
        } else if (request instanceof LedgerRequest.LocateMember query) {
            return new Rule(READ_ACCOUNTS, query.member());
        } else if (request instanceof ArchiveQuery<?> query) {
            return new Rule(
                    query instanceof ArchiveQuery.ListTransfers ? READ_FUNDS : READ_ACCOUNTS,
                    query.selection().member());
        } else if (request instanceof AdminRequest.GetHeldFunds query) {
            return new Rule(READ_FUNDS, query.member());
        } else if (request instanceof LedgerRequest.ListFunds query) {
            return new Rule(READ_FUNDS, query.member());
        } else if (request instanceof LedgerRequest.GetStatement query) {
            return new Rule(READ_FUNDS, query.member());
        }
        return null;
    }

    private static boolean isExchangeQuery(AdminRequest<?> request) {
        return request instanceof AdminRequest.GetCounters
                || request instanceof AdminRequest.GetActivity
                || request instanceof AdminRequest.ListCreditChecks
                || request instanceof AdminRequest.GetIdleLots
                || request instanceof AdminRequest.ListWorkingLots
                || request instanceof AdminRequest.GetEngineProgress
                || request instanceof LedgerRequest.GetTransfer
                || request instanceof LedgerRequest.FindTrade
                || request instanceof LedgerRequest.ListLimits
                || request instanceof LedgerRequest.ListStatements
                || request instanceof LedgerRequest.PreviewSettlement
                || request instanceof LedgerRequest.ListLeads
                || request instanceof LedgerRequest.GetLedgerProgress;
    }
}
