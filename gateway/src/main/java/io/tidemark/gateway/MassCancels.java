package io.tidemark.gateway;

import io.tidemark.gateway.fix.OrderEntry;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import java.util.concurrent.TimeUnit;

/** Validates and limits the mass cancels of clients. */
final class MassCancels {
    // A mass cancel scans the pool and visits all of its member's orders, however few it selects. It is charged several
    // times the log time that this takes, so that no member can occupy the gateway with them.
    static final long CHARGE_PER_REQUEST_NS = TimeUnit.MICROSECONDS.toNanos(100);
    private static final long CHARGE_PER_SLOT_NS = 5;
    private static final long CHARGE_PER_ORDER_NS = 200;

    /** A mass cancel is refused while the member's charges reach further than this into the future. */
    static final long BURST_NS = TimeUnit.MILLISECONDS.toNanos(100);

    private final AccountTable accounts;
    private final Contracts contracts;
    private final OrderTable orders;
    private final Cancellations cancellations;
    private long nowNs;

    MassCancels(AccountTable accounts, Contracts contracts, OrderTable orders, Cancellations cancellations) {
        this.accounts = accounts;
        this.contracts = contracts;
        this.orders = orders;
        this.cancellations = cancellations;
    }

    void beginEntry(long nowNs) {
        this.nowNs = nowNs;
    }

    /** The contract is that of {@link OrderEntry#cancelOrders}. */
    Reason cancelOrders(int memberIndex, int selectedAccount, int selectedContract, Side selectedSide) {
        MemberState member = accounts.findMember(memberIndex);
        AccountState accountState = accounts.findAccount(selectedAccount);
        if (selectedAccount != OrderEntry.ALL && (accountState == null || accountState.member != member)) {
            return Reason.UNKNOWN_ACCOUNT;
        }
        if (selectedContract != OrderEntry.ALL && !contracts.isKnown(selectedContract)) {
            return Reason.UNKNOWN_CONTRACT;
        }
        if (member == null) {
            return Reason.NONE;
        }
        if (member.massCancelChargeEndNs > nowNs + BURST_NS) {
            return Reason.OVERLOADED;
        }
        long chargeNs = CHARGE_PER_REQUEST_NS
                + orders.getUsedSlotCount() * CHARGE_PER_SLOT_NS
                + member.orderCount * CHARGE_PER_ORDER_NS;
        member.massCancelChargeEndNs = Math.max(member.massCancelChargeEndNs, nowNs) + chargeNs;
        Cancellations.OrderFilter filter = (account, contract, isBuy) -> account.member == member
                && (selectedAccount == OrderEntry.ALL || account.index == selectedAccount)
                && (selectedContract == OrderEntry.ALL || contract == selectedContract)
                && selectedSide != (isBuy ? Side.SELL : Side.BUY);
        cancellations.cancelSelection(member, filter);
        return Reason.NONE;
    }
}
