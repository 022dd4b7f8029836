package io.tidemark.simulation.check;

import io.tidemark.audit.archive.ArchiveAudit;
import io.tidemark.audit.promise.AuditedEvent;
import io.tidemark.ledger.Ledger;
import io.tidemark.ledger.archive.ArchiveSegment;
import io.tidemark.ledger.archive.ArchiveState;
import io.tidemark.ledger.archive.RecordType;
import io.tidemark.protocol.admin.ArchiveQuery;
import io.tidemark.protocol.base.Invariant;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.PositionStore;
import io.tidemark.replication.entry.StateMachine;
import io.tidemark.replication.io.Disk;
import io.tidemark.replication.simulated.SimulatedNode;
import io.tidemark.server.archive.ArchiveRows;
import io.tidemark.server.archive.SegmentFile;
import io.tidemark.simulation.Call;
import io.tidemark.simulation.SimulatedExchange;
import io.tidemark.simulation.SimulatedRequest;
import io.tidemark.workload.history.HistoryType;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Checks, once all faults have ended, that every replica of a shard has archived exactly what the client has seen. */
public final class ArchiveCheck {
    private static final int MAX_PASS_COUNT = 3;

    private final SimulatedExchange exchange;
    private final List<Call> calls;
    private final List<String> archivedRows = new ArrayList<>();

    public ArchiveCheck(SimulatedExchange exchange, List<Call> calls) {
        this.exchange = exchange;
        this.calls = calls;
    }

    /** Returns the number of segments that exist only as files. The run must be shorter than the retention. */
    public long verifyArchives() {
        exchange.waitUntilQuiescent();
        long storedSegmentCount;
        int eventCount;
        int passCount = 0;
        // Time passes between the shards, and an order that waits at its engine for a step or a top-up can still trade.
        do {
            Invariant.check(++passCount <= MAX_PASS_COUNT, "events stop once every request is answered", passCount);
            eventCount = exchange.getEvents().size();
            archivedRows.clear();
            storedSegmentCount = IntStream.range(0, exchange.getLayout().shardCount())
                    .mapToLong(this::verifyShard)
                    .sum();
            exchange.waitUntilQuiescent();
        } while (exchange.getEvents().size() != eventCount);
        List<String> expectedRows = listExpectedRows();
        Collections.sort(expectedRows);
        Collections.sort(archivedRows);
        if (!archivedRows.equals(expectedRows)) {
            throw Invariant.createViolation("the archive has " + archivedRows + ", expected " + expectedRows);
        }
        return storedSegmentCount;
    }

    private int verifyShard(int shard) {
        int group = exchange.getLayout().getShardGroup(shard);
        List<SimulatedNode<StateMachine>> nodes = exchange.getCluster().getGroupNodes(group);
        exchange.waitUntil(
                "every replica of shard " + shard + " has its whole archive",
                () -> nodes.stream()
                        .allMatch(node -> node.isRunning()
                                && !node.getReplica().isRebuilding()
                                && node.getReplica().getAppliedIndex() == exchange.getAppliedIndex(group)));
        Map<String, Disk> disks = new TreeMap<>();
        nodes.forEach(node -> disks.put("node " + node.getId(), node.getDisk()));
        Ledger ledger = exchange.getLedger(shard);
        new ArchiveAudit(exchange.getOpeningBooks(), ledger).checkArchive(disks, note -> {
            throw Invariant.createViolation("every replica has every segment, but " + note);
        });
        ArchiveState archive = ledger.getArchive();
        for (int number = 0; number <= archive.getSealedSegmentEnd(); number++) {
            addRows(
                    number < archive.getStoredSegmentEnd()
                            ? readSegment(nodes.get(0).getDisk(), number)
                            : archive.getSegment(number));
        }
        return archive.getStoredSegmentEnd();
    }

    private void addRows(ArchiveSegment segment) {
        ReferenceData data = exchange.getReferenceData();
        var rows = new ArchiveRows(data);
        for (int key : segment.listStreamKeys()) {
            RecordType type = RecordType.fromStreamKey(key);
            int member = RecordType.getMember(key);
            long[] fields = new long[type.getFieldCount()];
            for (LongBuffer records = segment.getFields(key); records.hasRemaining(); ) {
                records.get(fields);
                if (type == RecordType.FILL) {
                    ArchiveQuery.Fill fill = rows.toFill(fields);
                    archivedRows.add(formatRow(
                            member,
                            fill.account(),
                            fill.tradeId(),
                            fill.contract(),
                            fill.side(),
                            fill.effect(),
                            fill.quantity(),
                            fill.price()));
                } else if (type == RecordType.TRANSFER) {
                    ArchiveQuery.Transfer transfer = rows.toTransfer(fields);
                    archivedRows.add(formatRow(member, transfer.transferId(), transfer.type(), transfer.amount()));
                }
            }
        }
    }

    private List<String> listExpectedRows() {
        ReferenceData data = exchange.getReferenceData();
        List<String> rows = new ArrayList<>();
        for (AuditedEvent event : exchange.getEvents()) {
            if (event.type() == HistoryType.FILLED) {
                rows.add(formatRow(
                        data.getAccountMember(event.account()),
                        data.getAccountName(event.account()),
                        event.tradeId(),
                        data.getContract(event.contract()).name(),
                        event.side(),
                        event.effect(),
                        event.quantity(),
                        event.price()));
            }
        }
        rows.addAll(listExpiryRows());
        for (Call call : calls) {
            if (call.getRequest() instanceof SimulatedRequest.Transfer transfer && call.getReason() == Reason.NONE) {
                rows.add(formatRow(transfer.member(), transfer.transferId(), transfer.type(), transfer.amountCents()));
            }
        }
        return rows;
    }

    /** An expiry closes what the client's fills have left open. */
    private List<String> listExpiryRows() {
        ReferenceData data = exchange.getReferenceData();
        PositionStore positions = exchange.getOpeningBooks().createPositionStore(account -> true);
        exchange.listEventsInSequence().stream()
                .filter(event -> event.type() == HistoryType.FILLED)
                .forEach(fill -> fill.applyFill(positions, data));
        List<String> rows = new ArrayList<>();
        IntStream.range(0, data.getAccountCount())
                .forEach(account -> positions.visitExpiredSides(
                        data,
                        account,
                        (contract, isLong, lots) -> rows.add(formatRow(
                                data.getAccountMember(account),
                                data.getAccountName(account),
                                0,
                                data.getContract(contract).name(),
                                isLong ? Side.SELL : Side.BUY,
                                Effect.CLOSE,
                                lots,
                                data.getContract(contract).settlementPrice()))));
        return rows;
    }

    private static ArchiveSegment readSegment(Disk disk, int number) {
        try (SegmentFile file = SegmentFile.open(disk, number)) {
            return file.readSegment();
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }

    private static String formatRow(Object... fields) {
        return Arrays.toString(fields);
    }
}
