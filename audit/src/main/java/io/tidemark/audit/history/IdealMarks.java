package io.tidemark.audit.history;

import io.tidemark.margin.MarkCalculator;
import io.tidemark.margin.ReferenceData;
import org.agrona.collections.Long2LongHashMap;

/** The marks that follow from fills and operators' marks in the order of a history, without delay. */
public final class IdealMarks {
    private static final int NO_ACCOUNT = -1;

    private final ReferenceData referenceData;
    private final MarkCalculator calculator;
    private final Listener listener;

    /** By trade id, the account of a fill whose other side is not known yet. */
    private final Long2LongHashMap firstAccounts = new Long2LongHashMap(NO_ACCOUNT);

    private long eventCount;

    /** Receives each mark that may have changed. */
    @FunctionalInterface
    public interface Listener {
        void setMark(int contract, long price);
    }

    public IdealMarks(ReferenceData referenceData, Listener listener) {
        this.referenceData = referenceData;
        this.listener = listener;
        calculator = new MarkCalculator(referenceData);
    }

    public void addOperatorMark(int contract, long price) {
        calculator.setAnchor(contract, /* closedDay= */ 0, ++eventCount, price);
        listener.setMark(contract, price);
    }

    /** A trade counts with its second fill, which tells whether the two sides are independent. */
    public void addFill(long tradeId, int account, int contract, long price, long lots) {
        int firstAccount = (int) firstAccounts.remove(tradeId);
        if (firstAccount == NO_ACCOUNT) {
            firstAccounts.put(tradeId, account);
        } else if (MarkCalculator.areIndependent(referenceData, firstAccount, account)) {
            calculator.addTrade(contract, /* closedDay= */ 0, ++eventCount, price, Math.toIntExact(lots));
            for (int related : calculator.getContracts(calculator.getProduct(contract))) {
                listener.setMark(related, calculator.computeMark(referenceData, related));
            }
        }
    }
}
