package io.tidemark.gateway;

/**
 * Follows the closes that were entered or replaced during an exemption, and so secured no loss, and those whose loss a lower margin
 * no longer covers. Unless their member is exempt, {@link CancelScan} cancels each whose loss needs funds.
 */
final class ExemptCloses {
    private final AccountStates accounts;
    private final Contracts contracts;
    private final CloseReserves reserves;

    ExemptCloses(AccountStates accounts, Contracts contracts, CloseReserves reserves) {
        this.contracts = contracts;
        this.accounts = accounts;
        this.reserves = reserves;
    }

    /** Follows each new version of {@code order}. */
    void onVersionAdded(Order order, AccountState account) {
        if (!order.isOpening && reserves.getExits().isExempt(account.member)) {
            setExempt(order, account, true);
        }
    }

    /** Follows a lower margin of the contract of {@code order}. Returns whether the order now awaits a review. */
    boolean onMarginLowered(Order order) {
        AccountState account = accounts.getAccount(order.account);
        boolean isUnsecured = !order.isOpening && hasUnsecuredVersion(order, account);
        setExempt(order, account, order.isExempt || isUnsecured);
        return isUnsecured && awaitsReview(account.member);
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
                    && isUnsecured(close, account, version.price, version.lotMargin)) {
                return true;
            }
        }
        return isUnsecured(close, account, close.price, close.lotMargin);
    }

    /** The released margin that the reserve counts as retained secures no loss. */
    private boolean isUnsecured(Order close, AccountState account, long price, long lotMargin) {
        long uncoveredLoss = contracts.computeUncoveredLoss(close.contract, close.isBuy, price);
        boolean hasLoss = uncoveredLoss > -contracts.getPortfolio().getLotMargin(close.contract);
        return hasLoss && uncoveredLoss > (account.isRetained(close) ? lotMargin : Math.max(0, lotMargin));
    }

    private static void setExempt(Order order, AccountState account, boolean isExempt) {
        if (order.isExempt != isExempt) {
            order.isExempt = isExempt;
            account.member.exemptCloseCount += isExempt ? 1 : -1;
        }
    }
}
