package io.tidemark.ledger;

import io.tidemark.escrow.Pool;
import io.tidemark.escrow.ResourceIds;
import io.tidemark.margin.LimitScope;
import io.tidemark.margin.ReferenceData;
import io.tidemark.protocol.admin.LedgerLimit;
import io.tidemark.protocol.admin.LedgerRequest;
import io.tidemark.protocol.admin.Page;
import io.tidemark.protocol.admin.Scope;
import io.tidemark.protocol.base.InvalidInputException;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Builds one page of a shard's most used position limits. It changes no state. */
final class LimitReport {
    /** Bounds the time for which a page occupies the event loop. */
    static final int SCANNED_LIMITS_PER_PAGE = 4_096;

    private record Usage(long resource, double heldFraction) {}

    private static final Comparator<Usage> LEAST_USED_FIRST =
            Comparator.comparingDouble(Usage::heldFraction).thenComparingLong(usage -> -usage.resource());

    private final Shard shard;
    private final PositionLimits limits;
    private final LedgerRequest.ListLimits query;
    private final PriorityQueue<Usage> mostUsed = new PriorityQueue<>(LEAST_USED_FIRST);

    LimitReport(Shard shard, PositionLimits limits, LedgerRequest.ListLimits query) {
        this.shard = shard;
        this.limits = limits;
        this.query = query;
    }

    /** Ranks all limits of the query's owner, or without an owner, the limits under which lots are held. */
    Page<LedgerLimit> readPage() {
        LimitScope scope = query.scope() == null ? null : LimitScope.fromScope(query.scope());
        List<LimitScope> scopes = scope == null ? List.of(LimitScope.values()) : List.of(scope);
        if (query.id() == null) {
            return query.resources() == null
                    ? scanOwners(scopes)
                    : rankResources(query.resources(), scopes, owner -> true);
        }
        if (scope == null) {
            throw new InvalidInputException("scope is required with id");
        }
        int selectedOwner = limits.requireOwner(scope, query.id());
        if (query.resources() != null) {
            return rankResources(query.resources(), scopes, owner -> owner == selectedOwner);
        }
        rankLimits(scope, selectedOwner);
        return createPage(null);
    }

    /** Skips the ids that are not limits of this shard. */
    private Page<LedgerLimit> rankResources(List<Long> resources, List<LimitScope> scopes, IntPredicate isSelected) {
        for (long resource : resources) {
            LimitScope scope = getScope(resource);
            int owner = ResourceIds.getOwner(resource);
            int product = ResourceIds.getProduct(resource);
            boolean isKnownLimit = shard.isOwnerOf(owner)
                    && owner < getOwnerCount(scope)
                    && product < shard.getReferenceData().getProductCount()
                    && resource == ResourceIds.getLimit(scope, owner, product, ResourceIds.isLong(resource));
            if (isKnownLimit && scopes.contains(scope) && isSelected.test(owner)) {
                rankLimit(resource);
            }
        }
        return createPage(null);
    }

    private int getOwnerCount(LimitScope scope) {
        return scope == LimitScope.MEMBER
                ? shard.getReferenceData().getMemberCount()
                : shard.getReferenceData().getGroupCount();
    }

    private static LimitScope getScope(long resource) {
        return ResourceIds.isGroupLimit(resource) ? LimitScope.GROUP : LimitScope.MEMBER;
    }

    private Page<LedgerLimit> scanOwners(List<LimitScope> scopes) {
        int limitsPerIndex = 2 * scopes.size() * shard.getReferenceData().getProductCount();
        long indexCount = (long) Math.max(1, SCANNED_LIMITS_PER_PAGE / limitsPerIndex) * shard.layout.shardCount();
        int start = Math.max(0, query.start().index());
        long end = start + indexCount;
        boolean hasNextPage = false;
        for (LimitScope scope : scopes) {
            int ownerCount = getOwnerCount(scope);
            for (int owner = start; owner < Math.min(end, ownerCount); owner++) {
                rankLimits(scope, owner);
            }
            hasNextPage |= end < ownerCount;
        }
        return createPage(hasNextPage ? new Page.Cursor((int) end, 0) : null);
    }

    private void rankLimits(LimitScope scope, int owner) {
        if (shard.isOwnerOf(owner)) {
            for (int product = 0; product < shard.getReferenceData().getProductCount(); product++) {
                rankLimit(ResourceIds.getLimit(scope, owner, product, /* isLong= */ true));
                rankLimit(ResourceIds.getLimit(scope, owner, product, /* isLong= */ false));
            }
        }
    }

    private void rankLimit(long resource) {
        long heldLots = shard.lender.getSettled(resource);
        if (heldLots > 0 || query.id() != null || query.resources() != null) {
            mostUsed.add(new Usage(resource, LedgerLimit.computeUsedFraction(heldLots, limits.getLimit(resource))));
            if (mostUsed.size() > query.maxCount()) {
                mostUsed.remove();
            }
        }
    }

    private Page<LedgerLimit> createPage(Page.@Nullable Cursor next) {
        return new Page<>(
                mostUsed.stream()
                        .sorted(LEAST_USED_FIRST.reversed())
                        .map(usage -> describeLimit(usage.resource()))
                        .toList(),
                next);
    }

    private LedgerLimit describeLimit(long resource) {
        ReferenceData referenceData = shard.getReferenceData();
        LimitScope scope = getScope(resource);
        Pool pool = shard.lender.peekPool(resource);
        return new LedgerLimit(
                Scope.valueOf(scope.name()),
                referenceData.getOwnerName(scope, ResourceIds.getOwner(resource)),
                referenceData.getProduct(ResourceIds.getProduct(resource)).name(),
                ResourceIds.isLong(resource),
                resource,
                limits.getLimit(resource),
                pool.getSettled(),
                pool.getOutstanding());
    }
}
