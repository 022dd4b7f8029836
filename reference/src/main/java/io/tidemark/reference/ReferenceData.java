package io.tidemark.reference;

import io.tidemark.protocol.Decimals;
import io.tidemark.protocol.admin.ContractStatus;
import io.tidemark.protocol.admin.GrowthLimit;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.reference.model.Account;
import io.tidemark.reference.model.Bounds;
import io.tidemark.reference.model.Contract;
import io.tidemark.reference.model.LimitOverride;
import io.tidemark.reference.model.LimitScope;
import io.tidemark.reference.model.MarginTerms;
import io.tidemark.reference.model.Member;
import io.tidemark.reference.model.PortfolioTerms;
import io.tidemark.reference.model.Product;
import io.tidemark.reference.model.Spread;
import io.tidemark.reference.model.TradingStatus;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.agrona.collections.Long2LongHashMap;

/**
 * The products, contracts, members, accounts, limits and spreads of an exchange. Immutable and thread-safe.
 *
 * <p>Everything is addressed by a dense index in order of definition, and an update never changes an index. Only
 * {@link #getAccount} and the methods that return an account's or a group's name allocate. A {@code find} method
 * returns {@link #NOT_FOUND} for an unknown name, and a {@code require} method throws {@code InvalidInputException}.
 */
public final class ReferenceData {
    public static final int NOT_FOUND = -1;

    /** The group index of an account that belongs to no group. */
    public static final int NO_GROUP = -1;

    private static final long NO_OVERRIDE = -1;

    final NameTable productNames;
    final NameTable contractNames;
    final NameTable memberNames;
    final AccountTable accounts;
    public final PortfolioTerms portfolioTerms;
    final TradingStatus tradingStatus;
    final HedgeHistory hedgeHistory;
    final GroupChanges groupChanges;
    final GatewayChanges gatewayChanges;
    private final List<Product> products;
    private final List<Contract> contracts;
    private final List<Member> members;
    private final List<Spread> spreads;
    private final List<LimitOverride> limitOverrides;
    private final Long2LongHashMap limitsByKey = new Long2LongHashMap(NO_OVERRIDE);
    private final MarginTerms[] marginTerms;
    private final Reason[] refusals;
    private final int[] ownerEngines;
    private final int gatewayCount;
    private final int engineCount;
    private final SharedVersions sharedVersions = new SharedVersions();

    ReferenceData(ReferenceDataBuilder builder) {
        productNames = builder.productNames.copy();
        contractNames = builder.contractNames.copy();
        memberNames = builder.memberNames.copy();
        accounts = builder.accounts;
        products = List.copyOf(builder.products);
        contracts = List.copyOf(builder.contracts);
        members = List.copyOf(builder.members);
        spreads = List.copyOf(builder.spreads);
        limitOverrides = List.copyOf(builder.limitOverrides.values());
        builder.limitOverrides.forEach((key, override) -> limitsByKey.put((long) key, override.limit()));
        marginTerms = contracts.stream().map(this::createMarginTerms).toArray(MarginTerms[]::new);
        portfolioTerms = new PortfolioTerms(products, contracts, spreads);
        tradingStatus = builder.tradingStatus.copy();
        hedgeHistory = builder.hedgeHistory.copy();
        groupChanges = builder.groupChanges.copy();
        gatewayChanges = builder.gatewayChanges.copy();
        refusals = tradingStatus.listRefusals(contracts);
        ownerEngines = new int[products.size()];
        for (int contract = contracts.size() - 1; contract >= 0; contract--) {
            ownerEngines[contracts.get(contract).product()] =
                    contracts.get(contract).engine();
        }
        gatewayCount = builder.gatewayCount;
        engineCount = builder.engineCount;
    }

    public static ReferenceDataBuilder builder() {
        return new ReferenceDataBuilder();
    }

    /** Returns a builder that starts from this data. */
    public ReferenceDataBuilder toBuilder() {
        return new ReferenceDataBuilder(this);
    }

    /** Returns the data after {@code update}, or throws an {@code InvalidInputException} that names the bad field. */
    public ReferenceData apply(ReferenceUpdate update) {
        return applyAll(List.of(update));
    }

    /** Applies {@code updates} in order, at the cost of one copy of the data. */
    public ReferenceData applyAll(List<? extends ReferenceUpdate> updates) {
        ReferenceDataBuilder builder = toBuilder();
        updates.forEach(update -> update.applyTo(builder));
        builder.tradingStatus.version += updates.stream()
                .filter(ReferenceUpdate.ContractUpdate.class::isInstance)
                .count();
        return builder.build();
    }

