package io.tidemark.gateway.check;

import static java.util.Objects.requireNonNull;

import io.tidemark.escrow.holder.ClaimResult;
import io.tidemark.gateway.credit.CreditCheck;
import io.tidemark.gateway.request.FundsClaim;
import io.tidemark.gateway.request.Outcome;
import io.tidemark.gateway.request.ParkedQueue;
import io.tidemark.gateway.request.Request;
import io.tidemark.gateway.state.AccountState;
import io.tidemark.gateway.state.AccountStates;
import io.tidemark.gateway.state.LogClock;
import io.tidemark.gateway.state.Order;
import io.tidemark.gateway.state.OrderTable;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.replication.entry.StateMachine;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;

/**
 * The slow path. An account whose request waits for credit or a lease has a queue, in which its later new orders wait
 * too, so that they are decided in order of arrival. A replace for which the slice has the funds overtakes the queue,
 * unless it could add a trade in the contract of a queued request. Other accounts are not delayed.
 */
public final class ParkedRequests {
    public static final int MAX_COUNT_PER_ACCOUNT = 1 << 14;
    private static final int MAX_COUNT = 1 << 16;

    /** Bounds a request's total wait in a queue that keeps moving, as a multiple of the park timeout. */
    private static final int MAX_WAIT_FACTOR = 20;

    /** About 1 ms of work. The rest of a queue follows in the next entries, so that the other groups of the event loop run in between. */
    private static final int MAX_RESUMED_PER_ENTRY = 512;

    private final LogClock clock;
    private final RequestValidator validator;
    private final Admission admission;
    private final CreditCheck credit;
    private final OrderTable orders;

    private final Set<AccountState> parkedAccounts = new LinkedHashSet<>();
    private int requestCount;

    /** No later than the first timeout of a wait for a lease. It is due at once while a queue waits for the next entry. */
    private long leaseDeadlineNs = StateMachine.NO_DEADLINE;

    // Of the current entry. A request that is queued in it adds to the budget, so that arrivals cannot outpace a queue.
    private long parkTimeoutNs;
    private int resumeBudget;

    public ParkedRequests(
            LogClock clock, RequestValidator validator, Admission admission, CreditCheck credit, OrderTable orders) {
        this.clock = clock;
        this.validator = validator;
        this.admission = admission;
        this.credit = credit;
        this.orders = orders;
    }

    public void beginEntry() {
        parkTimeoutNs = credit.getParkTimeoutNs();
        resumeBudget = MAX_RESUMED_PER_ENTRY;
    }

    public int getRequestCount() {
        return requestCount;
    }

    /** Decides the request if it need not wait. Returns false if it was parked, so that the caller cannot reuse it. */
    public boolean decideOrPark(Request request, AccountState account) {
        request.arrivalNs = clock.getNowNs();
        if (account.queue != null) {
            return decideOrEnqueue(request, account);
        }
        request.claim.deadlineNs = clock.getNowNs() + parkTimeoutNs;
        if (admission.tryDecide(request, account)) {
            return true;
        }
        // An account's first request may always wait, so that the queues of others cannot cause its rejection.
        parkRequest(request, account);
        return false;
    }

    public void onClaimResolved(AccountState account, ClaimResult result) {
        ParkedQueue queue = getQueue(account);
        if (result != ClaimResult.UNAVAILABLE) {
            queue.progressTimeNs = clock.getNowNs();
        }
        Outcome outcome = credit.completeClaim(queue.getFirst().claim, result);
        if (outcome.isDenied()) {
            Request request = queue.getFirst();
            request.claim.deadlineNs = computeCreditDeadlineNs(request, queue);
            if (!admission.tryDecideWithoutCredit(request, account, outcome.getReason())) {
                scheduleLeaseTimeout(account);
                return;
            }
            dequeueRequest(request, account);
        }
        resumeQueue(account);
    }

