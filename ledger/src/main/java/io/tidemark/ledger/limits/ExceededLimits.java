package io.tidemark.ledger.limits;

import io.tidemark.escrow.lender.Pool;
import io.tidemark.escrow.policy.ResourceIds;
import io.tidemark.ledger.state.Shard;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.WorkingLotsCapEncoder;
import io.tidemark.protocol.wire.WorkingLotsTotalDecoder;
import io.tidemark.reference.model.Contract;
import io.tidemark.replication.entry.StateMachine;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * Has the engines cancel opening orders until the others fit a lowered position limit.
 *
 * <p>A loan also counts idle lots and ended orders, so it shows only that a limit may be exceeded. The excess follows from the sums that
 * the engines report. Rounds of requests repeat until the loans fit, because accepted orders can still be on their way to an engine.
 */
public final class ExceededLimits {
    /** The delay before a round doubles while the rounds find no excess, as when a loan waits for a fence. */
    private static final long MIN_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(10);

    private static final long MAX_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long NO_CAP = Long.MAX_VALUE;

    private static final class Limit {
        /** By engine, as of the latest round. */
        final long[] workingLots;

        final BitSet awaitedEngines = new BitSet();
        long requestNumber;

        /** At the start of the latest round, so it includes no fill of the reported working lots. */
        long heldLots;

        long delayNs = MIN_DELAY_NS;
        long nextRoundNs;

        Limit(int engineCount) {
            workingLots = new long[engineCount];
        }
    }

    private final Shard shard;
    private final PositionLimits limits;
    private final Map<Long, Limit> limitsByResource = new TreeMap<>();
    private long requestCount;

    public ExceededLimits(Shard shard, PositionLimits limits) {
        this.shard = shard;
        this.limits = limits;
    }

    /** Follows a change of the limit {@code resource}. */
    public void addLimit(long resource) {
        if (shard.lender.getPool(resource).getPendingCapacity() > 0) {
            var limit = new Limit(shard.layout.engineCount());
            limit.nextRoundNs = shard.getNowNs() + limit.delayNs;
            limitsByResource.put(resource, limit);
        }
    }

    /** Returns whether an opening order beyond the limit {@code resource} may still trade. */
    public boolean containsLimit(long resource) {
        return limitsByResource.containsKey(resource);
    }

    public void onTotal(int engine, WorkingLotsTotalDecoder total) {
        Limit limit = limitsByResource.get(total.resource());
        if (limit == null || limit.requestNumber != total.requestNumber()) {
            return;
        }
        limit.workingLots[engine] = total.workingLots();
        limit.awaitedEngines.clear(engine);
        if (!limit.awaitedEngines.isEmpty()) {
            return;
        }
        Pool pool = shard.lender.getPool(total.resource());
        boolean hasExcess = computeExcess(pool, limit) > 0;
        if (!hasExcess && pool.listLoans().stream().allMatch(loan -> loan.outstanding() == 0)) {
            // Only the positions exceed the limit.
            limitsByResource.remove(total.resource());
        } else if (hasExcess) {
            limit.delayNs = MIN_DELAY_NS;
            startRound(pool, limit, /* cancelsExcess= */ true);
        } else {
            limit.delayNs = Math.min(MAX_DELAY_NS, 2 * limit.delayNs);
            limit.nextRoundNs = shard.getNowNs() + limit.delayNs;
        }
    }

    public void endEntry() {
        if (limitsByResource.isEmpty()) {
            return;
        }
        limitsByResource
                .keySet()
                .removeIf(resource -> shard.lender.getPool(resource).getPendingCapacity() == 0);
        limitsByResource.forEach((resource, limit) -> {
            if (shard.getNowNs() >= limit.nextRoundNs) {
                startRound(shard.lender.getPool(resource), limit, /* cancelsExcess= */ false);
            }
        });
    }

    public long getNextDeadlineNs() {
        return limitsByResource.isEmpty()
                ? StateMachine.NO_DEADLINE
                : limitsByResource.values().stream()
                        .mapToLong(limit -> limit.nextRoundNs)
                        .min()
                        .orElseThrow();
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        output.writeLong(requestCount);
        Snapshots.writeEach(output, limitsByResource.entrySet(), entry -> {
            Limit limit = entry.getValue();
            Snapshots.writeLongs(
                    output, entry.getKey(), limit.requestNumber, limit.heldLots, limit.delayNs, limit.nextRoundNs);
            Snapshots.writeLongs(output, limit.workingLots);
            Snapshots.writeBits(output, limit.awaitedEngines);
        });
    }

    public void readSnapshot(DataInput input) throws IOException {
        requestCount = input.readLong();
        Snapshots.readEach(input, () -> {
            var limit = new Limit(shard.layout.engineCount());
            limitsByResource.put(input.readLong(), limit);
            limit.requestNumber = input.readLong();
            limit.heldLots = input.readLong();
            limit.delayNs = input.readLong();
            limit.nextRoundNs = input.readLong();
            Snapshots.readLongs(input, limit.workingLots);
            Snapshots.readBits(input, limit.awaitedEngines);
        });
    }

    /** Returns how many of the reported working lots do not fit. It is too low if positions have grown, which a later round corrects. */
    private long computeExcess(Pool pool, Limit limit) {
        long freeLots = limits.getLimit(pool.getResource()) - Math.min(limit.heldLots, pool.getSettled());
        return Arrays.stream(limit.workingLots).sum() - Math.max(0, freeLots);
    }

    /** Each cut is rounded up to a whole order, so only the engine with the most working lots gets one. */
    private void startRound(Pool pool, Limit limit, boolean cancelsExcess) {
        long excess = computeExcess(pool, limit);
        int cappedEngine = 0;
        for (int engine = 1; engine < limit.workingLots.length; engine++) {
            cappedEngine = limit.workingLots[engine] > limit.workingLots[cappedEngine] ? engine : cappedEngine;
        }
        limit.requestNumber = ++requestCount;
        limit.heldLots = pool.getSettled();
        limit.nextRoundNs = StateMachine.NO_DEADLINE;
        for (Contract contract : shard.getReferenceData().getContracts()) {
            int engine = contract.engine();
            if (contract.product() == ResourceIds.getProduct(pool.getResource()) && !limit.awaitedEngines.get(engine)) {
                limit.awaitedEngines.set(engine);
                long maxLots = cancelsExcess && engine == cappedEngine
                        ? Math.max(0, limit.workingLots[engine] - excess)
                        : NO_CAP;
                shard.writer.send(
                        shard.layout.getEngineGroup(engine),
                        shard.writer
                                .begin(new WorkingLotsCapEncoder())
                                .resource(pool.getResource())
                                .requestNumber(limit.requestNumber)
                                .maxLots(maxLots));
            }
        }
        if (limit.awaitedEngines.isEmpty()) {
            limit.nextRoundNs = shard.getNowNs() + MAX_DELAY_NS;
        }
    }
}