    /** Returns the one instance in this process that equals {@code version}, which derives from this opening data. */
    public ReferenceData internVersion(ReferenceData version) {
        return sharedVersions.internVersion(this, version);
    }

    /** Returns the size that a {@link GrowthLimit} bounds. */
    public long computeSize() {
        return GrowthLimit.computeSize(
                getAccountCount(), members.size() + products.size() + contracts.size() + spreads.size());
    }

    public int getGatewayCount() {
        return gatewayCount;
    }

    public int getEngineCount() {
        return engineCount;
    }

    public int getProductCount() {
        return products.size();
    }

    public Product getProduct(int product) {
        return products.get(product);
    }

    public List<Product> getProducts() {
        return products;
    }

    /** Returns the engine that computes the product's marks: that of its first contract, or 0 while it has none. */
    public int getOwnerEngine(int product) {
        return ownerEngines[product];
    }

    public int requireProduct(CharSequence name) {
        return productNames.requireIndex(name);
    }

    /** Returns the contract that the operator has designated as the product's lead, or {@link #NOT_FOUND} if none is or it has expired. */
    public int findDesignatedLead(int product) {
        int contract = findContract(getProduct(product).lead());
        return contract == NOT_FOUND || isExpired(contract) ? NOT_FOUND : contract;
    }

    /** Throws an {@code InvalidInputException} if the product's {@code lead} is not one of its contracts. */
    public void checkLead(int product) {
        Product row = getProduct(product);
        int contract = findContract(row.lead());
        if (!row.lead().equals(Product.NO_LEAD)
                && (contract == NOT_FOUND || getContract(contract).product() != product)) {
            throw new InvalidInputException(
                    "lead " + Decimals.quote(row.lead()) + " is not a contract of product '" + row.name() + "'");
        }
    }

    public int getContractCount() {
        return contracts.size();
    }

    public Contract getContract(int contract) {
        return contracts.get(contract);
    }

    public List<Contract> getContracts() {
        return contracts;
    }

    public int findContract(CharSequence name) {
        return contractNames.findIndex(name);
    }

    public int requireContract(CharSequence name) {
        return contractNames.requireIndex(name);
    }

    /** Returns why the contract takes no order now, or {@code NONE}. */
    public Reason getRefusal(int contract) {
        return refusals[contract];
    }

    public ContractStatus getStatus(int contract) {
        return switch (refusals[contract]) {
            case NONE -> ContractStatus.OPEN;
            case HALTED -> ContractStatus.HALTED;
            default -> ContractStatus.EXPIRED;
        };
    }

    public PortfolioTerms getPortfolioTerms() {
        return portfolioTerms;
    }

    /** Is true from the start of the contract's last settlement. Its {@code settlementPrice} is then the final price. */
    public boolean isExpired(int contract) {
        return refusals[contract] == Reason.EXPIRED;
    }

    /** Like {@link #requireContract}, and refuses an expired one. */
    public int requireUnexpiredContract(CharSequence name) {
        int contract = requireContract(name);
        if (isExpired(contract)) {
            throw new InvalidInputException("contract '" + name + "' has expired");
        }
        return contract;
    }

    /** Rises with each {@link ReferenceUpdate.ContractUpdate}. */
    public long getContractVersion() {
        return tradingStatus.version;
    }

    public boolean isMarketHalted() {
        return tradingStatus.isMarketHalted;
    }

    /** Returns whether the product has a halt of its own. */
    public boolean isProductHalted(int product) {
        return tradingStatus.haltedProducts.get(product);
    }

    public int getMemberCount() {
        return members.size();
    }

    public Member getMember(int member) {
        return members.get(member);
    }

    public List<Member> getMembers() {
        return members;
    }

    public int findMember(CharSequence name) {
        return memberNames.findIndex(name);
    }

    public int requireMember(CharSequence name) {
        return memberNames.requireIndex(name);
    }

    public int getGroupCount() {
        return accounts.groupNames.size();
    }

    public String getGroupName(int group) {
        return accounts.groupNames.getName(group);
    }

    public int requireGroup(CharSequence name) {
        return accounts.groupNames.requireIndex(name);
    }

    public int getAccountCount() {
        return accounts.names.size();
    }

    public String getAccountName(int account) {
        return accounts.names.getName(account);
    }

    public int findAccount(CharSequence name) {
        return accounts.names.findIndex(name);
    }

    public int requireAccount(CharSequence name) {
        return accounts.names.requireIndex(name);
    }

    public Account getAccount(int account) {
        return new Account(
                getAccountName(account),
                getAccountMember(account),
                getAccountGateway(account),
                getAccountGroup(account));
    }

