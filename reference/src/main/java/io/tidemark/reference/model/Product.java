package io.tidemark.reference.model;

/**
 * A row of {@code products.csv}.
 *
 * @param marginRate in units of 10<sup>-4</sup>
 * @param memberLimit the default position limit of a member, in weighted lots per side
 * @param groupLimit the default position limit of an account group
 * @param maxOrderQuantity the largest quantity of one order, in lots
 * @param lead the name of the contract that the operator has designated as the lead, or {@link #NO_LEAD}
 * @param markVolume the full-size lots that a trade or a quote needs to move a mark
 * @param hasFeed whether only an outside feed moves its marks. Only a command sets this
 */
public record Product(
        String name,
        long marginRate,
        long calendarChargeCents,
        long memberLimit,
        long groupLimit,
        long maxOrderQuantity,
        String lead,
        long markVolume,
        boolean hasFeed) {
    public static final String NO_LEAD = "";
    public static final long DEFAULT_MARK_VOLUME = 20;

    public Product {
        Bounds.checkIdentifier("product", name);
        Bounds.checkRate("margin_rate", marginRate);
        Bounds.checkMoneyPerLot("calendar_charge", calendarChargeCents);
        Bounds.checkPositionLimit("member_limit", memberLimit);
        Bounds.checkPositionLimit("group_limit", groupLimit);
        Bounds.checkRange("max_order_quantity", maxOrderQuantity, 1, Bounds.MAX_ORDER_QUANTITY);
        Bounds.checkRange("mark_volume", markVolume, 1, Bounds.MAX_MARK_VOLUME);
    }

    /** Creates a product whose marks follow its trades. */
    public Product(
            String name,
            long marginRate,
            long calendarChargeCents,
            long memberLimit,
            long groupLimit,
            long maxOrderQuantity,
            String lead,
            long markVolume) {
        this(
                name,
                marginRate,
                calendarChargeCents,
                memberLimit,
                groupLimit,
                maxOrderQuantity,
                lead,
                markVolume,
                /* hasFeed= */ false);
    }

    /** Creates a product with the default lead and mark volume. */
    public Product(
            String name,
            long marginRate,
            long calendarChargeCents,
            long memberLimit,
            long groupLimit,
            long maxOrderQuantity) {
        this(
                name,
                marginRate,
                calendarChargeCents,
                memberLimit,
                groupLimit,
                maxOrderQuantity,
                NO_LEAD,
                DEFAULT_MARK_VOLUME);
    }

    public long getDefaultLimit(LimitScope scope) {
        return scope == LimitScope.MEMBER ? memberLimit : groupLimit;
    }

    public Product withMarginRate(long rate) {
        return new Product(
                name, rate, calendarChargeCents, memberLimit, groupLimit, maxOrderQuantity, lead, markVolume, hasFeed);
    }

    public Product withCalendarCharge(long cents) {
        return new Product(
                name, marginRate, cents, memberLimit, groupLimit, maxOrderQuantity, lead, markVolume, hasFeed);
    }

    public Product withDefaultLimit(LimitScope scope, long limit) {
        return scope == LimitScope.MEMBER
                ? new Product(
                        name,
                        marginRate,
                        calendarChargeCents,
                        limit,
                        groupLimit,
                        maxOrderQuantity,
                        lead,
                        markVolume,
                        hasFeed)
                : new Product(
                        name,
                        marginRate,
                        calendarChargeCents,
                        memberLimit,
                        limit,
                        maxOrderQuantity,
                        lead,
                        markVolume,
                        hasFeed);
    }

    public Product withMaxOrderQuantity(long quantity) {
        return new Product(
                name, marginRate, calendarChargeCents, memberLimit, groupLimit, quantity, lead, markVolume, hasFeed);
    }

    public Product withMarkTerms(String leadName, long volume) {
        return new Product(
                name,
                marginRate,
                calendarChargeCents,
                memberLimit,
                groupLimit,
                maxOrderQuantity,
                leadName,
                volume,
                hasFeed);
    }

    public Product withFeed(boolean isEnabled) {
        return new Product(
                name,
                marginRate,
                calendarChargeCents,
                memberLimit,
                groupLimit,
                maxOrderQuantity,
                lead,
                markVolume,
                isEnabled);
    }

    public boolean hasDefaultMarkTerms() {
        return lead.equals(NO_LEAD) && markVolume == DEFAULT_MARK_VOLUME && !hasFeed;
    }
}
