package io.tidemark.ledger;

import io.tidemark.margin.MarginMath;
import io.tidemark.margin.PositionStore;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.FillReportDecoder;
import io.tidemark.protocol.wire.Side;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * By product, how far one member's profit is above its lowest point since an operator's marks or a settlement last
 * confirmed it. Only trades vouch for that part, so it does not count toward a withdrawal.
 */
final class UnconfirmedGains {
    private static final long NO_TRADE = -1;

    private static final class ProductGain {
        final int product;

        /** In units of 10<sup>-4</sup>. Negative at a new low, until {@link #beginChange} starts from there. */
        final WideSum gain = new WideSum();

        /** The version of the marks at which anchors were last considered, and that up to which anchors they do not count toward a confirmation. */
        long confirmedVersion;

        long oldestAnchorVersion;

        /** The contracts that the member has traded since the latest confirmation. */
        final BitSet filledContracts = new BitSet();

        /** What the fills since an anchor that has not been considered yet gained against the marks. The anchor does not confirm it. */
        final WideSum laterFillGain = new WideSum();

        final MissedGains missedGains = new MissedGains();

        /** Of the latest change. The two fills of a self-trade are one change. */
        long tradeId = NO_TRADE;

        ProductGain(int product, long version) {
            this.product = product;
            confirmedVersion = version;
            oldestAnchorVersion = version;
        }

        void raiseGain(@Nullable WideSum minGain) {
            if (minGain != null && toCents(minGain) > Math.max(0, toCents(gain))) {
                gain.copyFrom(minGain);
            }
        }

        void beginChange(long newTradeId) {
            if ((newTradeId == NO_TRADE || newTradeId != tradeId) && gain.divideRoundingDown(1) < 0) {
                gain.clear();
            }
            tradeId = newTradeId;
        }
    }

    private final List<ProductGain> gains = new ArrayList<>();
    private final Int2ObjectHashMap<ProductGain> gainsByProduct = new Int2ObjectHashMap<>();

    /**
     * Returns the sum over all products, in cents. A few lots can set a thin contract's mark, so a product counts at least what its positions
     * would lose at their implied prices.
     */
    long computeTotal(int member, PositionStore positions, Marks marks) {
        Map<Integer, WideSum> impliedLosses = new HashMap<>();
        for (int index = 0; index < positions.getEntryCount(member); index++) {
            int contract = positions.getEntryContract(member, index);
            long netLots = getNetLots(positions, member, contract);
            long excessValue = marks.computeValueAboveImplied(contract);
            if (Long.signum(netLots) * Long.signum(excessValue) > 0) {
                impliedLosses
                        .computeIfAbsent(marks.getProduct(contract), product -> new WideSum())
                        .addProduct(netLots, excessValue);
            }
        }
        Map<Integer, Long> centsByProduct = new HashMap<>();
        impliedLosses.forEach((product, loss) -> centsByProduct.put(product, toCents(loss)));
        gains.forEach(entry -> centsByProduct.merge(entry.product, Math.max(0, toCents(entry.gain)), Math::max));
        return centsByProduct.values().stream().reduce(0L, (sum, cents) -> WideSum.clampResult(sum + cents));
    }

    /** Applies a settlement, which has moved the whole profit into cash. */
    void confirmAll() {
        gains.clear();
        gainsByProduct.clear();
    }

    /**
     * Precedes a fill in a product whose marks have changed since the valuation of {@code member}. The positions before the fill may be at
     * their lowest point at the current marks, which the next revaluation cannot see.
     */
    void applyPendingMarks(
            LedgerMember member, FillReportDecoder fill, long boughtLots, PositionStore positions, Marks marks) {
        int product = marks.getProduct(fill.contract());
        ProductGain entry = getOrAddGain(product, member.valuation.version);
        if (entry.tradeId != fill.tradeId()) {
            var pendingLoss = new WideSum();
            for (int contract : marks.getContracts(product)) {
                pendingLoss.addProduct(
                        getNetLots(positions, member.index, contract),
                        member.valuation.getLotValue(contract)
                                - marks.computeLotValue(contract, marks.getPrice(contract)));
            }
            if (toCents(pendingLoss) > toCents(entry.gain)) {
                entry.gain.copyFrom(pendingLoss);
            }
        }
        if (marks.getLatestAnchorVersion(product) > member.valuation.version) {
            long previousLots = getNetLots(positions, member.index, fill.contract());
            long worstValue = marks.computeWorstValue(fill.contract(), previousLots == 0 ? boughtLots : previousLots);
            long gainPerLot = worstValue - marks.computeLotValue(fill.contract(), fill.price());
            if (Long.signum(gainPerLot) == Long.signum(boughtLots)) {
                entry.laterFillGain.addProduct(boughtLots, gainPerLot);
            }
        }
    }

