package io.tidemark.ledger;

import io.tidemark.escrow.lender.Pool;
import io.tidemark.escrow.policy.ResourceIds;
import io.tidemark.ledger.lease.GrantedLeases;
import io.tidemark.ledger.settlement.NegativeBalances;
import io.tidemark.ledger.state.LedgerCounter;
import io.tidemark.ledger.state.LedgerMember;
import io.tidemark.ledger.state.Marks;
import io.tidemark.ledger.state.Members;
import io.tidemark.ledger.state.Shard;
import io.tidemark.ledger.state.WideSum;
import io.tidemark.marks.PriceProbes;
import io.tidemark.protocol.Codes;
import io.tidemark.protocol.Decimals;
import io.tidemark.protocol.admin.ExchangeInfo;
import io.tidemark.protocol.admin.LedgerFunds;
import io.tidemark.protocol.admin.LedgerRequest;
import io.tidemark.protocol.admin.MarkSource;
import io.tidemark.protocol.admin.Page;
import io.tidemark.protocol.admin.Scope;
import io.tidemark.protocol.admin.UserInfo;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.protocol.user.User;
import io.tidemark.protocol.wire.PartyType;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.model.Account;
import io.tidemark.reference.model.Contract;
import io.tidemark.reference.model.LimitScope;
import io.tidemark.reference.model.Product;
import io.tidemark.reference.model.Spread;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Builds the results of the queries about funds and reference data. It changes no state. */
final class LedgerReports {
    /** Smaller than other pages, because each row lists a loan per gateway and engine. */
    static final int FUNDS_PAGE_SIZE = 100;

    /** A page of users ends once it has this many names of accounts. */
    private static final int MAX_ACCOUNTS_PER_USER_PAGE = 5_000;

    private final Shard shard;
    private final Marks marks;
    private final Members members;
    private final NegativeBalances deficits;
    private final GrantedLeases leases;
    private final PriceProbes probes;

    LedgerReports(
            Shard shard,
            Marks marks,
            Members members,
            NegativeBalances deficits,
            GrantedLeases leases,
            PriceProbes probes) {
        this.probes = probes;
        this.shard = shard;
        this.marks = marks;
        this.members = members;
        this.deficits = deficits;
        this.leases = leases;
    }

    Page<LedgerFunds> listFunds(LedgerRequest.ListFunds query) {
        IntStream indexes = shard.listOwners(LimitScope.MEMBER)
                .filter(selectMember(query.member()))
                .filter(index -> index >= query.start().index());
        return createPage(indexes, FUNDS_PAGE_SIZE, index -> describeFunds(members.getMember(index)));
    }

    Page<ExchangeInfo.AccountInfo> listAccounts(LedgerRequest.ListAccounts query, IntPredicate accountFilter) {
        ReferenceData referenceData = shard.getReferenceData();
        IntPredicate isSelected = selectMember(query.member());
        IntStream indexes = IntStream.range(Math.max(0, query.start().index()), referenceData.getAccountCount())
                .filter(index -> isSelected.test(referenceData.getAccountMember(index)) && accountFilter.test(index));
        return createPage(indexes, Page.MAX_ROW_COUNT, index -> {
            Account account = referenceData.getAccount(index);
            String group = account.group() == ReferenceData.NO_GROUP ? "" : referenceData.getGroupName(account.group());
            return new ExchangeInfo.AccountInfo(
                    account.name(),
                    index,
                    referenceData.getMember(account.member()).name(),
                    account.member(),
                    account.gateway(),
                    group);
        });
    }

    ExchangeInfo.MemberLocation locateMember(LedgerRequest.LocateMember query) {
        ReferenceData referenceData = shard.getReferenceData();
        int member = referenceData.requireMember(query.member());
        IntStream accounts = query.account() == null
                ? IntStream.range(0, referenceData.getAccountCount())
                : IntStream.of(referenceData.findAccount(query.account()));
        BitSet gateways = new BitSet();
        accounts.filter(account ->
                        account != ReferenceData.NOT_FOUND && referenceData.getAccountMember(account) == member)
                .map(referenceData::getAccountGateway)
                .forEach(gateways::set);
        if (query.account() != null && gateways.isEmpty()) {
            throw new InvalidInputException(
                    "member '" + query.member() + "' has no account " + Decimals.quote(query.account()));
        }
        return new ExchangeInfo.MemberLocation(
                shard.layout.getOwnerShard(member), gateways.stream().boxed().toList());
    }

