package io.tidemark.gateway;

import io.tidemark.margin.LotChanges;
import io.tidemark.margin.MarginMath;
import io.tidemark.margin.PortfolioCalculator;
import io.tidemark.margin.PositionStore;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/**
 * The fills since the latest search of each account's close reserve. What they have added to the requirement is no longer available to the
 * remaining lots, even if higher marks have made the reserve too small for both.
 */
final class UnchargedFills {
    private static final int SCRATCH_ACCOUNT = 0;

    private final Contracts contracts;
    private final Positions positions;
    private final LotChanges filledLots = new LotChanges();
    private final LotChanges.ChangeVisitor fillReverter = this::revertFill;
    private final LotChanges.ChangeVisitor fillRemover = this::removeFill;

    // Scratch space: the positions before the fills, and the margin of the lots that those have opened.
    private final PositionStore earlierLots = new PositionStore();
    private long openedMarginCents;

    UnchargedFills(Contracts contracts, Positions positions) {
        this.contracts = contracts;
        this.positions = positions;
    }

    void addFill(Order order, int lots) {
        filledLots.addChange(order.account, order.contract, order.isLongSide(), order.isOpening ? lots : -lots);
    }

    boolean hasFills(AccountState account) {
        return !filledLots.isEmpty(account.index);
    }

    /** Returns what the fills have added to the requirement at the current marks, beyond their own margin. It may be negative. */
    long computeIncrease(AccountState account) {
        PortfolioCalculator portfolio = contracts.getPortfolio();
        PositionStore held = positions.getHeldLots();
        earlierLots.copyAccount(held, account.index, SCRATCH_ACCOUNT);
        openedMarginCents = 0;
        filledLots.visitChanges(account.index, fillReverter);
        return CloseReserves.capCents(portfolio.computeRequirement(held, account.index))
                - CloseReserves.capCents(portfolio.computeRequirement(earlierLots, SCRATCH_ACCOUNT))
                - openedMarginCents;
    }

    void removeFills(AccountState account) {
        filledLots.visitChanges(account.index, fillRemover);
    }

    void writeSnapshot(DataOutput output) throws IOException {
        filledLots.writeTo(output);
    }

    void readSnapshot(DataInput input) throws IOException {
        filledLots.readFrom(input);
    }

    /** An expiry or the fill of a fenced close may have removed the opened lots. */
    private void revertFill(int account, int contract, boolean isLong, long lots) {
        long revertedLots = Math.min(lots, earlierLots.getLots(SCRATCH_ACCOUNT, contract, isLong));
        earlierLots.addLots(SCRATCH_ACCOUNT, contract, isLong, -revertedLots);
        long marginCents = MarginMath.multiplySaturated(
                Math.max(0, revertedLots), contracts.getPortfolio().getLotMargin(contract));
        openedMarginCents = CloseReserves.capCents(openedMarginCents + CloseReserves.capCents(marginCents));
    }

    private void removeFill(int account, int contract, boolean isLong, long lots) {
        filledLots.addChange(account, contract, isLong, -lots);
    }
}
