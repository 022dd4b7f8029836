package io.tidemark.gateway.query;

import io.tidemark.escrow.holder.Holder;
import io.tidemark.escrow.holder.Slice;
import io.tidemark.escrow.policy.ResourceIds;
import io.tidemark.gateway.check.ParkedRequests;
import io.tidemark.gateway.credit.CreditCheck;
import io.tidemark.gateway.state.AccountState;
import io.tidemark.gateway.state.AccountStates;
import io.tidemark.gateway.state.Contracts;
import io.tidemark.gateway.state.GatewayCounters;
import io.tidemark.gateway.state.GatewayMember;
import io.tidemark.gateway.state.Order;
import io.tidemark.gateway.state.OrderTable;
import io.tidemark.gateway.state.Positions;
import io.tidemark.gateway.state.UnconfirmedRequest;
import io.tidemark.protocol.admin.Counters;
import io.tidemark.protocol.admin.CreditChecks;
import io.tidemark.protocol.admin.GatewayQuery;
import io.tidemark.protocol.admin.GroupView;
import io.tidemark.protocol.admin.HeldFunds;
import io.tidemark.protocol.admin.OrderPreview;
import io.tidemark.protocol.admin.Page;
import io.tidemark.protocol.admin.UsageQuery;
import io.tidemark.protocol.admin.WorkingLots;
import io.tidemark.protocol.lots.OrderLots;
import io.tidemark.protocol.user.UserStore;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.PositionStore;
import io.tidemark.reference.settings.ExchangeSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads a gateway's state between entries, without changing it. */
public final class GatewayReader implements GroupView.GatewayView {
    private final ExchangeSettings settings;
    private final AccountStates accounts;
    private final Contracts contracts;
    private final Positions positions;
    private final OrderTable orders;
    private final Holder holder;
    private final CreditCheck credit;
    private final ParkedRequests parkedRequests;
    private final GatewayCounters counters;
    private final AccountUsageReader usage;
    private final OrderPreviews previews;

    public GatewayReader(
            ExchangeSettings settings,
            AccountStates accounts,
            Contracts contracts,
            Positions positions,
            OrderTable orders,
            Holder holder,
            CreditCheck credit,
            ParkedRequests parkedRequests,
            GatewayCounters counters,
            AccountUsageReader usage,
            OrderPreviews previews) {
        this.usage = usage;
        this.previews = previews;
        this.settings = settings;
        this.accounts = accounts;
        this.contracts = contracts;
        this.positions = positions;
        this.orders = orders;
        this.holder = holder;
        this.credit = credit;
        this.parkedRequests = parkedRequests;
        this.counters = counters;
    }

    public long getMark(int contract) {
        return contracts.getMark(contract);
    }

    public boolean isInMarginCall(int member) {
        return credit.isInMarginCall(member);
    }

    /** Returns the cents that the member's live orders freeze, with the withheld credit and those of a fenced epoch. */
    public long getFrozenFunds(int member) {
        GatewayMember state = accounts.findMember(member);
        return state == null ? 0 : state.frozen + state.withheldCredit;
    }

    public long getIdleFunds(int member) {
        return holder.getIdle(ResourceIds.getFunds(member));
    }

    public int getLiveOrderCount() {
        return orders.getOrderCount();
    }

    public int getParkedRequestCount() {
        return parkedRequests.getRequestCount();
    }

    /** Returns the indexes of the member's accounts on this gateway, in ascending order. */
    public int[] listAccounts(int member) {
        return streamAccounts(member)
                .filter(account -> !account.isAbsent)
                .mapToInt(account -> account.index)
                .toArray();
    }

    /** Returns the sequence number of the last event of one of this gateway's accounts, or 0. */
    public long getLastSequence(int account) {
        return accounts.getAccount(account).lastSequence;
    }

    /** Returns the sequence number of the first event of an account that is added now. */
    public long getFirstSequence() {
        return accounts.getSkippedSequenceCount() + 1;
    }

    /** Returns a copy of the positions of all of this gateway's accounts. */
    public PositionStore copyPositions() {
        return positions.copyHeldLots();
    }