    /** Returns until when the account's claim waits on after its timeout. */
    public long extendDeadline(AccountState account) {
        ParkedQueue queue = getQueue(account);
        long arrivalNs = queue.getFirst().arrivalNs;
        return Math.min(
                credit.extendDeadline(account, Math.max(arrivalNs, queue.progressTimeNs)),
                arrivalNs + MAX_WAIT_FACTOR * parkTimeoutNs);
    }

    /** Evaluates the requests that wait for a lease, a step's permit, a conversion or the next entry again. */
    public void retryLeaseWaits() {
        if (leaseDeadlineNs == StateMachine.NO_DEADLINE) {
            return;
        }
        leaseDeadlineNs = StateMachine.NO_DEADLINE;
        for (AccountState account : List.copyOf(parkedAccounts)) {
            if (isWaitingForLease(account)) {
                getQueue(account).progressTimeNs = clock.getNowNs();
                resumeQueue(account);
            }
        }
    }

    /** Rejects the parked requests of one order. */
    public void rejectOrder(AccountState account, long orderId, Reason reason) {
        if (account.queue != null) {
            rejectAndResume(account.queue.listRequests(orderId), account, reason);
        }
    }

    /** Rejects the parked requests that {@code filter} selects. Only a change of its account's group or gateway rejects an order of the desk. */
    public void rejectMatchingRequests(BiPredicate<AccountState, Request> filter, Reason reason) {
        rejectMatchingRequests(account -> true, filter, reason);
    }

    /** Visits only the requests of the accounts that {@code accountFilter} selects. */
    public void rejectMatchingRequests(
            Predicate<AccountState> accountFilter, BiPredicate<AccountState, Request> filter, Reason reason) {
        for (AccountState account :
                parkedAccounts.stream().filter(accountFilter).toList()) {
            List<Request> requests = getQueue(account).listRequests().stream()
                    .filter(request -> !request.isFromDesk()
                            || reason == Reason.ACCOUNT_REGROUPED
                            || reason == Reason.ACCOUNT_MOVED)
                    .filter(request -> filter.test(account, request))
                    .toList();
            rejectAndResume(requests, account, reason);
        }
    }

    public void endEntry() {
        if (clock.getNowNs() >= leaseDeadlineNs) {
            retryLeaseWaits();
        }
    }

    public long getNextDeadlineNs() {
        return leaseDeadlineNs;
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        output.writeLong(leaseDeadlineNs);
        Snapshots.writeEach(output, parkedAccounts, account -> {
            output.writeInt(account.index);
            Snapshots.writeEach(output, getQueue(account).listRequests(), request -> request.writeSnapshot(output));
            output.writeLong(getQueue(account).progressTimeNs);
        });
    }

    public void readSnapshot(DataInput input, AccountStates accounts) throws IOException {
        leaseDeadlineNs = input.readLong();
        Snapshots.readEach(input, () -> {
            AccountState account = accounts.getAccount(input.readInt());
            Snapshots.readEach(input, () -> {
                Request request = new Request();
                request.readSnapshot(input);
                enqueueRequest(request, account);
            });
            getQueue(account).progressTimeNs = input.readLong();
        });
    }

    /** Like {@link #decideOrPark}, for an account that has a queue. */
    private boolean decideOrEnqueue(Request request, AccountState account) {
        request.claim.deadlineNs = FundsClaim.NO_WAIT;
        if (request.isReplace && canOvertake(request, account) && admission.tryDecide(request, account)) {
            return true;
        }
        if (!hasCapacity(account, /* limitFactor= */ 1)
                && !(validator.isReduction(request, account) && hasCapacity(account, /* limitFactor= */ 2))) {
            admission.rejectForOverload(request, account);
            return true;
        }
        admission.announceClaim(request, account);
        resumeBudget++;
        parkRequest(request, account);
        return false;
    }

