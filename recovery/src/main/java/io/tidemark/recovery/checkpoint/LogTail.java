package io.tidemark.recovery.checkpoint;

import io.tidemark.gateway.Gateway;
import io.tidemark.ledger.Ledger;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.Role;
import io.tidemark.protocol.admin.Change;
import io.tidemark.protocol.admin.GroupView;
import io.tidemark.protocol.admin.LedgerRequest;
import io.tidemark.protocol.admin.Page;
import io.tidemark.protocol.base.Invariant;
import io.tidemark.protocol.wire.AccountEventDecoder;
import io.tidemark.protocol.wire.EventType;
import io.tidemark.protocol.wire.FillReportDecoder;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.model.Contract;
import io.tidemark.replication.channel.ChannelState;
import io.tidemark.replication.channel.packet.MessageFrames;
import io.tidemark.replication.entry.ChannelRecords;
import io.tidemark.replication.entry.StateMachine;
import io.tidemark.replication.log.LostEntriesException;
import io.tidemark.replication.log.file.RecordBatch;
import io.tidemark.replication.log.store.CommittedLogReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.agrona.DirectBuffer;
import org.slf4j.LoggerFactory;

/** Replays one group beyond a checkpoint. A fill may survive in the log of its engine, of its gateway or of its shard alone. */
final class LogTail {
    private record Tail(StoredLog log, CommittedLogReader reader) {}

    /** A fill whose names only a later state can tell. */
    private record IndexedFill(int account, int contract, LostFill terms) {}

    private final Checkpoint checkpoint;
    private final GroupLayout layout;
    private final long[] maxTradeIds;
    private final ChannelRecords records = new ChannelRecords();
    private final List<IndexedFill> fills = new ArrayList<>();
    private GroupReplay replay;
    private long endTimeUs;

    /** {@code maxTradeIds} has, by engine, a bound on the trade ids within the checkpoint. */
    LogTail(Checkpoint checkpoint, int group, long[] maxTradeIds) {
        this.checkpoint = checkpoint;
        this.maxTradeIds = maxTradeIds;
        layout = checkpoint.factory.layout();
        replay = checkpoint.groups.get(group);
    }

    LostInterval readTail() throws IOException {
        Map<Long, Change> knownChanges = readChanges(replay.readStateMachine());
        // The recovery's fence or outage can reject these, although the old cluster has completed them.
        knownChanges.values().removeIf(change -> change.status() == Change.Status.IN_PROGRESS);
        List<Tail> tails = openTails();
        for (Tail tail : tails) {
            applyTail(tail);
        }
        // Of the unmarked entries, those of the latest leader are the most likely to have been committed.
        if (!tails.isEmpty()) {
            StoredLog log = tails.stream()
                    .max(Comparator.<Tail>comparingLong(tail -> tail.reader.getCommitIndex())
                            .thenComparingLong(tail -> tail.reader.getLastStoredIndex()))
                    .orElseThrow()
                    .log;
            CommittedLogReader reader = log.openReader(replay.getIndex());
            reader.includeUnmarkedEntries();
            applyTail(new Tail(log, reader));
        }
        StateMachine state = replay.readStateMachine();
        Map<Long, Change> changes = readChanges(state);
        changes.keySet().removeAll(knownChanges.keySet());
        GroupView view = state instanceof Gateway gateway ? gateway.getView() : (GroupView) state;
        Set<String> revokedHashes = new HashSet<>(view.getUsers().listRevokedHashes(Integer.MIN_VALUE));
        return new LostInterval(
                resolveFills(RecoveryEntry.getReferenceData(state)),
                List.copyOf(changes.values()),
                revokedHashes,
                endTimeUs);
    }

    /** Returns the logs that go on beyond the checkpoint, in the order of their first entries. */
    private List<Tail> openTails() {
        List<Tail> tails = new ArrayList<>();
        for (StoredLog log : checkpoint.logs.apply(replay.group)) {
            try {
                CommittedLogReader reader = log.openReader(replay.getIndex());
                if (reader.getLastStoredIndex() > replay.getIndex()) {
                    tails.add(new Tail(log, reader));
                }
            } catch (IOException error) {
                logOmission(log, error);
            }
        }
        tails.sort(Comparator.comparingLong(tail -> tail.reader.getSnapshotIndex()));
        return tails;
    }

