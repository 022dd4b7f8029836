package io.tidemark.protocol.admin;

import io.tidemark.protocol.Codes;
import io.tidemark.protocol.Money;
import io.tidemark.protocol.wire.LimitKind;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/**
 * The use of a member's funds or of one limit. As a warning, it has the figures of the moment at which its level changed.
 *
 * @param id the name of the member, the account group or the account
 * @param product null for an amount of money. With a product, {@code used} and {@code limit} are weighted lots
 * @param limit null if there is none
 * @param level 70 or 90 once the use has reached that percentage, {@link #MARGIN_CALL_LEVEL} in a margin call, and otherwise 0
 * @param timeUs the Unix time of the latest change of the level, or 0 if there was none recently
 */
public record LimitUse(
        Scope scope,
        String id,
        LimitKind kind,
        @Nullable String product,
        @FixedPoint.Decimal BigDecimal used,

        @FixedPoint.Decimal @Nullable BigDecimal limit,

        int level,
        long timeUs) {
    public static final int MARGIN_CALL_LEVEL = 100;

    /** In place of a fixed-point limit. */
    public static final long NO_LIMIT = Long.MIN_VALUE;

    /** {@code used} and {@code limit} are cents if {@code product} is null. */
    public static LimitUse create(
            Scope scope,
            String id,
            LimitKind kind,
            @Nullable String product,
            long used,
            long limit,
            int level,
            long timeUs) {
        int scale = product == null ? Money.SCALE : 0;
        return new LimitUse(
                scope,
                id,
                kind,
                product,
                BigDecimal.valueOf(used, scale),
                limit == NO_LIMIT ? null : BigDecimal.valueOf(limit, scale),
                level,
                timeUs);
    }

    /** Returns whether {@code amount} more stays within the limit. */
    public boolean hasRoomFor(BigDecimal amount) {
        return limit == null || used.add(amount).compareTo(limit) <= 0;
    }

    /** Returns text such as {@code member ACME long_position ES}, which identifies the limit. */
    public String formatName() {
        return Codes.getCode(scope) + " " + id + " " + Codes.getCode(kind) + (product == null ? "" : " " + product);
    }
}
