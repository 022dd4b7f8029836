package io.tidemark.protocol.admin;

import io.tidemark.protocol.admin.FixedPoint.Cents;
import io.tidemark.protocol.admin.FixedPoint.Price;
import java.math.BigDecimal;
import java.util.List;

/**
 * A member's settled trading day: {@code closingCash = openingCash + deposits - withdrawals + profit}.
 *
 * @param requirement at the settlement prices
 * @param positions summed over the member's accounts
 */
public record Statement(
        int tradingDay,
        String member,
        @Cents long openingCash,
        @Cents long deposits,
        @Cents long withdrawals,
        @Cents long profit,
        @Cents long closingCash,
        @Cents long requirement,
        @Cents long marginCall,
        long fillCount,
        List<Line> positions) {
    public BigDecimal decimalOpeningCash() {
        return FixedPoint.convertCents(openingCash);
    }

    public BigDecimal decimalDeposits() {
        return FixedPoint.convertCents(deposits);
    }

    public BigDecimal decimalWithdrawals() {
        return FixedPoint.convertCents(withdrawals);
    }

    public BigDecimal decimalProfit() {
        return FixedPoint.convertCents(profit);
    }

    public BigDecimal decimalClosingCash() {
        return FixedPoint.convertCents(closingCash);
    }

    public BigDecimal decimalRequirement() {
        return FixedPoint.convertCents(requirement);
    }

    public BigDecimal decimalMarginCall() {
        return FixedPoint.convertCents(marginCall);
    }

    public record Line(
            String contract,
            long longLots,
            long shortLots,
            @Price long settlementPrice) {
        public BigDecimal decimalSettlementPrice() {
            return FixedPoint.convertPrice(settlementPrice);
        }
    }
}
