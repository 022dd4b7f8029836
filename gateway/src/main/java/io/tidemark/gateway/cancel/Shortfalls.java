package io.tidemark.gateway.cancel;

import io.tidemark.escrow.batch.BatchScheduler;
import io.tidemark.gateway.close.CloseReserves;
import io.tidemark.gateway.close.ReserveClaims;
import io.tidemark.gateway.lifecycle.OrderLifecycle;
import io.tidemark.gateway.state.AccountState;
import io.tidemark.gateway.state.AccountStates;
import io.tidemark.gateway.state.Contracts;
import io.tidemark.gateway.state.GatewayMember;
import io.tidemark.gateway.state.Order;
import io.tidemark.gateway.state.OrderTable;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.ReduceFrozenAfterFillsDecoder;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Cancels a member's opening orders, newest first, until the others fit the ledger's cap, and then the closes that freeze
 * funds. A member with more orders than one entry allows takes several passes of the {@link CancelScan}.
 */
public final class Shortfalls {
    private final AccountStates accounts;
    private final Contracts contracts;
    private final OrderTable orders;
    private final OrderLifecycle lifecycle;
    private final CloseReserves reserves;
    private final ReserveClaims claims;
    private final BatchScheduler batches;

    /** By member. */
    private final Map<Integer, ShortfallCancels> running = new TreeMap<>();

    /** The latest cap of each member that has not started. It does not restart a running one, which might then never end. */
    private final Map<Integer, ShortfallCancels> queued = new TreeMap<>();

    public Shortfalls(
            AccountStates accounts,
            Contracts contracts,
            OrderTable orders,
            OrderLifecycle lifecycle,
            CloseReserves reserves,
            ReserveClaims claims,
            BatchScheduler batches) {
        this.claims = claims;
        this.reserves = reserves;
        this.accounts = accounts;
        this.contracts = contracts;
        this.orders = orders;
        this.lifecycle = lifecycle;
        this.batches = batches;
    }

    public void startEpoch() {
        accounts.getMembers().forEach(member -> Arrays.fill(member.freezeTotals, 0));
    }

    public void reduceFrozen(ReduceFrozenAfterFillsDecoder message, int epoch) {
        GatewayMember member = accounts.findMember(message.member());
        if (member == null || message.epoch() != epoch) {
            reduceFrozen(message.member(), message.maxFrozen(), epoch);
            return;
        }
        byte[] bytes = new byte[message.freezeTotalsLength()];
        message.getFreezeTotals(bytes, 0, bytes.length);
        LongBuffer shardTotals = ByteBuffer.wrap(bytes).asLongBuffer();
        long[] missingCents = new long[member.freezeTotals.length];
        for (int engine = 0; engine < shardTotals.limit(); engine++) {
            missingCents[engine] = Math.max(0, shardTotals.get(engine) - member.freezeTotals[engine]);
        }
        reduceFrozen(message.member(), message.maxFrozen(), epoch, missingCents);
    }

    public void reduceFrozen(int memberIndex, long maxFrozen, int epoch) {
        reduceFrozen(memberIndex, maxFrozen, epoch, /* missingCents= */ new long[0]);
    }

    /** @param missingCents by engine, the freeze of the fills that this gateway lacks. Several passes disregard it, as fills arrive meanwhile */
    private void reduceFrozen(int memberIndex, long maxFrozen, int epoch, long[] missingCents) {
        GatewayMember member = accounts.findMember(memberIndex);
        queued.remove(memberIndex);
        if (member == null || member.frozen + member.withheldCredit <= maxFrozen) {
            return;
        }
        reserves.releaseExcess(member);
        var shortfall = new ShortfallCancels(maxFrozen, epoch, orders.getNumberBound());
        if (!batches.trySpend(member.orderCount, member.accounts.size())) {
            queued.put(memberIndex, shortfall);
            return;
        }
        List<Order> candidates = orders.listOrders(member.accounts);
        candidates.sort(Comparator.comparingLong(shortfall::toRank).reversed());
        if (Arrays.stream(missingCents).sum() > 0) {
            long keptCents = sumKeptMissingCents(member, candidates, maxFrozen, epoch, missingCents);
            shortfall = new ShortfallCancels(maxFrozen + keptCents, epoch, orders.getNumberBound());
        }
        do {
            candidates.stream()
                    .filter(shortfall::visitOrder)
                    .forEach(order -> lifecycle.requestRemoval(order, Reason.SHORTFALL));
        } while (endPass(shortfall));
    }

    /** A shortfall precedes the review that follows new marks. */
    public void releaseOutdatedReserves(int memberIndex) {
        GatewayMember member = accounts.findMember(memberIndex);
        if (member != null) {
            reserves.releaseExcess(member);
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

    /**
     * Returns the part of {@code missingCents} that the orders which stay are certain to have. Any order on an engine may be the filled
     * one, so the first cancels there count as freeing nothing.
     *
     * @param candidates in the order in which they are cancelled
     */
    private long sumKeptMissingCents(
            GatewayMember member, List<Order> candidates, long maxFrozen, int epoch, long[] missingCents) {
        long excessCents = member.accounts.stream()
                        .mapToLong(account -> account.reserve.getTotalCents())
                        .sum()
                - maxFrozen
                - Arrays.stream(missingCents).sum();
        for (Order order : candidates) {
            if (order.epoch == epoch) {
                excessCents += order.frozen - (order.isBeingCancelled() ? assumeFilled(order, missingCents) : 0);
            }
        }
        for (Order order : candidates) {
            if (excessCents > 0 && order.epoch == epoch && !order.isBeingCancelled()) {
                excessCents -= assumeFilled(order, missingCents);
            }
        }
        return Arrays.stream(missingCents).sum();
    }

    /** Attributes as much of {@code missingCents} as possible to {@code order}, and returns what its cancel then frees. */
    private long assumeFilled(Order order, long[] missingCents) {
        int engine = contracts.getContract(order.contract).engine();
        long filledCents = Math.min(order.frozen, missingCents[engine]);
        missingCents[engine] -= filledCents;
        return order.frozen - filledCents;
    }

    /** Returns whether another pass is needed. */
    private boolean endPass(ShortfallCancels shortfall) {
        List<AccountState> holders = shortfall.getClosingAccounts().stream()
                .map(accounts::getAccount)
                .filter(account -> account.reserve.getTotalCents() > 0)
                .toList();
        long reserveCents = holders.stream()
                .mapToLong(account -> account.reserve.getTotalCents())
                .sum();
        if (shortfall.endPass(reserveCents)) {
            return true;
        }
        for (AccountState account : holders) {
            if (reserveCents > shortfall.getMaxFrozen()) {
                long excessCents = reserveCents - shortfall.getMaxFrozen();
                reserveCents -= account.reserve.getTotalCents();
                claims.revokeReserve(account, excessCents);
            }
        }
        return false;
    }
}
