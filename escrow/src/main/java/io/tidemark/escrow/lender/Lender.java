package io.tidemark.escrow.lender;

import io.tidemark.escrow.policy.AllocationPolicy;
import io.tidemark.escrow.policy.OpeningAllocation;
import io.tidemark.escrow.policy.ResourceIds;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.base.Invariant;
import io.tidemark.protocol.base.MessageSink;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.CreditRequestDecoder;
import io.tidemark.protocol.wire.CreditReturnDecoder;
import io.tidemark.protocol.wire.LimitDemandDecoder;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.AbstractList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.LongUnaryOperator;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * The advanced tier of the escrow: the pools of one ledger shard, and the epochs of their holders. It is part of the
 * shard's replicated state, so a grant leaves the pool in a committed entry before the holder can gain it.
 */
public final class Lender {
    private final OpeningAllocation opening;

    private final LongUnaryOperator capacityOf;
    private final HolderChannels holders;
    private final Rebalancer rebalancer;
    private final LimitBalancer limitBalancer;
    private final OpeningFills openingFills;
    private final CreditRequestDecoder requestDecoder = new CreditRequestDecoder();
    private final CreditReturnDecoder returnDecoder = new CreditReturnDecoder();
    private final LimitDemandDecoder demandDecoder = new LimitDemandDecoder();

    private final Long2ObjectHashMap<Pool> poolsByResource = new Long2ObjectHashMap<>();
    private final List<Pool> pools = new ArrayList<>();
    private final Queue<Pool> dirtyPools = new ArrayDeque<>();

    /** The pools whose sweep was deferred, and the earliest time at which one is due. */
    private final Set<Pool> deferredPools = new LinkedHashSet<>();

    private long deferredDeadlineNs = Long.MAX_VALUE;

    // Indexed by holder.
    private final int[] firstUnfencedEpoch;
    private final int[] firstUnreclaimedEpoch;
    private final int[] lastLentEpoch;

    private long nowNs;

    /** @param capacityOf gives the current capacity of a resource, which is read when its pool is first used */
    public Lender(
            GroupLayout layout,
            OpeningAllocation opening,
            AllocationPolicy policy,
            MessageSink sink,
            LongUnaryOperator capacityOf) {
        this.opening = opening;

        this.capacityOf = capacityOf;
        this.holders = new HolderChannels(sink);
        this.rebalancer = new Rebalancer(layout, holders);
        this.limitBalancer = new LimitBalancer(layout, opening, holders);
        this.openingFills = new OpeningFills(opening);
        int holderCount = layout.gatewayCount() + layout.engineCount();
        firstUnfencedEpoch = new int[holderCount];
        firstUnreclaimedEpoch = new int[holderCount];
        lastLentEpoch = new int[holderCount];
    }

    /** Sets the source of the use that a denial states if the loans do not show it. No decision depends on it. */
    public void setUseEstimator(ToLongFunction<Pool> estimator) {
        holders.useEstimator = estimator;
    }

    public void beginEntry(long nowNs) {
        this.nowNs = nowNs;
        holders.beginEntry(nowNs);
        rebalancer.beginEntry(nowNs);
    }

    /** Applies a {@code CreditRequest}, a {@code CreditReturn} or a {@code LimitDemand} from the group {@code holder}. */
    public void onMessage(int holder, DirectBuffer buffer, int offset) {
        int templateId = Messages.getTemplateId(buffer, offset);
        switch (templateId) {
            case CreditRequestDecoder.TEMPLATE_ID ->
                onRequest(holder, Messages.wrapDecoder(requestDecoder, buffer, offset));
            case CreditReturnDecoder.TEMPLATE_ID ->
                onReturn(holder, Messages.wrapDecoder(returnDecoder, buffer, offset));
            case LimitDemandDecoder.TEMPLATE_ID ->
                onDemand(holder, Messages.wrapDecoder(demandDecoder, buffer, offset));
            default -> throw Invariant.createViolation("a lender cannot handle template " + templateId);
        }
    }