    private void parkRequest(Request request, AccountState account) {
        if (request.isReplace) {
            request.contract = validator.findContract(request, account);
        }
        enqueueRequest(request, account);
        scheduleLeaseTimeout(account);
    }

    private boolean canOvertake(Request replace, AccountState account) {
        ParkedQueue queue = getQueue(account);
        Order order = orders.findOrder(account.index, replace.orderId);
        return !queue.hasRequests(replace.orderId)
                && (order == null
                        || !queue.hasRequestsInContract(order.contract)
                        || !order.canTradeMore(replace.quantity, replace.price));
    }

    private boolean hasCapacity(AccountState account, int limitFactor) {
        return requestCount < limitFactor * MAX_COUNT
                && getQueue(account).getLength() < limitFactor * MAX_COUNT_PER_ACCOUNT;
    }

    private void enqueueRequest(Request request, AccountState account) {
        if (account.queue == null) {
            account.queue = new ParkedQueue();
            parkedAccounts.add(account);
        }

        account.queue.add(request);
        requestCount++;
    }

    private void dequeueRequest(Request request, AccountState account) {
        getQueue(account).remove(request);
        requestCount--;
    }

    private void rejectRequest(Request request, AccountState account, Reason reason) {
        dequeueRequest(request, account);
        credit.endAnnouncement(request.claim, account);
        admission.rejectRequest(request, account, reason);
    }

    /** {@code requests} are in queue order. */
    private void rejectAndResume(List<Request> requests, AccountState account, Reason reason) {
        boolean includesFirst =
                !requests.isEmpty() && requests.get(0) == getQueue(account).getFirst();
        for (Request request : requests) {
            rejectRequest(request, account, reason);
        }
        if (includesFirst) {
            resumeQueue(account);
        }
    }

    /** Decides the account's requests until one has to wait, or the budget is spent. The first must have no pending claim. */
    private void resumeQueue(AccountState account) {
        ParkedQueue queue = getQueue(account);
        while (queue.getLength() > 0) {
            Request request = queue.getFirst();
            credit.endAnnouncement(request.claim, account);
            request.claim.deadlineNs = computeCreditDeadlineNs(request, queue);
            if (!admission.tryDecide(request, account)) {
                scheduleLeaseTimeout(account);
                return;
            }
            dequeueRequest(request, account);
            if (--resumeBudget <= 0 && queue.getLength() > 0) {
                leaseDeadlineNs = Math.min(leaseDeadlineNs, clock.getNowNs() + 1);
                return;
            }
        }
        account.queue = null;
        parkedAccounts.remove(account);
    }

    /**
     * The timeout starts again with each response of the ledger, so a burst whose orders each need a round trip is not
     * rejected for its length. Without answers it runs from the arrival, so a whole queue fails within one timeout.
     */
    private long computeCreditDeadlineNs(Request request, ParkedQueue queue) {
        return Math.min(
                Math.max(request.arrivalNs, queue.progressTimeNs) + parkTimeoutNs,
                request.arrivalNs + MAX_WAIT_FACTOR * parkTimeoutNs);
    }

    private void scheduleLeaseTimeout(AccountState account) {
        if (isWaitingForLease(account)) {
            long timeoutNs = getQueue(account).getFirst().arrivalNs + CreditCheck.LEASE_WAIT_TIMEOUT_NS;
            // A replace that waits for its order's conversion has no timeout, but its engine may become unresponsive.
            timeoutNs = timeoutNs > clock.getNowNs() ? timeoutNs : clock.getNowNs() + CreditCheck.LEASE_WAIT_TIMEOUT_NS;
            leaseDeadlineNs = Math.min(leaseDeadlineNs, timeoutNs);
        }
    }

    private static boolean isWaitingForLease(AccountState account) {
        return getQueue(account).getFirst().claim.pendingCents == 0;
    }

    private static ParkedQueue getQueue(AccountState parkedAccount) {
        return requireNonNull(parkedAccount.queue);
    }
}
