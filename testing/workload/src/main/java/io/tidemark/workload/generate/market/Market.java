package io.tidemark.workload.generate.market;

import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.TimeInForce;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.reference.model.Contract;
import io.tidemark.workload.tape.Tape;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * Writes requests to the tape and applies them to a model exchange that has no latency and accepts everything. The model
 * tells the generator which orders still rest, how many have filled, and what each member needs at its peak.
 */
public final class Market {
    /** A row's rank orders it among the new orders of its microsecond, in all partitions, so that order ids ascend. */
    public static final long RANKS_PER_US = 4_096;

    private final ReferenceData referenceData;
    private final UsageLog usage;
    private final LotTable unreservedLots;
    private final ModelBookSide[] bookSides;
    private final long[] referencePrices;
    private final long[] nextScriptedOrderIds;
    private Tape tape = new Tape();
    private long rank;
    private long nextTransferId;
    private long fillCount;

    /** The output of a period. The times of {@code rows} are ranks. */
    public record Chunk(Tape rows, List<Usage.Update> updates, long endTimeUs) {}

    public Market(Exchange exchange, long firstOrderId) {
        referenceData = exchange.referenceData();
        usage = new UsageLog(referenceData);
        unreservedLots = new LotTable(exchange);
        bookSides = new ModelBookSide[2 * referenceData.getContractCount()];
        Arrays.setAll(bookSides, index -> new ModelBookSide(index % 2 == 0));
        referencePrices = referenceData.getContracts().stream()
                .mapToLong(Contract::settlementPrice)
                .toArray();
        nextScriptedOrderIds = new long[referenceData.getAccountCount()];
        Arrays.fill(nextScriptedOrderIds, firstOrderId);
        nextTransferId = firstOrderId;
    }

    public ReferenceData getReferenceData() {
        return referenceData;
    }

    /** Returns the output since the previous call. */
    public Chunk takeChunk() {
        var chunk = new Chunk(tape, usage.takeUpdates(), usage.getTimeUs());
        tape = new Tape();
        return chunk;
    }

    /** Returns the number of fills so far, two per trade. */
    public long getFillCount() {
        return fillCount;
    }

    /** Returns the price around which the contract trades. */
    public long getReferencePrice(int contract) {
        return referencePrices[contract];
    }

    public ModelBookSide getBookSide(int contract, boolean buy) {
        return bookSides[2 * contract + (buy ? 0 : 1)];
    }

    public void setRank(long rank) {
        this.rank = rank;
    }

    public void submitOrder(long timeUs, ModelOrder order, Effect effect, TimeInForce timeInForce) {
        usage.advanceTime(timeUs);
        order.opening = effect == Effect.OPEN
                || unreservedLots.getLots(order.account, order.contract, !order.buy) < order.openLots;
        tape.addOrder(
                advanceRank(timeUs),
                order.account,
                order.orderId,
                order.contract,
                order.buy ? Side.BUY : Side.SELL,
                effect,
                order.openLots,
                order.price,
                timeInForce);
        enterOrder(order, timeInForce);
    }

    /** Replaces a resting order, which loses its priority. An {@code auto} close that grows beyond the position opens. {@code openLots} excludes the filled lots. */
    public void replaceOrder(long timeUs, ModelOrder order, long openLots, long price) {
        tape.addReplace(advanceRank(timeUs), order.account, order.orderId, order.filledLots + openLots, price);
        usage.advanceTime(timeUs);
        getBookSide(order.contract, order.buy).remove(order);
        unreserveLots(order, order.openLots);
        if (!order.opening && unreservedLots.getLots(order.account, order.contract, !order.buy) < openLots) {
            usage.convertToOpening(order);
        }
        order.openLots = openLots;
        order.price = price;
        enterOrder(order, TimeInForce.DAY);
    }

    /** Cancels an order even if it has filled in the model, since another order may take that fill in a cluster. */
    public void cancelOrder(long timeUs, ModelOrder order) {
        tape.addCancel(advanceRank(timeUs), order.account, order.orderId);
        usage.advanceTime(timeUs);
        if (order.openLots > 0) {
            getBookSide(order.contract, order.buy).remove(order);
            releaseOrder(order);
        }
    }

    /** Adds an opening order for one lot at the reference price, which is not expected to trade and is not modelled. The account must have no other orders. */
    public void addScriptedBuy(long timeUs, int account, int contract, TimeInForce timeInForce) {
        tape.addOrder(
                advanceRank(timeUs),
                account,
                nextScriptedOrderIds[account]++,
                contract,
                Side.BUY,
                Effect.OPEN,
                1,
                referencePrices[contract],
                timeInForce);
    }

    public void addDeposit(long timeUs, int member, long amountCents) {
        tape.addDeposit(advanceRank(timeUs), member, nextTransferId++, amountCents);
    }

    public void addWithdrawal(long timeUs, int member, long amountCents) {
        tape.addWithdrawal(advanceRank(timeUs), member, nextTransferId++, amountCents);
    }

    /** Changes every reference price by {@code percent}, to the nearest tick. */
    public void movePrices(int percent) {
        for (int contract = 0; contract < referencePrices.length; contract++) {
            long tickSize = referenceData.getContract(contract).tickSize();
            referencePrices[contract] = (referencePrices[contract] / tickSize * (100 + percent) + 50) / 100 * tickSize;
        }
    }

    /** Marks every contract at its reference price. {@code observer} sees the usage just before. */
    public void addMarks(long timeUs, Consumer<Usage> observer) {
        long[] marks = referencePrices.clone();
        for (int contract = 0; contract < marks.length; contract++) {
            tape.addMark(advanceRank(timeUs), contract, marks[contract]);
        }
        usage.addCall(timeUs, observer.andThen(target -> target.setMarks(marks)));
    }

    private long advanceRank(long timeUs) {
        rank = Math.max(rank, timeUs * RANKS_PER_US);
        return rank;
    }

    private void enterOrder(ModelOrder order, TimeInForce timeInForce) {
        usage.freezeOrder(order, referencePrices[order.contract]);
        unreserveLots(order, -order.openLots);
        matchOrder(order);
        if (order.openLots > 0 && timeInForce == TimeInForce.DAY) {
            getBookSide(order.contract, order.buy).add(order);
        } else {
            releaseOrder(order);
        }
    }

    private void matchOrder(ModelOrder order) {
        ModelBookSide opposite = getBookSide(order.contract, !order.buy);
        while (order.openLots > 0) {
            ModelOrder resting = opposite.findMatch(order.price);
            if (resting == null) {
                return;
            }
            long lots = Math.min(order.openLots, resting.openLots);
            applyFill(order, lots, resting.price);
            applyFill(resting, lots, resting.price);
            if (resting.openLots == 0) {
                opposite.remove(resting);
            }
        }
    }

    private void applyFill(ModelOrder order, long lots, long price) {
        usage.applyFill(order, lots, price);
        if (order.opening) {
            unreservedLots.addLots(order.account, order.contract, order.isLongSide(), lots);
        }
        order.openLots -= lots;
        order.filledLots += lots;
        fillCount++;
    }

    private void releaseOrder(ModelOrder order) {
        usage.releaseOrder(order);
        unreserveLots(order, order.openLots);
        order.openLots = 0;
    }

    private void unreserveLots(ModelOrder order, long lots) {
        if (!order.opening) {
            unreservedLots.addLots(order.account, order.contract, order.isLongSide(), lots);
        }
    }
}
