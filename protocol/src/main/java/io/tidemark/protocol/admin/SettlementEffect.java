package io.tidemark.protocol.admin;

import io.tidemark.protocol.admin.FixedPoint.Cents;
import java.math.BigDecimal;

/** What a settlement would move into a member's cash: {@code closingCash = cash + profit}. */
public record SettlementEffect(
        String member,
        @Cents long cash,
        @Cents long profit,
        @Cents long closingCash) {
    public BigDecimal decimalCash() {
        return FixedPoint.convertCents(cash);
    }

    public BigDecimal decimalProfit() {
        return FixedPoint.convertCents(profit);
    }

    public BigDecimal decimalClosingCash() {
        return FixedPoint.convertCents(closingCash);
    }
}
