package io.tidemark.reference.warning;

import io.tidemark.protocol.admin.LimitUse;
import io.tidemark.protocol.admin.Scope;
import io.tidemark.protocol.wire.LimitKind;
import io.tidemark.reference.ReferenceData;
import java.util.Comparator;

/** Identifies a member's funds, its margin call, or one limit. Keys sort by their owner. */
public record LimitKey(Scope scope, int owner, LimitKind kind, int product) implements Comparable<LimitKey> {
    public static final int NO_PRODUCT = -1;

    private static final Comparator<LimitKey> ORDER = Comparator.comparing(LimitKey::scope)
            .thenComparingInt(LimitKey::owner)
            .thenComparingInt(LimitKey::product)
            .thenComparing(LimitKey::kind);

    public static LimitKey createForMoney(Scope scope, int owner, LimitKind kind) {
        return new LimitKey(scope, owner, kind, NO_PRODUCT);
    }

    public static LimitKey createForLots(Scope scope, int owner, int product, boolean isLong) {
        return new LimitKey(scope, owner, isLong ? LimitKind.LONG_POSITION : LimitKind.SHORT_POSITION, product);
    }

    /** Returns the lowest key of {@code owner}. */
    static LimitKey createFirst(Scope scope, int owner) {
        return createForMoney(scope, owner, LimitKind.MARGIN_CALL);
    }

    @Override
    public int compareTo(LimitKey other) {
        return ORDER.compare(this, other);
    }

    /** A shard can warn about an owner or a product before its addition has reached a gateway. */
    public boolean isKnownIn(ReferenceData data) {
        int ownerCount = switch (scope) {
            case MEMBER -> data.getMemberCount();
            case GROUP -> data.getGroupCount();
            case ACCOUNT -> data.getAccountCount();
        };
        return owner < ownerCount && product < data.getProductCount();
    }

    LimitUse createRow(ReferenceData data, long used, long limit, int level, long timeUs) {
        String name = switch (scope) {
            case MEMBER -> data.getMember(owner).name();
            case GROUP -> data.getGroupName(owner);
            case ACCOUNT -> data.getAccountName(owner);
        };
        return LimitUse.create(
                scope,
                name,
                kind,
                product == NO_PRODUCT ? null : data.getProduct(product).name(),
                used,
                limit,
                level,
                timeUs);
    }
}