    /** Sends the grants, recalls and denials of the pools that have changed. */
    public void endEntry() {
        if (nowNs >= deferredDeadlineNs) {
            deferredPools.forEach(this::markDirty);
            deferredPools.clear();
            deferredDeadlineNs = Long.MAX_VALUE;
        }
        for (Pool pool = dirtyPools.poll(); pool != null; pool = dirtyPools.poll()) {
            pool.isDirty = false;
            long deadlineNs = ResourceIds.isFunds(pool.resource)
                    ? rebalancer.rebalancePool(pool)
                    : limitBalancer.rebalancePool(pool, nowNs);
            if (deadlineNs != Long.MAX_VALUE) {
                deferredPools.add(pool);
                deferredDeadlineNs = Math.min(deferredDeadlineNs, deadlineNs);
            }
        }
    }

    /** Requests an entry for a deferred sweep, or at once if a pool changed after {@link #endEntry}. */
    public long getNextDeadlineNs() {
        return dirtyPools.isEmpty() ? deferredDeadlineNs : 0;
    }

    /** Returns the pool of {@code resource}, deriving its opening loans on first use. */
    public Pool getPool(long resource) {
        Pool pool = poolsByResource.get(resource);
        if (pool == null) {
            pool = derivePool(resource);
            addPool(pool);
            if (pool.getDeficit() > 0) {
                markDirty(pool);
            }
        }
        return pool;
    }

    /** Like {@link #getPool}, for reads: it changes no state. */
    public Pool peekPool(long resource) {
        Pool pool = poolsByResource.get(resource);
        return pool != null ? pool : derivePool(resource);
    }

    /** Returns whether the pool of {@code resource} is stored. If not, it is derived from the current capacity. */
    public boolean hasPool(long resource) {
        return poolsByResource.containsKey(resource);
    }

    /** Like {@code peekPool(resource).getSettled()}, without deriving a pool. */
    public long getSettled(long resource) {
        Pool pool = poolsByResource.get(resource);
        return pool != null ? pool.getSettled() : opening.getSettled(resource) + openingFills.getTotal(resource);
    }

    /**
     * Returns views that together have every resource of {@code shard} with a {@link #getSettled} other than 0. They only grow at
     * their ends, so a reader can continue after other entries. A resource can be in several.
     */
    public List<List<Long>> viewUsedResources(int shard) {
        List<Long> pooledResources = new AbstractList<>() {
            @Override
            public Long get(int index) {
                return pools.get(index).resource;
            }

            @Override
            public int size() {
                return pools.size();
            }
        };
        return List.of(opening.listCarriedResources(shard), openingFills.viewResources(), pooledResources);
    }

    /** Returns the pools of all resources that have been used, for reads. */
    public List<Pool> listPools() {
        Stream<Pool> derivedPools = Arrays.stream(openingFills.listResources())
                .filter(resource -> !hasPool(resource))
                .mapToObj(this::derivePool);
        return Stream.concat(pools.stream(), derivedPools).toList();
    }

    /** Sets what a member's recorded equity and collected margin should be. What the pool cannot cover is recalled. */
    public void setTargets(Pool pool, long capacity, long settled) {
        pool.setTargets(capacity, settled);
        markDirty(pool);
    }

    /** Keeps a deposit of this entry in the pool until a holder asks. A share that went to a lost holder would be unusable. */
    public void retainDeposit(Pool pool) {
        rebalancer.requireRequests(pool);
    }

    public void setCapacityTarget(Pool pool, long capacity) {
        pool.setCapacityTarget(capacity);
        markDirty(pool);
    }