    private void applyTail(Tail tail) throws IOException {
        if (tail.reader.getSnapshotIndex() > replay.getIndex()) {
            LoggerFactory.getLogger(LogTail.class)
                    .warn(
                            "No source has the entries {} to {} of {}, so the report may lack their trades",
                            replay.getIndex() + 1,
                            tail.reader.getSnapshotIndex(),
                            layout.getGroupName(replay.group));
            replay = new GroupReplay(replay.group, tail.log, tail.reader, checkpoint.factory);
        }
        replay.eventListener = (position, member, buffer, offset, length) -> addEvent(buffer, offset);
        try {
            while (tail.reader.nextRecord()) {
                RecordBatch entry = tail.reader.getEntry();
                // An entry of another history would be unpacked with the wrong context, and corrupt the state.
                Invariant.check(!replay.conflictsWith(entry), "the log continues the replayed one", entry.getIndex());
                if (entry.getIndex() > replay.getIndex() && entry.getPayloadLength() > 0) {
                    applyEntry(entry);
                }
            }
        } catch (LostEntriesException | AssertionError error) {
            // The entry proves a loss, or continues a history that another log has replaced.
            logOmission(tail.log, error);
        }
    }

    private void applyEntry(RecordBatch entry) {
        ChannelState channels = replay.state.getChannels();
        int[] shardGroups = layout.listGroups(Role.LEDGER).toArray();
        long[] sentPositions =
                Arrays.stream(shardGroups).mapToLong(channels::getSentPosition).toArray();
        records.readEntry(replay.state, entry.getBuffer(), entry.getPayloadOffset(), entry.getPayloadLength());
        endTimeUs = Math.max(endTimeUs, records.getWallTimeUs());
        while (records.moveToNext()) {
            addFillReports(records.getFrames());
        }
        replay.applyEntry(entry);
        for (int shard = 0; shard < shardGroups.length; shard++) {
            while (sentPositions[shard] < channels.getSentPosition(shardGroups[shard])) {
                DirectBuffer frames = channels.readSentFrames(shardGroups[shard], sentPositions[shard]);
                addFillReports(frames);
                sentPositions[shard] += frames.capacity();
            }
        }
    }

    private void addFillReports(DirectBuffer frames) {
        for (int frameOffset = 0; frameOffset < frames.capacity(); ) {
            int offset = frameOffset + MessageFrames.HEADER_LENGTH;
            if (Messages.getTemplateId(frames, offset) == FillReportDecoder.TEMPLATE_ID) {
                FillReportDecoder fill = Messages.wrapDecoder(new FillReportDecoder(), frames, offset);
                Reason kind = fill.reason() == Reason.NULL_VAL ? Reason.NONE : fill.reason();
                fills.add(new IndexedFill(
                        fill.account(),
                        fill.contract(),
                        new LostFill(
                                fill.tradeId(),
                                "",
                                "",
                                fill.side(),
                                fill.effect(),
                                fill.quantity(),
                                fill.price(),
                                kind)));
            }
            frameOffset = offset + MessageFrames.getMessageLength(frames, frameOffset);
        }
    }

    private void addEvent(DirectBuffer buffer, int offset) {
        AccountEventDecoder event = Messages.wrapDecoder(new AccountEventDecoder(), buffer, offset);
        if (event.eventType() == EventType.FILLED) {
            fills.add(new IndexedFill(
                    event.account(),
                    event.contract(),
                    new LostFill(
                            event.tradeId(),
                            "",
                            "",
                            event.side(),
                            event.effect(),
                            event.quantity(),
                            event.price(),
                            event.reason())));
        }
    }

    /** Omits the fills that were only in transit at the checkpoint, and those of busts and expiries, whose commands are changes. */
    private List<LostFill> resolveFills(ReferenceData data) {
        List<LostFill> result = new ArrayList<>();
        for (IndexedFill fill : fills) {
            Contract contract = data.getContract(fill.contract);
            LostFill terms = fill.terms;
            if (terms.tradeId() > maxTradeIds[contract.engine()] && terms.correction() != Reason.TRADE_BUSTED) {
                result.add(new LostFill(
                        terms.tradeId(),
                        data.getAccountName(fill.account),
                        contract.name(),
                        terms.side(),
                        terms.effect(),
                        terms.quantity(),
                        terms.price(),
                        terms.correction()));
            }
        }
        return result;
    }

    /** Returns a shard's records by their unique times. */
    private static Map<Long, Change> readChanges(StateMachine state) {
        Map<Long, Change> changes = new HashMap<>();
        if (state instanceof Ledger ledger) {
            List<Change> page = ledger.listChanges(new LedgerRequest.ListChanges(Long.MAX_VALUE, Page.MAX_ROW_COUNT));
            while (!page.isEmpty()) {
                page.forEach(change -> changes.put(change.timeUs(), change));
                page = ledger.listChanges(
                        new LedgerRequest.ListChanges(page.get(page.size() - 1).timeUs(), Page.MAX_ROW_COUNT));
            }
        }
        return changes;
    }

    private static void logOmission(StoredLog log, Throwable cause) {
        LoggerFactory.getLogger(LogTail.class)
                .warn("The report omits the end of the log in {}: {}", log.disk(), cause.getMessage());
    }
}
