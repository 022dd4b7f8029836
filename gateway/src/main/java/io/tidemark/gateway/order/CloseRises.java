package io.tidemark.gateway.order;

import io.tidemark.gateway.state.AccountState;
import io.tidemark.gateway.state.Contracts;
import io.tidemark.gateway.state.OrderedLots;
import io.tidemark.gateway.state.Positions;
import io.tidemark.reference.exchange.PositionStore;
import io.tidemark.reference.model.MarginMath;

/**
 * Computes how much a close raises the requirement of a hedged account: alone, or after the account's other closes of the same side,
 * whichever is more. Without the second case, many small closes could each lower the requirement and together break the hedge.
 */
public final class CloseRises {
    // The accounts of the scratch store.
    private static final int HELD = 0;
    private static final int AFTER_LONG_CLOSES = 1;
    private static final int AFTER_SHORT_CLOSES = 2;

    private final Contracts contracts;
    private final Positions positions;
    private final PositionStore scratch = new PositionStore();
    private long heldRequirement;

    public CloseRises(Contracts contracts, Positions positions) {
        this.contracts = contracts;
        this.positions = positions;
    }

    /** Starts a computation without any other close. */
    public void loadPositions(AccountState account) {
        for (int variant = HELD; variant <= AFTER_SHORT_CLOSES; variant++) {
            scratch.copyAccount(positions.getHeldLots(), account.index, variant);
        }
        heldRequirement = computeRequirement(HELD);
    }

    public void addLiveCloses(AccountState account, boolean isLong) {
        OrderedLots lots = positions.getOrderedLots();
        for (int row = account.firstOrderedRow; row != OrderedLots.NO_ROW; row = lots.getNextRow(row)) {
            addClose(lots.getContract(row), isLong, lots.getLots(row, /* isOpening= */ false, isLong));
        }
    }

    public void addClose(int contract, boolean isLong, long lots) {
        scratch.addLots(isLong ? AFTER_LONG_CLOSES : AFTER_SHORT_CLOSES, contract, isLong, -lots);
    }

    /** Returns cents, which are 0 if the close does not raise the requirement. */
    public long computeRise(int contract, boolean isLong, long lots) {
        int afterOthers = isLong ? AFTER_LONG_CLOSES : AFTER_SHORT_CLOSES;
        long riseAlone = computeRequirementAfter(HELD, contract, isLong, lots) - heldRequirement;
        long riseAfterOthers = computeRequirementAfter(afterOthers, contract, isLong, lots)
                - Math.max(heldRequirement, computeRequirement(afterOthers));
        return Math.max(0, Math.max(riseAlone, riseAfterOthers));
    }

    private long computeRequirementAfter(int variant, int contract, boolean isLong, long closedLots) {
        scratch.addLots(variant, contract, isLong, -closedLots);
        long cents = computeRequirement(variant);
        scratch.addLots(variant, contract, isLong, closedLots);
        return cents;
    }

    private long computeRequirement(int variant) {
        return MarginMath.capCents(contracts.getPortfolio().computeRequirement(scratch, variant));
    }
}