    /** Moves the amount of an opening fill from a loan to settled. The lots of a closing fill are a negative amount. */
    public void settleFill(Pool pool, int holder, int epoch, long amount) {
        Invariant.check(
                epoch >= firstUnreclaimedEpoch[holder], "no fill follows the barriers of its epoch", holder, epoch);
        if (amount != 0) {
            Loan loan = getOrAddLoan(pool, holder, epoch);
            pool.settleFill(loan, amount);
            if (!ResourceIds.isFunds(pool.resource) && limitBalancer.isReserveDrained(pool, loan)) {
                pool.isRestoreDue = true;
                markDirty(pool);
            } else if (pool.denialCount > 0 || !pool.requests.isEmpty()) {
                markDirty(pool);
            }
        }
    }

    /** Records what the lots of a fill on {@code engine} had frozen. */
    public void addFilledFreeze(Pool pool, int holder, int epoch, int engine, long amount) {
        if (amount != 0) {
            getOrAddLoan(pool, holder, epoch).addFilledFreeze(engine, amount);
        }
    }

    /** Like {@link #settleFill}, for a position limit. It creates no pool for a fill of an opening slice. */
    public void settleLots(long resource, int holder, int epoch, long weightedLots) {
        if (weightedLots == 0) {
            return;
        }
        boolean isOpeningSlice = epoch == 0 && firstUnreclaimedEpoch[holder] == 0 && !hasPool(resource);
        if (!isOpeningSlice || !openingFills.tryAddFill(resource, holder, weightedLots)) {
            settleFill(getPool(resource), holder, epoch, weightedLots);
        }
    }

    /** Adds held lots of a position limit that no loan has covered, or frees them if negative. What the pool lacks is pending, as after a lower limit. */
    public void addHeldLots(long resource, long weightedLots) {
        releaseHeldLots(resource, -weightedLots);
    }

    /** Frees held lots of a position limit that have ended without a fill. */
    public void releaseHeldLots(long resource, long weightedLots) {
        Pool pool = getPool(resource);
        pool.releaseSettled(weightedLots);
        pool.isRestoreDue = true;
        markDirty(pool);
    }

    /**
     * Recalls every slice of funds, or the slices of a limit if they exceed it. {@link Pool#isRecallComplete} tells when
     * that is done.
     */
    public void startRecall(Pool pool) {
        if (ResourceIds.isFunds(pool.resource)) {
            rebalancer.recallSlices(pool);
        } else {
            limitBalancer.recallSlices(pool);
        }
        markDirty(pool);
    }

    /** Withholds {@code amount} from grants and recalls every slice. {@link Pool#getHoldStatus} tells the outcome. */
    public void startHold(Pool pool, long amount) {
        Invariant.check(pool.hold == 0 && amount > 0, "a pool has one positive hold at a time", pool.hold, amount);
        pool.hold = amount;
        startRecall(pool);
    }

    public void endHold(Pool pool) {
        setHold(pool, 0);
    }

    /** Withholds {@code amount} from grants. Slices are swept only while the pool has less than that. */
    public void setHold(Pool pool, long amount) {
        if (pool.hold != amount) {
            pool.hold = amount;
            markDirty(pool);
        }
    }

    /** Changes the withheld credit of a loan, unless that is reclaimed. The caller includes the sum in {@link #setTargets}. */
    public void addWithheldCredit(Pool pool, int holder, int epoch, long amount) {
        if (epoch >= firstUnreclaimedEpoch[holder]) {
            pool.addWithheldCredit(getOrAddLoan(pool, holder, epoch), amount);
            markDirty(pool);
        }
    }

    /** Changes what is kept from grants and withdrawals by {@code amount}. Claims that need it are denied. */
    public void addBlocked(Pool pool, long amount) {
        if (amount != 0) {
            pool.blocked = Math.addExact(pool.blocked, amount);
            markDirty(pool);
        }
    }

    /** Sets what the pool may gain when the gateways confirm their fills. Claims that need it wait instead of being denied. */
    public void setUnconfirmedCredit(Pool pool, long amount) {
        if (pool.unconfirmedCredit != amount) {
            pool.unconfirmedCredit = amount;
            markDirty(pool);
        }
    }

