package io.tidemark.escrow.lender;

import io.tidemark.escrow.policy.ResourceIds;
import io.tidemark.escrow.policy.SaturatingMath;
import io.tidemark.protocol.base.Invariant;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.reference.model.MarginMath;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The ledger's account of one resource. At all times {@code capacity = free + settled + outstanding} and {@code free >=
 * 0}. Capacity and the settled amount follow their targets as far as the credit at the ledger allows; the rest is
 * pending. Only the {@link Lender} changes a pool.
 */
public final class Pool {
    private static final int CLAIM_DECAY_DIVISOR = 16;
    private static final short[] NO_HINTS = {};

    final long resource;
    final List<Loan> loans;
    final List<WaitingRequest> requests = new ArrayList<>(0);

    private long capacity;
    private long capacityTarget;
    private long settled;
    private long settledTarget;
    private long free;

    /** The sum over the loans. */
    private long withheldCredit;

    /** By holder, the index at which {@link #findLoan} last found its loan. A cache, so it is not in snapshots. */
    private short[] loanIndexHints = NO_HINTS;

    /** The amount that a withdrawal keeps from being granted. */
    long hold;

    /** What margin terms that a gateway lacks, or an upgrade, have freed. It counts as frozen, but causes no deficit. */
    long blocked;

    /** The most that the settled amount can fall when the gateways confirm their fills. Claims that need it wait. */
    long unconfirmedCredit;

    /** The largest recent claim of all holders. It decays with each request. */
    long claimSize;

    /** When a holder last returned credit without being asked. */
    long lastReleaseTimeNs;

    /** Until this time allowances stay at 0, because a sweep has just ended in a denial. */
    long exhaustedUntilNs;

    int denialCount;

    /** Whether slices of funds await their restoration after a sweep, or those of a limit a comparison with their targets. */
    boolean isRestoreDue;

    boolean isDirty;

    Pool(long resource, long capacity, long settled, int loanCount) {
        this.resource = resource;
        this.capacity = capacity;
        this.capacityTarget = capacity;
        this.settled = settled;
        this.settledTarget = settled;
        this.free = capacity - settled;
        this.loans = new ArrayList<>(loanCount);
    }

    public long getResource() {
        return resource;
    }

    /** For funds, the recorded equity. */
    public long getCapacity() {
        return capacity;
    }

    /** Returns the credit that is at the ledger and not settled. */
    public long getFree() {
        return free;
    }

    public long getHold() {
        return hold;
    }

    /** Returns whether the pool awaits {@link Lender#endEntry}. */
    public boolean isDirty() {
        return isDirty;
    }

    public long getBlocked() {
        return blocked;
    }

    /** Returns the part of the close reserves that the settled amount includes. */
    public long getWithheldCredit() {
        return withheldCredit;
    }

    public long getWithheldCredit(int holder) {
        return loans.stream()
                .filter(loan -> loan.holder == holder)
                .mapToLong(loan -> loan.withheldCredit)
                .sum();
    }

    /** Returns the collected margin, or the weighted lots held. */
    public long getSettled() {
        return settled;
    }

    /** Returns the loss, or the cut of a limit, that is not recorded yet. */
    public long getPendingCapacity() {
        return capacity - capacityTarget;
    }

    /** Returns the part of the requirement that is not collected yet. */
    public long getPendingSettled() {
        return settledTarget - settled;
    }

    /** Returns the sum of all loans: idle, frozen or in transit. */
    public long getOutstanding() {
        long total = 0;
        for (Loan loan : loans) {
            total += loan.outstanding;
        }
        return total;
    }

    /** Returns the loans to all epochs of {@code holder} that are not reclaimed. */
    public long getOutstanding(int holder) {
        long total = 0;
        for (Loan loan : loans) {
            total += loan.holder == holder ? loan.outstanding : 0;
        }
        return total;
    }

