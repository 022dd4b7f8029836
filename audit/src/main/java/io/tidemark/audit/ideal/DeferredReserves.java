package io.tidemark.audit.ideal;

import io.tidemark.audit.reserve.CloseCalculator;
import io.tidemark.audit.reserve.LiveOrders;
import io.tidemark.margin.PortfolioCalculator;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.PositionStore;
import java.util.Arrays;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Copies the inputs of {@link CloseCalculator#computeAddedIncrease}, so that it can run later, and only if a verdict depends on it.
 * Not thread-safe.
 */
final class DeferredReserves {
    private static final int COPY_ACCOUNT = 0;
    private static final int ENTRY_BYTES = 3 * Long.BYTES;

    private final PortfolioCalculator currentPortfolio;
    private final PortfolioCalculator pastPortfolio;
    private final CloseCalculator pastCalculator;
    private final int contractCount;
    private long remainingBytes;
    private long computationCount;

    /** The current marks, which all copies share until one changes. */
    private long @Nullable [] sharedMarks;

    /** What an order added to the reserve of its account at the time of {@link #deferReserve}. */
    final class Reserve {
        private final long byteCount;
        private @Nullable LongSupplier computation;
        private long cents = -1;

        private Reserve(long byteCount, LongSupplier computation) {
            this.byteCount = byteCount;
            this.computation = computation;
            remainingBytes -= byteCount;
        }

        /** Returns the exact amount. The first call must precede {@link #releaseCopy}. */
        long computeCents() {
            if (computation != null) {
                computationCount++;
                cents = computation.getAsLong();
                releaseCopy();
            }
            return cents;
        }

        /** Returns the exact amount if it was computed, and otherwise 0. */
        long getKnownCents() {
            return Math.max(0, cents);
        }

        void releaseCopy() {
            remainingBytes += computation == null ? 0 : byteCount;
            computation = null;
        }
    }

    DeferredReserves(ReferenceData referenceData, PortfolioCalculator currentPortfolio, long maxCopyBytes) {
        this.currentPortfolio = currentPortfolio;
        pastPortfolio = new PortfolioCalculator(referenceData);
        pastCalculator = new CloseCalculator(referenceData, pastPortfolio);
        contractCount = referenceData.getContractCount();
        remainingBytes = maxCopyBytes;
    }

    /** Must be called when a mark of {@code currentPortfolio} changes. */
    void invalidateMarks() {
        sharedMarks = null;
    }

    long getComputationCount() {
        return computationCount;
    }

    /** Returns whether the unreleased copies take less than {@code maxCopyBytes}. */
    boolean hasCapacity() {
        return remainingBytes > 0;
    }

    /** Peak lot margins are not copied: their term is the same with and without {@code order}. */
    Reserve deferReserve(PositionStore held, LiveOrders orders, IdealOrder order, long lots) {
        int account = order.account;
        long[] marks = copyMarks();
        PositionStore heldCopy = copyAccount(held, account);
        var ordersCopy = new LiveOrders(
                copyAccount(orders.closing(), account),
                copyAccount(orders.opening(), account),
                orders.losses().copyAccount(account));
        long entryCount = (long) held.getEntryCount(account)
                + orders.closing().getEntryCount(account)
                + orders.opening().getEntryCount(account);
        return new Reserve(entryCount * ENTRY_BYTES + (long) contractCount * Long.BYTES, () -> {
            restoreMarks(marks);
            return pastCalculator.computeAddedIncrease(
                    heldCopy,
                    ordersCopy,
                    COPY_ACCOUNT,
                    order.contract,
                    order.buy == order.opening,
                    order.opening,
                    lots);
        });
    }

    private long[] copyMarks() {
        if (sharedMarks == null) {
            sharedMarks = new long[contractCount];
            Arrays.setAll(sharedMarks, currentPortfolio::getMark);
        }
        return sharedMarks;
    }

    private void restoreMarks(long[] marks) {
        for (int contract = 0; contract < contractCount; contract++) {
            if (pastPortfolio.getMark(contract) != marks[contract]) {
                pastPortfolio.setMark(contract, marks[contract]);
            }
        }
    }

    private static PositionStore copyAccount(PositionStore source, int account) {
        var copy = new PositionStore();
        copy.copyAccount(source, account, COPY_ACCOUNT);
        return copy;
    }
}
