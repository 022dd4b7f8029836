package io.tidemark.workload.generate.market;

import io.tidemark.reference.exchange.Exchange;
import io.tidemark.reference.exchange.PositionStore;

/** Lots by account, contract and side. The leading accounts that carry most contracts need no search. */
final class LotTable {
    private final PositionStore sparseLots;
    private final long[] denseLots;
    private final int contractCount;
    private final int denseAccountCount;

    /** Starts with the carried positions. */
    LotTable(Exchange exchange) {
        sparseLots = exchange.createPositionStore(account -> true);
        contractCount = exchange.referenceData().getContractCount();
        int accountCount = 0;
        while (sparseLots.getEntryCount(accountCount) > contractCount / 2) {
            accountCount++;
        }
        denseAccountCount = accountCount;
        denseLots = new long[Math.multiplyExact(denseAccountCount, 2 * contractCount)];
        for (int account = 0; account < denseAccountCount; account++) {
            for (int contract = 0; contract < contractCount; contract++) {
                addLots(account, contract, true, sparseLots.getLots(account, contract, true));
                addLots(account, contract, false, sparseLots.getLots(account, contract, false));
            }
        }
    }

    long getLots(int account, int contract, boolean longSide) {
        return account < denseAccountCount
                ? denseLots[getDenseIndex(account, contract, longSide)]
                : sparseLots.getLots(account, contract, longSide);
    }

    void addLots(int account, int contract, boolean longSide, long lots) {
        if (account < denseAccountCount) {
            denseLots[getDenseIndex(account, contract, longSide)] += lots;
        } else {
            sparseLots.addLots(account, contract, longSide, lots);
        }
    }

    private int getDenseIndex(int account, int contract, boolean longSide) {
        return (account * contractCount + contract) * 2 + (longSide ? 0 : 1);
    }
}
