package io.tidemark.gateway;

import io.tidemark.escrow.StepPacer;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.Reason;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Cancels a member's opening orders, newest first, until the others fit the ledger's cap, and then the closes that freeze
 * funds. A member with more orders than one entry allows takes several passes of the {@link CancelScan}.
 */
final class Shortfalls {
    private final AccountStates accounts;
    private final OrderTable orders;
    private final OrderLifecycle lifecycle;
    private final CloseReserves reserves;
    private final StepPacer pacer;

    /** By member. */
    private final Map<Integer, ShortfallCancels> running = new TreeMap<>();

    /** The latest cap of each member that has not started. It does not restart a running one, which might then never end. */
    private final Map<Integer, ShortfallCancels> queued = new TreeMap<>();

    Shortfalls(
            AccountStates accounts,
            OrderTable orders,
            OrderLifecycle lifecycle,
            CloseReserves reserves,
            StepPacer pacer) {
        this.reserves = reserves;
        this.accounts = accounts;
        this.orders = orders;
        this.lifecycle = lifecycle;
        this.pacer = pacer;
    }

    void reduceFrozen(int memberIndex, long maxFrozen, int epoch) {
        GatewayMember member = accounts.findMember(memberIndex);
        queued.remove(memberIndex);
        if (member == null || member.frozen <= maxFrozen) {
            return;
        }
        releaseOutdatedReserves(memberIndex);
        var shortfall = new ShortfallCancels(maxFrozen, epoch, orders.getNumberBound());
        if (!pacer.trySpend(member.orderCount, member.accounts.size())) {
            queued.put(memberIndex, shortfall);
            return;
        }
        List<Order> candidates = orders.listOrders(member.accounts);
        candidates.sort(Comparator.comparingLong(shortfall::toRank).reversed());
        do {
            candidates.stream()
                    .filter(shortfall::visitOrder)
                    .forEach(order -> lifecycle.requestRemoval(order, Reason.SHORTFALL));
        } while (endPass(shortfall));
    }

    /** A shortfall precedes the review that follows new marks. */
    void releaseOutdatedReserves(int memberIndex) {
        GatewayMember member = accounts.findMember(memberIndex);
        if (member == null) {
            return;
        }
        for (AccountState account : member.accounts) {
            if (account.closeReserve > 0) {
                lifecycle.lowerUnfrozenLosses(account);
                reserves.releaseExcess(account);
            }
        }
    }

    boolean needsPass() {
        return !running.isEmpty() || !queued.isEmpty();
    }

    /** Ends a pass of the running shortfalls, and starts those that are queued. */
    void advancePass() {
        running.values().removeIf(shortfall -> !endPass(shortfall));
        queued.entrySet().removeIf(entry -> running.putIfAbsent(entry.getKey(), entry.getValue()) == null);
    }

    /** Returns whether to cancel the order. */
    boolean visitOrder(Order order) {
        ShortfallCancels shortfall =
                running.isEmpty() ? null : running.get(accounts.getAccount(order.account).member.index);
        return shortfall != null && shortfall.visitOrder(order);
    }

    void writeSnapshot(DataOutput output) throws IOException {
        for (Map<Integer, ShortfallCancels> shortfalls : List.of(running, queued)) {
            Snapshots.writeEach(output, shortfalls.entrySet(), entry -> {
                output.writeInt(entry.getKey());
                entry.getValue().writeSnapshot(output);
            });
        }
    }

    void readSnapshot(DataInput input) throws IOException {
        for (Map<Integer, ShortfallCancels> shortfalls : List.of(running, queued)) {
            Snapshots.readEach(input, () -> shortfalls.put(input.readInt(), ShortfallCancels.readSnapshot(input)));
        }
    }

    /** Returns whether another pass is needed. */
    private boolean endPass(ShortfallCancels shortfall) {
        List<AccountState> holders = shortfall.getClosingAccounts().stream()
                .map(accounts::getAccount)
                .filter(account -> account.closeReserve > 0)
                .toList();
        long reserveCents =
                holders.stream().mapToLong(account -> account.closeReserve).sum();
        if (shortfall.endPass(reserveCents)) {
            return true;
        }
        for (AccountState account : holders) {
            if (reserveCents > shortfall.getMaxFrozen()) {
                long excessCents = reserveCents - shortfall.getMaxFrozen();
                reserveCents -= account.closeReserve;
                reserves.revokeReserve(account, excessCents);
            }
        }
        return false;
    }
}
