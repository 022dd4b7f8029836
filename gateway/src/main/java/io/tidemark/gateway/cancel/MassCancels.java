package io.tidemark.gateway.cancel;

import io.tidemark.escrow.batch.BatchScheduler;
import io.tidemark.fix.state.FixAction.CancelOrders;
import io.tidemark.gateway.check.ParkedRequests;
import io.tidemark.gateway.credit.EngineChannels;
import io.tidemark.gateway.lifecycle.OrderLifecycle;
import io.tidemark.gateway.request.Request;
import io.tidemark.gateway.state.AccountState;
import io.tidemark.gateway.state.AccountStates;
import io.tidemark.gateway.state.Contracts;
import io.tidemark.gateway.state.GatewayMember;
import io.tidemark.gateway.state.LogClock;
import io.tidemark.gateway.state.Order;
import io.tidemark.gateway.state.OrderTable;
import io.tidemark.protocol.user.AccountSet;
import io.tidemark.protocol.wire.PartyType;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import io.tidemark.reference.settings.ExchangeSettings;
import io.tidemark.reference.settings.OrderSelection;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Cancels the orders that a mass cancel or a kill switch selects. Few orders are cancelled one by one. For many, the engines
 * receive the selection itself, which also ends their trading before any later request arrives there.
 */
public final class MassCancels {
    /** Limits the selections that a member sends to the engines, so that it cannot fill their channels. */
    public static final long CHARGE_PER_SELECTION_NS = TimeUnit.MICROSECONDS.toNanos(100);

    /** While a member's charges reach further than this into the future, the {@link CancelScan} takes its selections. */
    public static final long BURST_NS = TimeUnit.MILLISECONDS.toNanos(100);

    private final LogClock clock;
    private final ExchangeSettings settings;
    private final AccountStates accounts;
    private final Contracts contracts;
    private final OrderTable orders;
    private final OrderLifecycle lifecycle;
    private final ParkedRequests parkedRequests;
    private final EngineChannels engines;
    private final CancelScan scan;
    private final MassCancelConfirmations confirmations;
    private final BatchScheduler batches;

    public MassCancels(
            LogClock clock,
            ExchangeSettings settings,
            AccountStates accounts,
            Contracts contracts,
            OrderTable orders,
            OrderLifecycle lifecycle,
            ParkedRequests parkedRequests,
            EngineChannels engines,
            CancelScan scan,
            MassCancelConfirmations confirmations,
            BatchScheduler batches) {
        this.clock = clock;
        this.settings = settings;
        this.accounts = accounts;
        this.contracts = contracts;
        this.orders = orders;
        this.lifecycle = lifecycle;
        this.parkedRequests = parkedRequests;
        this.engines = engines;
        this.scan = scan;
        this.confirmations = confirmations;
        this.batches = batches;
    }

    /**
     * Returns the result, or null if the {@link MassCancelConfirmations} will supply it. With {@code OVERLOADED} the orders
     * are being cancelled, but no confirmation follows. The selection is that of {@link CancelOrders}, within the accounts of {@code userId}.
     */
    public @Nullable Reason cancelOrders(
            long clientId,
            long requestId,
            int userId,
            int memberIndex,
            int selectedAccount,
            int selectedContract,
            Side selectedSide) {
        GatewayMember member = accounts.findMember(memberIndex);
        AccountState account = accounts.findAccount(selectedAccount);
        if (selectedAccount != CancelOrders.ALL
                && (account == null
                        || account.member != member
                        || !settings.getUsers().hasAccount(userId, selectedAccount))) {
            return Reason.UNKNOWN_ACCOUNT;
        }
        if (account != null && account.isReleased) {
            return Reason.ACCOUNT_MOVED;
        }
        if (selectedContract != CancelOrders.ALL && !contracts.isKnown(selectedContract)) {
            return Reason.UNKNOWN_CONTRACT;
        }
        if (member == null) {
            return Reason.NONE;
        }
        var selection = new OrderSelection(
                account == null ? PartyType.MEMBER : PartyType.ACCOUNT,
                account == null ? memberIndex : selectedAccount,
                OrderSelection.ALL,
                selectedContract == CancelOrders.ALL ? OrderSelection.ALL : selectedContract,
                selectedSide);
        AccountSet userAccounts = settings.getUsers().findAccounts(userId);
        BitSet engineGroups;
        if (account != null) {
            engineGroups = cancelSelection(selection, member, List.of(account), account.orderCount);
        } else if (userAccounts == null) {
            engineGroups = cancelSelection(selection, member, member.accounts, member.orderCount);
        } else {
            engineGroups = cancelEachAccount(selection, member, userAccounts);
        }
        rejectParkedRequests(selection, userAccounts, Reason.CANCEL_REQUESTED);
        if (engineGroups != null && engineGroups.isEmpty()) {
            return Reason.NONE;
        }
        if (!confirmations.hasCapacity(memberIndex)) {
            return Reason.OVERLOADED;
        }
        long number = confirmations.addMassCancel(memberIndex, clientId, requestId);
        if (engineGroups == null) {
            scan.addMassCancel(number);
        } else {
            confirmations.awaitEngines(number, engineGroups);
        }
        return null;
    }

