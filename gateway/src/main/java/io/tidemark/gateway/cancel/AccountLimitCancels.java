package io.tidemark.gateway.cancel;

import io.tidemark.escrow.batch.BatchScheduler;
import io.tidemark.gateway.close.SpreadExits;
import io.tidemark.gateway.credit.EngineChannels;
import io.tidemark.gateway.order.AccountUsage;
import io.tidemark.gateway.order.CloseRises;
import io.tidemark.gateway.order.RelayedCancels;
import io.tidemark.gateway.state.AccountState;
import io.tidemark.gateway.state.AccountStates;
import io.tidemark.gateway.state.Contracts;
import io.tidemark.gateway.state.Order;
import io.tidemark.gateway.state.OrderTable;
import io.tidemark.protocol.MessageWriter;
import io.tidemark.protocol.base.DeskOrderIds;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.reference.limits.LimitTable;
import io.tidemark.reference.settings.ExchangeSettings;
import io.tidemark.replication.entry.StateMachine;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.function.BiFunction;

/**
 * Cancels the orders that exceed their account's new limits, or its limits after a bust. Those can still fill meanwhile, so the account is reviewed again when they
 * have ended. The change is acknowledged once a review of each of its accounts has found no such order.
 */
public final class AccountLimitCancels {
    /** The source of a review that no group awaits. */
    private static final int NO_GROUP = -1;

    private static final class Change {
        final int sourceGroup;
        final long number;

        /** The accounts to review now, and those to review after the orders of {@link #awaitedKeys} have ended. */
        final Deque<Integer> dueAccounts = new ArrayDeque<>();

        final Deque<Integer> laterAccounts = new ArrayDeque<>();
        final Deque<Long> awaitedKeys = new ArrayDeque<>();

        Change(int sourceGroup, long number) {
            this.sourceGroup = sourceGroup;
            this.number = number;
        }
    }

    private final AccountStates accounts;
    private final Contracts contracts;
    private final OrderTable orders;
    private final BiFunction<AccountState, LimitTable, AccountReview> reviewFactory;
    private final EngineChannels engines;
    private final RelayedCancels relayedCancels;
    private final BatchScheduler batches;
    private final MessageWriter writer;
    private final List<Change> changes = new ArrayList<>();

    /** The accounts with orders, of the change whose {@code ChangeEnd} is next. */
    private final List<Integer> changedAccounts = new ArrayList<>();

    public AccountLimitCancels(
            AccountStates accounts,
            Contracts contracts,
            OrderTable orders,
            AccountUsage usage,
            CloseRises rises,
            SpreadExits exits,
            EngineChannels engines,
            RelayedCancels relayedCancels,
            BatchScheduler batches,
            MessageWriter writer) {
        this.accounts = accounts;
        this.contracts = contracts;
        this.orders = orders;
        reviewFactory = (account, limits) ->
                new AccountReview(contracts, usage, rises, account, limits, exits.isExempt(account.member));
        this.engines = engines;
        this.relayedCancels = relayedCancels;
        this.batches = batches;
        this.writer = writer;
    }

    /** Puts the limits in force that the settings now have for {@code indexes}. The gateway may not know such an account yet. */
    public void onNewLimits(int[] indexes) {
        for (int index : indexes) {
            AccountState account = accounts.findAccount(index);
            if (account != null) {
                accounts.applyLimits(account);
                if (account.orderCount > 0) {
                    changedAccounts.add(index);
                }
            }
        }
    }

    /** Precedes the fill, which can end its order. A bust is the only fill that has passed no check of the limits. */
    public void beforeFill(long orderKey) {
        Order order = orders.getByKey(orderKey);
        if (DeskOrderIds.getKind(order.orderId) == Reason.TRADE_BUSTED
                && accounts.getAccount(order.account).limits != null) {
            var change = new Change(NO_GROUP, /* number= */ 0);
            change.dueAccounts.add(order.account);
            changes.add(change);
        }
    }