    /** Adds the gain of a fill against the marks of {@code version}. */
    void addFill(int product, int contract, long version, long tradeId, long boughtLots, long gainPerLot) {
        ProductGain entry = getOrAddGain(product, version);
        entry.beginChange(tradeId);
        entry.filledContracts.set(contract);
        entry.gain.addProduct(boughtLots, gainPerLot);
    }

    /** Follows {@link #addFill} for the same fill. {@code positions} includes it. */
    void addRecentFill(
            long nowNs,
            int member,
            int contract,
            long boughtLots,
            long lotValue,
            PositionStore positions,
            Marks marks) {
        long previousLots = getNetLots(positions, member, contract) - boughtLots;
        getOrAddGain(marks.getProduct(contract), marks.getVersion())
                .missedGains
                .addFill(marks.missed.getEpoch(), nowNs, contract, previousLots, boughtLots, lotValue);
    }

    /** Follows {@link #addFill} for a fill that may have preceded the marks of {@code range}, so it counts from the worst of them. */
    void addOvertakenFill(LedgerMember member, FillReportDecoder fill, FeedOrder.Range range, Marks marks) {
        int contract = fill.contract();
        boolean isBuy = fill.side() == Side.BUY;
        long worstPrice = isBuy ? Math.min(range.lowest(), fill.price()) : Math.max(range.highest(), fill.price());
        getOrAddGain(marks.getProduct(contract), member.valuation.version)
                .gain
                .addProduct(
                        isBuy ? fill.quantity() : -fill.quantity(),
                        marks.computeLotValue(contract, fill.price()) - marks.computeLotValue(contract, worstPrice));
    }

    /** Moves from the valuation of {@code member} to {@code target}. {@code positions} has its sums over all accounts. */
    void applyValuation(LedgerMember member, Valuation target, PositionStore positions, Marks marks) {
        gains.forEach(entry -> entry.beginChange(NO_TRADE));
        for (int index = 0; index < positions.getEntryCount(member.index); index++) {
            int contract = positions.getEntryContract(member.index, index);
            getOrAddGain(marks.getProduct(contract), member.valuation.version)
                    .gain
                    .addProduct(
                            positions.getEntryLongLots(member.index, index)
                                    - positions.getEntryShortLots(member.index, index),
                            target.getLotValue(contract) - member.valuation.getLotValue(contract));
        }
        for (ProductGain entry : gains) {
            boolean hasMissedMarks =
                    !marks.missed.isEmpty() && applyMissedMarks(entry, member, target, positions, marks);
            // An anchor that the shard has missed arrives behind later fills, for which it does not vouch.
            boolean mayPrecedeFills = hasMissedMarks && !entry.filledContracts.isEmpty();
            if (!mayPrecedeFills && isConfirmed(entry, member, target, positions, marks)) {
                restartFromAnchors(entry, member.index, target, positions, marks);
            } else if (marks.getLatestAnchorVersion(entry.product) <= target.version) {
                // An anchor confirms when it arrives or never, since it vouches for no later fill.
                entry.confirmedVersion = target.version;
            }
            if (marks.getLatestAnchorVersion(entry.product) <= target.version) {
                entry.laterFillGain.clear();
            }
            if (marks.missed.hasDelayedChanges()) {
                entry.raiseGain(entry.missedGains.computeOvertakingGain(
                        entry.product, member.valuation.version, target, marks));
            }
        }
    }

