package io.tidemark.ledger.warning;

import io.tidemark.escrow.lender.Pool;
import io.tidemark.escrow.policy.OpeningAllocation;
import io.tidemark.escrow.policy.ResourceIds;
import io.tidemark.ledger.state.LedgerMember;
import io.tidemark.ledger.state.Members;
import io.tidemark.ledger.state.Shard;
import io.tidemark.ledger.state.WideSum;
import io.tidemark.protocol.admin.Scope;
import io.tidemark.protocol.wire.LimitKind;
import io.tidemark.reference.model.LimitScope;
import io.tidemark.reference.warning.LimitKey;

/** Computes the use and the limit of a shard's funds and position limits. It changes no state. */
record ResourceUses(Shard shard, Members members) {
    long computeUse(long resource) {
        if (!ResourceIds.isFunds(resource)) {
            return shard.lender.getSettled(resource) + shard.uses.getWorkingLots(resource);
        }
        Pool pool = shard.lender.peekPool(resource);
        return WideSum.clampResult(
                Math.max(0, getMember(resource).getMargin()) + pool.getBlocked() + shard.uses.sumFrozen(pool));
    }

    long getLimit(long resource) {
        return ResourceIds.isFunds(resource)
                ? getMember(resource).getTargetEquity()
                : OpeningAllocation.getPositionLimit(shard.getReferenceData(), resource);
    }

    static LimitKey toKey(long resource) {
        Scope scope = ResourceIds.isGroupLimit(resource) ? Scope.GROUP : Scope.MEMBER;
        return ResourceIds.isFunds(resource)
                ? LimitKey.createForMoney(scope, ResourceIds.getOwner(resource), LimitKind.FUNDS)
                : LimitKey.createForLots(
                        scope,
                        ResourceIds.getOwner(resource),
                        ResourceIds.getProduct(resource),
                        ResourceIds.isLong(resource));
    }

    static long toResource(LimitKey key) {
        return key.product() == LimitKey.NO_PRODUCT
                ? ResourceIds.getFunds(key.owner())
                : ResourceIds.getLimit(
                        LimitScope.fromScope(key.scope()),
                        key.owner(),
                        key.product(),
                        key.kind() == LimitKind.LONG_POSITION);
    }

    private LedgerMember getMember(long resource) {
        return members.getMember(ResourceIds.getOwner(resource));
    }
}
