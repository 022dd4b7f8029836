package io.tidemark.gateway.close;

import io.tidemark.gateway.state.AccountState;
import io.tidemark.gateway.state.AccountStates;
import io.tidemark.gateway.state.Contracts;
import io.tidemark.gateway.state.GatewayMember;
import io.tidemark.gateway.state.Order;
import io.tidemark.gateway.state.OrderTable;

/**
 * Follows the closes that were entered or replaced during an exemption, and so secured no loss. After a revocation, {@code CancelScan}
 * cancels each whose loss needs funds.
 */
public final class ExemptCloses {
    private final AccountStates accounts;
    private final Contracts contracts;
    private final CloseReserves reserves;

    public ExemptCloses(AccountStates accounts, Contracts contracts, CloseReserves reserves) {
        this.contracts = contracts;
        this.accounts = accounts;
        this.reserves = reserves;
    }

    /** Follows each new version of {@code order}. */
    public void onVersionAdded(Order order, AccountState account) {
        if (!order.isOpening && reserves.getExits().isExempt(account.member)) {
            setExempt(order, account, true);
        }
    }

    public void onOrderEnded(Order order, AccountState account) {
        setExempt(order, account, false);
    }

    /** Returns whether a close of a revoked exemption is neither reviewed nor ended. */
    public boolean awaitsReview(GatewayMember member) {
        return member.exemptCloseCount > 0 && !reserves.getExits().isExempt(member);
    }

    /** Returns whether to cancel {@code order}. A close of a revoked exemption that may stay becomes an ordinary one. */
    public boolean reviewOrder(Order order) {
        if (!order.isExempt) {
            return false;
        }
        AccountState account = accounts.getAccount(order.account);
        if (!awaitsReview(account.member)) {
            return false;
        }
        boolean isUnfunded = !order.isOpening
                && contracts.computeUnsecuredLoss(order, /* keepsRetention= */ account.reserve.hasConfirmedLots) > 0;
        setExempt(order, account, isUnfunded);
        return isUnfunded;
    }

    /** Counts the closes of the restored {@code orders}. The exemptions must be restored first. */
    public void restoreCounts(OrderTable orders) {
        for (Order order : orders.listOrders()) {
            AccountState account = accounts.getAccount(order.account);
            account.member.exemptCloseCount += order.isExempt ? 1 : 0;
        }
    }

    private static void setExempt(Order order, AccountState account, boolean isExempt) {
        if (order.isExempt != isExempt) {
            order.isExempt = isExempt;
            account.member.exemptCloseCount += isExempt ? 1 : -1;
        }
    }
}
