package io.tidemark.gateway.warning;

import io.tidemark.gateway.order.AccountUsage;
import io.tidemark.gateway.state.AccountState;
import io.tidemark.gateway.state.Contracts;
import io.tidemark.gateway.state.OrderedLots;
import io.tidemark.gateway.state.Positions;
import io.tidemark.protocol.admin.AccountLimit;
import io.tidemark.protocol.admin.LimitUse;
import io.tidemark.protocol.admin.Scope;
import io.tidemark.protocol.wire.LimitKind;
import io.tidemark.reference.exchange.PositionStore;
import io.tidemark.reference.limits.LimitTable;
import io.tidemark.reference.warning.LimitKey;
import io.tidemark.reference.warning.WarningLevels;
import java.util.BitSet;
import java.util.function.Consumer;

/** Reads the use and the limit behind the keys of this gateway's accounts. It changes no replicated state. */
public record AccountUses(Contracts contracts, Positions positions, AccountUsage usage) {
    public long computeUse(AccountState account, LimitKey key) {
        return key.kind() == LimitKind.CREDIT
                ? usage.computeCreditUse(account)
                : usage.computeLots(account, key.product(), key.kind() == LimitKind.LONG_POSITION);
    }

    /** Returns {@link LimitUse#NO_LIMIT} if there is none. */
    public long getLimit(AccountState account, LimitKey key) {
        LimitTable limits = account.limits == null ? LimitTable.EMPTY : account.limits;
        long limit = key.kind() == LimitKind.CREDIT
                ? limits.getCredit()
                : getPositionLimit(limits, key.product(), key.kind() == LimitKind.LONG_POSITION);
        return limit == LimitTable.NO_LIMIT ? LimitUse.NO_LIMIT : limit;
    }

    /** Returns the products in which the account has a position or an order. */
    public BitSet findProducts(AccountState account) {
        var products = new BitSet();
        PositionStore heldLots = positions.getHeldLots();
        for (int entry = 0; entry < heldLots.getEntryCount(account.index); entry++) {
            products.set(contracts.getProduct(heldLots.getEntryContract(account.index, entry)));
        }
        OrderedLots orderedLots = positions.getOrderedLots();
        for (int row = account.firstOrderedRow; row != OrderedLots.NO_ROW; row = orderedLots.getNextRow(row)) {
            products.set(contracts.getProduct(orderedLots.getContract(row)));
        }
        return products;
    }

    /** Passes each key that may have reached a level to {@code visitor}. An account far below its limits takes constant time. */
    void visitCandidates(AccountState account, LimitTable limits, Consumer<LimitKey> visitor) {
        if (mayReachLevel(usage.computeCreditBound(account), limits.getCredit())) {
            visitor.accept(LimitKey.createForMoney(Scope.ACCOUNT, account.index, LimitKind.CREDIT));
        }
        visitPositionCandidates(account, limits, /* isLong= */ true, visitor);
        visitPositionCandidates(account, limits, /* isLong= */ false, visitor);
    }

    private void visitPositionCandidates(
            AccountState account, LimitTable limits, boolean isLong, Consumer<LimitKey> visitor) {
        long bound = usage.computeLotsBound(account, isLong);
        if (bound > 0
                && (limits.getProductCount() > 0
                        || mayReachLevel(bound, getPositionLimit(limits, LimitTable.ALL_PRODUCTS, isLong)))) {
            findProducts(account).stream()
                    .filter(product -> mayReachLevel(bound, getPositionLimit(limits, product, isLong)))
                    .forEach(product ->
                            visitor.accept(LimitKey.createForLots(Scope.ACCOUNT, account.index, product, isLong)));
        }
    }

    private static boolean mayReachLevel(long useBound, long limit) {
        return limit != LimitTable.NO_LIMIT && WarningLevels.computeReachedLevel(useBound, limit) > 0;
    }

    private static long getPositionLimit(LimitTable limits, int product, boolean isLong) {
        return limits.getLimit(isLong ? AccountLimit.Kind.MAX_LONG : AccountLimit.Kind.MAX_SHORT, product);
    }
}
