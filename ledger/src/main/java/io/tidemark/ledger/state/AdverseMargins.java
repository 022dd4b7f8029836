package io.tidemark.ledger.state;

import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.PositionStore;
import java.util.BitSet;

/** Sums how far one member's requirement can rise if each added position is valued at the adverse end of a range of prices. */
public final class AdverseMargins {
    private final ReferenceData data;
    private final LedgerMember member;
    private final PositionStore positions;
    private final BitSet hedgedProducts = new BitSet();
    private final WideSum rise = new WideSum();

    /** {@code positions} has the member's sums over all accounts. */
    public AdverseMargins(ReferenceData data, LedgerMember member, PositionStore positions) {
        this.data = data;
        this.member = member;
        this.positions = positions;
        BitSet shortProducts = new BitSet();
        for (int entry = 0; entry < positions.getEntryCount(member.index); entry++) {
            int product = data.getContract(positions.getEntryContract(member.index, entry))
                    .product();
            if (positions.getEntryLongLots(member.index, entry) > 0) {
                hedgedProducts.set(product);
            }
            if (positions.getEntryShortLots(member.index, entry) > 0) {
                shortProducts.set(product);
            }
        }
        hedgedProducts.and(shortProducts);
    }

    /** Adds the position at index {@code entry}. {@code offsetLots} of each side offset each other, and so have no adverse end. */
    public void addPosition(int entry, long offsetLots, long lowPrice, long highPrice) {
        int contract = positions.getEntryContract(member.index, entry);
        long mark = member.valuation.getMark(contract);
        long markMargin = data.computeLotMargin(contract, mark);
        long changeAtLow = data.computeLotMargin(contract, Math.min(mark, lowPrice)) - markMargin;
        long changeAtHigh = data.computeLotMargin(contract, Math.max(mark, highPrice)) - markMargin;
        rise.addProduct(
                positions.getEntryLongLots(member.index, entry) - offsetLots, computeLotRise(contract, changeAtLow));
        rise.addProduct(
                positions.getEntryShortLots(member.index, entry) - offsetLots, computeLotRise(contract, changeAtHigh));
        // In two accounts, each offsetting lot needs its margin.
        rise.addProduct(2 * offsetLots, Math.max(changeAtLow, changeAtHigh));
    }

    /** In cents, and never negative. */
    public long getRise() {
        return rise.divideRoundingDown(1);
    }

    /** A hedge's lower margin offsets that much less of the other leg. */
    private long computeLotRise(int contract, long marginChange) {
        return hedgedProducts.get(data.getContract(contract).product())
                ? Math.abs(marginChange)
                : Math.max(0, marginChange);
    }
}
