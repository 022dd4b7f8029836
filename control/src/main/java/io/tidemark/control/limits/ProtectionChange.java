package io.tidemark.control.limits;

import io.tidemark.protocol.Money;
import io.tidemark.protocol.admin.Command;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.limits.LimitTable;
import io.tidemark.reference.limits.OrderProtections;
import io.tidemark.reference.limits.OrderProtections.Kind;
import io.tidemark.reference.model.Bounds;
import org.jspecify.annotations.Nullable;

/**
 * What a {@code ProtectionCommand} sets.
 *
 * @param subject the name of a product or a member, which may be any text
 * @param limit null removes the protection
 */
public record ProtectionChange(
        Kind kind, String subject, @Nullable Long limit) {
    private static final long MAX_BAND_TICKS = 1_000_000_000;
    private static final long MAX_REQUESTS_PER_SECOND = 1_000_000;

    public static ProtectionChange fromCommand(Command.ProtectionCommand command) {
        if (command instanceof Command.SetPriceBand band) {
            return new ProtectionChange(Kind.PRICE_BAND, band.product(), band.ticks());
        } else if (command instanceof Command.SetMaxOrderValue maximum) {
            return new ProtectionChange(Kind.MAX_ORDER_VALUE, maximum.product(), maximum.value());
        }
        var rate = (Command.SetRateLimit) command;
        return new ProtectionChange(Kind.RATE_LIMIT, rate.member(), rate.requestsPerSecond());
    }

    /** Throws an {@code InvalidInputException} that names a bad field. */
    public byte[] encodeMessage(ReferenceData data) {
        if (limit != null) {
            switch (kind) {
                case PRICE_BAND -> Bounds.checkRange("ticks", limit, 1, MAX_BAND_TICKS);
                case MAX_ORDER_VALUE -> Bounds.checkRange("value", limit, 1, Money.MAX_CENTS, Money.SCALE);
                case RATE_LIMIT -> Bounds.checkRange("requests_per_second", limit, 1, MAX_REQUESTS_PER_SECOND);
            }
        }
        return OrderProtections.encodeUpdate(
                kind,
                kind == Kind.RATE_LIMIT ? data.requireMember(subject) : data.requireProduct(subject),
                limit == null ? LimitTable.NO_LIMIT : limit);
    }

    public String describeSetting() {
        return switch (kind) {
                    case PRICE_BAND -> "price band of ";
                    case MAX_ORDER_VALUE -> "maximum order value of ";
                    case RATE_LIMIT -> "rate limit of member ";
                }
                + Bounds.formatName(subject);
    }

    public String describeChange() {
        if (limit == null) {
            return "Remove the " + describeSetting();
        }
        return "Set the " + describeSetting() + " to "
                + switch (kind) {
                    case PRICE_BAND -> limit + " ticks";
                    case MAX_ORDER_VALUE -> Money.format(limit);
                    case RATE_LIMIT -> limit + " requests a second at each gateway";
                };
    }
}