    public long getOutstanding(int holder, int epoch) {
        Loan loan = findLoan(holder, epoch);
        return loan == null ? 0 : loan.outstanding;
    }

    /** Returns a loan's outstanding amount plus its withheld credit. */
    public long getCommitted(int holder, int epoch) {
        Loan loan = findLoan(holder, epoch);
        return loan == null ? 0 : loan.outstanding + loan.withheldCredit;
    }

    /** Returns by engine what the filled lots had frozen of a loan. Omitted engines have 0. */
    public long[] getFreezeTotals(int holder, int epoch) {
        Loan loan = findLoan(holder, epoch);
        return loan == null ? new long[0] : loan.freezeTotals.clone();
    }

    /** Returns the sum of {@link #getFreezeTotals}, without allocating. */
    public long sumFilledFreezes(int holder, int epoch) {
        Loan loan = findLoan(holder, epoch);
        long total = 0;
        for (int engine = 0; loan != null && engine < loan.freezeTotals.length; engine++) {
            total += loan.freezeTotals[engine];
        }
        return total;
    }

    /** The amount that one epoch of one holder has outstanding. */
    public record LoanBalance(int holder, int epoch, long outstanding) {}

    public List<LoanBalance> listLoans() {
        return loans.stream()
                .map(loan -> new LoanBalance(loan.holder, loan.epoch, loan.outstanding))
                .toList();
    }

    /** Returns whether {@code holder} has nothing idle, so that its outstanding amount is frozen or in transit. */
    public boolean isSwept(int holder, int epoch) {
        Loan loan = findLoan(holder, epoch);
        return loan == null || loan.getRecoverable() == 0;
    }

    public boolean isSwept() {
        return loans.stream().allMatch(loan -> loan.getRecoverable() == 0);
    }

    /** Returns whether a holder waits for a claim that no grant has covered. */
    public boolean hasBlockedRequest() {
        return requests.stream().anyMatch(WaitingRequest::isBlocked);
    }

    /** Returns whether a request or a remembered denial depends on the bound of the available credit. */
    public boolean hasClaimOrDenial() {
        for (int index = 0; index < requests.size(); index++) {
            if (requests.get(index).smallestClaim > 0) {
                return true;
            }
        }
        return denialCount > 0;
    }

    /** Returns whether every holder has answered the latest {@link Lender#startRecall} or has been reclaimed. */
    public boolean isRecallComplete() {
        return loans.stream().allMatch(loan -> loan.awaitedNumber == 0);
    }

    public HoldStatus getHoldStatus() {
        if (hold > capacityTarget - settledTarget + unconfirmedCredit + Math.max(0, getWithheldCredit())) {
            return HoldStatus.UNCOVERED;
        }
        if (!isRecallComplete()) {
            return HoldStatus.WAITING;
        }
        if (free >= hold + blocked) {
            return HoldStatus.COVERED;
        }
        return hold > getAvailableBound() ? HoldStatus.UNCOVERED : HoldStatus.WAITING;
    }

    /** Returns an upper bound on the credit that is neither frozen nor owed, apart from returns in transit. */
    long getAvailableBound() {
        long bound = free - getDeficit() - blocked + unconfirmedCredit;
        for (Loan loan : loans) {
            bound += loan.getRecoverable();
        }
        for (WaitingRequest request : requests) {
            // The requester may hold the lots of a closing fill that has not arrived here yet.
            Loan loan = request.loan;
            bound += Math.max(0, Math.min(request.idleAmount, loan.idleLimit) - loan.getRecoverable());
        }
        return Math.max(0, bound);
    }

