package io.tidemark.ledger.valuation;

import io.tidemark.ledger.state.LedgerMember;
import io.tidemark.ledger.state.Members;
import io.tidemark.ledger.state.Shard;
import io.tidemark.protocol.admin.LedgerRequest;
import io.tidemark.protocol.wire.FractionCollectionDecoder;
import io.tidemark.protocol.wire.FractionCollectionEncoder;
import io.tidemark.protocol.wire.ProfitFractionEncoder;
import io.tidemark.reference.model.MarginMath;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/**
 * Makes every profit a whole number of cents before a settlement, without changing their sum. Fractions remain from the fills of
 * release 0.1.0, which did not round lot values. Over all shards they add up to whole cents (journal/lot-value-rounding.md).
 *
 * <p>If an earlier release began the settlement, any shard may have settled already. Each of the others then collects the fractions of
 * all shards before it settles. All collections visit the shards in the same order, so the first one gets everything.
 */
public final class ProfitFractions {
    private final Shard shard;
    private final Members members;
    private boolean isCollecting;

    public ProfitFractions(Shard shard, Members members) {
        this.shard = shard;
        this.members = members;
    }

    /** Carries {@code receivedAmount} and each member's fraction to the next member, and the rest to shard 0. */
    public void carryFractions(long receivedAmount) {
        long carry = carryAmongMembers(receivedAmount);
        if (carry != 0 && shard.index == LedgerRequest.AUTHORITY_SHARD) {
            members.listMembers().get(0).profit.addProduct(1, carry);
        } else if (carry != 0) {
            shard.writer.send(
                    shard.layout.getShardGroup(LedgerRequest.AUTHORITY_SHARD),
                    shard.writer.begin(new ProfitFractionEncoder()).amount(carry));
        }
    }

    public boolean isCollecting() {
        return isCollecting;
    }

    /** Starts a required collection. One that a later leader repeats finds nothing. */
    public void onLeaderChange() {
        if (isCollecting) {
            advanceCollection(/* amount= */ 0, shard.index, /* visitedCount= */ 0);
        }
    }

    public void onCollection(FractionCollectionDecoder collection) {
        advanceCollection(collection.amount(), collection.originShard(), collection.visitedCount());
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        output.writeBoolean(isCollecting);
    }

    public void readSnapshot(DataInput input) throws IOException {
        isCollecting = input.readBoolean();
    }

    private void advanceCollection(long amount, int originShard, int visitedCount) {
        boolean isComplete = visitedCount == shard.layout.shardCount();
        int nextShard = isComplete ? originShard : visitedCount;
        if (nextShard != shard.index) {
            shard.writer.send(
                    shard.layout.getShardGroup(nextShard),
                    shard.writer
                            .begin(new FractionCollectionEncoder())
                            .amount(amount)
                            .originShard(originShard)
                            .visitedCount(visitedCount));
        } else if (isComplete) {
            isCollecting = false;
            carryFractions(amount);
        } else {
            advanceCollection(amount + carryAmongMembers(/* receivedAmount= */ 0), originShard, visitedCount + 1);
        }
    }

    /** Returns the rest, which no member's profit includes any more. */
    private long carryAmongMembers(long receivedAmount) {
        long carry = receivedAmount;
        for (LedgerMember member : members.listMembers()) {
            member.profit.addProduct(1, carry);
            carry = member.profit.computeRemainder(MarginMath.VALUE_UNITS_PER_CENT);
            member.profit.addProduct(-1, carry);
        }
        return carry;
    }
}
