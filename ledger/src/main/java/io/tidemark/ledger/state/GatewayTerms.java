package io.tidemark.ledger.state;

import io.tidemark.protocol.base.Snapshots;
import io.tidemark.reference.ReferenceData;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;

/** Bounds the spreads, margin rates and minimum margins by which each gateway funds closes. It may apply a change later than the shard. */
public final class GatewayTerms {
    /** The maps have the highest value that a change which the gateway has not acknowledged has lowered. */
    public record Terms(
            int spreadCount, Map<Integer, Long> marginRatesByProduct, Map<Integer, Long> minMarginsByContract) {
        boolean differsFrom(int currentSpreadCount) {
            return spreadCount < currentSpreadCount
                    || !marginRatesByProduct.isEmpty()
                    || !minMarginsByContract.isEmpty();
        }
    }

    /** {@code index} is a product if {@code isMarginRate}, and otherwise a contract. */
    private record Reduction(
            long changeNumber, boolean isMarginRate, int index, long previousValue, BitSet pendingGateways) {}

    /** A channel selects another route about 400 ms after a link has broken. */
    private static final long MAX_CHANGE_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(500);

    private static final long NO_CHANGE = -1;

    private final List<Reduction> reductions = new ArrayList<>();
    private long lastChangeNumber = NO_CHANGE;
    private long lastChangeTimeNs;

    /** The gateways that have not acknowledged {@link #lastChangeNumber}. */
    private final BitSet lateGateways = new BitSet();

    // By gateway, the latest acknowledgement that has preceded its change, and its time.
    private final long[] earlyChangeNumbers;
    private final long[] earlyAckTimesNs;

    // By gateway.
    private final int[] spreadCounts;
    private final Terms[] terms;

    private int minSpreadCount;

    // Of the commands that shard 0 has completed: the spreads, and the changes that are in reductions.
    private int completeSpreadCount;
    private final Set<Long> completeChangeNumbers = new TreeSet<>();

    public GatewayTerms(int gatewayCount, int spreadCount) {
        spreadCounts = new int[gatewayCount];
        Arrays.fill(spreadCounts, spreadCount);
        minSpreadCount = spreadCount;
        earlyChangeNumbers = new long[gatewayCount];
        Arrays.fill(earlyChangeNumbers, NO_CHANGE);
        earlyAckTimesNs = new long[gatewayCount];
        terms = new Terms[gatewayCount];
        Arrays.setAll(terms, this::computeTerms);
    }

    public Terms getTerms(int gateway) {
        return terms[gateway];
    }

    /** Returns whether {@code gateway} has recently acknowledged a change that the shard still lacks. */
    public boolean isAhead(int gateway, long nowNs) {
        return earlyChangeNumbers[gateway] > lastChangeNumber && nowNs - earlyAckTimesNs[gateway] < MAX_CHANGE_DELAY_NS;
    }

    /** Returns whether the latest change is recent, and {@code gateway} has not acknowledged it. */
    public boolean isBehind(int gateway, long nowNs) {
        return lateGateways.get(gateway) && nowNs - lastChangeTimeNs < MAX_CHANGE_DELAY_NS;
    }

    /** Returns false if every gateway has the spreads of {@code current}, and no higher margins. It takes constant time. */
    public boolean mayDiffer(ReferenceData current) {
        return !reductions.isEmpty() || minSpreadCount < current.getHedgeVersion();
    }

    /** Records the values of {@code previous} that change {@code changeNumber} has lowered in {@code current}. */
    public void addReductions(long changeNumber, ReferenceData previous, ReferenceData current, long nowNs) {
        // No gateway can acknowledge a change that release 0.3.0 or earlier has encoded.
        if (changeNumber < 0) {
            return;
        }
        if (changeNumber > lastChangeNumber) {
            lastChangeNumber = changeNumber;
            lastChangeTimeNs = nowNs;
            for (int gateway = 0; gateway < terms.length; gateway++) {
                lateGateways.set(gateway, earlyChangeNumbers[gateway] < changeNumber);
            }
        }
        for (int product = 0; product < previous.getProductCount(); product++) {
            long marginRate = previous.getProduct(product).marginRate();
            if (current.getProduct(product).marginRate() < marginRate) {
                addReduction(changeNumber, /* isMarginRate= */ true, product, marginRate);
            }
        }
        for (int contract = 0; contract < previous.getContractCount(); contract++) {
            long minMarginCents = previous.getContract(contract).minMarginCents();
            if (current.getContract(contract).minMarginCents() < minMarginCents) {
                addReduction(changeNumber, /* isMarginRate= */ false, contract, minMarginCents);
            }
        }
        Arrays.setAll(terms, this::computeTerms);
    }

    public void completeSpreads(int spreadCount) {
        completeSpreadCount = Math.max(completeSpreadCount, spreadCount);
    }

