package io.tidemark.audit.ideal;

import io.tidemark.marks.MarkTable;
import io.tidemark.marks.PriceMath;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.workload.history.HistoryRow;
import java.util.Arrays;
import java.util.BitSet;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.agrona.collections.Long2LongCounterMap;
import org.agrona.collections.Long2LongHashMap;

/**
 * The marks that follow from the orders, fills and operators' marks of a history. It rebuilds the books and polls them without delay, so a
 * wrong or late mark of the cluster excuses no rejection.
 */
public final class IdealMarks {
    private static final long POLL_INTERVAL_US = TimeUnit.NANOSECONDS.toMicros(MarkTable.POLL_INTERVAL_NS);
    private static final long NO_ACCOUNT = -1;

    private final ReferenceData referenceData;
    private final IdealExchange ideal;
    private final MarkTable table;

    /** By trade id, the account of a fill whose other side is not known yet. */
    private final Long2LongHashMap firstAccounts = new Long2LongHashMap(NO_ACCOUNT);

    /** By {@code 2 * contract} for bids and the next index for offers: the lots since the contract's operator's mark, by price. */
    private final Long2LongCounterMap[] sides;

    /** By contract, the count of its operators' marks. */
    private final int[] markCounts;

    /** The contracts with trades or changed orders since the last poll. */
    private final BitSet changedContracts = new BitSet();

    private long nextPollUs = Long.MIN_VALUE;

    public IdealMarks(Exchange exchange, IdealExchange ideal) {
        referenceData = exchange.referenceData();
        this.ideal = ideal;
        table = new MarkTable(referenceData, exchange.computeOpenInterests(), owner -> true);
        markCounts = new int[referenceData.getContractCount()];
        sides = Stream.generate(() -> new Long2LongCounterMap(0))
                .limit(2L * markCounts.length)
                .toArray(Long2LongCounterMap[]::new);
    }

    /** Returns whether an engine accepts the sent {@code mark} row. */
    public static boolean isValidMark(ReferenceData referenceData, HistoryRow mark) {
        int contract = referenceData.findContract(mark.contract());
        return contract != ReferenceData.NOT_FOUND
                && referenceData.getContract(contract).isValidMark(mark.price());
    }

    /** Runs the polls up to {@code timeUs}. As at an engine, the first event after an idle period is polled at once. */
    public void advanceTime(long timeUs) {
        while (nextPollUs < timeUs) {
            if (nextPollUs == Long.MIN_VALUE || (changedContracts.isEmpty() && table.isSettled())) {
                nextPollUs = timeUs;
            } else {
                ideal.setTime(nextPollUs);
                pollBooks();
                nextPollUs += POLL_INTERVAL_US;
            }
        }
    }

    public void addOperatorMark(int contract, long price) {
        markCounts[contract]++;
        sides[2 * contract].clear();
        sides[2 * contract + 1].clear();
        table.getReport(contract).clearTrades();
        changedContracts.set(contract);
        table.setOperatorMark(contract, price, /* isWholeProduct= */ false);
        ideal.applyOperatorMark(contract, price);
    }

    /** Follows a new version of an order that can rest. One that loses its priority counts as new. */
    public void addVersion(IdealOrder order, long price) {
        if (price != order.quotedPrice || order.getOpenLots() > order.quotedLots) {
            setQuotedLots(order, 0);
            order.quotedPrice = price;
            order.quotedMarkCount = markCounts[order.contract];
        }
        setQuotedLots(order, order.getOpenLots());
    }

    /** Follows a fill or a cancel. */
    public void reduceOrder(IdealOrder order) {
        setQuotedLots(order, Math.min(order.quotedLots, order.getOpenLots()));
    }

    /** A trade counts with its second fill, which tells whether the two sides are independent. */
    public void addFill(IdealOrder order, long tradeId, long price, long lots) {
        reduceOrder(order);
        long firstAccount = firstAccounts.remove(tradeId);
        if (firstAccount == NO_ACCOUNT) {
            firstAccounts.put(tradeId, order.account);
        } else if (MarkTable.areIndependent(referenceData, (int) firstAccount, order.account)) {
            table.getReport(order.contract).addTrade(price, lots);
            changedContracts.set(order.contract);
        }
    }

    private void setQuotedLots(IdealOrder order, long lots) {
        if (lots != order.quotedLots && order.quotedMarkCount == markCounts[order.contract]) {
            sides[2 * order.contract + (order.buy ? 0 : 1)].addAndGet(order.quotedPrice, lots - order.quotedLots);
            changedContracts.set(order.contract);
        }
        order.quotedLots = lots;
    }

    private void pollBooks() {
        changedContracts.stream()
                .forEach(contract -> table.updateReport(
                        contract,
                        findDepthPrice(contract, /* isBuy= */ true),
                        findDepthPrice(contract, /* isBuy= */ false),
                        table.getReport(contract).settledOpenInterest));
        changedContracts.clear();
        for (int engine = 0; engine < referenceData.getEngineCount(); engine++) {
            table.beginPoll(engine, /* isPeriodic= */ true);
            table.applyReports(engine, /* isCurrentDay= */ true);
        }
        for (int contract = 0; contract < markCounts.length; contract++) {
            ideal.setMark(contract, table.getPrices(contract).mark);
        }
    }

    private long findDepthPrice(int contract, boolean isBuy) {
        Long2LongCounterMap lotsByPrice = sides[2 * contract + (isBuy ? 0 : 1)];
        long[] prices = new long[lotsByPrice.size()];
        int[] count = {0};
        lotsByPrice.forEach((price, lots) -> prices[count[0]++] = price);
        Arrays.sort(prices);
        long missingLots = table.getReport(contract).getVolume();
        for (int depth = 0; depth < prices.length; depth++) {
            long price = prices[isBuy ? prices.length - 1 - depth : depth];
            missingLots -= lotsByPrice.get(price);
            if (missingLots <= 0) {
                return price;
            }
        }
        return isBuy ? -PriceMath.INFINITY : PriceMath.INFINITY;
    }
}