    /**
     * Returns the most that the waiting claims behind {@code request} can get from the pool and the other holders. If the
     * queues of all holders together need more than that, each has a part in proportion to its size. The credit of an
     * unreachable holder is not divided, because no other queue will take it.
     */
    long getAvailableBoundFor(WaitingRequest request, long nowNs) {
        long bound = Math.max(0, getAvailableBound() - request.loan.getRecoverable());
        long requiredTotal = 0;
        for (WaitingRequest other : requests) {
            requiredTotal = SaturatingMath.add(requiredTotal, other.requiredAmount);
        }
        if (requiredTotal <= bound) {
            return bound;
        }
        long reachable = bound;
        for (Loan loan : loans) {
            reachable -= loan.isUnreachable(nowNs) ? loan.getRecoverable() : 0;
        }
        return bound
                - MarginMath.multiplyDivide(
                        Math.max(0, reachable), requiredTotal - request.requiredAmount, requiredTotal);
    }

    /** Returns how much is frozen or settled. A bound on what is available shows that exactly after a sweep, and otherwise gives a minimum. */
    long computeUse(long availableBound, ToLongFunction<Pool> estimator) {
        long minUse = Math.max(settledTarget, capacityTarget - availableBound);
        return isSwept() ? minUse : Math.max(minUse, estimator.applyAsLong(this));
    }

    /** Returns what the waiting claims of all holders lack. */
    long getBacklog() {
        long backlog = 0;
        for (int index = 0; index < requests.size(); index++) {
            backlog = SaturatingMath.add(backlog, requests.get(index).getBacklog());
        }
        return backlog;
    }

    /** Returns what is frozen for requests that an engine may still refuse. */
    long getProvisionalTotal() {
        return loans.stream().mapToLong(loan -> loan.provisional).sum();
    }

    long getAllowanceTotal() {
        long total = 0;
        for (int index = 0; index < loans.size(); index++) {
            total = SaturatingMath.add(total, loans.get(index).allowance);
        }
        return total;
    }

    void recordPeakClaim(long peakClaim) {
        claimSize = Math.max(peakClaim, claimSize - claimSize / CLAIM_DECAY_DIVISOR);
    }

    public long getDeficit() {
        return getPendingCapacity() + getPendingSettled();
    }

    /** Is 0 during a deficit, because a deficit absorbs all free credit. */
    long getGrantable() {
        return Math.max(0, free - hold - blocked);
    }

    /** Takes constant time if the previous call for {@code holder} found the same loan. */
    @Nullable
    Loan findLoan(int holder, int epoch) {
        if (holder >= loanIndexHints.length) {
            loanIndexHints = Arrays.copyOf(loanIndexHints, Math.max(holder + 1, loans.size()));
        }
        int index = loanIndexHints[holder];
        for (int remainingCount = loans.size(); remainingCount > 0; remainingCount--, index++) {
            index = index < loans.size() ? index : 0;
            Loan loan = loans.get(index);
            if (loan.holder == holder && loan.epoch == epoch) {
                loanIndexHints[holder] = (short) index;
                return loan;
            }
        }
        return null;
    }

    void addWithheldCredit(Loan loan, long amount) {
        loan.withheldCredit += amount;
        withheldCredit += amount;
    }

    /** Returns all credit of the loan at {@code index} to the pool, and removes the loan. */
    void reclaimLoan(int index) {
        Loan loan = loans.remove(index);
        lendCredit(loan, -loan.outstanding);
        withheldCredit -= loan.withheldCredit;
    }

    /** Moves {@code amount} from the pool to {@code loan}, or back if it is negative. */
    void lendCredit(Loan loan, long amount) {
        loan.outstanding = Math.addExact(loan.outstanding, amount);
        free = Math.subtractExact(free, amount);
        Invariant.check(free >= 0, "a pool lends only what is free", resource, free);
        followTargets();
    }

    void settleFill(Loan loan, long amount) {
        loan.outstanding = Math.subtractExact(loan.outstanding, amount);
        settled = Math.addExact(settled, amount);
        settledTarget = Math.addExact(settledTarget, amount);
        Invariant.check(
                loan.outstanding >= 0 || !ResourceIds.isFunds(resource), "a fill spends only lent funds", resource);
    }

