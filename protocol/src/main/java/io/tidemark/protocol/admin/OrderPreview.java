package io.tidemark.protocol.admin;

import io.tidemark.protocol.admin.FixedPoint.Cents;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.LimitKind;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import java.math.BigDecimal;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * What a new order would need now. A preview reserves nothing.
 *
 * @param reason of the first check that would fail, or {@code NONE}
 * @param effect {@code OPEN} or {@code CLOSE}
 * @param freeze the margin and the loss against the mark
 * @param closeReserve an estimate of what the order adds to its account's close reserve
 * @param requirementChange of the account, if the whole order fills
 * @param weightedLots what it takes of the position limits of {@code product}
 * @param limits the funds and the limits that the order would use, before the order
 */
public record OrderPreview(
        Reason reason,
        Effect effect,
        @Cents long freeze,
        @Cents long closeReserve,
        @Cents long requirementChange,
        String product,
        long weightedLots,
        List<LimitUse> limits) {
    public BigDecimal decimalFreeze() {
        return FixedPoint.convertCents(freeze);
    }

    public BigDecimal decimalCloseReserve() {
        return FixedPoint.convertCents(closeReserve);
    }

    public BigDecimal decimalRequirementChange() {
        return FixedPoint.convertCents(requirementChange);
    }

    /** Adds those of {@code uses} that the order touches. The first that it exceeds gives the reason, unless there is one already. */
    public OrderPreview addLimits(Side side, List<LimitUse> uses) {
        LimitKind sideKind = side == Side.BUY ? LimitKind.LONG_POSITION : LimitKind.SHORT_POSITION;
        List<LimitUse> added = uses.stream()
                .filter(use -> use.product() == null || (weightedLots > 0 && use.kind() == sideKind))
                .sorted(Comparator.comparing((LimitUse use) -> use.product() == null)
                        .thenComparing(LimitUse::scope)
                        .thenComparing(LimitUse::kind))
                .toList();
        Reason firstReason = reason != Reason.NONE
                ? reason
                : added.stream()
                        .filter(this::exceedsLimit)
                        .findFirst()
                        .map(OrderPreview::getReason)
                        .orElse(Reason.NONE);
        return new OrderPreview(
                firstReason,
                effect,
                freeze,
                closeReserve,
                requirementChange,
                product,
                weightedLots,
                Stream.concat(limits.stream(), added.stream()).toList());
    }

    private boolean exceedsLimit(LimitUse use) {
        BigDecimal needed =
                use.product() == null ? decimalFreeze().add(decimalCloseReserve()) : BigDecimal.valueOf(weightedLots);
        // A close that lacks the member's funds can still pass, with price protection or in steps.
        return (effect == Effect.OPEN || (use.kind() == LimitKind.CREDIT && requirementChange > 0))
                && !use.hasRoomFor(needed);
    }

    private static Reason getReason(LimitUse use) {
        return switch (use.kind()) {
            case MARGIN_CALL -> Reason.MARGIN_CALL;
            case FUNDS -> Reason.INSUFFICIENT_FUNDS;
            case CREDIT -> Reason.ACCOUNT_CREDIT_LIMIT;
            default ->
                switch (use.scope()) {
                    case MEMBER -> Reason.MEMBER_POSITION_LIMIT;
                    case GROUP -> Reason.GROUP_POSITION_LIMIT;
                    case ACCOUNT -> Reason.ACCOUNT_POSITION_LIMIT;
                };
        };
    }
}
