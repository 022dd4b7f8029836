package io.tidemark.protocol.admin;

import io.tidemark.protocol.admin.FixedPoint.Cents;
import io.tidemark.protocol.admin.FixedPoint.Price;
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
    public record Line(
            String contract,
            long longLots,
            long shortLots,
            @Price long settlementPrice) {}
}