    public void cancelBlockedOrders(OrderSelection selection, Reason reason) {
        List<AccountState> candidates = accounts.getAccounts().stream()
                .filter(account -> selection.includesAccount(settings.getReferenceData(), account.index))
                .toList();
        int orderCount =
                candidates.stream().mapToInt(account -> account.orderCount).sum();
        if (tryCancelAtOnce(selection, candidates, orderCount, reason) == null) {
            cancelInBatches(selection, reason, /* canSend= */ true);
        }
        rejectParkedRequests(selection, /* userAccounts= */ null, reason);
    }

    /** Cancels the orders of {@code releasedAccounts}, in time linear in their number. */
    public void cancelReleasedOrders(List<AccountState> releasedAccounts) {
        for (AccountState account : releasedAccounts) {
            var selection = new OrderSelection(PartyType.ACCOUNT, account.index);
            if (tryCancelAtOnce(selection, List.of(account), account.orderCount, Reason.ACCOUNT_MOVED) == null) {
                cancelInBatches(selection, Reason.ACCOUNT_MOVED, /* canSend= */ true);
            }
        }
        parkedRequests.rejectMatchingRequests(
                account -> account.isReleased, (account, request) -> true, Reason.ACCOUNT_MOVED);
    }

    /** Returns the groups of the engines to await, or null if the {@link CancelScan} takes the selection. */
    private @Nullable BitSet cancelSelection(
            OrderSelection selection, GatewayMember member, List<AccountState> candidates, int orderCount) {
        BitSet engineGroups = tryCancelAtOnce(selection, candidates, orderCount, Reason.CANCEL_REQUESTED);
        return engineGroups != null
                ? engineGroups
                : cancelInBatches(selection, Reason.CANCEL_REQUESTED, /* canSend= */ tryCharge(member));
    }

    /** Like {@link #cancelSelection}, for the part of the member's {@code selection} that is in {@code userAccounts}. */
    private @Nullable BitSet cancelEachAccount(
            OrderSelection selection, GatewayMember member, AccountSet userAccounts) {
        var allEngineGroups = new BitSet();
        boolean awaitsScan = false;
        for (AccountState account : member.accounts) {
            if (account.orderCount > 0 && userAccounts.containsAccount(account.index)) {

                BitSet engineGroups = cancelSelection(
                        selection.narrowToAccount(account.index), member, List.of(account), account.orderCount);
                if (engineGroups == null) {
                    awaitsScan = true;
                } else {
                    allEngineGroups.or(engineGroups);
                }
            }
        }
        if (awaitsScan) {
            // The scan awaits the engines of the orders that it selects, which must include those that are being
            // cancelled already.
            member.accounts.stream()
                    .filter(account -> account.orderCount > 0 && userAccounts.containsAccount(account.index))
                    .forEach(account ->
                            scan.addSelection(selection.narrowToAccount(account.index), Reason.CANCEL_REQUESTED));
        }
        return awaitsScan ? null : allEngineGroups;
    }

    /** Returns the groups of the engines that have the selected orders, or null if there are too many orders. */
    private @Nullable BitSet tryCancelAtOnce(
            OrderSelection selection, List<AccountState> candidates, int orderCount, Reason reason) {
        var engineGroups = new BitSet();
        if (orderCount == 0) {
            return engineGroups;
        } else if (!batches.trySpend(orderCount, candidates.size())) {
            return null;
        }
        for (Order order : orders.listOrders(candidates)) {
            if (selection.includesTerms(order.contract, order.isBuy)) {
                engineGroups.set(contracts.getEngineGroup(order.contract));
                lifecycle.requestRemoval(order, reason);
            }
        }
        return engineGroups;
    }

    /** Returns the groups of the engines that have received the selection, or null if the {@link CancelScan} takes it. */
    private @Nullable BitSet cancelInBatches(OrderSelection selection, Reason reason, boolean canSend) {
        BitSet engineGroups = canSend ? engines.sendSelection(selection, reason) : null;
        if (engineGroups == null) {
            scan.addSelection(selection, reason);
        }
        return engineGroups;
    }

    private boolean tryCharge(GatewayMember member) {
        if (member.massCancelChargeEndNs > clock.getNowNs() + BURST_NS) {
            return false;
        }
        member.massCancelChargeEndNs =
                Math.max(member.massCancelChargeEndNs, clock.getNowNs()) + CHARGE_PER_SELECTION_NS;
        return true;
    }

    /** Follows the cancels, so that a parked replace that resumes meanwhile takes no credit for a cancelled order. */
    private void rejectParkedRequests(OrderSelection selection, @Nullable AccountSet userAccounts, Reason reason) {
        parkedRequests.rejectMatchingRequests(
                account -> selection.includesAccount(settings.getReferenceData(), account.index)
                        && (userAccounts == null || userAccounts.containsAccount(account.index)),
                (account, request) -> includesRequest(selection, account, request),
                reason);
    }

    private boolean includesRequest(OrderSelection selection, AccountState account, Request request) {
        if (!request.isReplace) {
            return selection.includesTerms(request.contract, request.isBuy);
        }
        Order order = orders.findOrder(account.index, request.orderId);
        return order != null && selection.includesTerms(order.contract, order.isBuy);
    }
}
