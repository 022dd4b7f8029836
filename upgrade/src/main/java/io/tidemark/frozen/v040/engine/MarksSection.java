package io.tidemark.frozen.v040.engine;

import static io.tidemark.upgrade.reflect.PrivateFields.getField;

import io.tidemark.frozen.v040.margin.Anchor;
import io.tidemark.frozen.v040.margin.Contract;
import io.tidemark.frozen.v040.margin.MarkCalculator;
import io.tidemark.frozen.v040.margin.MarkEvents;
import io.tidemark.frozen.v040.margin.ReferenceData;
import io.tidemark.frozen.v040.protocol.GroupLayout;
import io.tidemark.protocol.base.Snapshots;
import java.io.DataOutput;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Writes an engine's marks. Those of the products that it owns become the first price set, and all evidence is dropped. The first entry
 * selects the leads and measures the spreads.
 */
final class MarksSection {
    private static final long STALE_TIME_NS = -2_000_000_000L;
    private static final int QUOTE_REPORT_COUNT = 5;
    private static final int SPREAD_REPORT_COUNT = 10;

    private final DataOutput output;
    private final ReferenceData data;
    private final GroupLayout layout;
    private final MarkPublisher marks;
    private final MarkCalculator calculator;
    private final MarkEvents events;
    private final MarkFeed feed;
    private final int closedDay;

    /** Whether the engine has closed the day, and would adopt the settlement prices once its orders have expired. */
    private final boolean isClosing;

    MarksSection(Engine engine, DataOutput output) {
        this.output = output;
        data = engine.getReferenceData();
        layout = getField(engine, "layout", GroupLayout.class);
        marks = getField(engine, "marks", MarkPublisher.class);
        calculator = getField(marks, "calculator", MarkCalculator.class);
        events = calculator.getEvents();
        feed = getField(marks, "feed", MarkFeed.class);
        closedDay = getField(marks, "closedDay", Integer.class);
        isClosing = getField(engine, "selected", SelectedOrders.class).scan.getPasses().stream()
                .anyMatch(pass -> pass.expiryBound > 0);
    }

    void writeSnapshot() throws IOException {
        List<int[]> ownedProducts = IntStream.range(0, data.getProductCount())
                .mapToObj(events::getContracts)
                .filter(contracts -> contracts.length > 0 && feed.isOwnContract(contracts[0]))
                .toList();
        output.writeInt(closedDay);
        writeTable(ownedProducts);
        writeReporter();
        writePoller();
        writePublisher(
                ownedProducts.stream().mapToInt(contracts -> contracts.length).sum());
        // No probe waits.
        Snapshots.writeBits(output, new BitSet());
        Snapshots.writeBits(output, new BitSet());
        writeCopies(0, layout.getGroupCount());
        writeStamps();
        writeUnsentMarks();
    }

    private void writeTable(List<int[]> ownedProducts) throws IOException {
        for (int contract = 0; contract < data.getContractCount(); contract++) {
            // A report without quotes or trades.
            Snapshots.writeLongs(output, -Long.MAX_VALUE, Long.MAX_VALUE, events.getOpenInterest(contract));
            output.writeLong(/* markNumber */ 0);
            Snapshots.writeLongs(output, /* traded extremes */ Long.MAX_VALUE, -Long.MAX_VALUE);
            Snapshots.writeLongs(output, /* block */ 0, Long.MAX_VALUE, -Long.MAX_VALUE);
            output.writeInt(0);
        }
        for (int[] contracts : ownedProducts) {
            writeCopies(0, /* equalReportCount and idleReportCount */ 2);
            for (int contract : contracts) {
                writeContract(contract, /* isLead= */ contract == contracts[0]);
            }
        }
    }

