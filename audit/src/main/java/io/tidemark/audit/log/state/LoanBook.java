package io.tidemark.audit.log.state;

import io.tidemark.escrow.lender.Pool;
import io.tidemark.escrow.policy.OpeningAllocation;
import io.tidemark.escrow.policy.ResourceIds;
import io.tidemark.ledger.Ledger;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.wire.AllocationDecoder;
import io.tidemark.protocol.wire.CreditReturnDecoder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalInt;
import java.util.Queue;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * What a ledger shard has lent according to its messages. A loan counts until it is returned or spent, or until every
 * engine has sent the barrier of its epoch: the earliest moment at which the shard may reclaim it.
 */
public final class LoanBook {
    private final GroupLayout layout;
    private final OpeningAllocation opening;
    private final Long2ObjectHashMap<Loans> loansByResource = new Long2ObjectHashMap<>();

    /** By holder and engine, the number of epochs whose barrier has arrived. */
    private final int[][] barrierCounts;

    private final int[] firstLiveEpochs;

    /** The fences of the snapshot whose epochs still count. */
    private final List<RestoredFence> restoredFences = new ArrayList<>();
    /** After a snapshot, the source of a resource's loans when it is first seen. */
    private @Nullable Ledger restoredLedger;

    /** Orders the observations that the check of a withdrawal compares. */
    private long logicalTime;

    /** The loans of one resource. */
    public static final class Loans {
        private final List<Loan> loans = new ArrayList<>();

        /** For a position limit, the weighted lots held. */
        public long heldLots;

        private long total;

        public long getTotal() {
            return total;
        }

        public List<Pool.LoanBalance> listBalances() {
            return loans.stream()
                    .map(loan -> new Pool.LoanBalance(loan.holder, loan.epoch, loan.outstanding))
                    .toList();
        }
    }

    private record RestoredFence(int gateway, int firstUnfencedEpoch) {}

    private record Recall(int allocationNumber, long time) {}

    private static final class Loan {
        final Loans parent;
        final int holder;
        final int epoch;
        final Queue<Recall> unansweredRecalls = new ArrayDeque<>(0);
        long outstanding;

        /** Too low after a snapshot until the first return, which can only make a recall seem answered earlier. */
        int allocationCount;

        /** The latest time at which the loan was empty, or at which a recall was sent that has been answered. */
        long lastReclaimedTime;

        Loan(Loans parent, int holder, int epoch) {
            this.parent = parent;
            this.holder = holder;
            this.epoch = epoch;
        }

        void addOutstanding(long amount) {
            outstanding += amount;
            parent.total += amount;
        }
    }

    public LoanBook(ClusterDefinition cluster) {
        layout = cluster.layout();
        opening = cluster.opening();
        firstLiveEpochs = new int[layout.gatewayCount() + layout.engineCount()];
        barrierCounts = new int[layout.gatewayCount()][layout.engineCount()];
    }

    /** An epoch that is fenced in the snapshot counts until the shard reclaims it, because some of its barriers may precede the snapshot. */
    public void restoreFrom(Ledger ledger) {
        restoredLedger = ledger;
        loansByResource.clear();
        for (int gateway = 0; gateway < layout.gatewayCount(); gateway++) {
            firstLiveEpochs[gateway] = ledger.getFirstUnreclaimedEpoch(gateway);
            if (ledger.getFirstUnfencedEpoch(gateway) > firstLiveEpochs[gateway]) {
                restoredFences.add(new RestoredFence(gateway, ledger.getFirstUnfencedEpoch(gateway)));
            }
        }
        ledger.getPools().forEach(pool -> getLoans(pool.getResource()));
    }

    boolean isLive(int holder, int epoch) {
        return epoch >= firstLiveEpochs[holder];
    }

    long advanceTime() {
        return ++logicalTime;
    }

    public Loans getLoans(long resource) {
        followRestoredFences();
        return loansByResource.computeIfAbsent(resource, (long key) -> createLoans(key));
    }

    /** Applies an allocation that the shard has just sent. */
    public void addAllocation(int holder, AllocationDecoder allocation) {
        Loan loan = addGrant(allocation.resource(), holder, allocation.epoch(), allocation.amount());
        loan.allocationCount++;
        if (allocation.allowance() == 0 && ResourceIds.isFunds(allocation.resource())) {
            loan.unansweredRecalls.add(new Recall(loan.allocationCount, advanceTime()));
        }
    }