    /** Returns the positions themselves, which change with the next entry. The caller must not modify them. */
    public PositionStore getPositions() {
        return positions.getHeldLots();
    }

    /** Returns the member's orders by account and order id. */
    public List<LiveOrder> listLiveOrders(int member) {
        return streamAccounts(member)
                .flatMap(orders::streamOrders)
                .filter(order -> !order.isUndecided)
                .map(LiveOrder::copyOf)
                .toList();
    }

    /** Returns what the orders hold of the limits, the undecided ones included. */
    public List<OrderLots> listOrderLots() {
        return orders.listOrders().stream().map(this::copyLots).toList();
    }

    private OrderLots copyLots(Order order) {
        List<OrderLots.Version> versions =
                new ArrayList<>(List.of(new OrderLots.Version(order.quantity, order.gatewayQuantity, order.isOpening)));
        for (UnconfirmedRequest pending = order.firstPending;
                pending != null && pending.isAtEngine();
                pending = pending.next) {
            versions.add(new OrderLots.Version(pending.quantity, pending.gatewayQuantity, pending.isOpening));
        }
        long weightedLots = (long) order.gatewayLots * contracts.getWeight(order.contract);
        return new OrderLots(
                accounts.getGateway(),
                order.key,
                order.epoch,
                order.account,
                order.contract,
                order.isBuy,
                !order.isUndecided,
                order.filledQuantity,
                versions,
                weightedLots,
                weightedLots,
                order.isUndecided ? order.frozen : 0,
                order.getReservableRequestId());
    }

    @Override
    public Counters getCounters() {
        return new Counters(
                Map.ofEntries(
                        Map.entry(Counters.ORDERS, counters.getOrderCount()),
                        Map.entry(Counters.SLICE_HITS, counters.sliceHitCount),
                        Map.entry(Counters.SLICE_MISSES, counters.sliceMissCount),
                        Map.entry(Counters.LEDGER_REQUESTS, holder.getRequestCount()),
                        Map.entry(Counters.CORRECTION_DELAY, counters.correctionDelayUs),
                        Map.entry("accepted_orders_total", counters.acceptedCount),
                        Map.entry("order_fills_total", counters.fillCount),
                        Map.entry("live_orders", (long) getLiveOrderCount()),
                        Map.entry("order_capacity", (long) orders.getCapacity()),
                        Map.entry("parked_requests", (long) getParkedRequestCount()),
                        Map.entry("epoch", (long) holder.getEpoch())),
                counters.getRejectCountsByCode());
    }

    @Override
    public UserStore getUsers() {
        return settings.getUsers();
    }

    @Override
    public List<HeldFunds> listHeldFunds(@Nullable String member) {
        IntStream members = member == null
                ? accounts.getMembers().stream().mapToInt(state -> state.index)
                : IntStream.of(settings.getReferenceData().requireMember(member));
        return members.mapToObj(index -> new HeldFunds(index, getIdleFunds(index), getFrozenFunds(index)))
                .toList();
    }

    @Override
    public UsageQuery.UsageReader getUsage() {
        return usage;
    }

    @Override
    public OrderPreview previewOrder(UsageQuery.PreviewOrder query, @Nullable IntPredicate accountFilter) {
        return previews.previewOrder(query, accountFilter == null ? account -> true : accountFilter);
    }

    @Override
    public List<CreditChecks> listCreditChecks() {
        long[] requestCounts = new long[settings.getReferenceData().getMemberCount()];
        for (Slice slice : holder.getSlices()) {
            if (!ResourceIds.isGroupLimit(slice.getResource())) {
                requestCounts[ResourceIds.getOwner(slice.getResource())] += slice.getRequestCount();
            }
        }
        List<CreditChecks> rows = new ArrayList<>();
        for (GatewayMember member : accounts.getMembers()) {
            rows.add(new CreditChecks(member.index, member.checkCount, member.missCount, requestCounts[member.index]));
        }
        return rows;
    }

