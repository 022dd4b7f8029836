package io.tidemark.ledger.warning;

import io.tidemark.escrow.policy.ResourceIds;
import io.tidemark.ledger.state.LedgerMember;
import io.tidemark.ledger.state.Members;
import io.tidemark.ledger.state.Shard;
import io.tidemark.protocol.admin.LimitUse;
import io.tidemark.protocol.admin.Page;
import io.tidemark.protocol.admin.Scope;
import io.tidemark.protocol.admin.UsageQuery;
import io.tidemark.protocol.wire.LimitKind;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.model.LimitScope;
import io.tidemark.reference.warning.LimitKey;
import io.tidemark.reference.warning.WarningBoard;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Lists the warnings and the uses of a shard's members and account groups. It changes no state. */
record ShardUsageReader(Shard shard, Members members, ResourceUses uses, WarningBoard board)
        implements UsageQuery.UsageReader {
    /** Bounds the time for which a page occupies the event loop. */
    private static final int SCANNED_LIMITS_PER_PAGE = 8_192;

    @Override
    public Page<LimitUse> listWarnings(UsageQuery.ListWarnings query, @Nullable IntPredicate accounts) {
        ReferenceData data = shard.getReferenceData();
        if (query.member() == null) {
            return board.readPage(query, data, key -> accounts == null);
        }
        int member = data.requireMember(query.member());
        BitSet groups = findGroups(member, IntStream.range(0, data.getAccountCount()));
        return board.readPage(
                query,
                data,
                key -> accounts == null
                        && (key.scope() == Scope.MEMBER ? key.owner() == member : groups.get(key.owner())));
    }

    /** The first page has the member. A cursor has the next group plus 1. */
    @Override
    public Page<LimitUse> listUsage(UsageQuery.ListUsage query, @Nullable IntPredicate accounts) {
        ReferenceData data = shard.getReferenceData();
        int member = data.requireMember(query.member());
        int[] products = query.product() == null
                ? IntStream.range(0, data.getProductCount()).toArray()
                : new int[] {data.requireProduct(query.product())};
        List<LimitUse> rows = new ArrayList<>();
        if (accounts != null) {
            return new Page<>(rows, null);
        }
        BitSet groups = findGroups(
                member,
                query.account() == null
                        ? IntStream.range(0, data.getAccountCount())
                        : IntStream.of(data.requireOwnAccount(member, query.account(), account -> true)));
        if (query.start().index() <= 0 && shard.isOwnerOf(member)) {
            addFunds(members.getMember(member), rows);
            addLimits(LimitScope.MEMBER, member, products, query, rows);
        }
        int scannedCount = 0;
        for (int group = groups.nextSetBit(Math.max(1, query.start().index()) - 1);
                group >= 0;
                group = groups.nextSetBit(group + 1)) {
            if (scannedCount >= SCANNED_LIMITS_PER_PAGE || rows.size() >= Page.MAX_ROW_COUNT) {
                return new Page<>(rows, new Page.Cursor(group + 1, 0));
            }
            addLimits(LimitScope.GROUP, group, products, query, rows);
            scannedCount += 2 * products.length;
        }
        return new Page<>(rows, null);
    }

    /** Returns this shard's groups among those of the accounts of {@code member}. */
    private BitSet findGroups(int member, IntStream accounts) {
        ReferenceData data = shard.getReferenceData();
        var groups = new BitSet();
        accounts.filter(account -> data.getAccountMember(account) == member)
                .map(data::getAccountGroup)
                .filter(shard::isOwnerOf)
                .forEach(groups::set);
        return groups;
    }

    private void addFunds(LedgerMember member, List<LimitUse> rows) {
        LimitKey marginCall = LimitKey.createForMoney(Scope.MEMBER, member.index, LimitKind.MARGIN_CALL);
        if (board.getLevel(marginCall) > 0) {
            rows.add(board.createRow(
                    shard.getReferenceData(),
                    marginCall,
                    members.computeRequirement(member),
                    member.getMarkedEquity()));
        }
        rows.add(createRow(ResourceIds.getFunds(member.index)));
    }

    private void addLimits(
            LimitScope scope, int owner, int[] products, UsageQuery.ListUsage query, List<LimitUse> rows) {
        IntStream.of(products)
                .boxed()
                .flatMapToLong(product -> LongStream.of(
                        ResourceIds.getLimit(scope, owner, product, /* isLong= */ true),
                        ResourceIds.getLimit(scope, owner, product, /* isLong= */ false)))
                .filter(resource -> query.product() != null || uses.computeUse(resource) > 0)
                .forEach(resource -> rows.add(createRow(resource)));
    }

    private LimitUse createRow(long resource) {
        return board.createRow(
                shard.getReferenceData(),
                ResourceUses.toKey(resource),
                uses.computeUse(resource),
                uses.getLimit(resource));
    }
}
