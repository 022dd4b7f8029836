package io.tidemark.simulation.fault;

import io.tidemark.audit.promise.AuditedEvent;
import io.tidemark.margin.Exchange;
import io.tidemark.margin.MarginMath;
import io.tidemark.margin.PortfolioCalculator;
import io.tidemark.margin.PositionStore;
import io.tidemark.margin.ReferenceData;
import io.tidemark.protocol.wire.Side;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Keeps a model's marks, and each member's lowest profit per product since an operator's marks. It suits requests that are
 * sent one at a time: all fills of one request are valued before the marks follow them.
 */
final class PlainValuation {
    private final ReferenceData data;
    private final PortfolioCalculator calculator;
    private final PlainMarks marks;
    private final Map<Long, List<AuditedEvent>> unappliedFillsByTrade = new TreeMap<>();
    private final long[] anchorNumbers;
    private final LongSummaryStatistics[] marksSinceAnchors;
    private long anchorCount;

    /** By member and product. */
    private final Book[][] books;

    private final class Book {
        final long[] netLots = new long[data.getContractCount()];
        long cost;
        long lowestProfit;

        /** Anchors up to this number confirm nothing. */
        long anchorNumber;

        final BitSet filledContracts = new BitSet();

        long computeProfit() {
            return IntStream.range(0, netLots.length)
                            .mapToLong(contract -> netLots[contract] * calculator.getLotValue(contract))
                            .sum()
                    - cost;
        }

        void addLots(int contract, long lots, long price) {
            netLots[contract] += lots;
            cost += lots * data.computeLotValue(contract, price);
        }

        void confirmProfit() {
            int[] held = IntStream.range(0, netLots.length)
                    .filter(contract -> netLots[contract] != 0)
                    .toArray();
            if (IntStream.of(held)
                    .allMatch(contract -> anchorNumbers[contract] > anchorNumber
                            || (!filledContracts.get(contract) && computeGainSinceWorstMark(contract) == 0))) {
                long remainingGain = IntStream.of(held)
                        .mapToLong(this::computeGainSinceWorstMark)
                        .sum();
                anchorNumber = remainingGain == 0
                        ? anchorCount
                        : IntStream.of(held)
                                .mapToLong(contract -> anchorNumbers[contract])
                                .min()
                                .orElseThrow();
                filledContracts.clear();
                lowestProfit = Math.max(lowestProfit, computeProfit() - remainingGain);
            }
        }

        long computeGainSinceWorstMark(int contract) {
            LongSummaryStatistics range = marksSinceAnchors[contract];
            long worstMark = netLots[contract] > 0 ? range.getMin() : range.getMax();
            return netLots[contract] * (calculator.getLotValue(contract) - data.computeLotValue(contract, worstMark));
        }

        long computeLossAtImpliedPrices() {
            return IntStream.range(0, netLots.length)
                    .mapToLong(contract -> netLots[contract]
                            * (calculator.getLotValue(contract)
                                    - data.computeLotValue(contract, marks.computeImpliedPrice(contract))))
                    .filter(loss -> loss > 0)
                    .sum();
        }
    }

    /** Sets the marks of {@code calculator} from now on. */
    PlainValuation(Exchange exchange, PortfolioCalculator calculator) {
        data = exchange.referenceData();
        this.calculator = calculator;
        marks = new PlainMarks(exchange);
        anchorNumbers = new long[data.getContractCount()];
        marksSinceAnchors = new LongSummaryStatistics[data.getContractCount()];
        Arrays.setAll(
                marksSinceAnchors,
                contract -> LongStream.of(calculator.getMark(contract)).summaryStatistics());
        books = new Book[data.getMemberCount()][data.getProductCount()];
        Arrays.stream(books).forEach(memberBooks -> Arrays.setAll(memberBooks, product -> new Book()));
        PositionStore carried = exchange.createPositionStore(account -> true);
        for (int account = 0; account < data.getAccountCount(); account++) {
            for (int contract = 0; contract < data.getContractCount(); contract++) {
                long lots = carried.getLots(account, contract, true) - carried.getLots(account, contract, false);
                getBook(account, contract).addLots(contract, lots, calculator.getMark(contract));
            }
        }
    }

    void setOperatorMark(int contract, long price) {
        marks.setAnchor(contract, price);
        anchorNumbers[contract] = ++anchorCount;
        calculator.setMark(contract, price);
        marksSinceAnchors[contract] = LongStream.of(price).summaryStatistics();
        for (Book[] memberBooks : books) {
            memberBooks[data.getContract(contract).product()].confirmProfit();
        }
        recordLowestProfits();
    }

    /** Fills from different gateways arrive in any order, so they wait for {@link #applyTrades}. */
    void addFill(AuditedEvent fill) {
        unappliedFillsByTrade
                .computeIfAbsent(fill.tradeId(), tradeId -> new ArrayList<>())
                .add(fill);
    }

    void applyTrades() {
        for (List<AuditedEvent> sides : unappliedFillsByTrade.values()) {
            for (AuditedEvent fill : sides) {
                long lots = fill.side() == Side.BUY ? fill.quantity() : -fill.quantity();
                getBook(fill.account(), fill.contract()).addLots(fill.contract(), lots, fill.price());
                getBook(fill.account(), fill.contract()).filledContracts.set(fill.contract());
            }
            recordLowestProfits();
            marks.addTrade(sides.get(0), sides.get(1));
        }
        unappliedFillsByTrade.clear();
        for (int contract = 0; contract < data.getContractCount(); contract++) {
            calculator.setMark(contract, marks.computeMark(contract));
            marksSinceAnchors[contract].accept(calculator.getMark(contract));
        }
        recordLowestProfits();
    }

    /** Returns, in cents, how far the member's profits are above their lowest points, or above those at the implied prices. */
    long computeUnconfirmedGain(int member) {
        return Arrays.stream(books[member])
                .mapToLong(book -> MarginMath.roundDownToCents(
                        Math.max(book.computeProfit() - book.lowestProfit, book.computeLossAtImpliedPrices())))
                .sum();
    }

    private void recordLowestProfits() {
        Arrays.stream(books)
                .flatMap(Arrays::stream)
                .forEach(book -> book.lowestProfit = Math.min(book.lowestProfit, book.computeProfit()));
    }

    private Book getBook(int account, int contract) {
        return books[data.getAccountMember(account)][data.getContract(contract).product()];
    }
}