    private void writeContract(int contract, boolean isLead) throws IOException {
        Contract current = data.getContract(contract);
        Contract widest = isClosing ? current : calculator.getWidestTerms(contract);
        long settlement = widest.settlementPrice();
        long mark = computeMark(contract);
        long lowerLimit = Math.min(current.lowerLimit(), settlement);
        long upperLimit = Math.max(current.upperLimit(), settlement);
        Snapshots.writeLongs(output, settlement, lowerLimit, upperLimit, /* value */ mark);
        writeCopies(0, /* spreads */ 3);
        writeCopies(1, /* scale */ 2);
        writeCopies(0, /* values of the lead */ 4);
        output.writeBoolean(data.isExpired(contract));
        output.writeBoolean(/* isNew */ false);
        output.writeBoolean(/* isReportDue */ true);
        output.writeBoolean(/* isPollPeriodic */ true);
        output.writeLong(/* markNumber */ 0);
        long low = Math.min(mark, settlement);
        long high = Math.max(mark, settlement);
        writePrices(isLead, mark, low, high, Math.min(low, widest.lowerLimit()), Math.max(high, widest.upperLimit()));
        output.writeLong(/* reportNumber */ 0);
        writeEmptyBands(QUOTE_REPORT_COUNT);
        output.writeInt(/* recent trades */ 0);
        output.writeInt(/* lead trades */ 0);
        writeEmptyBands(SPREAD_REPORT_COUNT);
    }

    private void writeReporter() throws IOException {
        long[] openInterests = IntStream.range(0, data.getContractCount())
                .mapToLong(contract -> data.isExpired(contract) ? 0 : marks.getOpenInterest(contract))
                .toArray();
        output.writeLong(/* eventCount */ 0);
        Snapshots.writeLongs(output, openInterests);
        Snapshots.writeLongs(output, /* settled */ openInterests);
        writeCopies(0, /* minSequences and markNumbers */ 2 * data.getContractCount());
        getField(marks, "recount", OpenInterestRecount.class).writeSnapshot(output);
    }

    private void writePoller() throws IOException {
        writeCopies(0, /* nextPollNs, nextEarlyPollNs and polledSequenceBound */ 3);
        output.writeBoolean(/* hasHadLeader */ true);
        Snapshots.writeBits(output, /* overdueEngines */ new BitSet());
        writeCopies(/* no unanswered poll */ Long.MIN_VALUE, layout.engineCount());
        writeCopies(STALE_TIME_NS, layout.engineCount());
        writeCopies(/* event counts */ 0, layout.engineCount());
    }

    /** No contract has the impossible prices that count as published, so the first entry publishes all. */
    private void writePublisher(int ownedContractCount) throws IOException {
        output.writeLong(/* number */ 0);
        Snapshots.writeBits(output, /* skippedGroups */ new BitSet());
        writeCopies(/* event counts */ 0, layout.engineCount());
        for (int index = 0; index < ownedContractCount; index++) {
            writePrices(/* isLead= */ false, 0, 0, 0, Long.MAX_VALUE, 0);
        }
    }

    private void writeStamps() throws IOException {
        output.writeInt(data.getContractCount());
        for (int contract = 0; contract < data.getContractCount(); contract++) {
            Anchor anchor = events.getAnchor(contract);
            output.writeInt(contract);
            output.writeLong(anchor.commandStamp());
        }
    }

    /** Writes the marks of this engine's contracts that have an anchor and another owner. */
    private void writeUnsentMarks() throws IOException {
        List<Integer> contracts = IntStream.range(0, data.getContractCount())
                .filter(contract -> feed.isOwnContract(contract)
                        && !feed.isOwnContract(events.getContracts(events.getProduct(contract))[0]))
                .filter(contract -> !isClosing
                        && (events.getAnchor(contract).commandStamp() > 0
                                || events.getAnchor(contract).price()
                                        != calculator.getWidestTerms(contract).settlementPrice()))
                .boxed()
                .toList();
        Snapshots.writeEach(output, contracts, contract -> {
            output.writeInt(contract);
            output.writeLong(computeMark(contract));
        });
    }

    private long computeMark(int contract) {
        return isClosing ? data.getContract(contract).settlementPrice() : calculator.computeMark(contract);
    }

    private void writePrices(boolean isLead, long... markRangeAndBounds) throws IOException {
        Snapshots.writeLongs(output, markRangeAndBounds);
        output.writeBoolean(isLead);
        output.writeBoolean(/* isIdleLead */ false);
    }

    private void writeEmptyBands(int reportCount) throws IOException {
        output.writeByte(0);
        writeCopies(-Long.MAX_VALUE, reportCount);
        writeCopies(Long.MAX_VALUE, reportCount);
    }

    private void writeCopies(long value, int count) throws IOException {
        Snapshots.writeLongs(
                output, LongStream.generate(() -> value).limit(count).toArray());
    }
}
