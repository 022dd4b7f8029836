package io.tidemark.escrow.policy;

import io.tidemark.margin.PortfolioCalculator;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.CarriedPositions;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.reference.exchange.OpeningRule;
import io.tidemark.reference.exchange.PositionStore;
import io.tidemark.reference.model.Contract;
import io.tidemark.reference.model.LimitScope;
import io.tidemark.reference.model.MarginMath;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.collections.Long2LongCounterMap;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.collections.LongArrayList;

/**
 * The slices that exist before the first order. Position resources number in the millions, so no message carries them:
 * both tiers derive the same amounts from the opening data, which never changes. They belong to epoch 0. An instance is
 * immutable and may be shared. The amounts depend on the cluster's {@link OpeningRule}, and not on the {@link AllocationPolicy}.
 */
public final class OpeningAllocation {
    private static final int[] NO_HOLDERS = {};

    /** An engine whose contracts are small still gets this fraction of the share for the product's largest contract. */
    private static final int BASE_WEIGHT_DIVISOR = 8;

    /** One order often needs half of a group's limit. This leaves that much to the engine of the full-size contracts. */
    private static final int GROUP_ENGINE_PERCENT = 60;

    private static final int ENGINE_FUNDS_DIVISOR = 32;

    private final ReferenceData referenceData;
    private final LimitPolicy limitPolicy;
    private final GroupLayout layout;

    /** The part of the room of a limit that starts at the engines. */
    private final int enginePercent;

    private final OpeningRule rule;

    private final int[][] gatewaysByMember;
    private final int[][] gatewaysByGroup;

    /** By product and engine, the weight in the engines' part of a limit. It is 0 without a contract of the product. */
    private final int[][] engineWeights;

    private final long[] engineWeightTotals;

    // Group numbers in ascending order.
    private final int[] allEngines;
    private final int[][] enginesByProduct;

    private final Long2LongCounterMap settledByResource = new Long2LongCounterMap(0);

    private final List<LongArrayList> carriedResourcesByShard;

    /** The gateways whose accounts carry a position in the product of a group's limit. They get a double share. */
    private final Long2ObjectHashMap<BitSet> carriersByGroupLimit = new Long2ObjectHashMap<>();

    public OpeningAllocation(Exchange exchange, GroupLayout layout, AllocationPolicy policy) {
        this.referenceData = exchange.referenceData();
        this.layout = layout;
        rule = exchange.openingRule();
        enginePercent = rule == OpeningRule.V0_1_0 ? 0 : 50;
        gatewaysByMember = collectGateways(referenceData.getMemberCount(), referenceData::getAccountMember);
        gatewaysByGroup = collectGateways(referenceData.getGroupCount(), referenceData::getAccountGroup);
        limitPolicy = policy.limitPolicy();
        engineWeights = computeEngineWeights();
        allEngines = IntStream.range(0, layout.engineCount())
                .map(layout::getEngineGroup)
                .toArray();
        enginesByProduct = Arrays.stream(engineWeights)
                .map(weights -> IntStream.of(allEngines)
                        .filter(engine -> weights[layout.getIndexInRole(engine)] > 0)
                        .toArray())
                .toArray(int[][]::new);
        engineWeightTotals = Arrays.stream(engineWeights)
                .mapToLong(weights -> IntStream.of(weights).sum())
                .toArray();
        PositionStore positions = exchange.createPositionStore(account -> true);
        PortfolioCalculator calculator = new PortfolioCalculator(referenceData);
        for (int account = 0; account < referenceData.getAccountCount(); account++) {
            long funds = ResourceIds.getFunds(referenceData.getAccountMember(account));
            settledByResource.addAndGet(funds, calculator.computeRequirement(positions, account));
            addCarriedLots(exchange.positions(), account);
        }
        carriedResourcesByShard =
                Stream.generate(LongArrayList::new).limit(layout.shardCount()).toList();
        settledByResource.forEach((resource, amount) -> carriedResourcesByShard
                .get(layout.getOwnerShard(ResourceIds.getOwner(resource)))
                .addLong(resource));
    }

    /** Returns the resources of {@code shard} with a {@link #getSettled} other than 0, in the same order on every replica. */
    public List<Long> listCarriedResources(int shard) {
        return Collections.unmodifiableList(carriedResourcesByShard.get(shard));
    }

