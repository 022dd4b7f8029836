package io.tidemark.client.desk;

import io.tidemark.client.CancelAllResult;
import io.tidemark.client.EngineCancels;
import io.tidemark.client.OperatorClient;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.Role;
import io.tidemark.protocol.admin.AccountLimit;
import io.tidemark.protocol.admin.AdminRequest;
import io.tidemark.protocol.admin.ArchiveQuery;
import io.tidemark.protocol.admin.Change;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.admin.Counters;
import io.tidemark.protocol.admin.DecisionOrder;
import io.tidemark.protocol.admin.ExchangeInfo;
import io.tidemark.protocol.admin.FeedMarks;
import io.tidemark.protocol.admin.FeedPosition;
import io.tidemark.protocol.admin.GatewayActivity;
import io.tidemark.protocol.admin.LedgerFunds;
import io.tidemark.protocol.admin.LedgerProgress;
import io.tidemark.protocol.admin.LedgerRequest;
import io.tidemark.protocol.admin.Scope;
import io.tidemark.protocol.admin.SettlementEffect;
import io.tidemark.protocol.admin.Statement;
import io.tidemark.protocol.admin.TransferRecord;
import io.tidemark.protocol.admin.UserInfo;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.TransferType;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Everything that the risk desk does on a running cluster. With a risk user's token, it is limited to that user's member.
 * Changes are recorded under the name of the user who owns
 * the client's token. Methods block and fail as those of {@link MemberQueries} do. After an {@code
 * OutcomeUnknownException}, repeat the call with the same key: it takes effect once.
 */
public final class RiskDesk extends MemberQueries {
    private static final Duration FEED_TIMEOUT = Duration.ofMillis(350);

    /** Long enough for a lost gateway to be fenced and reclaimed, after which no change waits for it. */
    public static final Duration COMPLETION_TIMEOUT = Duration.ofSeconds(30);

    /** Exceeds the longest correction cycle. */
    private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(3);

    /** The process is one sender, so its calls apply in the order of their starts, through any of its clients. */
    private static final String SENDER = UUID.randomUUID().toString();

    private static final AtomicLong DECISION_COUNT = new AtomicLong();

    private final OperatorClient client;

    public RiskDesk(OperatorClient client) {
        super(client);
        this.client = client;
    }

    /** Commits {@code command} once per {@code key}, without waiting for it to be in force. */
    public Change submitCommand(String key, Command command) throws IOException {
        long startNs = System.nanoTime();
        var order = new DecisionOrder(SENDER, DECISION_COUNT.incrementAndGet());
        // The query can be delayed behind a later command too.
        long decisionTimeNs = Math.max(0, readLedgerTime() - (System.nanoTime() - startNs));
        return submitRequest(new LedgerRequest.Submit(key, command, decisionTimeNs, order));
    }

    /** Returns the time against which shard 0 detects a command that a later one has overtaken. */
    public long readLedgerTime() throws IOException {
        return calls.callAuthority(new LedgerRequest.GetLedgerTime());
    }

    /**
     * Commits {@code command} once per {@code key}, and waits until it is in force. The result is rejected with the
     * cause, completed, or after {@link #COMPLETION_TIMEOUT} still in progress with the names of the awaited groups.
     */
    public Change executeCommand(String key, Command command) throws IOException {
        return awaitCompletion(submitCommand(key, command));
    }

    /**
     * Like {@link #executeCommand(String, Command)}, for a command that was decided at an earlier {@link #readLedgerTime}. This
     * process's commands since then count as another sender's.
     */
    public Change executeCommand(String key, Command command, long decisionTimeNs) throws IOException {
        return executeCommand(new LedgerRequest.Submit(key, command, decisionTimeNs, /* decisionOrder= */ null));
    }

    /** Like {@link #executeCommand(String, Command)}, for a command that another sender has decided. */
    public Change executeCommand(LedgerRequest.Submit request) throws IOException {
        return awaitCompletion(submitRequest(request));
    }

    private Change submitRequest(LedgerRequest.Submit request) throws IOException {
        if (request.command() instanceof Command.BustTrade bust) {
            List<LedgerRequest.DatedFill> sides = findSides(bust.tradeId());
            Command.BustTrade trade = toBust(sides);
            if (!bust.equals(trade)) {
                throw new InvalidInputException(bust + " differs from the archived trade: " + trade);
            }
            List<String> receipts =
                    sides.stream().map(LedgerRequest.DatedFill::receipt).toList();
            return calls.callAuthority(new LedgerRequest.Submit(
                    request.key(), bust, request.decisionTimeNs(), request.decisionOrder(), receipts));
        }
        return calls.callAuthority(request);
    }

