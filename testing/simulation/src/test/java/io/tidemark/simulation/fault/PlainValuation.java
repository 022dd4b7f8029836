package io.tidemark.simulation.fault;

import io.tidemark.audit.promise.AuditedEvent;
import io.tidemark.margin.PortfolioCalculator;
import io.tidemark.marks.ContractPrices;
import io.tidemark.marks.MarkTable;
import io.tidemark.marks.PriceMath;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.reference.exchange.PositionStore;
import io.tidemark.reference.model.MarginMath;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Keeps a model's marks, from plain lists of orders and trades, and the fills that limit withdrawals. It suits requests that are sent one at
 * a time, with enough time between them for the marks to follow.
 */
final class PlainValuation {
    private static final int POLLS_PER_REQUEST = 22;

    private record Quote(int contract, Side side, long price, long quantity, long filledLots, boolean isEvidence) {}

    private final ReferenceData data;
    private final PortfolioCalculator calculator;
    private final MarkTable table;
    private final Map<Long, Quote> quotesByOrderId = new HashMap<>();
    private final Map<Long, List<AuditedEvent>> unappliedFillsByTrade = new TreeMap<>();
    private final List<AuditedEvent> unconfirmedFills = new ArrayList<>();

    /** A shortfall follows the move of a mark, so the orders that it cancels were evidence for that move. */
    private final List<Long> shortfallOrderIds = new ArrayList<>();

    /** By member and contract. */
    private final long[][] netLots;

    /** Sets the marks of {@code calculator} from now on. */
    PlainValuation(Exchange exchange, PortfolioCalculator calculator) {
        data = exchange.referenceData();
        this.calculator = calculator;
        table = new MarkTable(data, exchange.computeOpenInterests(), owner -> true);
        netLots = new long[data.getMemberCount()][data.getContractCount()];
        PositionStore carried = exchange.createPositionStore(account -> true);
        for (int account = 0; account < data.getAccountCount(); account++) {
            for (int contract = 0; contract < data.getContractCount(); contract++) {
                netLots[data.getAccountMember(account)][contract] +=
                        carried.getLots(account, contract, true) - carried.getLots(account, contract, false);
            }
        }
    }

    void setOperatorMark(int contract, long price) {
        table.setOperatorMark(contract, price, /* isWholeProduct= */ false);
        table.confirmMark(contract);
        calculator.setMark(contract, price);
        unconfirmedFills.removeIf(fill -> fill.contract() == contract);
        quotesByOrderId.replaceAll((orderId, quote) -> quote.contract() != contract
                ? quote
                : new Quote(contract, quote.side(), quote.price(), quote.quantity(), quote.filledLots(), false));
    }

    /** Fills from different gateways arrive in any order, so they wait for {@link #applyTrades}. */
    void addEvent(AuditedEvent event) {
        Quote quote = quotesByOrderId.get(event.orderId());
        switch (event.type()) {
            case ACCEPTED -> putQuote(event, event.price(), event.quantity(), 0, true);
            case REPLACED -> {
                boolean losesPriority = event.price() != quote.price() || event.quantity() > quote.quantity();
                putQuote(
                        event,
                        event.price(),
                        event.quantity(),
                        quote.filledLots(),
                        quote.isEvidence() || losesPriority);
            }
            case FILLED -> {
                putQuote(
                        event,
                        quote.price(),
                        quote.quantity(),
                        quote.filledLots() + event.quantity(),
                        quote.isEvidence());
                netLots[data.getAccountMember(event.account())][event.contract()] += getSignedLots(event);
                unconfirmedFills.add(event);
                unappliedFillsByTrade
                        .computeIfAbsent(event.tradeId(), tradeId -> new ArrayList<>())
                        .add(event);
            }
            case CANCELLED -> {
                if (event.reason() == Reason.SHORTFALL) {
                    shortfallOrderIds.add(event.orderId());
                } else {
                    quotesByOrderId.remove(event.orderId());
                }
            }
            default -> {}
        }
    }

    void applyTrades() {
        for (List<AuditedEvent> sides : unappliedFillsByTrade.values()) {
            AuditedEvent fill = sides.get(0);
            if (MarkTable.areIndependent(data, fill.account(), sides.get(1).account())) {
                table.getReport(fill.contract()).addTrade(fill.price(), fill.quantity());
            }
        }
        unappliedFillsByTrade.clear();
        IntStream.range(0, POLLS_PER_REQUEST).forEach(poll -> pollBooks());
        shortfallOrderIds.forEach(quotesByOrderId::remove);
        shortfallOrderIds.clear();
    }

    /** Returns, in cents, how far the member's profit is above its worst profit. */
    long computeUnconfirmedGain(int member) {
        return MarginMath.roundDownToCents(IntStream.range(0, data.getContractCount())
                .mapToLong(contract -> computeUnconfirmedGain(member, contract))
                .sum());
    }

