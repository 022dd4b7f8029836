package io.tidemark.margin;

import io.tidemark.protocol.base.Snapshots;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * The settlement prices, limits and expiries from which a day's marks are computed. The reference data cannot serve: it has the next
 * day's prices before the engines have closed, and only the latest limits.
 *
 * <p>Shard 0 numbers the day's changes of limits. A product's <em>limit version</em> is the number of the latest that widened the limits
 * of one of its contracts, so a trade can name the limits that applied to it.
 */
final class MarkTerms {
    private record Version(int limitVersion, Contract contract) {}

    /** By contract, oldest first. Each version's limits enclose those of the earlier ones. */
    private final List<List<Version>> versions = new ArrayList<>();

    private final BitSet expiredContracts = new BitSet();

    /** By product. */
    private long[] limitVersions = {};

    /** Adds the contracts that are new in {@code referenceData}. */
    void addContracts(ReferenceData referenceData) {
        limitVersions = Arrays.copyOf(limitVersions, referenceData.getProductCount());
        for (int contract = versions.size(); contract < referenceData.getContractCount(); contract++) {
            versions.add(new ArrayList<>(List.of(new Version(0, referenceData.getContract(contract)))));
            expiredContracts.set(contract, referenceData.isExpired(contract));
        }
    }

    void beginDay(ReferenceData referenceData) {
        versions.clear();
        Arrays.fill(limitVersions, 0);
        addContracts(referenceData);
    }

    /**
     * Narrower limits are ignored, because a mark that stopped at them would move against the trades. A change of an earlier release has
     * no {@code limitVersion} above 0. Groups that applied it before their upgrade know only its limits, so it replaces the earlier ones.
     */
    void changeLimits(int contract, long lowerLimit, long upperLimit, int limitVersion) {
        Contract widest = getWidestTerms(contract);
        if (limitVersion <= 0) {
            versions.get(contract)
                    .set(0, new Version(0, widest.withPrices(widest.settlementPrice(), lowerLimit, upperLimit)));
        } else if (lowerLimit < widest.lowerLimit() || upperLimit > widest.upperLimit()) {
            Contract widened = widest.withPrices(
                    widest.settlementPrice(),
                    Math.min(lowerLimit, widest.lowerLimit()),
                    Math.max(upperLimit, widest.upperLimit()));
            versions.get(contract).add(new Version(limitVersion, widened));
            limitVersions[widest.product()] = Math.max(limitVersions[widest.product()], limitVersion);
        }
    }

    int getNextLimitVersion() {
        return (int) Arrays.stream(limitVersions).max().orElse(0) + 1;
    }

    int getLimitVersion(int product) {
        return (int) limitVersions[product];
    }

    boolean isExpired(int contract) {
        return expiredContracts.get(contract);
    }

    Contract getWidestTerms(int contract) {
        return getTerms(contract, Integer.MAX_VALUE);
    }

    /** Returns the contract with its widest limits up to {@code limitVersion}. */
    Contract getTerms(int contract, int limitVersion) {
        List<Version> history = versions.get(contract);
        int index = history.size() - 1;
        while (history.get(index).limitVersion() > limitVersion) {
            index--;
        }
        return history.get(index).contract();
    }

    void writeSnapshot(DataOutput output) throws IOException {
        Snapshots.writeLongs(output, limitVersions);
        Snapshots.writeBits(output, expiredContracts);
        for (List<Version> history : versions) {
            Snapshots.writeEach(output, history, version -> {
                Contract contract = version.contract();
                output.writeInt(version.limitVersion());
                Snapshots.writeLongs(output, contract.settlementPrice(), contract.lowerLimit(), contract.upperLimit());
            });
        }
    }

    void readSnapshot(DataInput input, ReferenceData referenceData) throws IOException {
        beginDay(referenceData);
        Snapshots.readLongs(input, limitVersions);
        expiredContracts.clear();
        Snapshots.readBits(input, expiredContracts);
        for (List<Version> history : versions) {
            Contract contract = history.remove(0).contract();
            Snapshots.readEach(
                    input,
                    () -> history.add(new Version(
                            input.readInt(),
                            contract.withPrices(input.readLong(), input.readLong(), input.readLong()))));
        }
    }
}