    /** Returns the position limit {@code resource} as {@code referenceData} defines it. */
    public static long getPositionLimit(ReferenceData referenceData, long resource) {
        LimitScope scope = ResourceIds.isGroupLimit(resource) ? LimitScope.GROUP : LimitScope.MEMBER;
        return referenceData.getPositionLimit(scope, ResourceIds.getOwner(resource), ResourceIds.getProduct(resource));
    }

    /** Returns the margin requirement or the weighted lots of the carried positions. */
    public long getSettled(long resource) {
        return settledByResource.get(resource);
    }

    /** Returns the opening slice of the group {@code holder}, which is 0 for an owner that was added later. */
    public long getSlice(long resource, int holder) {
        int[] gateways = getGateways(resource);
        if (gateways.length == 0 || (holder < layout.gatewayCount() && Arrays.binarySearch(gateways, holder) < 0)) {
            return 0;
        }
        long capacity = ResourceIds.isFunds(resource)
                ? referenceData.getMember(ResourceIds.getOwner(resource)).equityCents()
                : getPositionLimit(referenceData, resource);
        long free = Math.max(0, capacity - getSettled(resource));
        if (ResourceIds.isFunds(resource)) {
            return getFundsSlice(free, gateways.length, holder);
        }
        long enginePart =
                gateways.length == 1 && rule == OpeningRule.V0_2_0 ? 0 : free * getEnginePercent(resource) / 100;
        if (holder >= layout.gatewayCount()) {
            return getEngineShare(resource, holder, enginePart);
        }
        long share = enginePercent == 0 && gateways.length > 1
                ? (free + free / 2) / (2L * gateways.length)
                : (free - enginePart) / gateways.length;
        BitSet carriers = carriersByGroupLimit.get(resource);
        if (carriers == null) {
            return share;
        }
        long weight = carriers.get(holder) ? 2 : 1;
        return MarginMath.multiplyDivide(
                share, weight * gateways.length, (long) gateways.length + carriers.cardinality());
    }

    /** Returns the settled amount plus all opening slices: an unused resource needs no recall to shrink to this. */
    public long getCommitted(long resource) {
        long committed = getSettled(resource);
        for (int holder : getHolders(resource)) {
            committed += getSlice(resource, holder);
        }
        return committed;
    }

    /** Returns the allowance of an opening slice of {@code amount}. */
    public long getAllowance(long resource, long amount) {
        return rule == OpeningRule.V0_3_0 && ResourceIds.isFunds(resource)
                ? AllocationPolicy.toAllowance(amount)
                : MarginMath.multiplySaturated(amount, 4);
    }

    /** Returns the gateways of the owner's accounts, then the engines that may have an opening slice. */
    public int[] getHolders(long resource) {
        int[] gateways = getGateways(resource);
        int[] engines = getEngines(resource);
        int[] holders = Arrays.copyOf(gateways, gateways.length + engines.length);
        System.arraycopy(engines, 0, holders, gateways.length, engines.length);
        return holders;
    }

    public int countHolders(long resource) {
        return getGateways(resource).length + getEngines(resource).length;
    }

    /** Returns the index of {@code holder} in {@link #getHolders}, or a negative value. Does not allocate. */
    public int findHolderIndex(long resource, int holder) {
        int[] gateways = getGateways(resource);
        if (holder < layout.gatewayCount()) {
            return Arrays.binarySearch(gateways, holder);
        }
        int index = Arrays.binarySearch(getEngines(resource), holder);
        return index < 0 ? index : gateways.length + index;
    }

    public LimitPolicy getLimitPolicy() {
        return limitPolicy;
    }

    /** Returns what the engine {@code holder} gets of the {@code enginePart} of a limit, by the size of its contracts. */
    public long getEngineShare(long resource, int holder, long enginePart) {
        int product = ResourceIds.getProduct(resource);
        int weight = hasProduct(resource) ? engineWeights[product][layout.getIndexInRole(holder)] : 0;
        return weight == 0 ? 0 : MarginMath.multiplyDivide(enginePart, weight, engineWeightTotals[product]);
    }

