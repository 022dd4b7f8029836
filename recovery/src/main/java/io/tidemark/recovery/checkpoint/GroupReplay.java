package io.tidemark.recovery.checkpoint;

import io.tidemark.gateway.lifecycle.GatewayListener;
import io.tidemark.ledger.Ledger;
import io.tidemark.ledger.archive.ArchiveSegment;
import io.tidemark.ledger.archive.ArchiveState;
import io.tidemark.replication.channel.ChannelState;
import io.tidemark.replication.entry.ChannelRecords;
import io.tidemark.replication.entry.ReplicatedState;
import io.tidemark.replication.entry.StateMachine;
import io.tidemark.replication.log.file.RecordBatch;
import io.tidemark.replication.log.store.CommittedLogReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.agrona.DirectBuffer;

/** One group's state, which advances only as far as the states of its peers have caused. One thread at a time may advance it. */
final class GroupReplay {
    final int group;
    final StoredLog log;
    final ReplicatedState<StateMachine> state;
    /** The archive segments that the state has held. No disk may have the files of the latest ones. */
    final Map<Integer, ArchiveSegment> archiveSegments = new HashMap<>();

    GatewayListener eventListener = (position, member, buffer, offset, length) -> {};

    private final CommittedLogReader reader;
    private final ChannelRecords records = new ChannelRecords();
    /** Those whose current record this group has not caused yet. Guarded by this instance, as are its channels. */
    private final List<GroupReplay> blockedPeers = new ArrayList<>();

    private boolean hasUnappliedEntry;
    private long index;
    private long wallTimeUs;

    // Those of the last applied entry or snapshot. Only entries without a payload follow it up to index.
    private long appliedIndex;
    private long appliedTerm;

    GroupReplay(int group, StoredLog log, CommittedLogReader reader, StateFactory factory) throws IOException {
        this.group = group;
        this.log = log;
        this.reader = reader;
        state = factory.createState(
                group,
                (position, member, buffer, offset, length) ->
                        eventListener.onAccountEvent(position, member, buffer, offset, length));
        reader.loadSnapshot(state::readSnapshot);
        index = reader.getSnapshotIndex();
        appliedIndex = index;
        appliedTerm = reader.getSnapshotTerm();
        retainArchiveSegments();
    }

    long getSnapshotIndex() {
        return reader.getSnapshotIndex();
    }

    /** Returns the last index that the state includes. */
    long getIndex() {
        return index;
    }

    /** Returns the leader's time at the last applied entry, or 0 if none has followed the snapshot. */
    long getWallTimeUs() {
        return wallTimeUs;
    }

    /** Returns whether the replay has applied every committed entry of the log. */
    boolean hasReachedEnd() {
        return !hasUnappliedEntry;
    }

    /** Returns the state machine for reads. That of an earlier release is copied. */
    StateMachine readStateMachine() {
        return state.isAwaitingUpgrade() ? state.copyPredecessor() : state.getStateMachine();
    }

    /** Applies entries until the log ends, or one needs more of a peer. That peer's {@link #removeUnblockedPeers} then returns this group. */
    void applyCausedEntries(List<GroupReplay> peers) throws IOException {
        while (hasUnappliedEntry || readNextEntry()) {
            while (records.moveToNext()) {
                // A group logs a message to itself together with its acknowledgement.
                int peer = records.getPeerGroup();
                if (peer != group && peers.get(peer).tryBlock(this)) {
                    return;
                }
            }
            hasUnappliedEntry = false;
            applyEntry(reader.getEntry());
            wallTimeUs = records.getWallTimeUs();
            retainArchiveSegments();
        }
    }

    synchronized List<GroupReplay> removeUnblockedPeers() {
        List<GroupReplay> unblockedPeers = new ArrayList<>();
        blockedPeers.removeIf(peer -> hasCaused(peer.group, peer.records) && unblockedPeers.add(peer));
        return unblockedPeers;
    }

    /** Returns whether this state has a message or an acknowledgement that {@code peer} has not sent. Only a snapshot can. */
    boolean isAheadOf(GroupReplay peer) {
        ChannelState own = state.getChannels();
        ChannelState other = peer.state.getChannels();
        return own.getReceivedPosition(peer.group) > other.getSentPosition(group)
                || own.getAcknowledgedPosition(peer.group) > other.getReceivedPosition(group);
    }

    synchronized void applyEntry(RecordBatch entry) {
        state.applyEntry(entry.getBuffer(), entry.getPayloadOffset(), entry.getPayloadLength());
        index = entry.getIndex();
        appliedIndex = index;
        appliedTerm = entry.getTerm();
    }

    /** Returns whether {@code entry} of another log follows a different entry than the last applied one, at the same index. */
    boolean conflictsWith(RecordBatch entry) {
        return entry.getIndex() == appliedIndex + 1 && entry.getPreviousTerm() != appliedTerm;
    }

    private boolean readNextEntry() throws IOException {
        hasUnappliedEntry = reader.nextEntry();
        RecordBatch entry = reader.getEntry();
        index = hasUnappliedEntry ? entry.getIndex() - 1 : reader.getCommitIndex();
        if (hasUnappliedEntry) {
            records.readEntry(state, entry.getBuffer(), entry.getPayloadOffset(), entry.getPayloadLength());
        }
        return hasUnappliedEntry;
    }

    /** Returns false if this group has caused the current record of {@code peer}. */
    private synchronized boolean tryBlock(GroupReplay peer) {
        return !hasCaused(peer.group, peer.records) && blockedPeers.add(peer);
    }

    /** Compares the content too: a group that has restarted without its last entries sends other messages at their positions. */
    private boolean hasCaused(int receiver, ChannelRecords record) {
        ChannelState channels = state.getChannels();
        if (record.isAcknowledgement()) {
            return record.getPosition() <= channels.getReceivedPosition(receiver);
        }
        DirectBuffer frames = record.getFrames();
        long endPosition = record.getPosition() + frames.capacity();
        if (endPosition > channels.getSentPosition(receiver)) {
            return false;
        }
        // This group's snapshot may follow the acknowledgement of the messages.
        long position = Math.max(record.getPosition(), channels.getAcknowledgedPosition(receiver));
        while (position < endPosition) {
            DirectBuffer sent = channels.readSentFrames(receiver, position);
            int length = (int) Math.min(sent.capacity(), endPosition - position);
            int offset = frames.wrapAdjustment() + (int) (position - record.getPosition());
            int sentOffset = sent.wrapAdjustment();
            if (!Arrays.equals(
                    frames.byteArray(), offset, offset + length, sent.byteArray(), sentOffset, sentOffset + length)) {
                return false;
            }
            position += length;
        }
        return true;
    }

    private void retainArchiveSegments() {
        if (!state.isAwaitingUpgrade() && state.getStateMachine() instanceof Ledger ledger) {
            ArchiveState archive = ledger.getArchive();
            for (int number = archive.getStoredSegmentEnd(); number < archive.getSealedSegmentEnd(); number++) {
                archiveSegments.put(number, archive.getSegment(number));
            }
        }
    }
}