    /** Sets which holders' waiting requests are not denied, because the pool is about to gain credit. It affects no later request. */
    public void deferDenials(Pool pool, IntPredicate holderFilter) {
        for (WaitingRequest request : pool.requests) {
            boolean isDeferred = holderFilter.test(request.loan.holder);
            if (request.isDenialDeferred != isDeferred) {
                request.isDenialDeferred = isDeferred;
                markDirty(pool);
            }
        }
    }

    /** Stops lending to {@code epoch} of {@code holder} and to its older epochs. */
    public void fenceEpoch(int holder, int epoch) {
        if (epoch >= firstUnfencedEpoch[holder]) {
            firstUnfencedEpoch[holder] = epoch + 1;
            applyEpochsToAllPools();
        }
    }

    /**
     * Moves all credit of {@code epoch} and of older epochs to the pools. The caller must have every engine's barrier for
     * the epoch, because only then is no further fill possible.
     */
    public void reclaimEpoch(int holder, int epoch) {
        if (epoch >= firstUnreclaimedEpoch[holder]) {
            firstUnfencedEpoch[holder] = Math.max(firstUnfencedEpoch[holder], epoch + 1);
            firstUnreclaimedEpoch[holder] = epoch + 1;
            applyEpochsToAllPools();
        }
    }

    public int getFirstUnfencedEpoch(int holder) {
        return firstUnfencedEpoch[holder];
    }

    public int getFirstUnreclaimedEpoch(int holder) {
        return firstUnreclaimedEpoch[holder];
    }

    /** Is true for epoch 0, which has the derived slices. */
    public boolean hasLent(int holder, int epoch) {
        return lastLentEpoch[holder] >= epoch;
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        for (int holder = 0; holder < lastLentEpoch.length; holder++) {
            output.writeInt(firstUnfencedEpoch[holder]);
            output.writeInt(firstUnreclaimedEpoch[holder]);
            output.writeInt(lastLentEpoch[holder]);
        }
        Snapshots.writeEach(output, pools, pool -> pool.writeSnapshot(output));
        Snapshots.writeEach(output, dirtyPools, pool -> output.writeLong(pool.resource));
        Snapshots.writeEach(output, deferredPools, pool -> output.writeLong(pool.resource));
        output.writeLong(deferredDeadlineNs);
        openingFills.writeSnapshot(output);
    }

    /** Replaces all pools, so handles obtained before this call are no longer valid. */
    public void readSnapshot(DataInput input) throws IOException {
        pools.clear();
        poolsByResource.clear();
        dirtyPools.clear();
        deferredPools.clear();
        for (int holder = 0; holder < lastLentEpoch.length; holder++) {
            firstUnfencedEpoch[holder] = input.readInt();
            firstUnreclaimedEpoch[holder] = input.readInt();
            lastLentEpoch[holder] = input.readInt();
        }
        Snapshots.readEach(input, () -> addPool(Pool.readSnapshot(input)));
        Snapshots.readEach(input, () -> markDirty(getPool(input.readLong())));
        Snapshots.readEach(input, () -> deferredPools.add(getPool(input.readLong())));
        deferredDeadlineNs = input.readLong();
        openingFills.readSnapshot(input);
    }

    private void onRequest(int holder, CreditRequestDecoder request) {
        if (request.epoch() < firstUnfencedEpoch[holder]) {
            return;
        }
        Pool pool = getPool(request.resource());
        Loan loan = getOrAddLoan(pool, holder, request.epoch());
        loan.demand = Math.max(0, request.steadyDemand());
        loan.estimateBound = Math.max(0, request.estimateBound());
        pool.recordPeakClaim(request.peakClaim());
        pool.requests.removeIf(previous -> previous.loan == loan);
        pool.requests.add(new WaitingRequest(loan, request, nowNs));
        markDirty(pool);
    }

