package io.tidemark.protocol.admin;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonInclude.Include;
import io.tidemark.protocol.Role;
import io.tidemark.protocol.admin.GroupView.LedgerView;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A request to a ledger shard. Every shard knows the reference data, and only its own members' funds. */
public sealed interface LedgerRequest<R> extends AdminRequest<R> {
    /** The shard that puts all commands in order and rolls them out. */
    int AUTHORITY_SHARD = 0;

    R readFrom(LedgerView ledger);

    @Override
    default R readResult(GroupView view) {
        return readFrom((LedgerView) view);
    }

    @Override
    default boolean isServedBy(Role role) {
        return role == Role.LEDGER;
    }

    /** A query that a member may send about itself. A null member selects all, where the query allows it. */
    sealed interface MemberQuery<R> extends LedgerRequest<R> {
        @Nullable
        String member();
    }

    /**
     * Applies {@code command} once per {@code key}, at {@link #AUTHORITY_SHARD}. Poll {@link GetChange} while the result
     * is in progress.
     *
     * @param decisionTimeNs a result of {@link GetLedgerTime}. A command that arrives late is rejected if another has changed the same setting since then,
     *     unless it stops trading
     * @param decisionOrder a command is rejected if a later one of the same sender has changed the same setting
     * @param receipts for a bust, those of the purchase and of the sale from {@link FindTrade}. They are not logged
     */
    record Submit(
            String key,
            Command command,
            @JsonInclude(Include.NON_NULL) @Nullable Long decisionTimeNs,
            @JsonInclude(Include.NON_NULL) @Nullable DecisionOrder decisionOrder,
            @JsonInclude(Include.NON_NULL) @Nullable List<String> receipts)
            implements LedgerRequest<Change> {
        public Submit(
                String key, Command command, @Nullable Long decisionTimeNs, @Nullable DecisionOrder decisionOrder) {
            this(key, command, decisionTimeNs, decisionOrder, /* receipts= */ null);
        }

        public Submit(String key, Command command, @Nullable Long decisionTimeNs) {
            this(key, command, decisionTimeNs, /* decisionOrder= */ null);
        }

        public Submit(String key, Command command) {
            this(key, command, /* decisionTimeNs= */ null);
        }

        public Submit {
            CommandKeys.checkLoggedKey(key);
        }

        @Override
        public Change readFrom(LedgerView ledger) {
            return ledger.getOutcome(this);
        }
    }

    /** Reads the record of the command that was submitted with {@code key}. */
    record GetChange(String key) implements LedgerRequest<Change> {
        @Override
        public Change readFrom(LedgerView ledger) {
            return ledger.getChange(key);
        }
    }

    /** Returns whether a different command has changed a setting of {@code command} last. */
    record IsSuperseded(Command command) implements LedgerRequest<Boolean> {
        @Override
        public Boolean readFrom(LedgerView ledger) {
            return ledger.isSuperseded(command);
        }
    }

    /** Goes to the shard of {@code member}. */
    record GetTransfer(String member, long transferId) implements LedgerRequest<TransferRecord> {
        @Override
        public TransferRecord readFrom(LedgerView ledger) {
            return ledger.getTransfer(this);
        }
    }

    /** Lists the shard's commands and transfers with a time before {@code beforeTimeUs}, newest first. */
    record ListChanges(long beforeTimeUs, int maxCount) implements LedgerRequest<List<Change>> {
        public ListChanges {
            Page.checkRowCount("max_count", maxCount);
        }

        @Override
        public List<Change> readFrom(LedgerView ledger) {
            return ledger.listChanges(this);
        }
    }

    record ListFunds(@Nullable String member, Page.Cursor start) implements MemberQuery<Page<LedgerFunds>> {
        @Override
        public Page<LedgerFunds> readFrom(LedgerView ledger) {
            return ledger.listFunds(this);
        }
    }

    record ListAccounts(@Nullable String member, Page.Cursor start)
            implements MemberQuery<Page<ExchangeInfo.AccountInfo>> {
        @Override
        public Page<ExchangeInfo.AccountInfo> readFrom(LedgerView ledger) {
            return ledger.listAccounts(this, account -> true);
        }
    }

    /**
     * Lists the position limits whose held lots are the largest fraction of the limit. Null selects any. Without an
     * {@code id}, each page has the first {@code maxCount} of one range of the limits in use, and the caller merges them. A limit can be on several pages.
     *
     * @param resources if not null, only the limits with these escrow ids are listed, also if no lots are held
     */
    record ListLimits(
            @Nullable Scope scope,
            @Nullable String id,
            int maxCount,
            Page.Cursor start,
            @Nullable List<Long> resources) implements LedgerRequest<Page<LedgerLimit>> {
        public ListLimits {
            Page.checkRowCount("max_count", maxCount);
            Page.checkRowCount("resources", resources == null ? 0 : resources.size());
        }

        public ListLimits(@Nullable Scope scope, @Nullable String id, int maxCount, Page.Cursor start) {
            this(scope, id, maxCount, start, null);
        }

        @Override
        public Page<LedgerLimit> readFrom(LedgerView ledger) {
            return ledger.listLimits(this);
        }
    }

