package io.tidemark.client;

import io.tidemark.protocol.Messages;
import io.tidemark.protocol.Money;
import io.tidemark.protocol.Prices;
import io.tidemark.protocol.admin.FixedPoint;
import io.tidemark.protocol.base.InvalidInputException;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/** Exact conversion between {@code BigDecimal} and the fixed-point values on the wire. */
final class WireDecimals {
    private WireDecimals() {}

    static long encodePrice(@Nullable BigDecimal price) {
        return price == null ? Messages.NO_PRICE : encodeDecimal("price", price, Prices.SCALE);
    }

    static long encodeMoney(BigDecimal amount) {
        return encodeDecimal("amount", amount, Money.SCALE);
    }

    static @Nullable BigDecimal decodePrice(long price) {
        return price == Messages.NO_PRICE ? null : FixedPoint.convertPrice(price);
    }

    private static long encodeDecimal(String field, BigDecimal value, int scale) {
        try {
            // The magnitude is converted, so that no price becomes NO_PRICE.
            return value.signum() * value.abs().scaleByPowerOfTen(scale).longValueExact();
        } catch (ArithmeticException error) {
            throw new InvalidInputException(
                    field + " " + value + " is out of range or has more than " + scale + " decimals", error);
        }
    }
}