    private void onDemand(int engine, LimitDemandDecoder demand) {
        Pool pool = getPool(demand.resource());
        Loan engineLoan = getOrAddLoan(pool, engine, 0);
        Map<Loan, Integer> missCounts = new LinkedHashMap<>();
        for (LimitDemandDecoder.MissesDecoder misses : demand.misses()) {
            if (misses.epoch() >= firstUnfencedEpoch[misses.gateway()]) {
                missCounts.put(getOrAddLoan(pool, misses.gateway(), misses.epoch()), misses.missCount());
            }
        }
        limitBalancer.recordDemand(pool, engineLoan, demand.peakFrozen(), missCounts);
        markDirty(pool);
    }

    private void onReturn(int holder, CreditReturnDecoder creditReturn) {
        if (creditReturn.epoch() < firstUnreclaimedEpoch[holder]) {
            // The reclaim has already moved this amount to the pool.
            return;
        }
        Pool pool = getPool(creditReturn.resource());
        Loan loan = getOrAddLoan(pool, holder, creditReturn.epoch());
        pool.lendCredit(loan, -creditReturn.amount());
        loan.provisional = loan.isFenced ? 0 : Math.max(0, creditReturn.provisionalAmount());
        if (!loan.isReturnDue() && creditReturn.amount() > 0) {
            pool.lastReleaseTimeNs = nowNs;
        }
        loan.recordReturn(creditReturn.amount(), creditReturn.allowance(), creditReturn.allocationNumber(), nowNs);
        markDirty(pool);
    }

    private Pool derivePool(long resource) {
        int[] openingHolders = opening.getHolders(resource);
        Pool pool =
                new Pool(resource, opening.getCommitted(resource), opening.getSettled(resource), openingHolders.length);
        for (int index = 0; index < openingHolders.length; index++) {
            Loan loan = new Loan(openingHolders[index], 0);
            pool.loans.add(loan);
            pool.lendCredit(loan, opening.getSlice(resource, loan.holder));
            loan.allowance = opening.getAllowance(resource, loan.outstanding);
            loan.idleLimit = loan.allowance;
            loan.share = loan.outstanding;
            pool.settleFill(loan, openingFills.getAmount(resource, index));
        }
        applyEpochs(pool);
        pool.setCapacityTarget(capacityOf.applyAsLong(resource));
        return pool;
    }

    private void applyEpochsToAllPools() {
        for (Pool pool : pools) {
            if (applyEpochs(pool)) {
                markDirty(pool);
            }
        }
    }

    /** Fences and reclaims the loans of ended epochs, and returns whether there were any. */
    private boolean applyEpochs(Pool pool) {
        boolean hasChanged = false;
        for (int index = pool.loans.size() - 1; index >= 0; index--) {
            Loan loan = pool.loans.get(index);
            if (loan.epoch < firstUnfencedEpoch[loan.holder]) {
                hasChanged = true;
                pool.fenceEpoch(loan);
                if (loan.epoch < firstUnreclaimedEpoch[loan.holder]) {
                    Invariant.check(loan.outstanding >= 0, "all closing fills precede the reclaim", pool.resource);
                    pool.reclaimLoan(index);
                }
            }
        }
        return hasChanged;
    }

    private Loan getOrAddLoan(Pool pool, int holder, int epoch) {
        Loan loan = pool.findLoan(holder, epoch);
        if (loan == null) {
            loan = new Loan(holder, epoch);
            loan.isFenced = epoch < firstUnfencedEpoch[holder];
            pool.loans.add(loan);
            lastLentEpoch[holder] = Math.max(lastLentEpoch[holder], epoch);
        }
        return loan;
    }

    private void addPool(Pool pool) {
        poolsByResource.put(pool.resource, pool);
        pools.add(pool);
    }

    private void markDirty(Pool pool) {
        if (!pool.isDirty) {
            pool.isDirty = true;
            dirtyPools.add(pool);
        }
    }
}