    private long getFundsSlice(long free, int gatewayCount, int holder) {
        long enginePart = free / ENGINE_FUNDS_DIVISOR;
        int gatewayPercent = rule == OpeningRule.V0_3_0 ? 80 : 50;
        return holder < layout.gatewayCount()
                ? MarginMath.multiplyDivide(free - enginePart, gatewayPercent, 100L * gatewayCount)
                : enginePart / (2L * layout.engineCount());
    }

    private int getEnginePercent(long limit) {
        return rule == OpeningRule.V0_3_0 && ResourceIds.isGroupLimit(limit) ? GROUP_ENGINE_PERCENT : enginePercent;
    }

    private int[][] computeEngineWeights() {
        int[][] weights = new int[referenceData.getProductCount()][layout.engineCount()];
        for (Contract contract : referenceData.getContracts()) {
            int[] productWeights = weights[contract.product()];
            productWeights[contract.engine()] = Math.max(productWeights[contract.engine()], contract.weight());
        }
        for (int[] productWeights : weights) {
            int baseWeight = IntStream.of(productWeights).max().orElse(0) / BASE_WEIGHT_DIVISOR;
            Arrays.setAll(
                    productWeights, engine -> productWeights[engine] == 0 ? 0 : productWeights[engine] + baseWeight);
        }
        return weights;
    }

    /** A product that was listed later has no opening slices. */
    private boolean hasProduct(long resource) {
        return ResourceIds.getProduct(resource) < engineWeights.length;
    }

    private int[] getEngines(long resource) {
        if (ResourceIds.isFunds(resource)) {
            return allEngines;
        }
        return enginePercent > 0 && hasProduct(resource)
                ? enginesByProduct[ResourceIds.getProduct(resource)]
                : NO_HOLDERS;
    }

    private int[] getGateways(long resource) {
        int[][] gatewaysByOwner = ResourceIds.isGroupLimit(resource) ? gatewaysByGroup : gatewaysByMember;
        int owner = ResourceIds.getOwner(resource);
        return owner < gatewaysByOwner.length && hasProduct(resource) ? gatewaysByOwner[owner] : NO_HOLDERS;
    }

    private int[][] collectGateways(int ownerCount, IntUnaryOperator ownerOfAccount) {
        BitSet[] gatewaysByOwner = new BitSet[ownerCount];
        Arrays.setAll(gatewaysByOwner, owner -> new BitSet());
        for (int account = 0; account < referenceData.getAccountCount(); account++) {
            int owner = ownerOfAccount.applyAsInt(account);
            if (owner != ReferenceData.NO_GROUP) {
                gatewaysByOwner[owner].set(referenceData.getAccountGateway(account));
            }
        }
        return Arrays.stream(gatewaysByOwner)
                .map(gateways -> gateways.stream().toArray())
                .toArray(int[][]::new);
    }

    private void addCarriedLots(CarriedPositions positions, int account) {
        for (int row = positions.getStartRow(account); row < positions.getEndRow(account); row++) {
            Contract contract = referenceData.getContract(positions.getContract(row));
            addLots(account, contract, /* isLong= */ true, positions.getLongLots(row));
            addLots(account, contract, /* isLong= */ false, positions.getShortLots(row));
        }
    }

    private void addLots(int account, Contract contract, boolean isLong, long lots) {
        if (lots == 0) {
            return;
        }
        long weightedLots = Math.multiplyExact(lots, contract.weight());
        int member = referenceData.getAccountMember(account);
        settledByResource.addAndGet(ResourceIds.getMemberLimit(member, contract.product(), isLong), weightedLots);
        int group = referenceData.getAccountGroup(account);
        if (group != ReferenceData.NO_GROUP) {
            settledByResource.addAndGet(ResourceIds.getGroupLimit(group, contract.product(), isLong), weightedLots);
            addCarrier(ResourceIds.getGroupLimit(group, contract.product(), /* isLong= */ true), account);
            addCarrier(ResourceIds.getGroupLimit(group, contract.product(), /* isLong= */ false), account);
        }
    }

    private void addCarrier(long groupLimit, int account) {
        carriersByGroupLimit
                .computeIfAbsent(groupLimit, (long resource) -> new BitSet())
                .set(referenceData.getAccountGateway(account));
    }
}