    private Change awaitCompletion(Change submitted) throws IOException {
        return GroupCalls.pollUntil(
                submitted,
                () -> getChange(submitted.key()),
                change -> change.status() != Change.Status.IN_PROGRESS,
                COMPLETION_TIMEOUT);
    }

    /** Cancels the orders of {@code account} at the engines, or all of the member's if it is null. Needs no key. */
    public CancelAllResult cancelAllOrders(String member, @Nullable String account) throws IOException {
        return GroupCalls.awaitResult(EngineCancels.cancelAll(client, member, account));
    }

    /** See {@link EngineCancels#cancelAllUnlessAbandoned}. {@code abandonmentCheck} runs on other threads. */
    public CancelAllResult cancelAllOrdersUnlessAbandoned(
            String member, @Nullable String account, Runnable abandonmentCheck) throws IOException {
        return GroupCalls.awaitResult(EngineCancels.cancelAllUnlessAbandoned(
                client, client.getCancelLimiter(), member, account, abandonmentCheck));
    }

    /**
     * Reads a trade from the archive, as the command that would bust it.
     *
     * @throws InvalidInputException unless the current or the previous trading day has both of its sides
     */
    public Command.BustTrade findTrade(long tradeId) throws IOException {
        return toBust(findSides(tradeId));
    }

    /** Returns the purchase and the sale. */
    private List<LedgerRequest.DatedFill> findSides(long tradeId) throws IOException {
        List<LedgerRequest.DatedFill> sides = tradeId < 1
                ? List.of()
                : calls.callShards(new LedgerRequest.FindTrade(tradeId))
                        .sorted(Comparator.comparing(side -> side.fill().side()))
                        .toList();
        if (sides.size() != 2) {
            throw new InvalidInputException(
                    sides.isEmpty()
                            ? "trade_id " + tradeId + " is not in the archive of the current trading day"
                            : "the archive has only one side of trade_id " + tradeId
                                    + " so far; repeat once its engine reaches every shard");
        }
        return sides;
    }

    private static Command.BustTrade toBust(List<LedgerRequest.DatedFill> sides) {
        ArchiveQuery.Fill purchase = sides.get(0).fill();
        ArchiveQuery.Fill sale = sides.get(1).fill();
        return new Command.BustTrade(
                purchase.tradeId(),
                sides.get(0).tradingDay(),
                purchase.contract(),
                purchase.quantity(),
                purchase.price(),
                new Command.TradeSide(purchase.account(), purchase.effect()),
                new Command.TradeSide(sale.account(), sale.effect()));
    }

    public Change getChange(String key) throws IOException {
        return calls.callAuthority(new LedgerRequest.GetChange(key));
    }

    /** Returns whether a command was submitted with {@code key}, so that the next one would be a repetition. */
    public boolean isKeyUsed(String key) throws IOException {
        try {
            getChange(key);
            return true;
        } catch (InvalidInputException unknownKey) {
            return false;
        }
    }

    /** Returns whether a different command has since changed what the completed {@code command} set. */
    public boolean isSuperseded(Command command) throws IOException {
        return calls.callAuthority(new LedgerRequest.IsSuperseded(command));
    }

    public TransferRecord getTransfer(String member, long transferId) throws IOException {
        return GroupCalls.awaitResult(client.getTransfer(member, transferId));
    }

    /**
     * Lists commands and transfers, newest first.
     *
     * @param beforeTimeUs {@code Long.MAX_VALUE} for the first page, then the time of the previous page's last row
     */
    public List<Change> listChanges(long beforeTimeUs, int maxCount) throws IOException {
        return selectNewest(calls.callShards(new LedgerRequest.ListChanges(beforeTimeUs, maxCount)), maxCount);
    }

    /** Like {@link #listChanges}, but it skips and names the shards that are unreachable. */
    public PartialPage<Change> listReachableChanges(long beforeTimeUs, int maxCount) throws IOException {
        PartialPage<Change> changes = calls.callReachableShards(new LedgerRequest.ListChanges(beforeTimeUs, maxCount));
        return changes.withRows(selectNewest(changes.rows().stream(), maxCount));
    }

