package io.tidemark.frozen.v040.escrow;

import static io.tidemark.upgrade.reflect.PrivateFields.getField;

import io.tidemark.protocol.base.Snapshots;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.function.LongUnaryOperator;

/** Converts the lender of a shard. A pool no longer withholds anything for fills in transit, and a loan has withheld credit. */
public final class LenderSection {
    private LenderSection() {}

    /** Writes {@code lender}. {@code addedBlockedAmounts} gives, by resource, what its pool blocks beyond the amount of release 0.4.0. */
    public static void writeLender(Lender lender, LongUnaryOperator addedBlockedAmounts, DataOutput output)
            throws IOException {
        int[] lastLentEpochs = getField(lender, "lastLentEpoch", int[].class);
        for (int holder = 0; holder < lastLentEpochs.length; holder++) {
            output.writeInt(lender.getFirstUnfencedEpoch(holder));
            output.writeInt(lender.getFirstUnreclaimedEpoch(holder));
            output.writeInt(lastLentEpochs[holder]);
        }
        Snapshots.writeEach(
                output,
                listPools(lender, "pools"),
                pool -> writePool(pool, addedBlockedAmounts.applyAsLong(pool.resource), output));
        for (String name : List.of("dirtyPools", "deferredPools")) {
            Snapshots.writeEach(output, listPools(lender, name), pool -> output.writeLong(pool.resource));
        }
        output.writeLong(getField(lender, "deferredDeadlineNs", Long.class));
        getField(lender, "openingFills", OpeningFills.class).writeSnapshot(output);
    }

    private static List<Pool> listPools(Lender lender, String fieldName) {
        Collection<?> pools = getField(lender, fieldName, Collection.class);
        return pools.stream().map(Pool.class::cast).toList();
    }

    private static void writePool(Pool pool, long addedBlockedAmount, DataOutput output) throws IOException {
        Snapshots.writeLongs(output, pool.resource, pool.getCapacity(), pool.getSettled());
        Snapshots.writeEach(output, pool.loans, loan -> writeLoan(loan, output));
        output.writeLong(pool.getCapacity() - pool.getPendingCapacity());
        output.writeLong(pool.getSettled() + pool.getPendingSettled());
        Snapshots.writeLongs(output, pool.hold, pool.blocked + addedBlockedAmount, /* unconfirmedCredit */ 0);
        Snapshots.writeLongs(output, pool.claimSize, pool.lastReleaseTimeNs, pool.exhaustedUntilNs);
        output.writeInt(pool.denialCount);
        output.writeBoolean(pool.isRestoreDue);
        Snapshots.writeEach(output, pool.requests, request -> {
            output.writeInt(request.loan.holder);
            output.writeInt(request.loan.epoch);
            request.writeSnapshot(output);
        });
    }

    private static void writeLoan(Loan loan, DataOutput output) throws IOException {
        output.writeShort(loan.holder);
        output.writeInt(loan.epoch);
        Snapshots.writeLongs(output, loan.outstanding, loan.allowance, loan.share);
        boolean hasProtocolState = loan.allocationNumber > 0
                || loan.returnedTotal != 0
                || loan.denialThreshold != Loan.NO_DENIAL
                || loan.isFenced
                || loan.provisional != 0
                || loan.estimateBound != 0
                || loan.freezeTotals.length > 0
                || loan.demand != 0;
        output.writeBoolean(hasProtocolState);
        if (hasProtocolState) {
            Snapshots.writeLongs(output, loan.idleLimit, getField(loan, "busyUntilNs", Long.class));
            Snapshots.writeLongs(
                    output, loan.grantedTotal, loan.returnedTotal, loan.denialThreshold, loan.allocationNumber);
            output.writeLong(getField(loan, "lastCutNumber", Long.class));
            output.writeLong(getField(loan, "returnDueSinceNs", Long.class));
            output.writeLong(loan.awaitedNumber);
            output.writeBoolean(loan.isFenced);
            Snapshots.writeLongs(output, loan.provisional, loan.demand, /* withheldCredit */ 0, loan.estimateBound);
            output.writeShort(loan.freezeTotals.length);
            Snapshots.writeLongs(output, loan.freezeTotals);
        }
    }
}
