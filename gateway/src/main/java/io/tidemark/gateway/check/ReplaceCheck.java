package io.tidemark.gateway.check;

import io.tidemark.gateway.credit.CreditCheck;
import io.tidemark.gateway.credit.EngineChannels;
import io.tidemark.gateway.lifecycle.OrderLifecycle;
import io.tidemark.gateway.order.OrderRequirement;
import io.tidemark.gateway.order.Requirement;
import io.tidemark.gateway.request.Outcome;
import io.tidemark.gateway.request.Request;
import io.tidemark.gateway.state.AccountState;
import io.tidemark.gateway.state.Contracts;
import io.tidemark.gateway.state.Order;
import io.tidemark.gateway.state.OrderTable;
import io.tidemark.protocol.Money;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.reference.model.MarginMath;
import java.util.Objects;

/** The path of a replace: validate it, compute the {@link Requirement} of its version, acquire that, and amend the order. */
public final class ReplaceCheck {
    private final RequestValidator validator;
    private final Contracts contracts;
    private final OrderTable orders;
    private final EngineChannels engines;
    private final CreditCheck credit;
    private final ProtectionCheck protections;
    private final AccountLimitCheck limits;
    private final OrderFunding funding;
    private final OrderLifecycle lifecycle;

    /** Of the replaced order's versions so far. */
    private final OrderRequirement versions = new OrderRequirement();

    private final Requirement requirement = new Requirement();

    public ReplaceCheck(
            RequestValidator validator,
            Contracts contracts,
            OrderTable orders,
            EngineChannels engines,
            CreditCheck credit,
            ProtectionCheck protections,
            AccountLimitCheck limits,
            OrderFunding funding,
            OrderLifecycle lifecycle) {
        this.validator = validator;
        this.contracts = contracts;
        this.orders = orders;
        this.engines = engines;
        this.credit = credit;
        this.protections = protections;
        this.limits = limits;
        this.funding = funding;
        this.lifecycle = lifecycle;
    }

    /** Returns {@code ACQUIRED} if a report of the engine will decide the replace. {@code denial} is {@code NONE} unless a claim of the request has failed. */
    Outcome admitReplace(Request request, AccountState account, Reason denial) {
        Order order = orders.findOrder(account.index, request.orderId);
        if (order == null) {
            return Outcome.denied(Reason.UNKNOWN_ORDER);
        }
        Reason violation = validator.validateReplace(request, account, order);
        if (violation != Reason.NONE) {
            return Outcome.denied(violation == Reason.OVERLOADED ? handleOverload(request, account) : violation);
        }
        if (order.isBeingCancelled() || !order.canRest()) {
            lifecycle.refuseReplace(request, order, Reason.UNKNOWN_ORDER, /* checkedQuantity= */ 0);
            return Outcome.ACQUIRED;
        }
        versions.computeFigures(order);
        // The loss of a replace that can trade more depends on the mark, which may be of any age.
        if (!engines.isResponsive(order.contract) && canTradeMore(request, order)) {
            return Outcome.denied(Reason.ENGINE_UNAVAILABLE);
        }
        violation = protections.isActive()
                ? protections.checkReplace(request, order, canTradeMore(request, order))
                : Reason.NONE;
        if (violation != Reason.NONE) {
            return Outcome.denied(violation);
        }
        if (dependsOnConversion(request, order)) {
            return admitConditionalVersion(request, account, order, denial);
        }
        request.isOpening = isOpeningReplace(request, order);
        requirement.startVersion(request, order, versions.computeExtraLots((int) request.quantity, request.isOpening));
        return request.isOpening
                ? admitOpeningVersion(request, account, order, denial)
                : admitClosingVersion(request, account, order, denial);
    }

    boolean isClose(Request request, AccountState account) {
        Order order = orders.findOrder(account.index, request.orderId);
        if (order == null) {
            return false;
        }
        versions.computeFigures(order);
        return !isOpeningReplace(request, order) || dependsOnConversion(request, order);
    }

