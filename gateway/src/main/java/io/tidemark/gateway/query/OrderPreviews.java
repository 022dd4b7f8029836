package io.tidemark.gateway.query;

import io.tidemark.gateway.check.AccountLimitCheck;
import io.tidemark.gateway.check.ProtectionCheck;
import io.tidemark.gateway.credit.SampledMargins;
import io.tidemark.gateway.order.Requirement;
import io.tidemark.gateway.request.Request;
import io.tidemark.gateway.state.AccountState;
import io.tidemark.gateway.state.AccountStates;
import io.tidemark.gateway.state.Contracts;
import io.tidemark.gateway.state.OrderedLots;
import io.tidemark.gateway.state.Positions;
import io.tidemark.margin.CreditRanges;
import io.tidemark.protocol.Decimals;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.admin.OrderPreview;
import io.tidemark.protocol.admin.UsageQuery;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.PositionStore;
import io.tidemark.reference.model.Bounds;
import io.tidemark.reference.model.MarginMath;
import java.util.List;
import java.util.function.IntPredicate;

/** Computes what a new order would need, from the same terms as its check. It changes no state. */
public record OrderPreviews(
        AccountStates accounts,
        Contracts contracts,
        Positions positions,
        SampledMargins margins,
        ProtectionCheck protections,
        AccountLimitCheck limits,
        AccountUsageReader usage) {
    OrderPreview previewOrder(UsageQuery.PreviewOrder query, IntPredicate accountFilter) {
        ReferenceData data = contracts.getTerms();
        AccountState account = accounts.findAccount(
                data.requireOwnAccount(data.requireMember(query.member()), query.account(), accountFilter));
        if (account == null) {
            throw new InvalidInputException("account " + Decimals.quote(query.account()) + " is on another gateway");
        } else if (query.side() == Side.NULL_VAL || query.effect() == Effect.NULL_VAL) {
            throw new InvalidInputException("side must be buy or sell, and effect must be open, close or auto");
        }
        Bounds.checkRange("quantity", query.quantity(), 1, Bounds.MAX_ORDER_QUANTITY);
        var request = new Request();
        request.contract = data.requireContract(query.contract());
        request.isBuy = query.side() == Side.BUY;
        request.quantity = query.quantity();
        request.price = query.price() == null ? Messages.NO_PRICE : query.price();
        boolean isCovered =
                positions.getUnreservedLots(account.index, request.contract, !request.isBuy) >= request.quantity;
        request.isOpening = query.effect() == Effect.OPEN || (query.effect() == Effect.AUTO && !isCovered);

        Reason reason = contracts.validateTerms(request.contract, request.price, request.quantity);
        if (reason != Reason.NONE || !(request.isOpening || isCovered)) {
            return createPreview(request, reason == Reason.NONE ? Reason.INSUFFICIENT_POSITION : reason, 0, 0, 0);
        }
        int product = contracts.getProduct(request.contract);
        if (request.quantity > contracts.getMaxOrderQuantity(request.contract)) {
            reason = Reason.MAX_ORDER_SIZE;
        } else if (account.isBlocked) {
            reason = account.getBlockReason();
        } else {
            reason = protections.checkNewOrder(request);
        }
        if (reason == Reason.NONE && request.isOpening && account.limits != null) {
            reason = limits.checkTerms(request, account.limits, product, new Requirement().startNewOrder(request));
        }
        long lotFreeze = computeLotFreeze(request);
        return createPreview(
                        request,
                        reason,
                        MarginMath.capCents(MarginMath.multiplySaturated(request.quantity, Math.max(0, lotFreeze))),
                        computeAddedReserve(account, request, lotFreeze),
                        computeRequirementChange(account, request))
                .addLimits(query.side(), usage.listUses(account, product));
    }

    private OrderPreview createPreview(
            Request request, Reason reason, long freeze, long closeReserve, long requirementChange) {
        return new OrderPreview(
                reason,
                request.isOpening ? Effect.OPEN : Effect.CLOSE,
                freeze,
                closeReserve,
                requirementChange,
                contracts
                        .getTerms()
                        .getProduct(contracts.getProduct(request.contract))
                        .name(),
                request.isOpening ? request.quantity * contracts.getWeight(request.contract) : 0,
                List.of());
    }

    /** Is negative for a close that leaves some of its margin to be retained. */
    private long computeLotFreeze(Request request) {
        if (request.isOpening) {
            return contracts.computeOpeningFreeze(request.contract, request.isBuy, request.price);
        }
        long loss = contracts.computeUncoveredLoss(
                request.contract,
                request.isBuy,
                contracts.getWorstPrice(request.contract, request.isBuy, request.price));
        return request.price == Messages.NO_PRICE ? Math.min(0, loss) : loss;
    }

    private long computeAddedReserve(AccountState account, Request request, long lotFreeze) {
        if (!account.holdsBothSides()) {
            return 0;
        }
        var ranges = new CreditRanges(margins.getRanges());
        ranges.updateMargins();
        loadOrders(ranges, account);
        long reserve = ranges.computeReserve();
        loadOrders(ranges, account);
        boolean isLong = request.isBuy == request.isOpening;
        ranges.addOrder(request.contract, isLong, request.isOpening, request.quantity);
        if (lotFreeze < 0) {
            ranges.addRetention(request.contract, isLong, request.quantity, -lotFreeze, 0, 0);
        }
        return Math.max(0, ranges.computeReserve() - reserve);
    }

    private void loadOrders(CreditRanges ranges, AccountState account) {
        ranges.loadPositions(positions.getHeldLots(), account.index);
        OrderedLots lots = positions.getOrderedLots();
        for (int row = account.firstOrderedRow; row != OrderedLots.NO_ROW; row = lots.getNextRow(row)) {
            for (boolean isOpening : new boolean[] {false, true}) {
                ranges.addOrder(
                        lots.getContract(row),
                        /* isLong= */ true,
                        isOpening,
                        lots.getLots(row, isOpening, /* isLong= */ true));
                ranges.addOrder(
                        lots.getContract(row),
                        /* isLong= */ false,
                        isOpening,
                        lots.getLots(row, isOpening, /* isLong= */ false));
            }
        }
    }

    private long computeRequirementChange(AccountState account, Request request) {
        var lots = new PositionStore();
        lots.copyAccount(positions.getHeldLots(), account.index, /* account= */ 0);
        long requirement = MarginMath.capCents(contracts.getPortfolio().computeRequirement(lots, 0));
        lots.addLots(
                0,
                request.contract,
                request.isBuy == request.isOpening,
                request.isOpening ? request.quantity : -request.quantity);
        return MarginMath.capCents(contracts.getPortfolio().computeRequirement(lots, 0)) - requirement;
    }
}