    public void addReturn(int holder, CreditReturnDecoder creditReturn) {
        Loan loan = getLoan(getLoans(creditReturn.resource()), holder, creditReturn.epoch());
        loan.addOutstanding(-creditReturn.amount());
        // The numbers wrap, so only their differences count.
        loan.allocationCount += Math.max(0, creditReturn.allocationNumber() - loan.allocationCount);
        while (!loan.unansweredRecalls.isEmpty()
                && loan.unansweredRecalls.element().allocationNumber() - creditReturn.allocationNumber() <= 0) {
            loan.lastReclaimedTime = Math.max(
                    loan.lastReclaimedTime, loan.unansweredRecalls.remove().time());
        }
    }

    /** Takes what a fill spent out of a loan. The lots of a closing fill are a negative amount. */
    public void spendLoan(long resource, int holder, int epoch, long amount) {
        Loans loans = getLoans(resource);
        getLoan(loans, holder, epoch).addOutstanding(-amount);
        loans.heldLots += ResourceIds.isFunds(resource) ? 0 : amount;
    }

    public void addBarrier(int engine, int gateway, int epoch) {
        barrierCounts[gateway][engine] = Math.max(barrierCounts[gateway][engine], epoch + 1);
        dropEpochsBefore(gateway, Arrays.stream(barrierCounts[gateway]).min().orElseThrow());
    }

    private void followRestoredFences() {
        Ledger ledger = restoredLedger;
        if (ledger != null && !restoredFences.isEmpty()) {
            for (RestoredFence fence : restoredFences) {
                dropEpochsBefore(
                        fence.gateway,
                        Math.min(fence.firstUnfencedEpoch, ledger.getFirstUnreclaimedEpoch(fence.gateway)));
            }
            restoredFences.removeIf(fence -> firstLiveEpochs[fence.gateway] >= fence.firstUnfencedEpoch);
        }
    }

    private void dropEpochsBefore(int gateway, int completeCount) {
        if (completeCount > firstLiveEpochs[gateway]) {
            firstLiveEpochs[gateway] = completeCount;
            for (Loans loans : loansByResource.values()) {
                loans.loans.removeIf(loan -> !isLive(loan.holder, loan.epoch));
                loans.total =
                        loans.loans.stream().mapToLong(loan -> loan.outstanding).sum();
            }
        }
    }

    /** Returns a holder whose slice of {@code resource} has not been reclaimed since {@code time}, if there is one. */
    OptionalInt findUnreclaimedHolder(long resource, long time) {
        return getLoans(resource).loans.stream()
                .filter(loan -> loan.outstanding > 0 && loan.lastReclaimedTime < time)
                .mapToInt(loan -> loan.holder)
                .findFirst();
    }

    private Loan addGrant(long resource, int holder, int epoch, long amount) {
        boolean isIncluded = restoredLedger != null && !loansByResource.containsKey(resource);
        Loan loan = getLoan(getLoans(resource), holder, epoch);
        if (loan.outstanding == 0) {
            loan.lastReclaimedTime = advanceTime();
        }
        loan.addOutstanding(isIncluded ? 0 : amount);
        return loan;
    }

    private Loans createLoans(long resource) {
        Loans loans = new Loans();
        if (restoredLedger != null) {
            Pool pool = restoredLedger.peekPool(resource);
            loans.heldLots = pool.getSettled();
            pool.listLoans()
                    .forEach(loan -> getLoan(loans, loan.holder(), loan.epoch()).addOutstanding(loan.outstanding()));
            return loans;
        }
        loans.heldLots = opening.getSettled(resource);
        for (int holder = 0; holder < firstLiveEpochs.length; holder++) {
            long slice = opening.getSlice(resource, holder);
            if (slice != 0) {
                getLoan(loans, holder, 0).addOutstanding(slice);
            }
        }
        return loans;
    }

    /** Returns the loan. That of a reclaimed epoch is not part of {@code loans}, so changing it has no effect. */
    private Loan getLoan(Loans loans, int holder, int epoch) {
        for (Loan loan : loans.loans) {
            if (loan.holder == holder && loan.epoch == epoch) {
                return loan;
            }
        }
        Loan loan = new Loan(isLive(holder, epoch) ? loans : new Loans(), holder, epoch);
        loan.parent.loans.add(loan);
        return loan;
    }
}