    /** Returns the reason for a request without capacity. A reduction must not leave the risk in place, so it cancels its order. */
    Reason handleOverload(Request request, AccountState account) {
        if (!validator.isReduction(request, account)) {
            return Reason.OVERLOADED;
        }
        lifecycle.requestRemoval(
                Objects.requireNonNull(orders.findOrder(account.index, request.orderId)), Reason.CANCEL_REQUESTED);
        return Reason.CANCEL_REQUESTED;
    }

    private Outcome admitOpeningVersion(Request request, AccountState account, Order order, Reason denial) {
        request.freezePrice = contracts.selectFreezePrice(order.contract, request.price);
        long margin = contracts.computeLotMargin(order.contract, request.freezePrice);
        setFreeze(
                request,
                order,
                margin + contracts.computeOpeningLoss(order.contract, order.isBuy, request.price, margin));
        if (requirement.lots == 0 && (requirement.cents == 0 || canKeepFreeze(request, order, margin))) {
            return admitReducingVersion(request, account, order);
        }
        if (requirement.cents > Money.MAX_CENTS - order.frozen) {
            return Outcome.denied(Reason.INVALID_QUANTITY);
        }
        if (!engines.isResponsive(order.contract)) {
            return credit.awaitMarks(request, account, order.contract);
        }
        Reason violation = limits.checkOpening(request, account, requirement);
        if (violation != Reason.NONE) {
            return Outcome.denied(violation);
        }
        Outcome outcome = funding.fundOpeningLots(request, account, requirement, denial);
        if (outcome.isAcquired()) {
            lifecycle.amendOrder(request, account, order, requirement);
        } else if (credit.needsLimitVerdict(outcome, account, requirement)) {
            lifecycle.refuseReplace(request, order, outcome.getReason(), (int) request.quantity);
            return Outcome.ACQUIRED;
        }
        return outcome;
    }

    private Outcome admitClosingVersion(Request request, AccountState account, Order order, Reason denial) {
        if (validator.exceedsPosition(order, requirement.lots)) {
            return Outcome.denied(Reason.INSUFFICIENT_POSITION);
        }
        long uncoveredLoss = contracts.computeUncoveredLoss(order.contract, order.isBuy, request.price);
        boolean isReducing = !canTradeMore(request, order);
        boolean isExempt = funding.isExempt(account);
        Outcome outcome = isReducing || isExempt
                ? Outcome.ACQUIRED
                : funding.checkRestingLoss(request, account, order.contract, uncoveredLoss);
        if (!outcome.isAcquired()) {
            return outcome;
        }
        long latestLotMargin = versions.getLatestLotMargin();
        long lotMargin = isExempt ? Math.min(0, uncoveredLoss) : uncoveredLoss;
        if (latestLotMargin >= 0) {
            lotMargin = Math.max(0, lotMargin);
        } else if (isReducing) {
            lotMargin = latestLotMargin;
        }
        setFreeze(request, order, lotMargin);
        if (isReducing && versions.computeCentsWith((int) request.quantity, latestLotMargin) == order.frozen) {
            return admitReducingVersion(request, account, order);
        }
        requirement.cents = MarginMath.capCents(requirement.cents);
        Reason violation = isExempt ? Reason.NONE : limits.checkClose(request, account, requirement);
        if (violation != Reason.NONE) {
            return Outcome.denied(violation);
        }
        outcome = funding.fundReplacedClose(request, account, order, requirement, denial);
        if (outcome.isAcquired()) {
            lifecycle.amendOrder(request, account, order, requirement);
        }
        return outcome;
    }

    /**
     * A reducing replace needs cents only because the mark or the margin rate has risen. It must not wait or fail for that, so if the
     * slice or the account's credit lacks them it keeps the freeze that the order would have kept anyway.
     */
    private Outcome admitReducingVersion(Request request, AccountState account, Order order) {
        requirement.lots = 0;
        if (requirement.cents != 0
                && !(limits.fitsGrossMargin(account, MarginMath.capCents(requirement.cents))
                        && credit.tryAcquireFunds(account, requirement.cents))) {
            request.freezePrice = versions.getLatestFreezePrice();
            requirement.setFreeze(versions.getLatestLotMargin(), /* cents= */ 0);
        }
        lifecycle.amendOrder(request, account, order, requirement);
        return Outcome.ACQUIRED;
    }

