package io.tidemark.ledger;

import io.tidemark.margin.Contract;
import io.tidemark.margin.PortfolioCalculator;
import io.tidemark.margin.PositionStore;
import io.tidemark.margin.Product;
import io.tidemark.margin.ReferenceData;
import io.tidemark.margin.ReferenceUpdate;
import io.tidemark.protocol.base.Snapshots;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** One version of all marks and margin rates. It never changes, so figures computed from it are consistent. */
final class Valuation {
    final long version;
    private final long[] marks;
    private final long[] marginRates;
    private final long[] minMargins;
    private final PortfolioCalculator calculator;

    Valuation(long version, ReferenceData referenceData, long[] marks) {
        this.version = version;
        this.marks = marks.clone();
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
    }

    long getMark(int contract) {
        return marks[contract];
    }

    long getLotMargin(int contract) {
        return calculator.getLotMargin(contract);
    }

    long getLotValue(int contract) {
        return calculator.getLotValue(contract);
    }

    long computeRequirement(PositionStore positions, int account) {
        return calculator.computeRequirement(positions, account);
    }

    /** Writes the version, and the contents unless {@code writtenVersions} shows that the snapshot has them. */
    void writeSnapshot(DataOutput output, Set<Long> writtenVersions) throws IOException {
        output.writeLong(version);
        if (writtenVersions.add(version)) {
            Snapshots.writeLongs(output, marks);
            Snapshots.writeLongs(output, marginRates);
            Snapshots.writeLongs(output, minMargins);
        }
    }

    static Valuation readSnapshot(DataInput input, ReferenceData current, Map<Long, Valuation> readVersions)
            throws IOException {
        long version = input.readLong();
        Valuation valuation = readVersions.get(version);
        if (valuation == null) {
            long[] marks = new long[current.getContractCount()];
            Snapshots.readLongs(input, marks);
            List<ReferenceUpdate> olderTerms = new ArrayList<>();
            for (Product product : current.getProducts()) {
                long marginRate = input.readLong();
                if (marginRate != product.marginRate()) {
                    olderTerms.add(new ReferenceUpdate.SetMarginRate(product.name(), marginRate));
                }
            }
            for (Contract contract : current.getContracts()) {
                long minMargin = input.readLong();
                if (minMargin != contract.minMarginCents()) {
                    olderTerms.add(new ReferenceUpdate.SetMinMargin(contract.name(), minMargin));
                }
            }
            valuation = new Valuation(version, olderTerms.isEmpty() ? current : current.applyAll(olderTerms), marks);
            readVersions.put(version, valuation);
        }
        return valuation;
    }
}
