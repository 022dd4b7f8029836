package io.tidemark.gateway;

/**
 * Follows the closes that were entered or replaced during an exemption, and so secured no loss. After a revocation, {@link CancelScan}
 * cancels each whose loss needs funds.
 */
final class ExemptCloses {
    private final AccountStates accounts;
    private final CloseReserves reserves;

    ExemptCloses(AccountStates accounts, CloseReserves reserves) {
        this.accounts = accounts;
        this.reserves = reserves;
    }

    /** Follows each new version of {@code order}. */
    void onVersionAdded(Order order, AccountState account) {
        if (!order.isOpening && reserves.getExits().isExempt(account.member)) {
            setExempt(order, account, true);
        }
    }

    void onOrderEnded(Order order, AccountState account) {
        setExempt(order, account, false);
    }

    /** Returns whether a close of a revoked exemption is neither reviewed nor ended. */
    boolean awaitsReview(GatewayMember member) {
        return member.exemptCloseCount > 0 && !reserves.getExits().isExempt(member);
    }

    /** Returns whether to cancel {@code order}. A close of a revoked exemption that may stay becomes an ordinary one. */
    boolean reviewOrder(Order order) {
        if (!order.isExempt) {
            return false;
        }
        AccountState account = accounts.getAccount(order.account);
        if (!awaitsReview(account.member)) {
            return false;
        }
        boolean isUnfunded = !order.isOpening && hasUnsecuredVersion(order, account);
        setExempt(order, account, isUnfunded);
        return isUnfunded;
    }

    /** Counts the closes of the restored {@code orders}. The exemptions must be restored first. */
    void restoreCounts(OrderTable orders) {
        for (Order order : orders.listOrders()) {
            AccountState account = accounts.getAccount(order.account);
            account.member.exemptCloseCount += order.isExempt ? 1 : 0;
        }
    }

    private boolean hasUnsecuredVersion(Order close, AccountState account) {
        for (UnconfirmedRequest version = close.firstPending; version != null; version = version.next) {
            if (version.kind == UnconfirmedRequest.Kind.AMENDMENT
                    && !version.isOpening
                    && computeLotLoss(close, account, version.price) > version.lotMargin) {
                return true;
            }
        }
        return computeLotLoss(close, account, close.price) > close.lotMargin;
    }

    private long computeLotLoss(Order close, AccountState account, long price) {
        return reserves.computeSecuredLoss(
                account, close.contract, close.isLongSide(), close.heldLots, /* ownLots= */ close.heldLots, price);
    }

    private static void setExempt(Order order, AccountState account, boolean isExempt) {
        if (order.isExempt != isExempt) {
            order.isExempt = isExempt;
            account.member.exemptCloseCount += isExempt ? 1 : -1;
        }
    }
}
