package io.tidemark.audit.history;

import io.tidemark.margin.Anchor;
import io.tidemark.margin.Exchange;
import io.tidemark.margin.MarkCalculator;
import io.tidemark.margin.MarkEvents;
import io.tidemark.margin.ReferenceData;
import io.tidemark.workload.history.HistoryRow;
import java.util.stream.IntStream;
import org.agrona.collections.Long2ObjectHashMap;

/** The marks that follow from fills and operators' marks in the order of a history, without delay. */
public final class IdealMarks {
    private record Fill(int account, boolean isOpening) {}

    private final ReferenceData referenceData;
    private final MarkCalculator calculator;
    private final Listener listener;
    private final long[] openInterests;

    /** By trade id, a fill whose other side is not known yet. */
    private final Long2ObjectHashMap<Fill> firstFills = new Long2ObjectHashMap<>();

    private long eventCount;

    /** Receives each mark that may have changed. */
    @FunctionalInterface
    public interface Listener {
        void setMark(int contract, long price);
    }

    public IdealMarks(Exchange exchange, Listener listener) {
        referenceData = exchange.referenceData();
        this.listener = listener;
        calculator = new MarkCalculator(exchange);
        openInterests = exchange.computeOpenInterests();
    }

    public void addOperatorMark(int contract, long price) {
        long stamp = ++eventCount;
        MarkEvents events = calculator.getEvents();
        events.recordOpenInterest(contract, stamp, openInterests[contract], price);
        calculator.recordOperatorMark(
                contract, new Anchor(/* closedDay= */ 0, stamp, stamp, price, openInterests[contract]));
        IntStream.of(events.getContracts(events.getProduct(contract))).forEach(calculator::reviseAnchor);
        publishMarks(contract);
    }

    /** A trade counts with its second fill, which tells whether the two sides are independent. */
    public void addFill(long tradeId, int account, int contract, boolean isOpening, long price, long lots) {
        Fill first = firstFills.remove(tradeId);
        if (first == null) {
            firstFills.put(tradeId, new Fill(account, isOpening));
            return;
        }
        openInterests[contract] =
                MarkCalculator.addOpenInterest(openInterests[contract], lots, first.isOpening(), isOpening);
        if (MarkCalculator.areIndependent(referenceData, first.account(), account)) {
            calculator.recordTrade(
                    contract, /* closedDay= */ 0, ++eventCount, price, Math.toIntExact(lots), openInterests[contract]);
            publishMarks(contract);
        }
    }

    private void publishMarks(int contract) {
        for (int related :
                calculator.getEvents().getContracts(calculator.getEvents().getProduct(contract))) {
            listener.setMark(related, calculator.computeMark(related));
        }
    }

    /** Returns whether an engine accepts the sent {@code mark} row. */
    static boolean isValidMark(ReferenceData referenceData, HistoryRow mark) {
        int contract = referenceData.findContract(mark.contract());
        return contract != ReferenceData.NOT_FOUND
                && referenceData.getContract(contract).isValidMark(mark.price());
    }
}
