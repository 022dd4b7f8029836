package io.tidemark.gateway.check;

import io.tidemark.gateway.close.CloseReserves;
import io.tidemark.gateway.close.ReserveNeeds;
import io.tidemark.gateway.order.AccountUsage;
import io.tidemark.gateway.order.CloseRises;
import io.tidemark.gateway.order.Requirement;
import io.tidemark.gateway.request.LimitBreach;
import io.tidemark.gateway.request.Request;
import io.tidemark.gateway.state.AccountState;
import io.tidemark.gateway.state.Contracts;
import io.tidemark.protocol.admin.AccountLimit.Kind;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.reference.limits.LimitTable;

/**
 * Checks a {@link Requirement} against its account's limits. An account has one gateway, so nothing is acquired. Each method returns the
 * reason to reject, or {@code NONE}.
 */
public final class AccountLimitCheck {
    private final Contracts contracts;
    private final AccountUsage usage;
    private final CloseRises rises;
    private final CloseReserves reserves;

    public AccountLimitCheck(Contracts contracts, AccountUsage usage, CloseRises rises, CloseReserves reserves) {
        this.contracts = contracts;
        this.usage = usage;
        this.rises = rises;
        this.reserves = reserves;
    }

    /** Checks a new opening order, or a version of one that needs more lots or more funds. */
    Reason checkOpening(Request request, AccountState account, Requirement requirement) {
        LimitTable limits = account.limits;
        if (limits == null) {
            return Reason.NONE;
        }
        int product = contracts.getProduct(requirement.contract);
        Reason violation = request.isFromDesk() ? Reason.NONE : checkTerms(request, limits, product, requirement);
        if (violation == Reason.NONE && requirement.lots > 0) {
            violation = checkPosition(request.breach, account, limits, product, requirement);
        }
        return violation != Reason.NONE || fitsGrossMargin(account, requirement.cents)
                ? violation
                : checkCredit(request.breach, account, limits.getCredit(), requirement, /* rise= */ 0);
    }

    /** Only the credit can refuse a close, and only if the close raises the requirement. */
    Reason checkClose(Request request, AccountState account, Requirement close) {
        LimitTable limits = account.limits;
        if (limits == null
                || close.lots == 0
                || request.isFromDesk()
                || !account.holdsBothSides()
                || fitsGrossMargin(account, close.cents)) {
            return Reason.NONE;
        }
        rises.loadPositions(account);
        rises.addLiveCloses(account, close.isLongSide());
        long rise = rises.computeRise(close.contract, close.isLongSide(), close.lots);
        return rise == 0 ? Reason.NONE : checkCredit(request.breach, account, limits.getCredit(), close, rise);
    }

    /** Returns whether the credit covers {@code cents} more without any hedge credit, and so after any fills of closes. */
    boolean fitsGrossMargin(AccountState account, long cents) {
        long maxUse = account.limits == null ? LimitTable.NO_LIMIT : account.limits.getCredit();
        return maxUse == LimitTable.NO_LIMIT
                || usage.computeCreditBound(account) + cents <= maxUse
                || usage.computeGrossMargin(account) + account.frozen + cents <= maxUse;
    }

    /** Checks what does not depend on the account's use. It changes only {@code request}. */
    public Reason checkTerms(Request request, LimitTable limits, int product, Requirement requirement) {
        long value = limits.getLowestOrderValue() == LimitTable.NO_LIMIT
                ? 0
                : contracts.computeOrderValue(requirement.contract, requirement.openQuantity, request.price);
        if (limits.isClearlyAllowed(product, requirement.openQuantity) && value <= limits.getLowestOrderValue()) {
            return Reason.NONE;
        }
        Reason violation = limits.checkOpening(product);
        if (violation == Reason.NONE) {
            violation = request.breach.checkLimit(
                    limits.getLimit(Kind.MAX_ORDER_QUANTITY, product),
                    0,
                    requirement.openQuantity,
                    Reason.ACCOUNT_ORDER_SIZE);
        }
        return violation != Reason.NONE
                ? violation
                : request.breach.checkLimit(
                        limits.getLimit(Kind.MAX_ORDER_VALUE, product), 0, value, Reason.MAX_ORDER_VALUE);
    }

    private Reason checkPosition(
            LimitBreach breach, AccountState account, LimitTable limits, int product, Requirement requirement) {
        long lots = (long) requirement.lots * contracts.getWeight(requirement.contract);
        long lotsBound = usage.computeLotsBound(account, requirement.isBuy);
        if (lotsBound <= limits.getLowestPositionLimit() - lots) {
            return Reason.NONE;
        }
        long limit = limits.getLimit(requirement.isBuy ? Kind.MAX_LONG : Kind.MAX_SHORT, product);
        return lotsBound <= limit - lots
                ? Reason.NONE
                : breach.checkLimit(
                        limit,
                        usage.computeLots(account, product, requirement.isBuy),
                        lots,
                        Reason.ACCOUNT_POSITION_LIMIT);
    }

    /** The close reserve counts at least as {@code rise}, because it follows the marks with a delay. */
    private Reason checkCredit(
            LimitBreach breach, AccountState account, long credit, Requirement requirement, long rise) {
        long committedCents = usage.computeRequirement(account) + account.frozen + requirement.cents;
        long reserveCents = account.holdsBothSides()
                ? Math.max(rise, computeReserve(account, requirement, credit - committedCents))
                : 0;
        // No fills can remove more than all of the hedge credit.
        long useAfter = committedCents
                + Math.min(reserveCents, usage.computeGrossMargin(account) - usage.computeRequirement(account));
        long use = Math.min(usage.computeCreditUse(account), useAfter - requirement.cents);
        return breach.checkLimit(credit, use, useAfter - use, Reason.ACCOUNT_CREDIT_LIMIT);
    }

    /** Returns the close reserve with {@code requirement}: the first of three ever tighter bounds that is at most {@code freeCents}, or the last. */
    private long computeReserve(AccountState account, Requirement requirement, long freeCents) {
        if (!account.reserve.hasUnconfirmedLots) {
            long increase = reserves.computeLinearIncrease(account, requirement, requirement.cents);
            long cents = account.reserve.getTotalCents() + account.reserve.deficit + increase;
            if (increase != CloseReserves.NOT_LINEAR && cents <= freeCents) {
                return cents;
            }
        }
        long need = reserves.computeNeed(account, requirement, ReserveNeeds.NO_LEG);
        long bisectedKey = requirement.isOpening ? account.reserve.bisectedOrderKey : ReserveNeeds.FURTHER_LEG;
        return need <= freeCents || freeCents < 0 || bisectedKey == ReserveNeeds.NO_LEG
                ? need
                : Math.min(need, reserves.computeNeed(account, requirement, bisectedKey));
    }
}