    void releaseSettled(long amount) {
        Invariant.check(amount <= settled, "only held lots expire", resource, amount);
        settled -= amount;
        settledTarget -= amount;
        free += amount;
        followTargets();
    }

    void setDenialThreshold(Loan loan, long threshold) {
        denialCount += (threshold == Loan.NO_DENIAL ? 0 : 1) - (loan.denialThreshold == Loan.NO_DENIAL ? 0 : 1);
        loan.denialThreshold = threshold;
    }

    /** Ends all messages to the loan's epoch. Its credit counts as spent until it is reclaimed. */
    void fenceEpoch(Loan loan) {
        loan.isFenced = true;
        loan.provisional = 0;
        loan.allowance = 0;
        setDenialThreshold(loan, Loan.NO_DENIAL);
        requests.removeIf(request -> request.loan == loan);
    }

    void setTargets(long newCapacity, long newSettled) {
        settledTarget = newSettled;
        setCapacityTarget(newCapacity);
    }

    void setCapacityTarget(long newCapacity) {
        Invariant.check(newCapacity >= 0, "a capacity is not negative", resource, newCapacity);
        capacityTarget = newCapacity;
        followTargets();
    }

    /**
     * Records a loss before it collects margin. Collected margin is money at the ledger, so a loss may take it; lots held
     * cannot be taken by a lower limit.
     */
    private void followTargets() {
        long outstanding = capacity - free - settled;
        if (ResourceIds.isFunds(resource)) {
            capacity = Math.max(capacityTarget, outstanding);
            settled = Math.min(settledTarget, capacity - outstanding);
        } else {
            capacity = Math.max(capacityTarget, outstanding + settled);
        }
        free = capacity - outstanding - settled;
    }

    void writeSnapshot(DataOutput output) throws IOException {
        Invariant.check(capacity == free + settled + getOutstanding(), "a pool conserves its capacity", resource);
        output.writeLong(resource);
        output.writeLong(capacity);
        output.writeLong(settled);
        Snapshots.writeEach(output, loans, loan -> loan.writeSnapshot(output));
        output.writeLong(capacityTarget);
        output.writeLong(settledTarget);
        output.writeLong(hold);
        output.writeLong(blocked);
        output.writeLong(unconfirmedCredit);
        output.writeLong(claimSize);
        output.writeLong(lastReleaseTimeNs);
        output.writeLong(exhaustedUntilNs);
        output.writeInt(denialCount);
        output.writeBoolean(isRestoreDue);
        Snapshots.writeEach(output, requests, request -> {
            output.writeInt(request.loan.holder);
            output.writeInt(request.loan.epoch);
            request.writeSnapshot(output);
        });
    }

    static Pool readSnapshot(DataInput input) throws IOException {
        long resource = input.readLong();
        long capacity = input.readLong();
        long settled = input.readLong();
        int loanCount = input.readInt();
        Pool pool = new Pool(resource, capacity, settled, loanCount);
        for (int index = 0; index < loanCount; index++) {
            Loan loan = Loan.readSnapshot(input);
            pool.loans.add(loan);
            pool.withheldCredit += loan.withheldCredit;
        }
        pool.free -= pool.getOutstanding();
        pool.capacityTarget = input.readLong();
        pool.settledTarget = input.readLong();
        pool.hold = input.readLong();
        pool.blocked = input.readLong();
        pool.unconfirmedCredit = input.readLong();
        pool.claimSize = input.readLong();
        pool.lastReleaseTimeNs = input.readLong();
        pool.exhaustedUntilNs = input.readLong();
        pool.denialCount = input.readInt();
        pool.isRestoreDue = input.readBoolean();
        Snapshots.readEach(input, () -> {
            Loan loan = Objects.requireNonNull(pool.findLoan(input.readInt(), input.readInt()));
            pool.requests.add(new WaitingRequest(loan, input));
        });
        return pool;
    }
}
