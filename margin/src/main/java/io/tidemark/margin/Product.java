package io.tidemark.margin;

/**
 * A row of {@code products.csv}.
 *
 * @param marginRate in units of 10<sup>-4</sup>
 * @param memberLimit the default position limit of a member, in weighted lots per side
 * @param groupLimit the default position limit of an account group
 * @param maxOrderQuantity the largest quantity of one order, in lots
 */
public record Product(
        String name,
        long marginRate,
        long calendarChargeCents,
        long memberLimit,
        long groupLimit,
        long maxOrderQuantity) {
    public Product {
        Bounds.checkIdentifier("product", name);
        Bounds.checkRate("margin_rate", marginRate);
        Bounds.checkMoneyPerLot("calendar_charge", calendarChargeCents);
        Bounds.checkPositionLimit("member_limit", memberLimit);
        Bounds.checkPositionLimit("group_limit", groupLimit);
        Bounds.checkRange("max_order_quantity", maxOrderQuantity, 1, Bounds.MAX_ORDER_QUANTITY);
    }

    public long getDefaultLimit(LimitScope scope) {
        return scope == LimitScope.MEMBER ? memberLimit : groupLimit;
    }

    Product withMarginRate(long rate) {
        return new Product(name, rate, calendarChargeCents, memberLimit, groupLimit, maxOrderQuantity);
    }

    Product withDefaultLimit(LimitScope scope, long limit) {
        return scope == LimitScope.MEMBER
                ? new Product(name, marginRate, calendarChargeCents, limit, groupLimit, maxOrderQuantity)
                : new Product(name, marginRate, calendarChargeCents, memberLimit, limit, maxOrderQuantity);
    }

    Product withMaxOrderQuantity(long quantity) {
        return new Product(name, marginRate, calendarChargeCents, memberLimit, groupLimit, quantity);
    }
}
