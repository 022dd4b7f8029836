package io.tidemark.gateway.check;

import io.tidemark.gateway.credit.CreditCheck;
import io.tidemark.gateway.credit.EngineChannels;
import io.tidemark.gateway.lifecycle.OrderLifecycle;
import io.tidemark.gateway.order.Requirement;
import io.tidemark.gateway.request.Outcome;
import io.tidemark.gateway.request.Request;
import io.tidemark.gateway.state.AccountState;
import io.tidemark.gateway.state.Contracts;
import io.tidemark.margin.OffMarketLoss;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.Money;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.reference.model.MarginMath;

/** The path of a new order: validate it, compute its {@link Requirement}, acquire that, and start the order. */
public final class NewOrderCheck {
    private final RequestValidator validator;
    private final Contracts contracts;
    private final EngineChannels engines;
    private final CreditCheck credit;
    private final ProtectionCheck protections;
    private final AccountLimitCheck limits;
    private final OrderFunding funding;
    private final OrderLifecycle lifecycle;
    private final DeskOrderCheck deskCheck;
    private final Requirement requirement = new Requirement();

    public NewOrderCheck(
            RequestValidator validator,
            Contracts contracts,
            EngineChannels engines,
            CreditCheck credit,
            ProtectionCheck protections,
            AccountLimitCheck limits,
            OrderFunding funding,
            OrderLifecycle lifecycle,
            DeskOrderCheck deskCheck) {
        this.validator = validator;
        this.contracts = contracts;
        this.engines = engines;
        this.credit = credit;
        this.protections = protections;
        this.limits = limits;
        this.funding = funding;
        this.lifecycle = lifecycle;
        this.deskCheck = deskCheck;
    }

    /** Returns {@code ACQUIRED} if the order has gone to its engine. {@code denial} is {@code NONE} unless a claim of the request has failed. */
    Outcome admitOrder(Request request, AccountState account, Reason denial) {
        Outcome outcome = checkPreconditions(request, account);
        if (outcome.isAcquired()) {
            outcome = Outcome.of(protections.checkNewOrder(request));
        }
        if (!outcome.isAcquired() || deskCheck.tryStartBust(request, account)) {
            return outcome;
        }
        requirement.startNewOrder(request);
        return request.isOpening ? admitOpeningOrder(request, account, denial) : admitClose(request, account, denial);
    }

    boolean isClose(Request request, AccountState account) {
        return request.isAutomaticEffect ? validator.isCoveredByPosition(request, account) : !request.isOpening;
    }

    /** Prepares the credit for an order that is queued behind another request. It decides nothing. */
    void announceClaim(Request request, AccountState account) {
        if (request.isOpening && validator.validateNewOrder(request, account) == Reason.NONE) {
            long freezePrice = contracts.selectFreezePrice(request.contract, request.price);
            long lotMargin = contracts.computeLotMargin(request.contract, freezePrice);
            credit.announceClaim(request.claim, account, MarginMath.multiplySaturated(request.quantity, lotMargin));
        }
    }

    /** Checks all that precedes the credit, and decides the effect of an {@code auto} order. */
    private Outcome checkPreconditions(Request request, AccountState account) {
        Outcome validation = request.isFromDesk()
                ? deskCheck.prepareOrder(request, account)
                : Outcome.of(validator.validateNewOrder(request, account));
        if (!validation.isAcquired()) {
            // Operators' changes complete without a fenced gateway, so its settings may be out of date.
            Outcome epochOutcome = RequestValidator.dependsOnSettings(validation.getReason())
                    ? credit.checkEpoch(request, account)
                    : Outcome.ACQUIRED;
            return epochOutcome.isAcquired() ? validation : epochOutcome;
        }
        if (request.isAutomaticEffect) {
            request.isOpening = !validator.isCoveredByPosition(request, account);
        } else if (!request.isOpening && !validator.isCoveredByPosition(request, account)) {
            return Outcome.denied(Reason.INSUFFICIENT_POSITION);
        }
        if (!engines.isResponsive(request.contract)) {
            return credit.awaitMarks(request, account, request.contract);
        }
        return validator.hasCapacity(request, account)
                ? credit.checkEpoch(request, account)
                : Outcome.denied(Reason.OVERLOADED);
    }

    private Outcome admitOpeningOrder(Request request, AccountState account, Reason denial) {
        request.freezePrice = contracts.selectFreezePrice(request.contract, request.price);
        long margin = contracts.computeLotMargin(request.contract, request.freezePrice);
        requirement.setLotFreeze(
                margin + contracts.computeOpeningLoss(request.contract, request.isBuy, request.price, margin));
        if (requirement.cents > Money.MAX_CENTS) {
            return Outcome.denied(Reason.INVALID_QUANTITY);
        }
        Reason violation = limits.checkOpening(request, account, requirement);
        if (violation != Reason.NONE) {
            return Outcome.denied(violation);
        }
        Outcome outcome = funding.fundOpeningLots(request, account, requirement, denial);
        if (!outcome.isAcquired() && !credit.needsLimitVerdict(outcome, account, requirement)) {
            return outcome;
        }
        long price = request.price == Messages.NO_PRICE
                ? contracts.computeProtectionPrice(
                        request.contract, request.isBuy, request.price, requirement.lotMargin)
                : request.price;
        if (outcome.isDenied()) {
            requirement.setLotFreeze(0);
        }
        lifecycle.startOrder(
                request,
                account,
                requirement,
                protections.protectPrice(request, price),
                /* refusal= */ outcome.getReason());
        return Outcome.ACQUIRED;
    }

    /** The released margin covers the loss first. The shard retains the rest, which lowers any reserve but the linear one. */
    private Outcome admitClose(Request request, AccountState account, Reason denial) {
        request.freezePrice = Messages.NO_PRICE;
        long price = protections.protectPrice(
                request, contracts.getWorstPrice(request.contract, request.isBuy, request.price));
        long uncoveredLoss = contracts.computeUncoveredLoss(request.contract, request.isBuy, price);
        if (funding.isExempt(account)) {
            funding.exemptOrder(account, requirement, uncoveredLoss);
            lifecycle.startOrder(request, account, requirement, price, Reason.NONE);
            return Outcome.ACQUIRED;
        }
        boolean isMarket = request.price == Messages.NO_PRICE;
        Outcome outcome = isMarket || request.isImmediateOrCancel
                ? Outcome.ACQUIRED
                : funding.checkRestingLoss(request, account, request.contract, uncoveredLoss);
        if (outcome.isAcquired()) {
            requirement.setLotFreeze(isMarket ? Math.min(0, uncoveredLoss) : uncoveredLoss);
            Reason violation = limits.checkClose(request, account, requirement);
            outcome = violation == Reason.NONE
                    ? funding.fundNewClose(request, account, requirement, denial)
                    : Outcome.denied(violation);
        }
        if (outcome.isAcquired()) {
            lifecycle.startOrder(request, account, requirement, protectPrice(price, uncoveredLoss), Reason.NONE);
        }
        return outcome;
    }

    /** Returns the worst price up to {@code price} whose loss the acquired close secures. */
    private long protectPrice(long price, long uncoveredLoss) {
        if (requirement.lotMargin >= uncoveredLoss) {
            return price;
        }
        long tolerance = OffMarketLoss.computeClosingTolerance(
                contracts.getPortfolio().getLotMargin(requirement.contract),
                /* isMarginRetained= */ requirement.lotMargin < 0);
        return contracts.computeProtectionPrice(requirement.contract, requirement.isBuy, price, tolerance);
    }
}