    /** Returns whether the change that ends needs a review. If so, this class acknowledges it. */
    public boolean tryDeferAck(int sourceGroup, long changeNumber) {
        if (changedAccounts.isEmpty()) {
            return false;
        }
        var change = new Change(sourceGroup, changeNumber);
        change.dueAccounts.addAll(changedAccounts);
        changedAccounts.clear();
        changes.add(change);
        return true;
    }

    public void endEntry() {
        if (changes.isEmpty()) {
            return;
        }
        changes.forEach(this::removeEndedOrders);
        if (hasDueAccount() && batches.tryBeginBatch()) {
            for (Change change : changes) {
                while (!change.dueAccounts.isEmpty() && batches.hasBudget()) {
                    reviewAccount(change, change.dueAccounts.removeFirst());
                }
            }
            batches.endPartialBatch();
        }
        for (Iterator<Change> remaining = changes.iterator(); remaining.hasNext(); ) {
            Change change = remaining.next();
            if (change.dueAccounts.isEmpty() && change.laterAccounts.isEmpty()) {
                if (change.sourceGroup != NO_GROUP) {
                    ExchangeSettings.acknowledgeChange(change.sourceGroup, change.number, writer);
                }
                remaining.remove();
            }
        }
    }

    public long getNextDeadlineNs() {
        return !changes.isEmpty() && hasDueAccount() ? batches.getNextBatchNs() : StateMachine.NO_DEADLINE;
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        Snapshots.writeEach(output, changedAccounts, output::writeInt);
        Snapshots.writeEach(output, changes, change -> {
            output.writeInt(change.sourceGroup);
            output.writeLong(change.number);
            Snapshots.writeEach(output, change.dueAccounts, output::writeInt);
            Snapshots.writeEach(output, change.laterAccounts, output::writeInt);
            Snapshots.writeEach(output, change.awaitedKeys, output::writeLong);
        });
    }

    public void readSnapshot(DataInput input) throws IOException {
        Snapshots.readEach(input, () -> changedAccounts.add(input.readInt()));
        Snapshots.readEach(input, () -> {
            var change = new Change(input.readInt(), input.readLong());
            Snapshots.readEach(input, () -> change.dueAccounts.add(input.readInt()));
            Snapshots.readEach(input, () -> change.laterAccounts.add(input.readInt()));
            Snapshots.readEach(input, () -> change.awaitedKeys.add(input.readLong()));
            changes.add(change);
        });
    }

    private boolean hasDueAccount() {
        return changes.stream().anyMatch(change -> !change.dueAccounts.isEmpty());
    }

    private void removeEndedOrders(Change change) {
        while (!change.awaitedKeys.isEmpty() && !canTrade(change.awaitedKeys.getFirst())) {
            change.awaitedKeys.removeFirst();
        }
        if (change.awaitedKeys.isEmpty()) {
            change.dueAccounts.addAll(change.laterAccounts);
            change.laterAccounts.clear();
        }
    }

    private boolean canTrade(long orderKey) {
        Order order = orders.getBySlot(OrderTable.toSlot(orderKey));
        return order.key == orderKey && relayedCancels.canTrade(order);
    }

    /** Cancels at most a batch of orders. The next review of the account finds the rest. */
    private void reviewAccount(Change change, int index) {
        AccountState account = accounts.findAccount(index);
        if (account == null || account.limits == null) {
            return;
        }
        AccountReview review = reviewFactory.apply(account, account.limits);
        int cancelCount = 0;
        for (Order order : orders.listOrders(List.of(account))) {
            batches.spendSlot();
            Reason violation = relayedCancels.canTrade(order) ? review.checkOrder(order) : Reason.NONE;
            if (violation != Reason.NONE) {
                batches.spendOrder(contracts.getEngineGroup(order.contract));
                engines.requestRemoval(order, violation);
                change.awaitedKeys.add(order.key);
                if (++cancelCount == batches.getBatchSize()) {
                    break;
                }
            }
        }
        if (cancelCount > 0) {
            change.laterAccounts.add(index);
        }
    }
}
