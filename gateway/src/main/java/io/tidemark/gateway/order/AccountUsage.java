package io.tidemark.gateway.order;

import static io.tidemark.reference.model.MarginMath.capCents;

import io.tidemark.gateway.state.AccountState;
import io.tidemark.gateway.state.Contracts;
import io.tidemark.gateway.state.OrderedLots;
import io.tidemark.gateway.state.Positions;
import io.tidemark.margin.PortfolioCalculator;
import io.tidemark.reference.model.MarginMath;

/**
 * Computes what an account uses of its limits. Each figure has an upper bound that takes constant time, so only an account near a limit
 * needs the exact one. It changes no replicated state.
 */
public final class AccountUsage {
    private final Contracts contracts;
    private final Positions positions;

    public AccountUsage(Contracts contracts, Positions positions) {
        this.contracts = contracts;
        this.positions = positions;
    }

    /** Returns the account's margin requirement with its freezes and its close reserve, in cents. */
    public long computeCreditUse(AccountState account) {
        return account.frozen
                + Math.min(computeGrossMargin(account), computeRequirement(account) + account.reserve.getTotalCents());
    }

    /** Returns an upper bound of {@link #computeCreditUse} and of the use after any closes. It is tight after a call of that method. */
    public long computeCreditBound(AccountState account) {
        return account.frozen
                + contracts
                        .getMarginGrowth()
                        .computeBound(account.valuedVersion, account.grossMargin, account.changedLots);
    }

    /** Returns the margin of the held lots without any hedge credit. It takes a pass over them after a fill or a new mark. */
    public long computeGrossMargin(AccountState account) {
        valuePositions(account);
        return account.grossMargin;
    }

    public long computeRequirement(AccountState account) {
        valuePositions(account);
        return account.requirement;
    }

    /** Returns the weighted lots that the account holds or that its live orders open, on one side of {@code product}. */
    public long computeLots(AccountState account, int product, boolean isLong) {
        OrderedLots orderedLots = positions.getOrderedLots();
        long lots = computeHeldLots(account, product, isLong);
        for (int contract : contracts.getTerms().portfolioTerms.contractsByProduct[product]) {
            lots += orderedLots.getLots(orderedLots.findRow(account.index, contract), /* isOpening= */ true, isLong)
                    * contracts.getWeight(contract);
        }
        return lots;
    }

    public long computeHeldLots(AccountState account, int product, boolean isLong) {
        long lots = 0;
        for (int contract : contracts.getTerms().portfolioTerms.contractsByProduct[product]) {
            lots += positions.getHeldLots().getLots(account.index, contract, isLong) * contracts.getWeight(contract);
        }
        return lots;
    }

    /** Returns an upper bound of {@link #computeLots} for every product. */
    public long computeLotsBound(AccountState account, boolean isLong) {
        return MarginMath.multiplySaturated(
                (isLong ? account.longLots : account.shortLots) + account.orderedLots, contracts.getMaxWeight());
    }

    private void valuePositions(AccountState account) {
        long version = contracts.getMarginGrowth().getVersion();
        if (account.valuedVersion != version || account.changedLots != 0) {
            PortfolioCalculator portfolio = contracts.getPortfolio();
            account.valuedVersion = version;
            account.changedLots = 0;
            account.grossMargin = capCents(portfolio.computeGrossMargin(positions.getHeldLots(), account.index));
            account.requirement = account.holdsBothSides()
                    ? capCents(portfolio.computeRequirement(positions.getHeldLots(), account.index))
                    : account.grossMargin;
        }
    }
}
