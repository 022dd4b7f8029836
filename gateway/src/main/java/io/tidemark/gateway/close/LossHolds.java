package io.tidemark.gateway.close;

import io.tidemark.gateway.state.AccountState;
import io.tidemark.gateway.state.AccountStates;
import io.tidemark.gateway.state.Contracts;
import io.tidemark.gateway.state.Order;
import io.tidemark.gateway.state.OrderTable;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.model.MarginMath;

/**
 * A close leaves its loss to the margin that it releases. A lower margin frees part of that at the shard, so the shard <em>holds</em> what
 * the resting closes then lose beyond their margin.
 */
public final class LossHolds {
    private final AccountStates accounts;
    private final Contracts contracts;
    private final OrderTable orders;
    private final CloseReserves reserves;

    public LossHolds(AccountStates accounts, Contracts contracts, OrderTable orders, CloseReserves reserves) {
        this.accounts = accounts;
        this.contracts = contracts;
        this.orders = orders;
        this.reserves = reserves;
    }

    /** Must precede the acknowledgement of the terms that replace {@code previous}. */
    public void onMarginTermsChange(ReferenceData previous) {
        for (AccountState account : accounts.getAccounts()) {
            if (account.orderCount > 0) {
                long freedCents = orders.streamOrders(account)
                        .filter(order -> !order.isOpening)
                        .mapToLong(close -> computeFreedMargin(close, previous))
                        .reduce(account.reserve.lossHold, LossHolds::addCents);
                reserves.setLossHold(
                        account,
                        freedCents == 0 ? 0 : Math.min(freedCents, sumUnsecuredLosses(account)),
                        /* spentReserve= */ 0);
            }
        }
    }

    /** Release 0.4.0 has kept those losses in the close reserve. */
    void adoptUpgradedLosses(AccountState account) {
        if (account.reserve.frozenCents > 0) {
            long cents = Math.min(account.reserve.frozenCents, sumUnsecuredLosses(account));
            reserves.setLossHold(account, cents, /* spentReserve= */ cents);
        }
    }

    /** Lowers the hold after closes have ended, or the marks have reached their losses. */
    void reviewHold(AccountState account) {
        reserves.setLossHold(
                account, Math.min(account.reserve.lossHold, sumUnsecuredLosses(account)), /* spentReserve= */ 0);
    }

    private long computeFreedMargin(Order close, ReferenceData previous) {
        long previousLotMargin = previous.computeLotMargin(close.contract, contracts.getMark(close.contract));
        long lotCents = Math.max(0, previousLotMargin - contracts.getPortfolio().getLotMargin(close.contract));
        return MarginMath.multiplySaturated(close.heldLots, lotCents);
    }

    private long sumUnsecuredLosses(AccountState account) {
        return orders.streamOrders(account)
                .filter(order -> !order.isOpening)
                .mapToLong(close -> MarginMath.multiplySaturated(
                        close.heldLots, contracts.computeUnsecuredLoss(close, /* keepsRetention= */ true)))
                .reduce(0, LossHolds::addCents);
    }

    private static long addCents(long sum, long cents) {
        return MarginMath.capCents(sum + MarginMath.capCents(cents));
    }
}
