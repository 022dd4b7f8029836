package io.tidemark.reference.warning;

import io.tidemark.protocol.user.AccountSet;
import io.tidemark.reference.ReferenceData;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Decides which users of one gateway see a warning. A user with a list of accounts sees only those accounts' warnings, and only an account's current gateway reports them. */
public final class WarningAudience {
    private final int gateway;
    private final Supplier<ReferenceData> referenceData;

    // A cache: by account group, the members that have one of its accounts on this gateway.
    private @Nullable ReferenceData cachedData;
    private Map<Integer, BitSet> membersByGroup = Map.of();
    private long groupVersion;
    private long moveCount;

    public WarningAudience(int gateway, Supplier<ReferenceData> referenceData) {
        this.gateway = gateway;
        this.referenceData = referenceData;
    }

    /** {@code members} selects the members that the user may read, and {@code accounts} is its list of accounts, or null. */
    public boolean isVisible(LimitKey key, IntPredicate members, @Nullable AccountSet accounts) {
        ReferenceData data = referenceData.get();
        if (!key.isKnownIn(data)) {
            return false;
        }
        return switch (key.scope()) {
            case ACCOUNT ->
                data.getAccountGateway(key.owner()) == gateway
                        && members.test(data.getAccountMember(key.owner()))
                        && (accounts == null || accounts.containsAccount(key.owner()));
            case MEMBER -> accounts == null && members.test(key.owner());
            case GROUP ->
                accounts == null
                        && getMembersByGroup().getOrDefault(key.owner(), new BitSet()).stream()
                                .anyMatch(members);
        };
    }

    /** Returns a number that rises whenever {@link #isVisible} may have other results for the same user. It is not replicated. */
    public long getVersion() {
        ReferenceData data = referenceData.get();
        getMembersByGroup();
        return groupVersion + moveCount + data.getProductCount() + data.getMemberCount();
    }

    private Map<Integer, BitSet> getMembersByGroup() {
        ReferenceData data = referenceData.get();
        if (data != cachedData) {
            Map<Integer, BitSet> current = new HashMap<>();
            moveCount = 0;
            for (int account = 0; account < data.getAccountCount(); account++) {
                moveCount += data.getMoveCount(account);
                if (data.getAccountGateway(account) == gateway
                        && data.getAccountGroup(account) != ReferenceData.NO_GROUP) {
                    current.computeIfAbsent(data.getAccountGroup(account), group -> new BitSet())
                            .set(data.getAccountMember(account));
                }
            }
            groupVersion += current.equals(membersByGroup) ? 0 : 1;
            membersByGroup = current;
            cachedData = data;
        }
        return membersByGroup;
    }
}