    /**
     * Funds a replace both as an opening order and as a close, so that it can take the effect that the order has when its engine
     * reaches it. One that has a loss to secure, needs further lots of a limit, has account limits, or lacks funds or a lease waits for the conversion instead.
     */
    private Outcome admitConditionalVersion(Request request, AccountState account, Order order, Reason denial) {
        int quantity = (int) request.quantity;
        request.freezePrice = contracts.selectFreezePrice(order.contract, request.price);
        long margin = contracts.computeLotMargin(order.contract, request.freezePrice);
        if (denial == Reason.NONE
                && account.limits == null
                && contracts.computeOpeningLoss(order.contract, order.isBuy, request.price, margin) == 0
                && versions.computeExtraLots(quantity, /* isOpening= */ true) == 0
                && contracts.computeUncoveredLoss(order.contract, order.isBuy, request.price) <= 0) {
            request.isOpening = false;
            requirement.startVersion(request, order, versions.computeExtraLots(quantity, /* isOpening= */ false));
            requirement.isConditional = true;
            // The reserve counts it as a close that retains nothing.
            requirement.setFreeze(/* lotMargin= */ 0, versions.computeCentsWith(quantity, margin) - order.frozen);
            Outcome outcome = requirement.cents > 0 && !credit.holdsLeases(account)
                    ? Outcome.denied(Reason.CREDIT_UNAVAILABLE)
                    : funding.fundReplacedClose(request, account, order, requirement, denial);
            if (outcome.isAcquired()) {
                requirement.lotMargin = margin;
                lifecycle.amendOrder(request, account, order, requirement);
            }
            if (!outcome.isDenied()) {
                return outcome;
            }
        }
        credit.abandonClaim(request.claim, account);
        return engines.isResponsive(order.contract)
                ? Outcome.pendingAfter(denial)
                : Outcome.denied(Reason.ENGINE_UNAVAILABLE);
    }

    private void setFreeze(Request request, Order order, long lotMargin) {
        requirement.setFreeze(lotMargin, versions.computeCentsWith((int) request.quantity, lotMargin) - order.frozen);
    }

    /** Returns whether the freeze of the latest version covers the replace. A higher {@code margin} then adds nothing to the tolerated loss. */
    private boolean canKeepFreeze(Request request, Order order, long margin) {
        long keptMargin = Math.min(margin, versions.getLatestLotMargin());
        boolean addsLoss = versions.isMoreAggressive(order.isBuy, request.price)
                && contracts.computeOpeningLoss(order.contract, order.isBuy, request.price, keptMargin) > 0;
        return !addsLoss && versions.isCoveredAtLatestFreeze((int) request.quantity, request.price);
    }

    private boolean canTradeMore(Request request, Order order) {
        return versions.exceedsLatestQuantity(request.quantity)
                || versions.isMoreAggressive(order.isBuy, request.price);
    }

    /** An {@code auto} close that grows beyond the position opens, as a new order of that size would. */
    private boolean isOpeningReplace(Request request, Order order) {
        return versions.isLatestOpening() || (order.isAutomaticEffect && exceedsPosition(request, order));
    }

    /** Returns whether the replace closes if a position limit refuses the earlier ones that turn the close into an opening order. */
    private boolean dependsOnConversion(Request request, Order order) {
        return !order.isOpening
                && versions.isLatestOpening()
                && !versions.hasCoveredOpeningVersion()
                && !exceedsPosition(request, order);
    }

    private boolean exceedsPosition(Request request, Order close) {
        return validator.exceedsPosition(
                close, versions.computeExtraLots((int) request.quantity, /* isOpening= */ false));
    }
}
