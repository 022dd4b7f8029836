package io.tidemark.margin.opening;

import io.tidemark.margin.PortfolioCalculator;
import io.tidemark.protocol.Money;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.reference.exchange.PositionStore;
import io.tidemark.reference.model.Bounds;
import io.tidemark.reference.model.Contract;
import io.tidemark.reference.model.LimitScope;
import io.tidemark.reference.model.MarginMath;
import org.agrona.collections.Long2LongHashMap;

/** Totals the carried positions, and refuses those that would break a promise before the first order. */
public final class OpeningBooks {
    private final ReferenceData referenceData;
    private final Long2LongHashMap longWeightedLots = new Long2LongHashMap(-1);
    private final Long2LongHashMap shortWeightedLots = new Long2LongHashMap(-1);
    private final long[] grossValueCents;

    public OpeningBooks(ReferenceData referenceData) {
        this.referenceData = referenceData;
        grossValueCents = new long[referenceData.getMemberCount()];
    }

    /** Returns the portfolio requirement of each member at the settlement prices, in cents. */
    public static long[] computeRequirements(Exchange exchange) {
        ReferenceData referenceData = exchange.referenceData();
        PortfolioCalculator calculator = new PortfolioCalculator(referenceData);
        PositionStore positions = exchange.createPositionStore(account -> true);
        long[] requirements = new long[referenceData.getMemberCount()];
        for (int account = 0; account < referenceData.getAccountCount(); account++) {
            int member = referenceData.getAccountMember(account);
            requirements[member] =
                    Math.addExact(requirements[member], calculator.computeRequirement(positions, account));
        }
        return requirements;
    }

    /**
     * Adds a position that {@code CarriedPositions.Builder.add} has accepted.
     *
     * @throws InvalidInputException if a total exceeds a position limit or {@link Bounds#MAX_CARRIED_VALUE_CENTS}
     */
    public void addPosition(int account, int contract, long longLots, long shortLots) {
        int member = referenceData.getAccountMember(account);
        int group = referenceData.getAccountGroup(account);
        Contract definition = referenceData.getContract(contract);
        addLots(LimitScope.MEMBER, member, definition, true, longLots);
        addLots(LimitScope.MEMBER, member, definition, false, shortLots);
        if (group != ReferenceData.NO_GROUP) {
            addLots(LimitScope.GROUP, group, definition, true, longLots);
            addLots(LimitScope.GROUP, group, definition, false, shortLots);
        }
        long lotValue = Math.abs(referenceData.computeLotValue(contract, definition.getMarketFreezePrice()));
        long lotCents = Math.max(-MarginMath.roundDownToCents(-lotValue), definition.minMarginCents());
        long valueCents = MarginMath.multiplySaturated(longLots + shortLots, lotCents);
        if (valueCents > Bounds.MAX_CARRIED_VALUE_CENTS - grossValueCents[member]) {
            throw new InvalidInputException("the gross value of the positions of member '"
                    + referenceData.getMember(member).name() + "' exceeds the maximum of "
                    + Money.format(Bounds.MAX_CARRIED_VALUE_CENTS));
        }
        grossValueCents[member] += valueCents;
    }

    private void addLots(LimitScope scope, int owner, Contract contract, boolean longSide, long lots) {
        Long2LongHashMap totals = longSide ? longWeightedLots : shortWeightedLots;
        long key = ReferenceData.toLimitKey(scope, owner, contract.product());
        long total = totals.getOrDefault(key, 0) + lots * contract.weight();
        long limit = referenceData.getPositionLimit(scope, owner, contract.product());
        if (total > limit) {
            throw new InvalidInputException(
                    "%s '%s' is %s %d weighted lots of product '%s', above its position limit of %d"
                            .formatted(
                                    scope.getCode(),
                                    referenceData.getOwnerName(scope, owner),
                                    longSide ? "long" : "short",
                                    total,
                                    referenceData.getProduct(contract.product()).name(),
                                    limit));
        }
        totals.put(key, total);
    }
}
