package io.tidemark.client.desk;

import io.tidemark.client.AdminCaller;
import io.tidemark.protocol.Role;
import io.tidemark.protocol.admin.AdminRequest;
import io.tidemark.protocol.admin.ArchivePage;
import io.tidemark.protocol.admin.ArchiveQuery;
import io.tidemark.protocol.admin.ExchangeInfo;
import io.tidemark.protocol.admin.GatewayQuery;
import io.tidemark.protocol.admin.LedgerFunds;
import io.tidemark.protocol.admin.LedgerRequest;
import io.tidemark.protocol.admin.LimitUse;
import io.tidemark.protocol.admin.OrderPreview;
import io.tidemark.protocol.admin.Page;
import io.tidemark.protocol.admin.Statement;
import io.tidemark.protocol.admin.UsageQuery;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The queries that a member may make about itself, and the risk desk about any member. Thread-safe.
 *
 * <p>Every method blocks, so none may be called from an event listener. It throws an {@code InvalidInputException} for
 * an unknown name or a request that the caller's role does not allow, and an {@code OutcomeUnknownException} if a group
 * whose answer is required stays unreachable.
 */
public sealed class MemberQueries permits RiskDesk {
    final GroupCalls calls;

    public MemberQueries(AdminCaller caller) {
        calls = new GroupCalls(caller);
    }

    /** Returns the trading day, the products, and the contracts with their marks. */
    public ExchangeInfo getExchange() throws IOException {
        return calls.callAuthority(new LedgerRequest.GetExchange());
    }

    /** Returns the member's figures as of its latest correction, and where its credit is. */
    public MemberCredit getCredit(String member) throws IOException {
        List<LedgerFunds> funds = calls.readFromOwnerShard(new LedgerRequest.ListFunds(member, Page.Cursor.START));
        return CreditAggregator.readCredit(calls, member, funds).get(0);
    }

    /** Lists the accounts of {@code member}, or of all members if it is null. */
    public List<ExchangeInfo.AccountInfo> listAccounts(@Nullable String member) throws IOException {
        return calls.readPages(
                        IntStream.of(calls.getAuthorityGroup()), start -> new LedgerRequest.ListAccounts(member, start))
                .toList();
    }

    /** Lists the live orders of {@code account}, or of all of the member's accounts if it is null. */
    public List<GatewayQuery.OpenOrder> listOrders(String member, @Nullable String account) throws IOException {
        return calls.readPages(
                        listGateways(member, account), start -> new GatewayQuery.ListOrders(member, account, start))
                .toList();
    }

    /** Lists the positions of {@code account}, or of all of the member's accounts if it is null. */
    public List<GatewayQuery.AccountPosition> listPositions(String member, @Nullable String account)
            throws IOException {
        return calls.readPages(
                        listGateways(member, account), start -> new GatewayQuery.ListPositions(member, account, start))
                .toList();
    }

    /** Reads one page of {@link #listAccounts}. */
    public ClusterPage<ExchangeInfo.AccountInfo> readAccountPage(@Nullable String member, ClusterPage.Cursor cursor)
            throws IOException {
        return calls.readPage(
                        IntStream.of(calls.getAuthorityGroup()),
                        cursor,
                        start -> new LedgerRequest.ListAccounts(member, start))
                .requireComplete();
    }

    /** Reads one page of {@link #listOrders}. */
    public ClusterPage<GatewayQuery.OpenOrder> readOrderPage(
            String member, @Nullable String account, ClusterPage.Cursor cursor) throws IOException {
        return readPartialOrderPage(member, account, cursor).requireComplete();
    }

    /** Like {@link #readOrderPage}, but it skips and names the gateways that are unreachable. */
    public PartialPage<GatewayQuery.OpenOrder> readPartialOrderPage(
            String member, @Nullable String account, ClusterPage.Cursor cursor) throws IOException {
        return readGatewayPage(member, account, cursor, start -> new GatewayQuery.ListOrders(member, account, start));
    }

    /** Reads one page of {@link #listPositions}. */
    public ClusterPage<GatewayQuery.AccountPosition> readPositionPage(
            String member, @Nullable String account, ClusterPage.Cursor cursor) throws IOException {
        return readPartialPositionPage(member, account, cursor).requireComplete();
    }

    /** Like {@link #readPositionPage}, but it skips and names the gateways that are unreachable. */
    public PartialPage<GatewayQuery.AccountPosition> readPartialPositionPage(
            String member, @Nullable String account, ClusterPage.Cursor cursor) throws IOException {
        return readGatewayPage(
                member, account, cursor, start -> new GatewayQuery.ListPositions(member, account, start));
    }

    /** Lists the current warnings of {@code member}, or of all members if it is null, newest first. */
    public List<LimitUse> listWarnings(@Nullable String member) throws IOException {
        return readPartialWarnings(member, /* isHistory= */ false)
                .requireComplete()
                .rows();
    }

