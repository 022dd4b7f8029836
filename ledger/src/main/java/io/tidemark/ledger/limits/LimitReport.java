package io.tidemark.ledger.limits;

import io.tidemark.escrow.lender.Pool;
import io.tidemark.escrow.policy.ResourceIds;
import io.tidemark.ledger.state.Shard;
import io.tidemark.protocol.admin.LedgerLimit;
import io.tidemark.protocol.admin.LedgerRequest;
import io.tidemark.protocol.admin.Page;
import io.tidemark.protocol.admin.Scope;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.model.Bounds;
import io.tidemark.reference.model.LimitScope;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.IntPredicate;

/** Builds one page of a shard's most used position limits. It changes no state. */
public final class LimitReport {
    /** Bounds the time for which a page occupies the event loop. */
    static final int SCANNED_LIMITS_PER_PAGE = 4_096;

    private record Usage(long resource, double heldFraction) {}

    private static final Comparator<Usage> LEAST_USED_FIRST =
            Comparator.comparingDouble(Usage::heldFraction).thenComparingLong(usage -> -usage.resource());

    private final Shard shard;
    private final PositionLimits limits;
    private final LedgerRequest.ListLimits query;
    private final PriorityQueue<Usage> mostUsed = new PriorityQueue<>(LEAST_USED_FIRST);

    public LimitReport(Shard shard, PositionLimits limits, LedgerRequest.ListLimits query) {
        this.shard = shard;
        this.limits = limits;
        this.query = query;
    }

    /** Ranks all limits of the query's owner, or without an owner, the limits under which lots are held. */
    public Page<LedgerLimit> readPage() {
        LimitScope scope = query.scope() == null ? null : LimitScope.fromScope(query.scope());
        List<LimitScope> scopes = scope == null ? List.of(LimitScope.values()) : List.of(scope);
        if (query.id() == null) {
            return query.resources() == null
                    ? scanUsedLimits(scopes)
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
        return createPage();
    }

    /** Skips the ids that are not limits of this shard. */
    private Page<LedgerLimit> rankResources(
            Collection<Long> resources, List<LimitScope> scopes, IntPredicate isSelected) {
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
        return createPage();
    }

    private int getOwnerCount(LimitScope scope) {
        return scope == LimitScope.MEMBER
                ? shard.getReferenceData().getMemberCount()
                : shard.getReferenceData().getGroupCount();
    }

    private static LimitScope getScope(long resource) {
        return ResourceIds.isGroupLimit(resource) ? LimitScope.GROUP : LimitScope.MEMBER;
    }

    /** The cursor's key selects one of the lender's lists, and its index a position in that. */
    private Page<LedgerLimit> scanUsedLimits(List<LimitScope> scopes) {
        List<List<Long>> lists = shard.lender.viewUsedResources(shard.index);
        Bounds.checkRange("start.key", query.start().key(), 0, lists.size() - 1);
        Set<Long> resources = new LinkedHashSet<>();
        int remainingCount = SCANNED_LIMITS_PER_PAGE;
        int start = Math.max(0, query.start().index());
        Page.Cursor next = null;
        for (int listIndex = (int) query.start().key(); listIndex < lists.size() && next == null; listIndex++) {
            List<Long> list = lists.get(listIndex);
            List<Long> unread = list.subList(Math.min(start, list.size()), list.size());
            int count = Math.min(unread.size(), remainingCount);
            resources.addAll(unread.subList(0, count));
            next = count < unread.size() ? new Page.Cursor(start + count, listIndex) : null;
            remainingCount -= count;
            start = 0;
        }
        return new Page<>(rankResources(resources, scopes, owner -> true).rows(), next);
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

    private Page<LedgerLimit> createPage() {
        return new Page<>(
                mostUsed.stream()
                        .sorted(LEAST_USED_FIRST.reversed())
                        .map(usage -> describeLimit(usage.resource()))
                        .toList(),
                null);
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