    ExchangeInfo describeExchange(int tradingDay) {
        ReferenceData referenceData = shard.getReferenceData();
        return new ExchangeInfo(
                tradingDay,
                IntStream.range(0, referenceData.getProductCount())
                        .mapToObj(this::describeProduct)
                        .toList(),
                IntStream.range(0, referenceData.getContractCount())
                        .mapToObj(this::describeContract)
                        .toList(),
                referenceData.isMarketHalted());
    }

    List<ExchangeInfo.LeadInfo> listLeads() {
        ReferenceData data = shard.getReferenceData();
        return IntStream.range(0, data.getProductCount())
                .map(marks.priceSets::findLead)
                .filter(lead -> lead != ReferenceData.NOT_FOUND && !data.isExpired(lead))
                .mapToObj(lead -> {
                    int product = data.getContract(lead).product();
                    return new ExchangeInfo.LeadInfo(
                            data.getProduct(product).name(),
                            data.getContract(lead).name(),
                            data.findDesignatedLead(product) == lead,
                            marks.priceSets.getPrices(lead).isIdleLead,
                            data.getProduct(product).markVolume(),
                            data.getProduct(product).hasFeed() ? MarkSource.FEED : MarkSource.TRADES,
                            probes.isFeedStale(product));
                })
                .toList();
    }

    Page<ExchangeInfo.SpreadInfo> listSpreads(LedgerRequest.ListSpreads query) {
        ReferenceData data = shard.getReferenceData();
        IntStream indexes = IntStream.range(
                Math.max(0, query.start().index()), data.getSpreads().size());
        return createPage(indexes, Page.MAX_ROW_COUNT, index -> {
            Spread spread = data.getSpreads().get(index);
            return new ExchangeInfo.SpreadInfo(
                    index + 1,
                    data.getProduct(spread.productA()).name(),
                    spread.ratioA(),
                    data.getProduct(spread.productB()).name(),
                    spread.ratioB(),
                    spread.creditRate());
        });
    }

    List<ExchangeInfo.KillSwitchInfo> listKillSwitches() {
        return Stream.of(false, true)
                .flatMap(isOfMember -> Stream.of(Scope.values())
                        .flatMap(scope -> shard.settings
                                .listBlocked(PartyType.valueOf(scope.name()), isOfMember)
                                .mapToObj(party -> describeKillSwitch(scope, party, isOfMember))))
                .toList();
    }

    /** A cursor has the member's index and the user's id. */
    Page<UserInfo> listUsers(LedgerRequest.ListUsers query) {
        IntPredicate isSelected = selectMember(query.member());
        Page.Cursor start = query.start();
        List<User> users = shard.settings
                .getUsers()
                .listUsers(user -> isSelected.test(user.getMemberIndex())
                        && (user.getMemberIndex() == start.index()
                                ? user.id() >= start.key()
                                : user.getMemberIndex() > start.index()));
        List<UserInfo> rows = new ArrayList<>();
        int accountCount = 0;
        for (User user : users) {
            if (rows.size() == Page.MAX_ROW_COUNT || accountCount >= MAX_ACCOUNTS_PER_USER_PAGE) {
                return new Page<>(rows, new Page.Cursor(user.getMemberIndex(), user.id()));
            }
            rows.add(UserInfo.create(
                    user, shard.getReferenceData().getAccountCount(), shard.getReferenceData()::getAccountName));
            accountCount += user.accounts() == null ? 0 : user.accounts().size();
        }
        return new Page<>(rows, null);
    }

    /** Returns the stored metrics, and the gauges that sum over members and gateways. */
    Map<String, Long> collectMetrics() {
        Map<String, Long> metrics = new HashMap<>();
        for (LedgerCounter counter : LedgerCounter.values()) {
            metrics.put(Codes.getCode(counter), shard.getCounter(counter).get());
        }
        List<Pool> pools = members.listMembers().stream().map(this::peekPool).toList();
        metrics.put("pending_loss_cents", sumAmounts(pools, Pool::getPendingCapacity));
        metrics.put("pending_margin_cents", sumAmounts(pools, Pool::getPendingSettled));
        metrics.put(
                "in_doubt_cents",
                sumAmounts(
                        pools,
                        pool -> listHolders()
                                .mapToLong(holder -> leases.computeAmountInDoubt(pool, holder))
                                .sum()));
        metrics.put(
                "lost_gateways",
                IntStream.range(0, shard.layout.gatewayCount())
                        .filter(leases::isLost)
                        .count());
        metrics.put(
                "idle_leads",
                listLeads().stream().filter(ExchangeInfo.LeadInfo::idle).count());
        metrics.put(
                "stale_outside_feeds",
                listLeads().stream().filter(ExchangeInfo.LeadInfo::staleFeed).count());
        return metrics;
    }