    record GetStatement(String member, int tradingDay) implements MemberQuery<Statement> {
        @Override
        public Statement readFrom(LedgerView ledger) {
            return ledger.getStatement(this);
        }
    }

    record ListStatements(int tradingDay, Page.Cursor start) implements LedgerRequest<Page<Statement>> {
        @Override
        public Page<Statement> readFrom(LedgerView ledger) {
            return ledger.listStatements(this);
        }
    }

    /** Checks {@code command} against the shard's members, and lists what it would do to them. Changes nothing. */
    record PreviewSettlement(Command.Settle command) implements LedgerRequest<List<SettlementEffect>> {
        @Override
        public List<SettlementEffect> readFrom(LedgerView ledger) {
            return ledger.previewSettlement(this);
        }
    }

    /** Finds the groups that serve a member, or only its {@code account} if that is given. */
    record LocateMember(String member, @Nullable String account) implements MemberQuery<ExchangeInfo.MemberLocation> {
        @Override
        public ExchangeInfo.MemberLocation readFrom(LedgerView ledger) {
            return ledger.locateMember(this);
        }
    }

    record GetExchange() implements LedgerRequest<ExchangeInfo> {
        @Override
        public ExchangeInfo readFrom(LedgerView ledger) {
            return ledger.getExchange();
        }
    }

    /** Lists the users of {@code member}, or all users if it is null. */
    record ListUsers(@Nullable String member, Page.Cursor start) implements MemberQuery<Page<UserInfo>> {
        @Override
        public Page<UserInfo> readFrom(LedgerView ledger) {
            return ledger.listUsers(this);
        }
    }

    /** Validates {@code command}, and returns the number of its accounts. Changes nothing. */
    record CheckAccountLimits(Command.SetAccountLimits command) implements LedgerRequest<Integer> {
        @Override
        public Integer readFrom(LedgerView ledger) {
            return ledger.checkAccountLimits(this);
        }
    }

    /** Lists the account limits of both levels. Null selects all members, or all accounts of {@code member}. */
    record ListAccountLimits(
            @Nullable String member, @Nullable String account, Page.Cursor start)
            implements MemberQuery<Page<AccountLimit.Row>> {
        @Override
        public Page<AccountLimit.Row> readFrom(LedgerView ledger) {
            return ledger.listAccountLimits(this);
        }
    }

    /** Lists the protections of all products, and the rate limit of {@code member}, or of all members if it is null. */
    record ListProtections(@Nullable String member) implements MemberQuery<List<ExchangeInfo.ProtectionInfo>> {
        @Override
        public List<ExchangeInfo.ProtectionInfo> readFrom(LedgerView ledger) {
            return ledger.listProtections(this);
        }
    }

    /** Lists the kill switches that are engaged. A member's user gets those that block one of the member's accounts. */
    record ListKillSwitches() implements LedgerRequest<List<ExchangeInfo.KillSwitchInfo>> {
        @Override
        public List<ExchangeInfo.KillSwitchInfo> readFrom(LedgerView ledger) {
            return ledger.listKillSwitches();
        }
    }

    /** Lists the lead of each product that has an unexpired contract. */
    record ListLeads() implements LedgerRequest<List<ExchangeInfo.LeadInfo>> {
        @Override
        public List<ExchangeInfo.LeadInfo> readFrom(LedgerView ledger) {
            return ledger.listLeads();
        }
    }

    /** Lists the sides of a trade that the shard's archive has for the current or the previous trading day. */
    record FindTrade(long tradeId) implements LedgerRequest<List<DatedFill>> {
        @Override
        public List<DatedFill> readFrom(LedgerView ledger) {
            throw new UnsupportedOperationException("the archive is on a node's disk, not in a GroupView");
        }
    }

    /** The {@code receipt} proves to shard 0 that the archive has this fill. */
    record DatedFill(int tradingDay, ArchiveQuery.Fill fill, String receipt) {}

    /** Lists the spreads by priority. */
    record ListSpreads(Page.Cursor start) implements LedgerRequest<Page<ExchangeInfo.SpreadInfo>> {

        @Override
        public Page<ExchangeInfo.SpreadInfo> readFrom(LedgerView ledger) {
            return ledger.listSpreads(this);
        }
    }

    /** Reads the log time of a shard, which no clock step affects. */
    record GetLedgerTime() implements LedgerRequest<Long> {
        @Override
        public Long readFrom(LedgerView ledger) {
            return ledger.getLogTimeNs();
        }
    }

    record GetLedgerProgress() implements LedgerRequest<LedgerProgress> {
        @Override
        public LedgerProgress readFrom(LedgerView ledger) {
            return ledger.getProgress();
        }
    }
}
