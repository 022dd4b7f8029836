package io.tidemark.escrow.holder;

import io.tidemark.escrow.policy.SaturatingMath;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/**
 * The proof that a slice's waiting claims need more credit than exists.
 *
 * <p>While other orders keep releasing credit, the ledger can deny no single claim, yet the queue grows if it needs more
 * than they release. So the claims that wait at one moment are held to a budget: the most that existed for them at that
 * moment. Once they have taken it, the rest of them did not fit.
 */
final class ClaimBudget {
    private static final long NEVER = -1;

    /** The claims that arrived up to this time have used up an earlier budget. */
    private long exhaustedTimeNs = NEVER;

    /** The claims that arrived up to this time share {@link #budget}. */
    private long budgetTimeNs = NEVER;

    private long budget;

    /**
     * Holds the claims that arrived up to {@code timeNs} to {@code newBudget}, unless a smaller budget is still being
     * used up. {@code oldestArrivalNs} is the arrival of the oldest waiting claim.
     */
    void offerBudget(long newBudget, long timeNs, long oldestArrivalNs) {
        if (budget == 0) {
            exhaustedTimeNs = budgetTimeNs;
        }
        if (budget == 0 || newBudget < budget || oldestArrivalNs > budgetTimeNs) {
            budgetTimeNs = timeNs;
            budget = newBudget;
        }
    }

    void chargeClaim(long amount, long arrivalNs) {
        if (arrivalNs <= budgetTimeNs) {
            budget = Math.max(0, budget - amount);
        }
    }

    void refundClaim(long amount) {
        budget = SaturatingMath.add(budget, amount);
    }

    boolean excludesClaim(long amount, long arrivalNs) {
        return arrivalNs <= exhaustedTimeNs || (arrivalNs <= budgetTimeNs && amount > budget);
    }

    void writeSnapshot(DataOutput output) throws IOException {
        output.writeLong(exhaustedTimeNs);
        output.writeLong(budgetTimeNs);
        output.writeLong(budget);
    }

    static ClaimBudget readSnapshot(DataInput input) throws IOException {
        ClaimBudget shortage = new ClaimBudget();
        shortage.exhaustedTimeNs = input.readLong();
        shortage.budgetTimeNs = input.readLong();
        shortage.budget = input.readLong();
        return shortage;
    }
}
