package io.tidemark.client.desk;

import io.tidemark.protocol.admin.FixedPoint;
import io.tidemark.protocol.admin.FixedPoint.Cents;
import java.math.BigDecimal;
import java.util.List;

/**
 * Where a member's recorded equity is: in the shard's {@code pool}, collected, or in {@code holdings}.
 *
 * @param pool includes what the shard itself has frozen for the member's closes
 */
public record MemberCredit(MemberFigures figures, @Cents long pool, List<Holding> holdings) {
    public BigDecimal decimalPool() {
        return FixedPoint.convertCents(pool);
    }

    /**
     * The loan to one gateway or engine, in four parts that sum to it.
     *
     * @param holder a group name such as {@code gateway-3}
     * @param inTransit grants, returns and fills that are in a channel
     */
    public record Holding(
            String holder,
            @Cents long idle,
            @Cents long frozen,
            @Cents long inTransit,
            @Cents long inDoubt) {
        public BigDecimal decimalIdle() {
            return FixedPoint.convertCents(idle);
        }

        public BigDecimal decimalFrozen() {
            return FixedPoint.convertCents(frozen);
        }

        public BigDecimal decimalInTransit() {
            return FixedPoint.convertCents(inTransit);
        }

        public BigDecimal decimalInDoubt() {
            return FixedPoint.convertCents(inDoubt);
        }
    }
}
