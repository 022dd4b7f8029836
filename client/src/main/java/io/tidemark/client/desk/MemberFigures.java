package io.tidemark.client.desk;

import io.tidemark.protocol.admin.FixedPoint.Cents;

/**
 * A member's figures, as docs/formats.md defines them.
 *
 * @param frozen includes what is in doubt at gateways, because that counts as spent
 * @param inDoubt lent to groups that are unreachable, or to fenced epochs that are not reclaimed yet
 */
public record MemberFigures(
        String member,
        @Cents long recordedEquity,
        @Cents long markedEquity,
        @Cents long frozen,
        @Cents long collected,
        @Cents long requirement,
        @Cents long marginCall,
        @Cents long available,
        @Cents long pendingLoss,
        @Cents long pendingMargin,
        @Cents long cash,
        @Cents long inDoubt,
        @Cents long withdrawable) {}
