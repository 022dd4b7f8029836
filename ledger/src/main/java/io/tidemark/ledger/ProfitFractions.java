package io.tidemark.ledger;

import io.tidemark.margin.MarginMath;
import io.tidemark.protocol.admin.LedgerRequest;
import io.tidemark.protocol.wire.ProfitFractionEncoder;

/**
 * Makes every profit a whole number of cents before a settlement, without changing their sum. Fractions remain from the fills of
 * release 0.1.0, which did not round lot values. Over all shards they add up to whole cents (journal/lot-value-rounding.md).
 */
final class ProfitFractions {
    private ProfitFractions() {}

    /** Carries {@code receivedAmount} and each member's fraction to the next member, and the rest to shard 0. */
    static void carryFractions(Shard shard, Members members, long receivedAmount) {
        long carry = receivedAmount;
        for (LedgerMember member : members.listMembers()) {
            member.profit.addProduct(1, carry);
            carry = member.profit.computeRemainder(MarginMath.VALUE_UNITS_PER_CENT);
            member.profit.addProduct(-1, carry);
        }
        if (carry != 0 && shard.index == LedgerRequest.AUTHORITY_SHARD) {
            members.listMembers().get(0).profit.addProduct(1, carry);
        } else if (carry != 0) {
            shard.writer.send(
                    shard.layout.getShardGroup(LedgerRequest.AUTHORITY_SHARD),
                    shard.writer.begin(new ProfitFractionEncoder()).amount(carry));
        }
    }
}