    void writeSnapshot(DataOutput output) throws IOException {
        Snapshots.writeEach(output, gains, entry -> {
            output.writeInt(entry.product);
            output.writeLong(entry.confirmedVersion);
            output.writeLong(entry.oldestAnchorVersion);
            output.writeLong(entry.tradeId);
            entry.gain.writeSnapshot(output);
            Snapshots.writeBits(output, entry.filledContracts);
            entry.missedGains.writeSnapshot(output);
            entry.laterFillGain.writeSnapshot(output);
        });
    }

    void readSnapshot(DataInput input, int contractCount, long valuationVersion) throws IOException {
        Snapshots.readEach(input, () -> {
            ProductGain entry = getOrAddGain(input.readInt(), input.readLong());
            entry.oldestAnchorVersion = input.readLong();
            entry.tradeId = input.readLong();
            entry.gain.readSnapshot(input);
            Snapshots.readBits(input, entry.filledContracts);
            entry.missedGains.readSnapshot(input);
            entry.laterFillGain.readSnapshot(input);
        });
    }

    /** Raises the gain to the most that the member can have gained since a missed mark. Returns whether there was one. */
    private static boolean applyMissedMarks(
            ProductGain entry, LedgerMember member, Valuation target, PositionStore positions, Marks marks) {
        WideSum missedGain = entry.missedGains.computeMaxGain(
                entry.product,
                contract -> getNetLots(positions, member.index, contract),
                member.valuation.version,
                target,
                marks);
        entry.raiseGain(missedGain);
        return missedGain != null;
    }

    /**
     * Returns whether the product has a new anchor, and so has each of its contracts in which the member is not flat. A position that has
     * neither gained since its anchor nor changed needs no new one.
     */
    private static boolean isConfirmed(
            ProductGain entry, LedgerMember member, Valuation target, PositionStore positions, Marks marks) {
        if (marks.getLatestAnchorVersion(entry.product) <= entry.confirmedVersion) {
            return false;
        }
        for (int contract : marks.getContracts(entry.product)) {
            long version = marks.getAnchorVersion(contract);
            long netLots = getNetLots(positions, member.index, contract);
            if (version <= entry.oldestAnchorVersion
                    && entry.missedGains.hasOvertakingFill(contract, member.valuation.version, marks)) {
                // The member may have held the contract at the time of the new anchor.
                return false;
            }
            if (version > target.version
                    || (version <= entry.oldestAnchorVersion
                            && netLots != 0
                            && (entry.filledContracts.get(contract)
                                    || target.getLotValue(contract) != marks.computeWorstValue(contract, netLots)))) {
                return false;
            }
        }
        return true;
    }

    /** An anchor vouches for no later move, so each position's gain since its worst mark after the anchor stays unconfirmed. */
    private static void restartFromAnchors(
            ProductGain entry, int member, Valuation target, PositionStore positions, Marks marks) {
        var remainingGain = new WideSum();
        remainingGain.copyFrom(entry.laterFillGain);
        long oldestAnchorVersion = target.version;
        for (int contract : marks.getContracts(entry.product)) {
            long netLots = getNetLots(positions, member, contract);
            if (netLots != 0) {
                remainingGain.addProduct(
                        netLots, target.getLotValue(contract) - marks.computeWorstValue(contract, netLots));
                oldestAnchorVersion = Math.min(oldestAnchorVersion, marks.getAnchorVersion(contract));
            }
        }
        entry.confirmedVersion = target.version;
        entry.filledContracts.clear();
        // While a gain remains, a new mark of the contract with the oldest anchor suffices, as when an operator marks
        // them in turn.
        entry.oldestAnchorVersion = toCents(remainingGain) > 0 ? oldestAnchorVersion : target.version;
        if (toCents(remainingGain) < toCents(entry.gain)) {
            entry.gain.copyFrom(remainingGain);
        }
    }

    private static long toCents(WideSum sum) {
        return sum.divideRoundingDown(MarginMath.VALUE_UNITS_PER_CENT);
    }

    private static long getNetLots(PositionStore positions, int member, int contract) {
        return positions.getLots(member, contract, /* longSide= */ true)
                - positions.getLots(member, contract, /* longSide= */ false);
    }

    private ProductGain getOrAddGain(int product, long version) {
        ProductGain entry = gainsByProduct.get(product);
        if (entry == null) {
            entry = new ProductGain(product, version);
            gainsByProduct.put(product, entry);
            gains.add(entry);
        }
        return entry;
    }
}