    /** Returns, in cents, the rise of the member's margin with long lots at the low, short lots at the high, and offsetting lots at the worse of both. */
    long computeUnconfirmedMargin(int member, PositionStore positions) {
        long rise = 0;
        for (int contract = 0; contract < data.getContractCount(); contract++) {
            int product = data.getContract(contract).product();
            boolean isHedged = Stream.of(true, false)
                    .allMatch(isLong -> IntStream.range(0, data.getContractCount())
                            .anyMatch(other -> data.getContract(other).product() == product
                                    && sumLots(positions, member, other, isLong) > 0));
            ContractPrices prices = table.getPrices(contract);
            long changeAtLow = data.computeLotMargin(contract, prices.low) - calculator.getLotMargin(contract);
            long changeAtHigh = data.computeLotMargin(contract, prices.high) - calculator.getLotMargin(contract);
            long lots = netLots[member][contract];
            long change = lots > 0 ? changeAtLow : changeAtHigh;
            long grossLots = sumLots(positions, member, contract, /* isLong= */ true)
                    + sumLots(positions, member, contract, /* isLong= */ false);
            rise += Math.abs(lots) * (isHedged ? Math.abs(change) : Math.max(0, change))
                    + (grossLots - Math.abs(lots)) * Math.max(changeAtLow, changeAtHigh);
        }
        return rise;
    }

    private long sumLots(PositionStore positions, int member, int contract, boolean isLong) {
        return IntStream.range(0, data.getAccountCount())
                .filter(account -> data.getAccountMember(account) == member)
                .mapToLong(account -> positions.getLots(account, contract, isLong))
                .sum();
    }

    /** The worst profit is that at the lowest price without the sales, or at the highest price without the purchases. */
    private long computeUnconfirmedGain(int member, int contract) {
        List<AuditedEvent> fills = unconfirmedFills.stream()
                .filter(fill -> fill.contract() == contract && data.getAccountMember(fill.account()) == member)
                .toList();
        ContractPrices prices = table.getPrices(contract);
        LongSummaryStatistics range = LongStream.concat(
                        LongStream.of(prices.low, prices.high), fills.stream().mapToLong(AuditedEvent::price))
                .summaryStatistics();
        return Stream.of(Side.SELL, Side.BUY)
                .mapToLong(ignoredSide -> {
                    long value =
                            data.computeLotValue(contract, ignoredSide == Side.SELL ? range.getMin() : range.getMax());
                    long ignoredProfit = fills.stream()
                            .filter(fill -> fill.side() == ignoredSide)
                            .mapToLong(fill ->
                                    getSignedLots(fill) * (value - data.computeLotValue(contract, fill.price())))
                            .sum();
                    return netLots[member][contract] * (calculator.getLotValue(contract) - value) + ignoredProfit;
                })
                .max()
                .orElseThrow();
    }

    private void putQuote(AuditedEvent event, long price, long quantity, long filledLots, boolean isEvidence) {
        quotesByOrderId.put(
                event.orderId(), new Quote(event.contract(), event.side(), price, quantity, filledLots, isEvidence));
    }

    private void pollBooks() {
        for (int contract = 0; contract < data.getContractCount(); contract++) {
            table.updateReport(
                    contract,
                    -findDepthRank(contract, Side.BUY, /* sign= */ -1),
                    findDepthRank(contract, Side.SELL, /* sign= */ 1),
                    table.getReport(contract).settledOpenInterest);
        }
        for (int engine = 0; engine < data.getEngineCount(); engine++) {
            table.beginPoll(engine, /* isPeriodic= */ true);
            table.applyReports(engine, /* isCurrentDay= */ true);
        }
        IntStream.range(0, data.getContractCount())
                .forEach(contract -> calculator.setMark(contract, table.getPrices(contract).mark));
    }

    /** Sorts the side's lots by {@code sign * price}, and returns that value of the last lot of the mark volume. */
    private long findDepthRank(int contract, Side side, int sign) {
        int volume = table.getReport(contract).getVolume();
        return quotesByOrderId.values().stream()
                .filter(quote -> quote.contract() == contract && quote.side() == side && quote.isEvidence())
                .flatMapToLong(quote -> LongStream.generate(() -> sign * quote.price())
                        .limit(Math.min(volume, quote.quantity() - quote.filledLots())))
                .sorted()
                .skip(volume - 1)
                .findFirst()
                .orElse(PriceMath.INFINITY);
    }

    private static long getSignedLots(AuditedEvent fill) {
        return fill.side() == Side.BUY ? fill.quantity() : -fill.quantity();
    }
}