    private static List<Change> selectNewest(Stream<Change> changes, int maxCount) {
        return changes.sorted(Comparator.comparingLong(Change::timeUs).reversed())
                .limit(maxCount)
                .toList();
    }

    /**
     * Deposits or withdraws once per positive {@code transferId} of the member.
     *
     * @return {@code NONE} if the money moved, otherwise the cause of the rejection
     */
    public Reason transferFunds(TransferType type, String member, long transferId, long amountCents)
            throws IOException {
        return GroupCalls.awaitResult(client.transferFunds(type, member, transferId, amountCents));
    }

    /**
     * Waits until the shards' figures reflect every trade and mark that a reachable engine committed before the call.
     * That takes up to one correction interval, so a display that refreshes by itself does without it.
     *
     * @return false if the figures may be stale, because an engine is unreachable or cut off from a shard
     */
    public boolean awaitCurrentFigures() throws IOException {
        GroupLayout layout = calls.getLayout();
        Map<Integer, List<FeedPosition>> targets =
                calls.callReachable(layout.listGroups(Role.ENGINE), new AdminRequest.GetEngineProgress());
        boolean isCurrent = targets.size() == layout.engineCount();
        // All versions are noted before any is awaited, so that the shards' correction intervals overlap.
        long[] versions = new long[layout.shardCount()];
        for (int shard = 0; shard < versions.length; shard++) {
            Predicate<LedgerProgress> hasReceived = createFeedTest(shard, targets);
            LedgerProgress progress = awaitProgress(shard, hasReceived);
            isCurrent &= hasReceived.test(progress);
            versions[shard] = progress.latestVersion();
        }
        for (int shard = 0; shard < versions.length; shard++) {
            long version = versions[shard];
            isCurrent &= awaitProgress(shard, progress -> progress.correctedVersion() >= version)
                            .correctedVersion()
                    >= version;
        }
        return isCurrent;
    }

    /** Lists all members' figures as of their latest correction, in the order of their creation. */
    public List<MemberFigures> listMembers() throws IOException {
        return listMembers(/* allowsPartial= */ false).rows();
    }

    /** Like {@link #listMembers()}. If {@code allowsPartial}, it skips and names the shards that are unreachable. */
    public PartialPage<MemberFigures> listMembers(boolean allowsPartial) throws IOException {
        PartialPage<LedgerFunds> funds =
                calls.readShardPages(allowsPartial, start -> new LedgerRequest.ListFunds(null, start));
        return funds.withRows(CreditAggregator.readCredit(calls, null, funds.rows()).stream()
                .map(MemberCredit::figures)
                .toList());
    }

    /**
     * Lists position limits by the fraction of the limit that is held or working, largest first.
     *
     * @param id a member or a group of {@code scope}. If it is null, every shard scans its limits, page by page
     */
    public List<LimitUsage> listLimits(@Nullable Scope scope, @Nullable String id, int maxCount) throws IOException {
        return listLimits(scope, id, maxCount, /* allowsPartial= */ false).rows();
    }

    /** Like the other {@code listLimits}, and names the groups that it omits: unreachable gateways, and if {@code allowsPartial} also shards. */
    public PartialPage<LimitUsage> listLimits(
            @Nullable Scope scope, @Nullable String id, int maxCount, boolean allowsPartial) throws IOException {
        return new LimitRanking(calls, scope, id, maxCount, allowsPartial).listLimits();
    }

    /**
     * Lists what {@code command} would move into each member's cash at this moment, by member name. Changes nothing, and throws
     * an {@code InvalidInputException} if the prices would be rejected.
     */
    public List<SettlementEffect> previewSettlement(Command.Settle command) throws IOException {
        return calls.callShards(new LedgerRequest.PreviewSettlement(command))
                .sorted(Comparator.comparing(SettlementEffect::member))
                .toList();
    }

    /** Lists the statements of a settled day by member name. A member that was added later has none. */
    public List<Statement> listStatements(int tradingDay) throws IOException {
        return calls.readPages(
                        calls.getLayout().listGroups(Role.LEDGER),
                        start -> new LedgerRequest.ListStatements(tradingDay, start))
                .sorted(Comparator.comparing(Statement::member))
                .toList();
    }

    /** Lists the users of {@code member}, or all users if it is null. */
    public List<UserInfo> listUsers(@Nullable String member) throws IOException {
        return calls.readPages(
                        IntStream.of(calls.getAuthorityGroup()), start -> new LedgerRequest.ListUsers(member, start))
                .toList();
    }

