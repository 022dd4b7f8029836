package io.tidemark.ledger;

import io.tidemark.escrow.OpeningAllocation;
import io.tidemark.escrow.Pool;
import io.tidemark.escrow.ResourceIds;
import io.tidemark.margin.Contract;
import io.tidemark.margin.LimitScope;
import io.tidemark.margin.ReferenceData;
import io.tidemark.margin.ReferenceUpdate;
import io.tidemark.protocol.admin.LedgerLimit;
import io.tidemark.protocol.admin.LedgerRequest;
import io.tidemark.protocol.admin.Scope;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.protocol.wire.FillReportDecoder;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The position limits of a shard's members and account groups, in weighted lots. */
final class PositionLimits {
    private record Usage(long resource, double heldFraction) {}

    private static final Comparator<Usage> LEAST_USED_FIRST =
            Comparator.comparingDouble(Usage::heldFraction).thenComparingLong(usage -> -usage.resource());

    private final Shard shard;

    PositionLimits(Shard shard) {
        this.shard = shard;
    }

    static LimitScope toLimitScope(Scope scope) {
        return switch (scope) {
            case MEMBER -> LimitScope.MEMBER;
            case GROUP -> LimitScope.GROUP;
            case ACCOUNT -> throw new InvalidInputException("scope of a position limit must be member or group");
        };
    }

    /** Settles the lots of an opening fill, or lends those of a closing fill to the account's gateway. */
    void applyFill(FillReportDecoder fill) {
        ReferenceData referenceData = shard.getReferenceData();
        applyFill(fill, LimitScope.MEMBER, referenceData.getAccountMember(fill.account()));
        applyFill(fill, LimitScope.GROUP, referenceData.getAccountGroup(fill.account()));
    }

    /** Applies a new default limit and returns the resources being recalled. */
    List<Long> applyDefault(ReferenceUpdate.SetDefaultLimit update) {
        int product = shard.getReferenceData().requireProduct(update.product());
        return recallSlices(shard.listOwners(update.scope())
                .boxed()
                .flatMapToLong(owner -> listSides(update.scope(), owner, product))
                .filter(resource -> getLimit(resource) == update.limit())
                // An unused pool reads the current limit when it is derived.
                .filter(resource -> shard.lender.findPool(resource) != null
                        || shard.opening.getCommitted(resource) > update.limit()));
    }

    /** Applies one owner's new limit and returns the resources being recalled. */
    List<Long> applyOverride(ReferenceUpdate.SetLimitOverride update) {
        int owner = requireOwner(update.scope(), update.owner());
        int product = shard.getReferenceData().requireProduct(update.product());
        return shard.isOwnerOf(owner) ? recallSlices(listSides(update.scope(), owner, product)) : List.of();
    }

    List<LedgerLimit> listLimits(LedgerRequest.ListLimits query) {
        PriorityQueue<Usage> mostUsed = new PriorityQueue<>(LEAST_USED_FIRST);
        selectUsages(query).forEach(usage -> {
            if (mostUsed.size() < query.maxCount()) {
                mostUsed.add(usage);
            } else if (!mostUsed.isEmpty() && LEAST_USED_FIRST.compare(usage, mostUsed.element()) > 0) {
                mostUsed.remove();
                mostUsed.add(usage);
            }
        });
        return mostUsed.stream()
                .sorted(LEAST_USED_FIRST.reversed())
                .map(usage -> describeLimit(usage.resource()))
                .toList();
    }

    private void applyFill(FillReportDecoder fill, LimitScope scope, int owner) {
        if (shard.isOwnerOf(owner)) {
            ReferenceData referenceData = shard.getReferenceData();
            Contract contract = referenceData.getContract(fill.contract());
            Pool pool = shard.lender.getPool(getResource(scope, owner, contract.product(), Members.isLongSide(fill)));
            shard.lender.settle(
                    pool,
                    referenceData.getAccountGateway(fill.account()),
                    fill.epoch(),
                    Members.getPositionChange(fill) * contract.weight());
        }
    }

    /** Returns all limits of the query's owner, or without an owner, the limits under which lots are held. */
    private Stream<Usage> selectUsages(LedgerRequest.ListLimits query) {
        LimitScope scope = query.scope() == null ? null : toLimitScope(query.scope());
        if (query.id() != null) {
            if (scope == null) {
                throw new InvalidInputException("scope is required with id");
            }
            int owner = requireOwner(scope, query.id());
            return IntStream.range(
                            0, shard.isOwnerOf(owner) ? shard.getReferenceData().getProductCount() : 0)
                    .boxed()
                    .flatMapToLong(product -> listSides(scope, owner, product))
                    .mapToObj(resource -> computeUsage(
                            resource, shard.lender.peekPool(resource).getSettled()));
        }
        LongPredicate isSelected =
                resource -> !ResourceIds.isFunds(resource) && (scope == null || scope == getScope(resource));
        return Stream.concat(
                shard.lender.getPools().stream()
                        .filter(pool -> pool.getSettled() > 0 && isSelected.test(pool.getResource()))
                        .map(pool -> computeUsage(pool.getResource(), pool.getSettled())),
                shard.opening
                        .listCarriedResources()
                        .filter(resource -> isSelected.test(resource)
                                && shard.isOwnerOf(ResourceIds.getOwner(resource))
                                && shard.lender.findPool(resource) == null)
                        .mapToObj(resource -> computeUsage(resource, shard.opening.getSettled(resource))));
    }

    private Usage computeUsage(long resource, long heldLots) {
        return new Usage(resource, LedgerLimit.computeHeldFraction(heldLots, getLimit(resource)));
    }

    private LedgerLimit describeLimit(long resource) {
        ReferenceData referenceData = shard.getReferenceData();
        Pool pool = shard.lender.peekPool(resource);
        return new LedgerLimit(
                Scope.valueOf(getScope(resource).name()),
                referenceData.getOwnerName(getScope(resource), ResourceIds.getOwner(resource)),
                referenceData.getProduct(ResourceIds.getProduct(resource)).name(),
                ResourceIds.isLong(resource),
                resource,
                getLimit(resource),
                pool.getSettled(),
                pool.getOutstanding());
    }

    private List<Long> recallSlices(LongStream resources) {
        List<Long> recalled = resources.boxed().toList();
        for (long resource : recalled) {
            Pool pool = shard.lender.getPool(resource);
            shard.lender.setCapacityTarget(pool, getLimit(resource));
            shard.lender.startRecall(pool);
        }
        return recalled;
    }

    private long getLimit(long resource) {
        return OpeningAllocation.getPositionLimit(shard.getReferenceData(), resource);
    }

    private int requireOwner(LimitScope scope, String name) {
        return scope == LimitScope.MEMBER
                ? shard.getReferenceData().requireMember(name)
                : shard.getReferenceData().requireGroup(name);
    }

    private static LimitScope getScope(long resource) {
        return ResourceIds.isGroupLimit(resource) ? LimitScope.GROUP : LimitScope.MEMBER;
    }

    private static LongStream listSides(LimitScope scope, int owner, int product) {
        return LongStream.of(
                getResource(scope, owner, product, /* isLong= */ true),
                getResource(scope, owner, product, /* isLong= */ false));
    }

    private static long getResource(LimitScope scope, int owner, int product, boolean isLong) {
        return scope == LimitScope.MEMBER
                ? ResourceIds.getMemberLimit(owner, product, isLong)
                : ResourceIds.getGroupLimit(owner, product, isLong);
    }
}