    /** Shows the requirement as collected, whether or not its fills are confirmed, and the withheld credit as part of the loans. */
    private LedgerFunds describeFunds(LedgerMember member) {
        Pool pool = peekPool(member);
        long centsAtLedger = pool.getFree() + pool.getSettled();
        List<LedgerFunds.Loan> loans = new ArrayList<>();
        for (int holder : listHolders().toArray()) {
            long withheldCredit = Math.max(0, Math.min(pool.getWithheldCredit(holder), centsAtLedger));
            centsAtLedger -= withheldCredit;
            long outstanding = pool.getOutstanding(holder) + withheldCredit;
            long inDoubt = leases.computeAmountInDoubt(pool, holder);
            if (outstanding != 0) {
                boolean isAllInDoubt = inDoubt > 0 && inDoubt == pool.getOutstanding(holder);
                loans.add(new LedgerFunds.Loan(holder, outstanding, isAllInDoubt ? outstanding : inDoubt));
            }
        }
        long requirement = members.computeRequirement(member);
        long collected = Math.min(requirement, centsAtLedger);
        return new LedgerFunds(
                shard.getReferenceData().getMember(member.index).name(),
                member.index,
                member.getCash(),
                member.getMarkedEquity(),
                pool.getCapacity(),
                collected,
                requirement,
                members.computeMarginCall(member),
                pool.getPendingCapacity(),
                requirement - collected,
                centsAtLedger - collected,
                loans,
                deficits.computeWithdrawableEquity(member),
                Math.min(pool.getBlocked(), centsAtLedger - collected));
    }

    private ExchangeInfo.ContractInfo describeContract(int index) {
        Contract contract = shard.getReferenceData().getContract(index);
        return new ExchangeInfo.ContractInfo(
                contract.name(),
                shard.getReferenceData().getProduct(contract.product()).name(),
                contract.engine(),
                contract.multiplier(),
                contract.tickSize(),
                contract.settlementPrice(),
                contract.lowerLimit(),
                contract.upperLimit(),
                contract.minMarginCents(),
                contract.weight(),
                marks.getPrice(index),
                shard.getReferenceData().getStatus(index));
    }

    private ExchangeInfo.KillSwitchInfo describeKillSwitch(Scope scope, int party, boolean isOfMember) {
        int member = scope == Scope.ACCOUNT ? shard.getReferenceData().getAccountMember(party) : party;
        return new ExchangeInfo.KillSwitchInfo(
                scope, getPartyName(scope, party), isOfMember ? getPartyName(Scope.MEMBER, member) : null);
    }

    private String getPartyName(Scope scope, int party) {
        return switch (scope) {
            case MEMBER -> shard.getReferenceData().getMember(party).name();
            case GROUP -> shard.getReferenceData().getGroupName(party);
            case ACCOUNT -> shard.getReferenceData().getAccountName(party);
        };
    }

    private Pool peekPool(LedgerMember member) {
        return shard.lender.peekPool(ResourceIds.getFunds(member.index));
    }

    private IntStream listHolders() {
        return IntStream.range(0, shard.layout.gatewayCount() + shard.layout.engineCount());
    }

    /** Returns a test of member indexes that selects the member {@code name}, or all members if it is null. */
    private IntPredicate selectMember(@Nullable String name) {
        if (name == null) {
            return index -> true;
        }
        int selected = shard.getReferenceData().requireMember(name);
        return index -> index == selected;
    }

    private ExchangeInfo.ProductInfo describeProduct(int index) {
        Product product = shard.getReferenceData().getProduct(index);
        return new ExchangeInfo.ProductInfo(
                product.name(),
                product.marginRate(),
                product.calendarChargeCents(),
                product.memberLimit(),
                product.groupLimit(),
                product.maxOrderQuantity(),
                shard.getReferenceData().isProductHalted(index));
    }

    private static long sumAmounts(List<Pool> pools, ToLongFunction<Pool> amountOf) {
        return pools.stream().mapToLong(amountOf).reduce(0, (sum, amount) -> WideSum.clampResult(sum + amount));
    }

    private static <T> Page<T> createPage(IntStream indexes, int pageSize, IntFunction<T> rowOf) {
        int[] selected = indexes.limit(pageSize + 1L).toArray();
        return new Page<>(
                Arrays.stream(selected).limit(pageSize).mapToObj(rowOf).toList(),
                selected.length > pageSize ? new Page.Cursor(selected[pageSize], 0) : null);
    }
}