    @Override
    public Page<WorkingLots> listWorkingLots(Page.Cursor start) {
        return new WorkingLotsReport(orders, accounts, contracts).readPage(start);
    }

    @Override
    public long getIdleLots(long resource) {
        boolean isValid = resource >= 0
                && ResourceIds.getProduct(resource)
                        < settings.getReferenceData().getProductCount();
        return isValid ? holder.getIdle(resource) : 0;
    }

    @Override
    public Page<GatewayQuery.OpenOrder> listOrders(GatewayQuery.ListOrders query, IntPredicate accountFilter) {
        int member = settings.getReferenceData().requireMember(query.member());
        IntPredicate isSelected = createAccountFilter(member, query.account(), accountFilter);
        Page.Cursor start = query.start();
        // Ids compare as unsigned, so the negative ones of FIX orders come after Cursor.START.
        List<Order> selection = streamAccounts(member)
                .filter(account ->
                        account.index >= start.index() && !account.isAbsent && isSelected.test(account.index))
                .flatMap(account -> account.index == start.index()
                        ? orders.streamOrders(account, start.key())
                        : orders.streamOrders(account))
                .filter(order -> !order.isUndecided)
                .limit(Page.MAX_ROW_COUNT + 1)
                .toList();
        Order next = selection.size() > Page.MAX_ROW_COUNT ? selection.get(Page.MAX_ROW_COUNT) : null;
        return new Page<>(
                selection.stream()
                        .limit(Page.MAX_ROW_COUNT)
                        .map(this::toOpenOrder)
                        .toList(),
                next == null ? null : new Page.Cursor(next.account, next.orderId));
    }

    @Override
    public Page<GatewayQuery.AccountPosition> listPositions(
            GatewayQuery.ListPositions query, IntPredicate accountFilter) {
        ReferenceData referenceData = settings.getReferenceData();
        int member = referenceData.requireMember(query.member());
        IntPredicate isSelected = createAccountFilter(member, query.account(), accountFilter);
        PositionStore store = positions.getHeldLots();
        List<GatewayQuery.AccountPosition> rows = new ArrayList<>();
        for (int account : IntStream.of(listAccounts(member)).filter(isSelected).toArray()) {

            int entryCount = account >= query.start().index() ? store.getEntryCount(account) : 0;
            for (int entry = 0; entry < entryCount; entry++) {
                int contract = store.getEntryContract(account, entry);
                if (rows.size() == Page.MAX_ROW_COUNT) {
                    return new Page<>(rows, new Page.Cursor(account, contract));
                }
                if (isAtOrAfter(query.start(), account, contract)) {
                    rows.add(new GatewayQuery.AccountPosition(
                            referenceData.getAccountName(account),
                            referenceData.getContract(contract).name(),
                            store.getEntryLongLots(account, entry),
                            store.getEntryShortLots(account, entry)));
                }
            }
        }
        return new Page<>(rows, null);
    }

    private Stream<AccountState> streamAccounts(int member) {
        GatewayMember state = accounts.findMember(member);
        return state == null ? Stream.empty() : state.accounts.stream();
    }

    /** An account of another member gets the same error as an unknown one, so a query does not reveal its name. */
    private IntPredicate createAccountFilter(int member, @Nullable String accountName, IntPredicate accountFilter) {
        if (accountName == null) {
            return accountFilter;
        }
        int selectedAccount = settings.getReferenceData().requireOwnAccount(member, accountName, accountFilter);
        return account -> account == selectedAccount;
    }

    private GatewayQuery.OpenOrder toOpenOrder(Order order) {
        return new GatewayQuery.OpenOrder(
                settings.getReferenceData().getAccountName(order.account),
                order.orderId,
                contracts.getContract(order.contract).name(),
                order.getSide(),
                order.getEffect(),
                order.getTimeInForce(),
                order.price,
                order.quantity,
                order.filledQuantity,
                order.frozen);
    }

    private static boolean isAtOrAfter(Page.Cursor start, int account, long key) {
        return account > start.index() || (account == start.index() && Long.compareUnsigned(key, start.key()) >= 0);
    }
}
