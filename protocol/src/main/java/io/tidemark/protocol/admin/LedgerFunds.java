package io.tidemark.protocol.admin;

import io.tidemark.protocol.admin.FixedPoint.Cents;
import java.util.List;

/**
 * A member's figures as its shard knows them: {@code recordedEquity = pool + collected + sum(loans.outstanding)}.
 *
 * @param withdrawableEquity the equity that counts toward a withdrawal: without pending losses, unconfirmed or held gains, and the margin that unconfirmed marks free
 * @param blocked the part of {@code pool} that counts as frozen for live closes, or for margin terms that a gateway lacks
 * @param loans the holders that have a nonzero amount outstanding
 */
public record LedgerFunds(
        String member,
        int memberIndex,
        @Cents long cash,
        @Cents long markedEquity,
        @Cents long recordedEquity,
        @Cents long collected,
        @Cents long requirement,
        @Cents long marginCall,
        @Cents long pendingLoss,
        @Cents long pendingMargin,
        @Cents long pool,
        List<Loan> loans,
        @Cents long withdrawableEquity,
        @Cents long blocked) {
    /**
     * What a gateway or an engine has been lent: idle, frozen or in transit.
     *
     * @param inDoubt the part of {@code outstanding} that the shard can neither recall nor reclaim at present
     */
    public record Loan(
            int group, @Cents long outstanding, @Cents long inDoubt) {}
}
