package io.tidemark.reference.model;

import io.tidemark.protocol.Messages;
import io.tidemark.protocol.Money;
import io.tidemark.protocol.Prices;
import io.tidemark.protocol.base.InvalidInputException;
import java.math.BigDecimal;

/**
 * A row of {@code contracts.csv}. The multiplier, the tick size and the prices are in units of 10<sup>-9</sup>.
 *
 * @param product the index of its product
 * @param settlementPrice may lie between ticks
 * @param weight what one lot counts toward position limits and spreads
 */
public record Contract(
        String name,
        int product,
        int engine,
        long multiplier,
        long tickSize,
        long settlementPrice,
        long lowerLimit,
        long upperLimit,
        long minMarginCents,
        int weight) {
    public Contract {
        Bounds.checkIdentifier("contract", name);
        Bounds.checkRange("engine", engine, 0, Bounds.MAX_ENGINE_COUNT - 1);
        Bounds.checkRange("multiplier", multiplier, 1, Long.MAX_VALUE, Prices.SCALE);
        Bounds.checkRange("tick_size", tickSize, 1, Long.MAX_VALUE, Prices.SCALE);
        Bounds.checkMoneyPerLot("min_margin", minMarginCents);
        Bounds.checkRange("weight", weight, 1, Bounds.MAX_WEIGHT);
        checkPrice("tick_size", tickSize, multiplier);
        checkPrice("settlement_price", settlementPrice, multiplier);
        checkLimit("lower_limit", lowerLimit, tickSize, multiplier);
        checkLimit("upper_limit", upperLimit, tickSize, multiplier);
        if (settlementPrice < lowerLimit || settlementPrice > upperLimit) {
            throw new InvalidInputException("settlement_price " + Prices.format(settlementPrice)
                    + " must be between lower_limit " + Prices.format(lowerLimit) + " and upper_limit "
                    + Prices.format(upperLimit));
        }
    }

    public boolean isOnTick(long price) {
        return price % tickSize == 0;
    }

    public boolean isWithinDailyLimits(long price) {
        return price >= lowerLimit && price <= upperLimit;
    }

    /** Returns whether {@code price} is on the tick and within {@link Bounds#MAX_MARK_FACTOR} of the daily limits. */
    public boolean isValidMark(long price) {
        return isWithinMarkRange(price) && isOnTick(price);
    }

    public boolean isWithinMarkRange(long price) {
        long maxPrice = Math.abs(getMarketFreezePrice()) * Bounds.MAX_MARK_FACTOR;
        return price >= -maxPrice && price <= maxPrice;
    }

    /** Returns the price at which a market order freezes: the daily limit that is larger in absolute value. */
    public long getMarketFreezePrice() {
        return MarginMath.selectFreezePrice(upperLimit, lowerLimit);
    }

    /** Returns the price at which an order freezes. {@code limitPrice} is {@code NO_PRICE} for a market order. */
    public long selectFreezePrice(long limitPrice, long mark) {
        return limitPrice == Messages.NO_PRICE
                ? getMarketFreezePrice()
                : MarginMath.selectFreezePrice(limitPrice, mark);
    }

    /**
     * Refuses daily limits within which the margin of a lot can all but vanish, so that a member without funds could open
     * any position. The constructor accepts them, because stored data may have them.
     */
    public void checkMarginFloor() {
        long nearestPrice = Math.max(0, Math.max(lowerLimit, -upperLimit));
        if (minMarginCents == 0 && nearestPrice <= (Math.abs(getMarketFreezePrice()) - 1) / Bounds.MAX_LIMIT_RATIO) {
            throw new InvalidInputException(
                    "contract '" + name + "': lower_limit " + Prices.format(lowerLimit) + " and upper_limit "
                            + Prices.format(upperLimit)
                            + " allow prices near zero, where the margin vanishes because min_margin is 0:"
                            + " set a min_margin, or limits of one sign that differ by a factor of at most "
                            + Bounds.MAX_LIMIT_RATIO);
        }
    }

    /** Returns why a settlement without a row for this contract is refused. */
    public String describeMissingPrice() {
        return "contract '" + name
                + "' has open positions and no settlement price; to settle it at its mark, repeat with --allow-missing-prices (allow_missing_prices)";
    }

    public Contract withMinMargin(long cents) {
        return new Contract(
                name, product, engine, multiplier, tickSize, settlementPrice, lowerLimit, upperLimit, cents, weight);
    }

    public Contract withPrices(long settlement, long lower, long upper) {
        return new Contract(
                name, product, engine, multiplier, tickSize, settlement, lower, upper, minMarginCents, weight);
    }

    private static void checkLimit(String field, long price, long tickSize, long multiplier) {
        checkPrice(field, price, multiplier);
        if (price % tickSize != 0) {
            throw new InvalidInputException(
                    field + " " + Prices.format(price) + " is not a multiple of tick_size " + Prices.format(tickSize));
        }
    }

    private static void checkPrice(String field, long price, long multiplier) {
        long maxPrice = Long.MAX_VALUE / Bounds.MAX_MARK_FACTOR;
        Bounds.checkRange(field, price, -maxPrice, maxPrice, Prices.SCALE);
        BigDecimal maxLotValue = BigDecimal.valueOf(Bounds.MAX_LOT_VALUE_CENTS, Money.SCALE);
        if (multiply(Math.abs(price), multiplier).compareTo(maxLotValue) > 0) {
            throw new InvalidInputException(field + " " + Prices.format(price) + " * multiplier "
                    + Prices.format(multiplier) + " exceeds the maximum lot value of " + maxLotValue);
        }
    }

    private static BigDecimal multiply(long price, long multiplier) {
        return BigDecimal.valueOf(price, Prices.SCALE).multiply(BigDecimal.valueOf(multiplier, Prices.SCALE));
    }

    /** Rounds {@code price} to the tick toward {@code target}, and not beyond it. */
    public long roundToward(long price, long target) {
        return price >= target
                ? Math.max(target, Math.floorDiv(price, tickSize) * tickSize)
                : Math.min(target, -Math.floorDiv(-price, tickSize) * tickSize);
    }
}
