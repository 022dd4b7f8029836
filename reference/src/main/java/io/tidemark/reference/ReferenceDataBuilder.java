package io.tidemark.reference;

import io.tidemark.protocol.Decimals;
import io.tidemark.protocol.Money;
import io.tidemark.protocol.Prices;
import io.tidemark.reference.model.Bounds;
import io.tidemark.reference.model.Contract;
import io.tidemark.reference.model.LimitOverride;
import io.tidemark.reference.model.LimitScope;
import io.tidemark.reference.model.Member;
import io.tidemark.reference.model.Product;
import io.tidemark.reference.model.Spread;
import io.tidemark.reference.model.TradingStatus;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;

/**
 * Assembles {@link ReferenceData}. A name is defined before it is referred to. Each method validates its arguments and
 * throws an {@code InvalidInputException} that names the field, after which the builder must be discarded. The
 * overloads that take decimal text have the parameter order of the CSV columns.
 */
public final class ReferenceDataBuilder {
    final NameTable productNames;
    final NameTable contractNames;
    final NameTable memberNames;
    final List<Product> products = new ArrayList<>();
    final List<Contract> contracts = new ArrayList<>();
    final List<Member> members = new ArrayList<>();
    final List<Spread> spreads = new ArrayList<>();
    final Map<Long, LimitOverride> limitOverrides = new LinkedHashMap<>();
    final TradingStatus tradingStatus;
    final HedgeHistory hedgeHistory;
    final GroupChanges groupChanges;
    final GatewayChanges gatewayChanges;
    AccountTable accounts;
    int gatewayCount;
    int engineCount;

    /** The account table is the only large part, so instances share it and it is extended on write. */
    private boolean accountsShared;

    ReferenceDataBuilder() {
        productNames = new NameTable("product", Bounds.MAX_PRODUCT_COUNT);
        contractNames = new NameTable("contract", Bounds.MAX_CONTRACT_COUNT);
        memberNames = new NameTable("member", Bounds.MAX_MEMBER_COUNT);
        accounts = new AccountTable();
        tradingStatus = new TradingStatus();
        hedgeHistory = new HedgeHistory();
        groupChanges = new GroupChanges();
        gatewayChanges = new GatewayChanges();
    }

    ReferenceDataBuilder(ReferenceData source) {
        productNames = source.productNames.copy();
        contractNames = source.contractNames.copy();
        memberNames = source.memberNames.copy();
        accounts = source.accounts;
        accountsShared = true;
        tradingStatus = source.tradingStatus.copy();
        hedgeHistory = source.hedgeHistory.copy();
        groupChanges = source.groupChanges.copy();
        gatewayChanges = source.gatewayChanges.copy();
        products.addAll(source.getProducts());
        contracts.addAll(source.getContracts());
        members.addAll(source.getMembers());
        spreads.addAll(source.getSpreads());
        source.getLimitOverrides().forEach(this::putOverride);
        gatewayCount = source.getGatewayCount();
        engineCount = source.getEngineCount();
    }

    public ReferenceDataBuilder addProduct(Product product) {
        productNames.add(product.name());
        products.add(product);
        return this;
    }

    public ReferenceDataBuilder addProduct(
            String name, String marginRate, String calendarCharge, long memberLimit, long groupLimit) {
        return addProduct(new Product(
                name,
                Decimals.parse(marginRate, Bounds.RATE_SCALE),
                Money.parse(calendarCharge),
                memberLimit,
                groupLimit,
                Bounds.MAX_ORDER_QUANTITY));
    }

    public ReferenceDataBuilder addContract(Contract contract) {
        Objects.checkIndex(contract.product(), products.size());
        contractNames.add(contract.name());
        contracts.add(contract);
        engineCount = Math.max(engineCount, contract.engine() + 1);
        return this;
    }

    public ReferenceDataBuilder addContract(
            String name,
            String product,
            int engine,
            String multiplier,
            String tickSize,
            String settlementPrice,
            String lowerLimit,
            String upperLimit,
            String minMargin,
            int weight) {
        return addContract(new Contract(
                name,
                productNames.requireIndex(product),
                engine,
                Prices.parse(multiplier),
                Prices.parse(tickSize),
                Prices.parse(settlementPrice),
                Prices.parse(lowerLimit),
                Prices.parse(upperLimit),
                Money.parse(minMargin),
                weight));
    }

    public ReferenceDataBuilder addMember(Member member) {
        memberNames.add(member.name());
        members.add(member);
        return this;
    }

    public ReferenceDataBuilder addMember(String name, String equity) {
        return addMember(new Member(name, Money.parse(equity)));
    }

    /** Replaces the opening equity of an existing member. */
    public ReferenceDataBuilder setEquity(String member, long equityCents) {
        members.set(memberNames.requireIndex(member), new Member(member, equityCents));
        return this;
    }

    /** Adds an account. {@code group} is empty for none; its first use defines it. */
    public ReferenceDataBuilder addAccount(String name, String member, int gateway, String group) {
        Bounds.checkRange("gateway", gateway, 0, Bounds.MAX_GATEWAY_COUNT - 1);
        int memberIndex = memberNames.requireIndex(member);
        getWritableAccounts().add(name, memberIndex, gateway, group);
        gatewayCount = Math.max(gatewayCount, gateway + 1);
        return this;
    }

    /** Overrides the product's default limit for one member or group, replacing an earlier override. */
    public ReferenceDataBuilder setLimit(LimitScope scope, String owner, String product, long limit) {
        NameTable ownerNames = scope == LimitScope.MEMBER ? memberNames : accounts.groupNames;
        putOverride(
                new LimitOverride(scope, ownerNames.requireIndex(owner), productNames.requireIndex(product), limit));
        return this;
    }

    /** Adds a spread with a lower priority than those before it. */
    public ReferenceDataBuilder addSpread(Spread spread) {
        Objects.checkIndex(spread.productA(), products.size());
        Objects.checkIndex(spread.productB(), products.size());
        Bounds.checkRange("spread count", spreads.size() + 1L, 0, Bounds.MAX_SPREAD_COUNT);
        spreads.add(spread);
        return this;
    }

    public ReferenceDataBuilder addSpread(String productA, int ratioA, String productB, int ratioB, String creditRate) {
        return addSpread(new Spread(
                productNames.requireIndex(productA),
                ratioA,
                productNames.requireIndex(productB),
                ratioB,
                Decimals.parse(creditRate, Bounds.RATE_SCALE)));
    }

    public ReferenceData build() {
        accountsShared = true;
        return new ReferenceData(this);
    }

    AccountTable getWritableAccounts() {
        if (accountsShared) {
            accounts = accounts.createExtension();
            accountsShared = false;
        }
        return accounts;
    }

    void updateProduct(String name, UnaryOperator<Product> update) {
        int index = productNames.requireIndex(name);
        products.set(index, update.apply(products.get(index)));
    }

    void putOverride(LimitOverride override) {
        limitOverrides.put(ReferenceData.toLimitKey(override.scope(), override.owner(), override.product()), override);
    }
}
