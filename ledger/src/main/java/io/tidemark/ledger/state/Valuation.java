package io.tidemark.ledger.state;

import io.tidemark.ledger.hedge.LotMargins;
import io.tidemark.margin.PortfolioCalculator;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.ReferenceUpdate;
import io.tidemark.reference.exchange.PositionStore;
import io.tidemark.reference.model.Contract;
import io.tidemark.reference.model.Product;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** One version of all marks, margin rates and spreads. A listing only extends it, so figures computed from it are consistent. */
public final class Valuation {
    public final long version;

    /** The {@link ReferenceData#getHedgeVersion}. */
    public final int spreadCount;

    private long[] marks;
    private long[] marginRates;
    private long[] minMargins;
    private PortfolioCalculator calculator;
    private LotMargins lotMargins;

    /** A cache of {@link #applyGatewayTerms}. */
    private final Map<GatewayTerms.Terms, Valuation> valuationsByTerms = new HashMap<>();

    public Valuation(long version, ReferenceData referenceData, long[] marks) {
        this.version = version;
        spreadCount = referenceData.getHedgeVersion();
        setTerms(referenceData, marks.clone());
    }

    public static long[] listSettlementPrices(ReferenceData referenceData) {
        return referenceData.getContracts().stream()
                .mapToLong(Contract::settlementPrice)
                .toArray();
    }

    /** Adds the products and contracts that are new in {@code current}, at their settlement prices. */
    public void addContracts(ReferenceData current) {
        if (marks.length < current.getContractCount() || marginRates.length < current.getProductCount()) {
            long[] extendedMarks = listSettlementPrices(current);
            System.arraycopy(marks, 0, extendedMarks, 0, marks.length);
            setTerms(restoreTerms(current, marginRates, minMargins, spreadCount), extendedMarks);
        }
    }

    /** Returns this valuation with no more spreads, and no lower margin rates or minimum margins, than {@code terms} has. */
    public Valuation applyGatewayTerms(ReferenceData current, GatewayTerms.Terms terms) {
        return terms.differsFrom(spreadCount)
                ? valuationsByTerms.computeIfAbsent(terms, unused -> createGatewayValuation(current, terms))
                : this;
    }

    public long getMark(int contract) {
        return marks[contract];
    }

    public long getLotMargin(int contract) {
        return calculator.getLotMargin(contract);
    }

    public long getLotValue(int contract) {
        return calculator.getLotValue(contract);
    }

    /** Adds {@code sign} times the gross margin of one row of {@code positions} to {@code sum}. */
    public void addGrossMargin(PositionStore positions, int row, int sign, WideSum sum) {
        for (int entry = 0; entry < positions.getEntryCount(row); entry++) {
            long lots = positions.getEntryLongLots(row, entry) + positions.getEntryShortLots(row, entry);
            sum.addProduct(sign * lots, getLotMargin(positions.getEntryContract(row, entry)));
        }
    }

    LotMargins getLotMargins() {
        return lotMargins;
    }

    /** Writes the version, and the contents unless {@code writtenVersions} shows that the snapshot has them. */
    public void writeSnapshot(DataOutput output, Set<Long> writtenVersions) throws IOException {
        output.writeLong(version);
        if (writtenVersions.add(version)) {
            Snapshots.writeLongs(output, marks);
            Snapshots.writeLongs(output, marginRates);
            Snapshots.writeLongs(output, minMargins);
            output.writeInt(spreadCount);
        }
    }

    public static Valuation readSnapshot(DataInput input, ReferenceData current, Map<Long, Valuation> readVersions)
            throws IOException {
        long version = input.readLong();
        Valuation valuation = readVersions.get(version);
        if (valuation == null) {
            long[] marks = new long[current.getContractCount()];
            Snapshots.readLongs(input, marks);
            long[] marginRates = new long[current.getProductCount()];
            Snapshots.readLongs(input, marginRates);
            long[] minMargins = new long[marks.length];
            Snapshots.readLongs(input, minMargins);
            int spreadCount = input.readInt();
            valuation = new Valuation(version, restoreTerms(current, marginRates, minMargins, spreadCount), marks);
            readVersions.put(version, valuation);
        }
        return valuation;
    }

    private Valuation createGatewayValuation(ReferenceData current, GatewayTerms.Terms terms) {
        ReferenceData gatewayData = restoreTerms(
                current,
                raiseValues(marginRates, terms.marginRatesByProduct()),
                raiseValues(minMargins, terms.minMarginsByContract()),
                Math.min(spreadCount, terms.spreadCount()));
        return new Valuation(version, gatewayData, marks);
    }

    private static long[] raiseValues(long[] values, Map<Integer, Long> lowerBoundsByIndex) {
        long[] raisedValues = new long[values.length];
        Arrays.setAll(raisedValues, index -> Math.max(values[index], lowerBoundsByIndex.getOrDefault(index, 0L)));
        return raisedValues;
    }

    private void setTerms(ReferenceData referenceData, long[] newMarks) {
        marks = newMarks;
        valuationsByTerms.clear();
        marginRates = referenceData.getProducts().stream()
                .mapToLong(Product::marginRate)
                .toArray();
        minMargins = referenceData.getContracts().stream()
                .mapToLong(Contract::minMarginCents)
                .toArray();
        calculator = new PortfolioCalculator(referenceData);
        for (int contract = 0; contract < marks.length; contract++) {
            calculator.setMark(contract, marks[contract]);
        }
        lotMargins = new LotMargins(referenceData.portfolioTerms, spreadCount, calculator);
    }

    /** Returns {@code current} with the given terms, which may omit its last products and contracts. */
    private static ReferenceData restoreTerms(
            ReferenceData current, long[] marginRates, long[] minMargins, int spreadCount) {
        List<ReferenceUpdate> olderTerms = new ArrayList<>();
        for (int product = 0; product < marginRates.length; product++) {
            if (marginRates[product] != current.getProduct(product).marginRate()) {
                olderTerms.add(new ReferenceUpdate.SetMarginRate(
                        current.getProduct(product).name(), marginRates[product]));
            }
        }
        for (int contract = 0; contract < minMargins.length; contract++) {
            if (minMargins[contract] != current.getContract(contract).minMarginCents()) {
                olderTerms.add(new ReferenceUpdate.SetMinMargin(
                        current.getContract(contract).name(), minMargins[contract]));
            }
        }
        ReferenceData restored = olderTerms.isEmpty() ? current : current.applyAll(olderTerms);
        return spreadCount == current.getHedgeVersion() ? restored : restored.withHedgeVersion(spreadCount);
    }
}
