package io.tidemark.engine.feed;

import io.tidemark.engine.book.BookDepths;
import io.tidemark.engine.book.BookOrder;
import io.tidemark.engine.book.BookOrderTable;
import io.tidemark.marks.ContractReport;
import io.tidemark.marks.MarkTable;
import io.tidemark.marks.PriceMath;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.MessageWriter;
import io.tidemark.protocol.Role;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.ContractReportEncoder;
import io.tidemark.protocol.wire.MarkConfirmationEncoder;
import io.tidemark.protocol.wire.PollResponseEncoder;
import io.tidemark.protocol.wire.PositionTotalDecoder;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.model.Contract;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;

/** Reports the trades, quotes and open interests of this engine's contracts to the owners of their products, and confirms their fills. */
public final class MarkReporter {
    private final int engine;
    private final GroupLayout layout;
    private final MarkTable table;
    private final BookOrderTable orders;
    private final BookDepths depths;
    private final BitSet suspendedContracts;
    private final MessageWriter writer;
    private final OpenInterestRecount recount;
    private final ContractReportEncoder reportEncoder = new ContractReportEncoder();
    private final PollResponseEncoder responseEncoder = new PollResponseEncoder();
    private ReferenceData referenceData;
    private int[] ownContracts = {};

    // By contract. The open interests include the trades that are no evidence.
    private long[] openInterests;
    private long[] settledOpenInterests;

    /** By contract, the sequence number of the first order that is evidence. */
    private long[] minSequences = {};

    /** By contract, the number of shard 0's latest mark. */
    private long[] markNumbers = {};

    /** Counts the trades that are evidence, and the operators' marks and confirmations. */
    private long eventCount;

    MarkReporter(
            int engine,
            GroupLayout layout,
            ReferenceData referenceData,
            long[] openInterests,
            MarkTable table,
            BookOrderTable orders,
            BookDepths depths,
            BitSet suspendedContracts,
            MessageWriter writer) {
        this.engine = engine;
        this.layout = layout;
        this.openInterests = openInterests;
        this.table = table;
        this.orders = orders;
        this.depths = depths;
        this.suspendedContracts = suspendedContracts;
        this.writer = writer;
        recount = new OpenInterestRecount(layout, writer);
        settledOpenInterests = openInterests;
        setReferenceData(referenceData);
    }

    void setReferenceData(ReferenceData data) {
        referenceData = data;
        openInterests = Arrays.copyOf(openInterests, data.getContractCount());
        settledOpenInterests = Arrays.copyOf(settledOpenInterests, data.getContractCount());
        minSequences = Arrays.copyOf(minSequences, data.getContractCount());
        markNumbers = Arrays.copyOf(markNumbers, data.getContractCount());
        ownContracts = IntStream.range(0, data.getContractCount())
                .filter(contract -> data.getContract(contract).engine() == engine)
                .toArray();
    }

    public void recordTrade(BookOrder maker, BookOrder taker, int quantity) {
        int contract = maker.getContract();
        if (maker.isOpening() == taker.isOpening()) {
            openInterests[contract] += maker.isOpening() ? quantity : -quantity;
        }
        if (MarkTable.areIndependent(referenceData, maker.getAccount(), taker.getAccount())) {
            table.getReport(contract).addTrade(maker.getPrice(), quantity);
            eventCount++;
        }
    }

    void countEvent() {
        eventCount++;
    }

    public long getEventCount() {
        return eventCount;
    }

    public long getOpenInterest(int contract) {
        return openInterests[contract];
    }

    /** Returns a value that rises with each order and replace, which can become a quote. */
    long getOrderSequenceBound() {
        return orders.getSequenceBound();
    }

    void beginDay() {
        Arrays.setAll(openInterests, contract -> referenceData.isExpired(contract) ? 0 : openInterests[contract]);
        settledOpenInterests = openInterests.clone();
        discardOrders();
    }

    void discardOrders() {
        Arrays.fill(minSequences, orders.getSequenceBound());
    }

    void discardEvidence(int contract) {
        minSequences[contract] = orders.getSequenceBound();
        table.getReport(contract).clearTrades();
    }

    /** A mark of shard 0 also arrives through the owner. Only its first arrival discards evidence, so a delay loses none. */
    void discardEvidenceOnce(int contract, long markNumber) {
        if (markNumber > markNumbers[contract]) {
            markNumbers[contract] = markNumber;
            discardEvidence(contract);
        }
    }

    long getMarkNumber(int contract) {
        return markNumbers[contract];
    }

