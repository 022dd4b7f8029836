package io.tidemark.reference.exchange;

import io.tidemark.reference.ReferenceData;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;

/** The carried long lots less the short lots of each contract. No trade changes it, and it ends with the contract's expiry. */
public final class CarriedImbalance {
    private static final int MAX_NAMED_COUNT = 5;

    private final long[] netLots;

    public CarriedImbalance(Exchange exchange) {
        CarriedPositions positions = exchange.positions();
        netLots = new long[exchange.referenceData().getContractCount()];
        for (int row = 0; row < positions.getRowCount(); row++) {
            netLots[positions.getContract(row)] += positions.getLongLots(row) - positions.getShortLots(row);
        }
    }

    public long getNetLots(int contract) {
        return netLots[contract];
    }

    /** Names the unbalanced contracts that have not expired in {@code referenceData}. Returns an empty string if there are none. */
    public String describeContracts(ReferenceData referenceData) {
        List<String> contracts = IntStream.range(0, netLots.length)
                .filter(contract -> netLots[contract] != 0 && !referenceData.isExpired(contract))
                .mapToObj(contract -> String.format(
                        Locale.ROOT,
                        "%s %+d",
                        referenceData.getContract(contract).name(),
                        netLots[contract]))
                .toList();
        if (contracts.isEmpty()) {
            return "";
        }
        int namedCount = Math.min(MAX_NAMED_COUNT, contracts.size());
        return "the carried long and short lots differ, so the members' profits do not sum to zero. Long less short: "
                + String.join(", ", contracts.subList(0, namedCount))
                + (namedCount < contracts.size() ? " and " + (contracts.size() - namedCount) + " more" : "");
    }
}