    public int getAccountMember(int account) {
        return accounts.getMember(account);
    }

    public int getAccountGateway(int account) {
        GatewayChanges.Placement placement = gatewayChanges.findPlacement(account);
        return placement == null ? accounts.getGateway(account) : placement.gateway();
    }

    /** Returns how often the account has changed its gateway. */
    public int getMoveCount(int account) {
        GatewayChanges.Placement placement = gatewayChanges.findPlacement(account);
        return placement == null ? 0 : placement.moveCount();
    }

    /** Returns the first sequence number of the account since its latest move from a lost gateway, or 1. */
    public long getFirstSequence(int account) {
        GatewayChanges.Placement placement = gatewayChanges.findPlacement(account);
        return placement == null ? 1 : placement.firstSequence();
    }

    /** Returns the index of the account's group, or {@link #NO_GROUP}. */
    public int getAccountGroup(int account) {
        return groupChanges.getGroup(account, accounts.getGroup(account));
    }

    /** Returns whether the account is between the first and the last step of a change of its group. It takes no order meanwhile. */
    public boolean isRegrouping(int account) {
        return groupChanges.isChanging(account);
    }

    /** Returns whether the group of any account has changed or is changing. */
    public boolean hasGroupChanges() {
        return !groupChanges.isEmpty();
    }

    /** Returns the inter-product spreads in priority order. */
    public List<Spread> getSpreads() {
        return spreads;
    }

    /** Returns a number that rises with each added, changed or removed spread, and with each new calendar charge. */
    public int getHedgeVersion() {
        return hedgeHistory.getVersion(spreads);
    }

    /** Returns the {@link #getHedgeVersion} after each change other than an addition. Only those can lower a hedge credit. */
    public IntStream listHedgeChangeVersions() {
        return hedgeHistory.listChangeVersions();
    }

    /** Returns the last of {@link #listHedgeChangeVersions}, or 0. */
    public int getLastHedgeChangeVersion() {
        return hedgeHistory.getLastChangeVersion();
    }

    /** Returns this data with the spreads and calendar charges of an earlier {@link #getHedgeVersion}. */
    public ReferenceData withHedgeVersion(int version) {
        ReferenceDataBuilder builder = toBuilder();
        builder.hedgeHistory.revertTo(version, builder.spreads, builder.products);
        return builder.build();
    }

    public List<LimitOverride> getLimitOverrides() {
        return limitOverrides;
    }

    public String getOwnerName(LimitScope scope, int owner) {
        return scope == LimitScope.MEMBER ? getMember(owner).name() : getGroupName(owner);
    }

    /** Returns the limit in weighted lots per side: the owner's override, or else the product's default. */
    public long getPositionLimit(LimitScope scope, int owner, int product) {
        long limit = limitsByKey.get(toLimitKey(scope, owner, product));
        return limit == NO_OVERRIDE ? getProduct(product).getDefaultLimit(scope) : limit;
    }

    public MarginTerms getMarginTerms(int contract) {
        return marginTerms[contract];
    }

    /** See {@link MarginTerms#computeLotValue}. */
    public long computeLotValue(int contract, long price) {
        return marginTerms[contract].computeLotValue(price);
    }

    /** See {@link MarginTerms#computeLotMargin}. */
    public long computeLotMargin(int contract, long price) {
        return marginTerms[contract].computeLotMargin(price);
    }

    /** Writes the versioned binary form. Data built by the same steps gives the same bytes. */
    public void writeTo(DataOutput output) throws IOException {
        ReferenceDataCodec.write(this, /* opening= */ null, output);
    }

    public static ReferenceData readFrom(DataInput input) throws IOException {
        return ReferenceDataCodec.read(/* opening= */ null, input);
    }

    private MarginTerms createMarginTerms(Contract contract) {
        long marginRate = getProduct(contract.product()).marginRate();
        return new MarginTerms(contract, marginRate);
    }

    public static long toLimitKey(LimitScope scope, int owner, int product) {
        return ((long) owner * Bounds.MAX_PRODUCT_COUNT + product) * 2 + (scope == LimitScope.MEMBER ? 0 : 1);
    }

    /** Returns the account {@code name} of {@code member}. One of another member, or one that fails {@code filter}, counts as unknown. */
    public int requireOwnAccount(int member, String name, IntPredicate filter) {
        int account = findAccount(name);
        if (account == NOT_FOUND || getAccountMember(account) != member || !filter.test(account)) {
            throw new InvalidInputException("unknown account " + Decimals.quote(name));
        }
        return account;
    }
}
