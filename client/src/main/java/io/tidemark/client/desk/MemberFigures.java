package io.tidemark.client.desk;

import io.tidemark.protocol.admin.FixedPoint;
import io.tidemark.protocol.admin.FixedPoint.Cents;
import java.math.BigDecimal;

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
        @Cents long withdrawable) {
    public BigDecimal decimalRecordedEquity() {
        return FixedPoint.convertCents(recordedEquity);
    }

    public BigDecimal decimalMarkedEquity() {
        return FixedPoint.convertCents(markedEquity);
    }

    public BigDecimal decimalFrozen() {
        return FixedPoint.convertCents(frozen);
    }

    public BigDecimal decimalCollected() {
        return FixedPoint.convertCents(collected);
    }

    public BigDecimal decimalRequirement() {
        return FixedPoint.convertCents(requirement);
    }

    public BigDecimal decimalMarginCall() {
        return FixedPoint.convertCents(marginCall);
    }

    public BigDecimal decimalAvailable() {
        return FixedPoint.convertCents(available);
    }

    public BigDecimal decimalPendingLoss() {
        return FixedPoint.convertCents(pendingLoss);
    }

    public BigDecimal decimalPendingMargin() {
        return FixedPoint.convertCents(pendingMargin);
    }

    public BigDecimal decimalCash() {
        return FixedPoint.convertCents(cash);
    }

    public BigDecimal decimalInDoubt() {
        return FixedPoint.convertCents(inDoubt);
    }

    public BigDecimal decimalWithdrawable() {
        return FixedPoint.convertCents(withdrawable);
    }
}