    /** Returns the gateways whose acknowledgement of {@code changeNumber} is missing. */
    public BitSet completeChange(long changeNumber) {
        var gateways = new BitSet();
        for (Reduction reduction : reductions) {
            if (reduction.changeNumber() == changeNumber) {
                completeChangeNumbers.add(changeNumber);
                gateways.or(reduction.pendingGateways());
            }
        }
        return gateways;
    }

    /** Returns whether the terms of {@code gateway} have changed. */
    public boolean applyCompleteChanges(int gateway) {
        boolean hasChanged =
                spreadCounts[gateway] < completeSpreadCount && raiseSpreadCount(gateway, completeSpreadCount);
        return removeReductions(gateway, completeChangeNumbers::contains) || hasChanged;
    }

    /** Returns whether the terms of {@code gateway} have changed. Only the latest acknowledgement that precedes its change is kept. */
    public boolean acknowledgeChange(int gateway, long changeNumber, long nowNs) {
        if (changeNumber >= lastChangeNumber) {
            lateGateways.clear(gateway);
        }
        if (changeNumber > lastChangeNumber) {
            earlyChangeNumbers[gateway] = changeNumber;
            earlyAckTimesNs[gateway] = nowNs;
        }
        return removeReductions(gateway, number -> number == changeNumber);
    }

    /** Returns whether the terms of {@code gateway} have changed. */
    public boolean raiseSpreadCount(int gateway, int spreadCount) {
        spreadCounts[gateway] = Math.max(spreadCounts[gateway], spreadCount);
        minSpreadCount = Arrays.stream(spreadCounts).min().orElseThrow();
        return updateTerms(gateway);
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        for (int count : spreadCounts) {
            output.writeInt(count);
        }
        output.writeLong(lastChangeNumber);
        output.writeLong(lastChangeTimeNs);
        Snapshots.writeBits(output, lateGateways);
        Snapshots.writeLongs(output, earlyChangeNumbers);
        Snapshots.writeLongs(output, earlyAckTimesNs);
        Snapshots.writeEach(output, reductions, reduction -> {
            output.writeLong(reduction.changeNumber());
            output.writeBoolean(reduction.isMarginRate());
            output.writeInt(reduction.index());
            output.writeLong(reduction.previousValue());
            Snapshots.writeBits(output, reduction.pendingGateways());
        });
        output.writeInt(completeSpreadCount);
        Snapshots.writeEach(output, completeChangeNumbers, output::writeLong);
    }

    public void readSnapshot(DataInput input) throws IOException {
        for (int gateway = 0; gateway < spreadCounts.length; gateway++) {
            spreadCounts[gateway] = input.readInt();
        }
        minSpreadCount = Arrays.stream(spreadCounts).min().orElseThrow();
        lastChangeNumber = input.readLong();
        lastChangeTimeNs = input.readLong();
        Snapshots.readBits(input, lateGateways);
        Snapshots.readLongs(input, earlyChangeNumbers);
        Snapshots.readLongs(input, earlyAckTimesNs);
        Snapshots.readEach(input, () -> {
            var reduction = new Reduction(
                    input.readLong(), input.readBoolean(), input.readInt(), input.readLong(), new BitSet());
            Snapshots.readBits(input, reduction.pendingGateways());
            reductions.add(reduction);
        });
        completeSpreadCount = input.readInt();
        Snapshots.readEach(input, () -> completeChangeNumbers.add(input.readLong()));
        Arrays.setAll(terms, this::computeTerms);
    }

    private void addReduction(long changeNumber, boolean isMarginRate, int index, long previousValue) {
        var gateways = new BitSet();
        for (int gateway = 0; gateway < terms.length; gateway++) {
            gateways.set(gateway, earlyChangeNumbers[gateway] != changeNumber);
        }
        if (!gateways.isEmpty()) {
            reductions.add(new Reduction(changeNumber, isMarginRate, index, previousValue, gateways));
        }
    }

    private boolean removeReductions(int gateway, LongPredicate isChangeSelected) {
        for (Reduction reduction : reductions) {
            if (isChangeSelected.test(reduction.changeNumber())) {
                reduction.pendingGateways().clear(gateway);
            }
        }
        reductions.removeIf(reduction -> reduction.pendingGateways().isEmpty());
        completeChangeNumbers.retainAll(
                reductions.stream().map(Reduction::changeNumber).toList());
        return updateTerms(gateway);
    }

    private boolean updateTerms(int gateway) {
        Terms previous = terms[gateway];
        terms[gateway] = computeTerms(gateway);
        return !terms[gateway].equals(previous);
    }

    private Terms computeTerms(int gateway) {
        Map<Integer, Long> marginRates = new HashMap<>();
        Map<Integer, Long> minMargins = new HashMap<>();
        for (Reduction reduction : reductions) {
            if (reduction.pendingGateways().get(gateway)) {
                (reduction.isMarginRate() ? marginRates : minMargins)
                        .merge(reduction.index(), reduction.previousValue(), Math::max);
            }
        }
        return new Terms(spreadCounts[gateway], marginRates, minMargins);
    }
}