    /** Like {@link #listWarnings}, but it skips and names the unreachable groups. With {@code isHistory} it has the latest 10 changes of each limit's level. */
    public PartialPage<LimitUse> readPartialWarnings(@Nullable String member, boolean isHistory) throws IOException {
        IntStream gateways = member == null ? calls.getLayout().listGroups(Role.GATEWAY) : listGateways(member, null);
        PartialPage<LimitUse> page = calls.readReachablePages(
                IntStream.concat(calls.getLayout().listGroups(Role.LEDGER), gateways),
                start -> new UsageQuery.ListWarnings(member, isHistory, start));
        return page.withRows(page.rows().stream()
                .sorted(Comparator.comparingLong(LimitUse::timeUs).reversed())
                .toList());
    }

    /** Lists the use of the member's funds and of its, its groups' and its accounts' limits, or of those that bind {@code account}. */
    public List<LimitUse> listUsage(String member, @Nullable String account) throws IOException {
        return readPartialUsage(member, account, /* product= */ null)
                .requireComplete()
                .rows();
    }

    /** Like {@link #listUsage}, but it skips and names the unreachable groups. A {@code product} selects its position limits, also unused ones. */
    public PartialPage<LimitUse> readPartialUsage(String member, @Nullable String account, @Nullable String product)
            throws IOException {
        PartialPage<LimitUse> page = calls.readReachablePages(
                IntStream.concat(calls.getLayout().listGroups(Role.LEDGER), listGateways(member, account)),
                start -> new UsageQuery.ListUsage(member, account, product, start));
        return page.withRows(page.rows().stream()
                .sorted(Comparator.comparing(LimitUse::scope).thenComparing(LimitUse::id))
                .toList());
    }

    /** Returns what a new order would freeze, and the first check that it would fail. For a user with a list of accounts, it omits the member's and the group's limits. */
    public OrderPreview previewOrder(UsageQuery.PreviewOrder order) throws IOException {
        int gateway = calls.callAuthority(new LedgerRequest.LocateMember(order.member(), order.account()))
                .gateways()
                .get(0);
        OrderPreview preview = calls.callGroup(gateway, order);
        return preview.addLimits(
                order.side(),
                calls.readPages(
                                calls.getLayout().listGroups(Role.LEDGER),
                                start -> new UsageQuery.ListUsage(
                                        order.member(), order.account(), preview.product(), start))
                        .toList());
    }

    /** Returns the statement of a settled day. The current day is {@link ExchangeInfo#tradingDay}. */
    public Statement getStatement(String member, int tradingDay) throws IOException {
        return calls.callGroup(findShardGroup(member), new LedgerRequest.GetStatement(member, tradingDay));
    }

    /** Reads one page of a member's archived fills, transfers, account profits or settled positions. */
    public <T> ArchivePage<T> readArchivePage(ArchiveQuery<T> query) throws IOException {
        return calls.callGroup(findShardGroup(query.selection().member()), query);
    }

    /** Locating a member scans all accounts, so a page that continues within a gateway does without it. */
    private <T> PartialPage<T> readGatewayPage(
            String member,
            @Nullable String account,
            ClusterPage.Cursor cursor,
            Function<Page.Cursor, AdminRequest<Page<T>>> queryAt)
            throws IOException {
        if (cursor.start().equals(Page.Cursor.START)
                || cursor.group() >= calls.getLayout().gatewayCount()) {
            return calls.readPage(listGateways(member, account), cursor, queryAt);
        }
        PartialPage<T> page = calls.readPage(IntStream.of(cursor.group()), cursor, queryAt);
        if (page.nextCursor() != null) {
            return page;
        }
        boolean hasLaterGateway = listGateways(member, account).anyMatch(gateway -> gateway > cursor.group());
        String nextCursor =
                hasLaterGateway ? new ClusterPage.Cursor(cursor.group() + 1, Page.Cursor.START).formatText() : null;
        return new PartialPage<>(page.rows(), nextCursor, page.unreachableGroups());
    }

    /** Returns the gateway of {@code account}, which must be one of the user's accounts of {@code member}. */
    public int getAccountGateway(String member, String account) throws IOException {
        return calls.callAuthority(new LedgerRequest.LocateMember(member, account))
                .gateways()
                .get(0);
    }

    private int findShardGroup(String member) throws IOException {
        return calls.getLayout()
                .getShardGroup(calls.callAuthority(new LedgerRequest.LocateMember(member, null))
                        .shard());
    }

    /** Without shard 0, any gateway may have a selected account. */
    private IntStream listGateways(String member, @Nullable String account) throws IOException {
        int authority = calls.getAuthorityGroup();
        ExchangeInfo.MemberLocation location = calls.callReachable(
                        IntStream.of(authority), new LedgerRequest.LocateMember(member, account))
                .get(authority);
        return location == null
                ? IntStream.range(0, calls.getLayout().gatewayCount())
                : location.gateways().stream().mapToInt(Integer::intValue);
    }

    /** Lists the price bands and maximum order values, and the rate limit of {@code member}, or of all members if it is null. */
    public List<ExchangeInfo.ProtectionInfo> listProtections(@Nullable String member) throws IOException {
        return calls.callAuthority(new LedgerRequest.ListProtections(member));
    }

    /** Lists the spreads by priority. */
    public List<ExchangeInfo.SpreadInfo> listSpreads() throws IOException {
        IntStream authority = IntStream.of(calls.getLayout().getShardGroup(LedgerRequest.AUTHORITY_SHARD));
        return calls.readPages(authority, LedgerRequest.ListSpreads::new).toList();
    }
}