    /** Returns this engine's contracts of one product, or with {@code NOT_FOUND} all of them. */
    IntStream listOwnContracts(int product) {
        return IntStream.of(ownContracts)
                .filter(contract -> product == ReferenceData.NOT_FOUND
                        || referenceData.getContract(contract).product() == product);
    }

    /** Tells the shards, behind the contract's fills so far. Has no effect for another engine's contract. */
    void confirmContract(int contract) {
        if (referenceData.getContract(contract).engine() != engine || referenceData.isExpired(contract)) {
            return;
        }
        eventCount++;
        MarkConfirmationEncoder confirmation =
                writer.begin(new MarkConfirmationEncoder()).contract(contract);
        layout.listGroups(Role.LEDGER).forEach(group -> writer.send(group, confirmation));
    }

    /** Completes the reports of the contracts that {@code owner} owns. Another engine is sent those that have news. */
    void reportContracts(int owner) {
        for (int contract : ownContracts) {
            Contract terms = referenceData.getContract(contract);
            if (referenceData.getOwnerEngine(terms.product()) != owner) {
                continue;
            }
            ContractReport report = table.getReport(contract);
            boolean isChanged = table.updateReport(
                    contract,
                    findQuote(contract, /* isBuy= */ true),
                    findQuote(contract, /* isBuy= */ false),
                    settledOpenInterests[contract]);
            isChanged |= report.markNumber != markNumbers[contract];
            report.markNumber = markNumbers[contract];
            if (owner != engine && (isChanged || report.trades.getTradeCount() > 0)) {
                sendReport(owner, contract, report);
            }
        }
    }

    void respondToPoll(int ownerGroup, int closedDay) {
        reportContracts(layout.getIndexInRole(ownerGroup));
        writer.send(
                ownerGroup, writer.begin(responseEncoder).eventCount(eventCount).closedDay(closedDay));
    }

    void recountOpenInterests() {
        recount.sendQueries(openInterests);
    }

    /** An earlier release kept no open interests of its last settlement, so the recounted ones stand for them. */
    void onPositionTotal(PositionTotalDecoder total) {
        long[] corrections = recount.onTotal(total);
        for (int contract : ownContracts) {
            if (contract < corrections.length && !referenceData.isExpired(contract)) {
                openInterests[contract] += corrections[contract];
                settledOpenInterests[contract] = openInterests[contract];
            }
        }
    }

    void writeSnapshot(DataOutput output) throws IOException {
        output.writeLong(eventCount);
        Snapshots.writeLongs(output, openInterests);
        Snapshots.writeLongs(output, settledOpenInterests);
        Snapshots.writeLongs(output, minSequences);
        Snapshots.writeLongs(output, markNumbers);
        recount.writeSnapshot(output);
    }

    void readSnapshot(DataInput input) throws IOException {
        eventCount = input.readLong();
        Snapshots.readLongs(input, openInterests);
        Snapshots.readLongs(input, settledOpenInterests);
        Snapshots.readLongs(input, minSequences);
        Snapshots.readLongs(input, markNumbers);
        recount.readSnapshot(input);
    }

    private long findQuote(int contract, boolean isBuy) {
        if (referenceData.getRefusal(contract) != Reason.NONE || suspendedContracts.get(contract)) {
            return isBuy ? -PriceMath.INFINITY : PriceMath.INFINITY;
        }
        return depths.findDepthPrice(
                contract,
                referenceData.getContract(contract),
                isBuy,
                table.getReport(contract).getVolume(),
                minSequences[contract]);
    }

    private void sendReport(int owner, int contract, ContractReport report) {
        ContractReportEncoder.TradesEncoder rows = writer.begin(reportEncoder)
                .bid(report.bid)
                .offer(report.offer)
                .settledOpenInterest(report.settledOpenInterest)
                .markNumber(report.markNumber)
                .tradedLow(report.tradedLow)
                .tradedHigh(report.tradedHigh)
                .contract(contract)
                .tradesCount(report.trades.getTradeCount());
        for (int index = 0; index < report.trades.getTradeCount(); index++) {
            rows.next().price(report.trades.getPrice(index)).quantity(report.trades.getQuantity(index));
        }
        report.clearTrades();
        writer.send(layout.getEngineGroup(owner), reportEncoder);
    }

    /** The open interest is the sum of the long lots, so it follows from the sides of a trade that open or close those. */
    public void recordOffBookFill(BookOrder order) {
        if (order.isBuy() == order.isOpening()) {
            openInterests[order.getContract()] += order.isOpening() ? order.getQuantity() : -order.getQuantity();
        }
    }
}