    /** Reads one page of {@link #listUsers}. */
    public ClusterPage<UserInfo> readUserPage(@Nullable String member, ClusterPage.Cursor cursor) throws IOException {
        return calls.readPage(
                        IntStream.of(calls.getAuthorityGroup()),
                        cursor,
                        start -> new LedgerRequest.ListUsers(member, start))
                .requireComplete();
    }

    /** Throws an {@code InvalidInputException} if {@code command} is invalid, and otherwise returns the number of its accounts. Changes nothing. */
    public int checkAccountLimits(Command.SetAccountLimits command) throws IOException {
        return calls.callAuthority(new LedgerRequest.CheckAccountLimits(command));
    }

    /** Lists the limits of both levels: of {@code account}, of all accounts of {@code member}, or of all members if both are null. */
    public List<AccountLimit.Row> listAccountLimits(@Nullable String member, @Nullable String account)
            throws IOException {
        return calls.readPages(
                        IntStream.of(calls.getAuthorityGroup()),
                        start -> new LedgerRequest.ListAccountLimits(member, account, start))
                .toList();
    }

    /** Reads one page of {@link #listAccountLimits}. */
    public ClusterPage<AccountLimit.Row> readAccountLimitPage(
            @Nullable String member, @Nullable String account, ClusterPage.Cursor cursor) throws IOException {
        return calls.readPage(
                        IntStream.of(calls.getAuthorityGroup()),
                        cursor,
                        start -> new LedgerRequest.ListAccountLimits(member, account, start))
                .requireComplete();
    }

    /** A risk user gets the switches that block an account of its member. */
    public List<ExchangeInfo.KillSwitchInfo> listKillSwitches() throws IOException {
        return calls.callAuthority(new LedgerRequest.ListKillSwitches());
    }

    /** Lists the lead of each product that has an unexpired contract. */
    public List<ExchangeInfo.LeadInfo> listLeads() throws IOException {
        return calls.callAuthority(new LedgerRequest.ListLeads());
    }

    /** Returns the counters of all reachable groups combined, with the rejects by reason. */
    public Counters getCounters() throws IOException {
        return Counters.combine(calls.callReachable(
                        IntStream.range(0, calls.getLayout().getGroupCount()), new AdminRequest.GetCounters())
                .values());
    }

    /** Returns the activity of each reachable gateway, by gateway number. */
    public SortedMap<Integer, GatewayActivity> getActivity() throws IOException {
        return calls.callReachable(calls.getLayout().listGroups(Role.GATEWAY), new AdminRequest.GetActivity());
    }

    private Predicate<LedgerProgress> createFeedTest(int shard, Map<Integer, List<FeedPosition>> targetsByEngineGroup) {
        return progress -> targetsByEngineGroup.entrySet().stream()
                .allMatch(engine -> progress.feeds()
                        .get(calls.getLayout().getIndexInRole(engine.getKey()))
                        .hasReached(engine.getValue().get(shard)));
    }

    private LedgerProgress awaitProgress(int shard, Predicate<LedgerProgress> isDone) throws IOException {
        GroupCalls.Poll<LedgerProgress> poll =
                () -> calls.callGroup(calls.getLayout().getShardGroup(shard), new LedgerRequest.GetLedgerProgress());
        return GroupCalls.pollUntil(poll.readValue(), poll, isDone, PROGRESS_TIMEOUT);
    }

    /**
     * Sends a batch of an outside price feed. It waits at most 0.4 s, and names the engines that have not responded, so that the outage of one
     * makes no other product stale. An unknown or repeated contract, or a price out of range, throws and changes nothing.
     */
    public FeedMarks.Receipt sendFeedMarks(FeedMarks batch) throws IOException {
        SortedMap<Integer, FeedMarks.Receipt> receipts =
                calls.callReachable(calls.getLayout().listGroups(Role.ENGINE), batch, FEED_TIMEOUT);
        return new FeedMarks.Receipt(
                receipts.values().stream()
                        .mapToInt(FeedMarks.Receipt::appliedCount)
                        .sum(),
                receipts.values().stream()
                        .flatMap(receipt -> receipt.ignored().stream())
                        .toList(),
                calls.getLayout()
                        .listGroups(Role.ENGINE)
                        .filter(group -> !receipts.containsKey(group))
                        .mapToObj(calls.getLayout()::getGroupName)
                        .toList());
    }
}
