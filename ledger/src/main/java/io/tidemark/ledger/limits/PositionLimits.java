package io.tidemark.ledger.limits;

import io.tidemark.escrow.lender.Pool;
import io.tidemark.escrow.policy.OpeningAllocation;
import io.tidemark.escrow.policy.ResourceIds;
import io.tidemark.ledger.state.Members;
import io.tidemark.ledger.state.Shard;
import io.tidemark.protocol.wire.CorrectionEndDecoder;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.FillReportDecoder;
import io.tidemark.protocol.wire.HeldLotsChangeEncoder;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.ReferenceUpdate;
import io.tidemark.reference.exchange.PositionStore;
import io.tidemark.reference.model.Contract;
import io.tidemark.reference.model.LimitScope;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** The position limits of a shard's members and account groups, in weighted lots. */
public final class PositionLimits {
    private final Shard shard;

    public PositionLimits(Shard shard) {
        this.shard = shard;
    }

    /** Settles the lots of an opening fill against the loans that covered them, or lends those of a closing fill to the account's gateway. */
    public void applyFill(int engineGroup, FillReportDecoder fill) {
        ReferenceData referenceData = shard.getReferenceData();
        applyFill(engineGroup, fill, LimitScope.MEMBER, referenceData.getAccountMember(fill.account()));
        applyFill(engineGroup, fill, LimitScope.GROUP, referenceData.getAccountGroup(fill.account()));
    }

    /** Applies a new default limit and returns the resources being recalled. */
    public List<Long> applyDefault(ReferenceUpdate.SetDefaultLimit update) {
        int product = shard.getReferenceData().requireProduct(update.product());
        shard.listOwners(update.scope())
                .forEach(owner -> listSides(update.scope(), owner, product).forEach(shard.uses.changes::addResource));
        return recallSlices(shard.listOwners(update.scope())
                .boxed()
                .flatMapToLong(owner -> listSides(update.scope(), owner, product))
                .filter(resource -> getLimit(resource) == update.limit())
                // An unused pool reads the current limit when it is derived.
                .filter(resource ->
                        shard.lender.hasPool(resource) || shard.opening.getCommitted(resource) > update.limit()));
    }

    /** Applies one owner's new limit and returns the resources being recalled. */
    public List<Long> applyOverride(ReferenceUpdate.SetLimitOverride update) {
        int owner = requireOwner(update.scope(), update.owner());
        int product = shard.getReferenceData().requireProduct(update.product());
        return shard.isOwnerOf(owner) ? recallSlices(listSides(update.scope(), owner, product)) : List.of();
    }

    /** Recalls the limits that the fills of a bust have taken beyond their capacity, and returns them. */
    public List<Long> recallExceededLimits(CorrectionEndDecoder end) {
        int product = shard.getReferenceData().getContract(end.contract()).product();
        return recallExceededLimits(LongStream.concat(
                listLimits(end.longAccount(), product, /* isLong= */ true),
                listLimits(end.shortAccount(), product, /* isLong= */ false)));
    }

    /** Does the same for the group that an account has joined, which may be {@link ReferenceData#NO_GROUP}. */
    public List<Long> recallExceededLimits(int group) {
        int productCount =
                group == ReferenceData.NO_GROUP ? 0 : shard.getReferenceData().getProductCount();
        return recallExceededLimits(IntStream.range(0, productCount)
                .boxed()
                .flatMapToLong(product -> listSides(LimitScope.GROUP, group, product)));
    }

    /** Reports the account's lots to the shards of {@code previousGroup} and of its current group. Only its member's shard has any. */
    public void moveHeldLots(int account, int previousGroup, PositionStore positions) {
        ReferenceData data = shard.getReferenceData();
        for (int entry = 0; entry < positions.getEntryCount(account); entry++) {
            Contract contract = data.getContract(positions.getEntryContract(account, entry));
            for (boolean isLong : new boolean[] {true, false}) {
                long lots = contract.weight()
                        * (isLong
                                ? positions.getEntryLongLots(account, entry)
                                : positions.getEntryShortLots(account, entry));
                sendHeldLots(previousGroup, contract.product(), isLong, -lots);
                sendHeldLots(data.getAccountGroup(account), contract.product(), isLong, lots);
            }
        }
    }

    private void sendHeldLots(int group, int product, boolean isLong, long weightedLots) {
        if (group != ReferenceData.NO_GROUP && weightedLots != 0) {
            shard.writer.send(
                    shard.layout.getShardGroup(shard.layout.getOwnerShard(group)),
                    shard.writer
                            .begin(new HeldLotsChangeEncoder())
                            .resource(ResourceIds.getGroupLimit(group, product, isLong))
                            .weightedLots(weightedLots));
        }
    }

    private List<Long> recallExceededLimits(LongStream resources) {
        return recallSlices(resources.filter(resource ->
                shard.lender.hasPool(resource) && shard.lender.getPool(resource).getPendingCapacity() > 0));
    }

    private LongStream listLimits(int account, int product, boolean isLong) {
        if (account < 0) {
            return LongStream.empty();
        }
        long memberLimit =
                ResourceIds.getMemberLimit(shard.getReferenceData().getAccountMember(account), product, isLong);
        int group = shard.getReferenceData().getAccountGroup(account);
        return group == ReferenceData.NO_GROUP
                ? LongStream.of(memberLimit)
                : LongStream.of(memberLimit, ResourceIds.getGroupLimit(group, product, isLong));
    }

    private void applyFill(int engineGroup, FillReportDecoder fill, LimitScope scope, int owner) {
        if (shard.isOwnerOf(owner)) {
            ReferenceData referenceData = shard.getReferenceData();
            Contract contract = referenceData.getContract(fill.contract());
            long resource = ResourceIds.getLimit(scope, owner, contract.product(), Members.isLongSide(fill));
            shard.uses.onFill(resource, fill, contract.weight());
            if (fill.reasonRaw() == Reason.TRADE_BUSTED.value() && fill.effect() == Effect.OPEN) {
                shard.lender.addHeldLots(resource, (long) fill.quantity() * contract.weight());
                return;
            }
            long engineLots = (long) Math.max(0, fill.engineQuantity()) * contract.weight();
            shard.lender.settleLots(resource, engineGroup, 0, engineLots);
            shard.lender.settleLots(
                    resource,
                    referenceData.getAccountGateway(fill.account()),
                    fill.epoch(),
                    Members.getPositionChange(fill) * contract.weight() - engineLots);
        }
    }

    private List<Long> recallSlices(LongStream resources) {
        List<Long> recalled = resources.boxed().toList();
        for (long resource : recalled) {
            Pool pool = shard.lender.getPool(resource);
            shard.lender.setCapacityTarget(pool, getLimit(resource));
            shard.lender.startRecall(pool);
            shard.uses.changes.addResource(resource);
        }
        return recalled;
    }

    long getLimit(long resource) {
        return OpeningAllocation.getPositionLimit(shard.getReferenceData(), resource);
    }

    int requireOwner(LimitScope scope, String name) {
        return scope == LimitScope.MEMBER
                ? shard.getReferenceData().requireMember(name)
                : shard.getReferenceData().requireGroup(name);
    }

    private static LongStream listSides(LimitScope scope, int owner, int product) {
        return LongStream.of(
                ResourceIds.getLimit(scope, owner, product, /* isLong= */ true),
                ResourceIds.getLimit(scope, owner, product, /* isLong= */ false));
    }
}
