package io.tidemark.protocol.admin;

import io.tidemark.protocol.user.UserStore;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * What queries read of a state machine. Only the event-loop thread may call, between entries. No method changes the
 * state, and one that is given an unknown name throws an {@code InvalidInputException}.
 */
public interface GroupView {
    Counters getCounters();

    UserStore getUsers();

    /** A gateway or an engine. */
    interface HolderView extends GroupView {
        /** Lists {@code member}, or every member if it is null. Rows that hold nothing may be left out. */
        List<HeldFunds> listHeldFunds(@Nullable String member);
    }

    interface GatewayView extends HolderView, UsageQuery.UsageView {
        /** An account that fails {@code accountFilter} counts as unknown. */
        OrderPreview previewOrder(UsageQuery.PreviewOrder query, @Nullable IntPredicate accountFilter);

        /** Returns the idle amount of an escrow resource. The id comes from a client and may be invalid. */
        long getIdleLots(long resource);

        Page<WorkingLots> listWorkingLots(Page.Cursor start);

        List<CreditChecks> listCreditChecks();

        default Page<GatewayQuery.OpenOrder> listOrders(GatewayQuery.ListOrders query) {
            return listOrders(query, account -> true);
        }

        /** An account that fails {@code accountFilter} counts as unknown. */
        Page<GatewayQuery.OpenOrder> listOrders(GatewayQuery.ListOrders query, IntPredicate accountFilter);

        default Page<GatewayQuery.AccountPosition> listPositions(GatewayQuery.ListPositions query) {
            return listPositions(query, account -> true);
        }

        Page<GatewayQuery.AccountPosition> listPositions(GatewayQuery.ListPositions query, IntPredicate accountFilter);
    }

    interface EngineView extends HolderView {
        /** Returns one position per shard. It includes the marks of trades that are not published yet. */
        List<FeedPosition> listFeedPositions();

        /** Returns the log commands for {@code request}. */
        List<byte[]> encodeCancelAll(CancelRequest.CancelAll request);

        /** Returns the log command for {@code batch}, or none if no row concerns this engine. */
        List<byte[]> encodeFeedMarks(FeedMarks batch);

        /** Follows the commit of that command. */
        FeedMarks.Receipt describeFeedMarks(FeedMarks batch);

        /** Returns the result of a {@link CancelRequest}. */
        List<Integer> listAwaitedGateways(String member, @Nullable String account);
    }

    /** Each method answers the {@link LedgerRequest} of the same name. */
    interface LedgerView extends GroupView, UsageQuery.UsageView {
        /** Returns the record of a submitted command, unless its key was first used for a different command. */
        Change getOutcome(LedgerRequest.Submit request);

        Change getChange(String key);

        boolean isSuperseded(Command command);

        TransferRecord getTransfer(LedgerRequest.GetTransfer query);

        List<Change> listChanges(LedgerRequest.ListChanges query);

        /** Lists only the commands of the users of {@code member}, and the operators' changes of its users and kill switches. */
        List<Change> listMemberChanges(String member, LedgerRequest.ListChanges query);

        Page<LedgerFunds> listFunds(LedgerRequest.ListFunds query);

        Page<ExchangeInfo.AccountInfo> listAccounts(LedgerRequest.ListAccounts query, IntPredicate accountFilter);

        Page<UserInfo> listUsers(LedgerRequest.ListUsers query);

        int checkAccountLimits(LedgerRequest.CheckAccountLimits query);

        List<ExchangeInfo.ProtectionInfo> listProtections(LedgerRequest.ListProtections query);

        Page<AccountLimit.Row> listAccountLimits(LedgerRequest.ListAccountLimits query);

        Page<LedgerLimit> listLimits(LedgerRequest.ListLimits query);

        Page<Statement> listStatements(LedgerRequest.ListStatements query);

        List<SettlementEffect> previewSettlement(LedgerRequest.PreviewSettlement query);

        Statement getStatement(LedgerRequest.GetStatement query);

        ExchangeInfo.MemberLocation locateMember(LedgerRequest.LocateMember query);

        ExchangeInfo getExchange();

        List<ExchangeInfo.KillSwitchInfo> listKillSwitches();

        List<ExchangeInfo.LeadInfo> listLeads();

        Page<ExchangeInfo.SpreadInfo> listSpreads(LedgerRequest.ListSpreads query);

        LedgerProgress getProgress();

        long getLogTimeNs();
    }
}
